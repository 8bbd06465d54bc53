package io.froe.storage.range;

import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import io.froe.protocol.RangeState;
import io.froe.storage.cell.EntryType;
import io.froe.storage.edit.ApiLimits;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.EditReader;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.WriteToken;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Appends the edits of one range to the log and to its memtable.
 *
 * <p>An edit is validated and encoded without the range lock. Under the lock it gets its counter
 * and is added to the log, the memtable and the token table in one step, which cannot fail. The
 * order in the log is therefore the order that reads see. Thread-safe; never blocks.
 */
final class RangeWriter {
  private static final long MICROS_PER_MILLI = 1000;

  private final RangeCore core;
  private final RangeTokens tokens;
  private final EarlyWrites earlyWrites;

  /**
   * The rows that a conditional write is reading without the range lock, each with the future of
   * its release. No other edit of such a row is accepted. Guarded by the range lock.
   */
  final Map<ByteString, CompletableFuture<Void>> reservedRows = new LinkedHashMap<>();

  /** The counter of the last edit of a key interval. Guarded by the range lock. */
  long lastRangeEditCounter;

  /** The schema version whose GC rules are in force. Guarded by the range lock. */
  private long loggedSchemaVersion;

  /** The first timestamp that was ahead of the clock, or 0, and its time. Guarded by the lock. */
  private long leadTimestamp;

  private long leadNanos;

  RangeWriter(RangeCore core, RangeTokens tokens, EarlyWrites earlyWrites) {
    this.core = core;
    this.tokens = tokens;
    this.earlyWrites = earlyWrites;
  }

  /** Applies a write that does not depend on the row's content. */
  WriteOutcome writeRow(
      EditWorkspace workspace,
      ByteString rowKey,
      List<Mutation> mutations,
      @Nullable WriteToken token)
      throws InvalidRequestException {
    ApiLimits.checkRowKey(rowKey);
    ApiLimits.checkMutationCount("mutations", mutations.size());
    EditEncoder edit = workspace.edit;
    edit.beginEdit(rowKey, token, ByteString.EMPTY);
    // Read first, because the encoding of a time-range delete records the time.
    boolean lacksTime = core.lacksTime();
    core.translator.addMutations(mutations, edit);
    if (!core.bounds.containsKey(edit.getBuffer(), edit.getRowOffset(), rowKey.size())) {
      return WriteOutcome.NOT_OWNED;
    }
    synchronized (core) {
      if (core.isStopped()) {
        return WriteOutcome.NOT_OWNED;
      }
      if (!core.writeSuspension.isDone()) {
        return WriteOutcome.NOT_READY;
      }
      if (token != null) {
        if (!tokens.prepareHistory(token)) {
          return WriteOutcome.NOT_READY;
        }
        if (tokens.findResult(token) != null) {
          dependOnAppliedEdits(workspace);
          return WriteOutcome.ACCEPTED;
        }
      }
      if (lacksTime && edit.dependsOnTime()) {
        return WriteOutcome.TIME_UNCONFIRMED;
      }
      if (core.state == RangeState.RECOVERING
          && (edit.needsServerTimestamp() || !earlyWrites.hasCapacity(edit.getLength()))) {
        return WriteOutcome.NOT_READY;
      }
      if (!reservedRows.isEmpty() && reservedRows.containsKey(rowKey)) {
        core.context.environment.reachProbe("range.write-to-reserved-row");
        return WriteOutcome.NOT_READY;
      }
      appendEdit(workspace, edit, edit.needsServerTimestamp() ? getServerTimestamp() : 0);
    }
    return WriteOutcome.ACCEPTED;
  }

  /** Deletes the range's rows within {@code interval}. */
  CompletableFuture<Void> dropRows(KeyBounds interval) throws RangeUnavailableException {
    EditWorkspace workspace = new EditWorkspace();
    KeyBounds droppedRows = core.bounds.intersectWith(interval);
    synchronized (core) {
      core.checkServing();
      if (droppedRows.isEmpty()) {
        return CompletableFuture.completedFuture(null);
      }
      appendRangeEdit(workspace, EntryType.DROP_ROW_RANGE, droppedRows, 0);
    }
    return awaitVisible(workspace);
  }

  /** Changes the schema. New GC rules take effect at an edit, like any change of the rows. */
  CompletableFuture<Void> setSchema(TableSchema schema) {
    EditWorkspace workspace = new EditWorkspace();
    synchronized (core) {
      if (schema.getVersion() >= core.getSchema().getVersion()) {
        core.translator = RangeCore.createTranslator(core.context, schema);
      }
      if (core.isStopped() || !hasUnloggedRuleChange(schema)) {
        return CompletableFuture.completedFuture(null);
      }
      loggedSchemaVersion = schema.getVersion();
      appendRangeEdit(workspace, EntryType.GC_RULE_CHANGE, core.bounds, loggedSchemaVersion);
    }
    core.context.environment.reachProbe("range.gc-rule-change");
    return awaitVisible(workspace);
  }

