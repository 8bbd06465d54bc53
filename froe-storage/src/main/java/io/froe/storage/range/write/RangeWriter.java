package io.froe.storage.range.write;

import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import io.froe.log.write.LogWriter;
import io.froe.protocol.cells.CompactCellReader;
import io.froe.storage.edit.ApiLimits;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.edit.MutationTranslator;
import io.froe.storage.range.admission.WriteAttempt;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.admission.WriteSet;
import io.froe.storage.range.file.KeyBounds;
import io.froe.storage.range.state.EditWorkspace;
import io.froe.storage.range.state.PendingWrite;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.range.state.RangeStateMachine;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.WriteToken;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Validates and encodes the unconditional edits of one range, without its lock, and passes them to
 * its state machine. Thread-safe; never blocks.
 */
public final class RangeWriter {
  private final RangeCore core;
  private final RangeStateMachine stateMachine;

  public RangeWriter(RangeCore core, RangeStateMachine stateMachine) {
    this.core = core;
    this.stateMachine = stateMachine;
  }

  /** Applies a write that does not depend on the row's content. */
  public WriteOutcome writeRow(
      EditWorkspace workspace,
      ByteString rowKey,
      List<Mutation> mutations,
      @Nullable CompactCellReader compactCells,
      @Nullable WriteToken token,
      long digest,
      WriteAttempt attempt)
      throws InvalidRequestException {
    MutationTranslator translator = core.getTranslator();

    EditEncoder edit = workspace.getEdit();
    // Read first, because the encoding of a time-range delete records the time.
    boolean wasUnconfirmed = core.getContext().getClock().isUnconfirmed();
    try {
      ApiLimits.checkRowKey(rowKey);
      edit.beginEdit(rowKey, token, ByteString.EMPTY);
      edit.addDigest(digest);
      if (compactCells == null) {
        ApiLimits.checkMutationCount("mutations", mutations.size());
        translator.addMutations(mutations, edit);
      } else {
        translator.addCompactCells(compactCells, edit);
      }
    } catch (InvalidRequestException e) {
      throw e.markInvalidInSchema(translator.getSchema().getVersion());
    }
    if (!core.getBounds().containsKey(edit.getBuffer(), edit.getRowOffset(), rowKey.size())) {
      return WriteOutcome.NOT_OWNED;
    }
    // A marked retry must stop its earlier attempts, which can have other timestamps.
    WriteSet writeSet =
        token != null && token.isRetryMark()
            ? WriteSet.createExclusive(rowKey)
            : WriteSet.fromBlindEdit(edit);
    return stateMachine.applyBlindWrite(
        workspace,
        new PendingWrite(rowKey, writeSet, token, translator.getSchema().getVersion(), attempt),
        core.lacksTime(edit, wasUnconfirmed));
  }

  /** Like {@link #writeRow}, for an edit that has only {@code token}. */
  public WriteOutcome writeToken(
      EditWorkspace workspace, ByteString rowKey, WriteToken token, WriteAttempt attempt)
      throws InvalidRequestException {
    ApiLimits.checkRowKey(rowKey);
    EditEncoder edit = workspace.getEdit();
    edit.beginEdit(rowKey, token, ByteString.EMPTY);
    if (!core.getBounds().containsKey(edit.getBuffer(), edit.getRowOffset(), rowKey.size())) {
      return WriteOutcome.NOT_OWNED;
    }
    return stateMachine.applyBlindWrite(
        workspace,
        new PendingWrite(
            rowKey, WriteSet.fromBlindEdit(edit), token, core.getSchema().getVersion(), attempt),
        /* lacksTime= */ false);
  }

  /** Deletes the range's rows within {@code interval}. */
  public CompletableFuture<Void> dropRows(KeyBounds interval, WriteAttempt attempt)
      throws InvalidRequestException, RangeUnavailableException {

    EditWorkspace workspace = new EditWorkspace();
    return stateMachine.dropRows(workspace, core.getBounds().intersectWith(interval), attempt)
        ? awaitVisible(workspace)
        : CompletableFuture.completedFuture(null);
  }

  /** Changes the schema. New GC rules take effect at an edit, like any change of the rows. */
  public CompletableFuture<Void> setSchema(TableSchema schema) {
    EditWorkspace workspace = new EditWorkspace();
    if (!stateMachine.setSchema(workspace, schema)) {
      return CompletableFuture.completedFuture(null);
    }
    core.getContext().getEnvironment().reachProbe("range.gc-rule-change");
    return awaitVisible(workspace);
  }

  /** See {@link RangeStateMachine#findExpiredEdits}. */
  public @Nullable Supplier<CompletableFuture<Void>> findReadBarrier() {
    EditWorkspace workspace = stateMachine.findExpiredEdits();
    return workspace == null ? null : () -> awaitVisible(workspace);
  }

  /** Returns a future that completes when the workspace's last write may be acknowledged. */
  CompletableFuture<Void> awaitVisible(EditWorkspace workspace) {
    long counter = workspace.getCounter();
    return awaitLog(
        core.getContext().getLog(),
        workspace.getLogPosition(),
        () -> core.publishCounter(counter),
        workspace.needsReadLease());
  }

  /** Runs {@code publication} once {@code logPosition} is durable, then checks the read lease. */
  public static CompletableFuture<Void> awaitLog(
      LogWriter log, long logPosition, Runnable publication, boolean needsReadLease) {
    CompletableFuture<Void> visibility = log.awaitDurable(logPosition).thenRun(publication);
    return needsReadLease ? visibility.thenCompose(unused -> log.awaitReadLease()) : visibility;
  }
}