  /** Returns a timestamp that is not below any assigned before. Needs the range lock. */
  long getServerTimestamp() {
    long clockTimestamp = core.translator.getServerTimestamp();
    if (clockTimestamp >= core.maxServerTimestamp) {
      leadTimestamp = 0;
      return clockTimestamp;
    }
    // An earlier clock was ahead. Equal timestamps would replace versions until this one caught up,
    // so they advance at half speed.
    long nowNanos = core.context.environment.getMonotonicNanos();
    if (leadTimestamp == 0) {
      leadTimestamp = core.maxServerTimestamp + MICROS_PER_MILLI;
      leadNanos = nowNanos;
    }
    long advanceMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - leadNanos) / 2;
    return Math.max(core.maxServerTimestamp, leadTimestamp + advanceMillis * MICROS_PER_MILLI);
  }

  /** Gives {@code edit} the next counter and applies it. Needs the range lock. */
  void appendEdit(EditWorkspace workspace, EditEncoder edit, long serverTimestamp) {
    long counter = core.lastCounter + 1;
    edit.finishEdit(core.epoch, counter, serverTimestamp);
    byte[] record = edit.getBuffer();
    long logPosition = core.context.log.append(record, edit.getOffset(), edit.getLength());
    core.lastCounter = counter;
    core.lastLogPosition = logPosition;
    workspace.counter = counter;
    workspace.logPosition = logPosition;

    EditReader reader = workspace.reader;
    reader.reset(record, edit.getOffset(), edit.getLength());
    core.maxServerTimestamp = Math.max(core.maxServerTimestamp, reader.getServerTimestamp());
    if (reader.hasToken()) {
      tokens.addToken(reader);
    }
    addToMemtable(workspace, edit);
    core.keySampler.offerKey(counter, record, reader.getRowOffset(), reader.getRowLength());
    if (core.state == RangeState.RECOVERING) {
      earlyWrites.addRecord(record, edit.getOffset(), edit.getLength());
    }
  }

  /** Prepares a reply that reveals the applied edits without adding one. Needs the range lock. */
  void dependOnAppliedEdits(EditWorkspace workspace) {
    workspace.counter = core.lastCounter;
    workspace.logPosition = core.lastLogPosition;
    workspace.needsReadLease = true;
  }

  /** Returns a future that completes when the workspace's last write may be acknowledged. */
  CompletableFuture<Void> awaitVisible(EditWorkspace workspace) {
    long counter = workspace.counter;
    return WriteBatch.awaitLog(
        core.context.log,
        workspace.logPosition,
        () -> core.publishCounter(counter),
        workspace.needsReadLease);
  }

  private void addToMemtable(EditWorkspace workspace, EditEncoder edit) {
    WriteBuffer buffer = core.layers.getActiveBuffer();
    while (workspace.reader.hasNextEntry()) {
      workspace.entries.clear();
      int offset = workspace.reader.addNextEntry(workspace.entries);
      buffer.memtable.add(workspace.entries.getBuffer(), offset);
    }
    if (buffer.editCount++ == 0) {
      buffer.oldestLogPosition = workspace.logPosition;
    }
    buffer.editBytes += edit.getLength();
    buffer.earliestDeleteMicros =
        Math.min(buffer.earliestDeleteMicros, edit.getEarliestDeleteMicros());
    long memoryBytes = buffer.memtable.getMemoryBytes();
    if (memoryBytes != buffer.accountedBytes) {
      core.context.memoryBytes.addAndGet(memoryBytes - buffer.accountedBytes);
      buffer.accountedBytes = memoryBytes;
    }
  }

  private void appendRangeEdit(
      EditWorkspace workspace, EntryType type, KeyBounds interval, long schemaVersion) {
    workspace.edit.encodeRangeEdit(
        type, interval.getStartKey(), interval.getEndKey(), schemaVersion);
    appendEdit(workspace, workspace.edit, 0);
    lastRangeEditCounter = workspace.counter;
    core.layers.getActiveBuffer().hasRangeEdit = true;
  }

  private boolean hasUnloggedRuleChange(TableSchema schema) {
    return schema.getFamilies().stream()
        .flatMap(family -> family.policyChanges().stream())
        .anyMatch(
            change ->
                change.latestSequence().epoch() > core.epoch
                    && change.schemaVersion() > loggedSchemaVersion);
  }
}
