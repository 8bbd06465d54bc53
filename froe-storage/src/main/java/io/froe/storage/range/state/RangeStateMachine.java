package io.froe.storage.range.state;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.froe.protocol.DataFile;
import io.froe.protocol.RangeState;
import io.froe.protocol.ReplicaProgress;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.replication.ReplicatedTables;
import io.froe.storage.cell.EntryType;
import io.froe.storage.change.ChangeLog;
import io.froe.storage.change.FrozenChanges;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.EditReader;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.admission.EditExpiries;
import io.froe.storage.range.admission.WriteAttempt;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.admission.WriteSet;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.context.TokenExpirer;
import io.froe.storage.range.file.FileReference;
import io.froe.storage.range.file.KeyBounds;
import io.froe.storage.range.state.WriteAdmission.ServingStep;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.TokenTable;
import io.froe.storage.token.WriteToken;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The only owner of a range's lock and of the state that it guards. Each method is one atomic
 * transition, which neither blocks nor reads a row. Heartbeats and nearly all reads take no lock:
 * they use what the transitions publish in {@link RangeCore}.
 *
 * <p>Invariant: every edit up to {@code lastCounter} is in the log's buffer, the layers and the
 * token table. The order in the log is therefore the order that reads see.
 */
public final class RangeStateMachine implements TokenExpirer.TokenHolder {
  /** The edits that one flush writes. */
  public record FrozenEdits(
      WriteBuffer buffer,
      @Nullable RecoveredRun run,
      TokenTable tokens,
      long lastCounter,
      long lastLogPosition,
      long maxServerTimestamp,
      ReplicaProgress progress,
      @Nullable FrozenChanges changes) {}

  private final RangeCore core;
  private final RangeContext context;
  private final Object lock = new Object();
  private final EditExpiries expiries = new EditExpiries();

  @GuardedBy("lock")
  private final RangeLayers layers;

  @GuardedBy("lock")
  private final RangeTokens tokens;

  @GuardedBy("lock")
  private final EarlyWrites earlyWrites;

  @GuardedBy("lock")
  private final ServerTimestamps timestamps;

  @GuardedBy("lock")
  private final RowTransactions transactions = new RowTransactions();

  @GuardedBy("lock")
  private final WriteAdmission admission;

  @GuardedBy("lock")
  private long lastCounter;

  @GuardedBy("lock")
  private long lastLogPosition;

  /** The schema version whose GC rules are in force. */
  @GuardedBy("lock")
  private long loggedSchemaVersion;

  public RangeStateMachine(RangeCore core) {
    this.core = core;
    context = core.getContext();
    layers = new RangeLayers(core);
    tokens = new RangeTokens(core);
    earlyWrites = new EarlyWrites(context);
    timestamps = new ServerTimestamps(core);
    admission =
        new WriteAdmission(
            core,
            tokens,
            earlyWrites,
            transactions,
            expiries,
            () -> SavedTokens.startLoad(core, this::addSavedTokens));
    updateChangeLog(/* isAwaitingRecovery= */ core.getState() == RangeState.RECOVERING);
  }

  /** Applies the workspace's edit, which does not depend on its row, unless its token is known. */
  public WriteOutcome applyBlindWrite(
      EditWorkspace workspace, PendingWrite write, boolean lacksTime)
      throws InvalidRequestException {
    EditEncoder edit = workspace.getEdit();
    synchronized (lock) {
      AdmissionDecision decision =
          admission.decideWrite(
              write, new WriteAdmission.BlindEdit(edit, lacksTime), lastCounter + 1);
      if (decision instanceof AdmissionDecision.Refused refusal) {
        return refusal.outcome();
      }
      if (decision instanceof AdmissionDecision.RowLocked) {
        context.getEnvironment().reachProbe("range.write-to-reserved-row");
        return WriteOutcome.NOT_READY;
      }
      if (decision instanceof AdmissionDecision.Duplicate) {
        if (write.token() != null && tokens.isRenewedBy(write.token())) {
          // An edit without mutations restarts the window of a token that has no start time.
          edit.beginEdit(write.rowKey(), write.token(), ByteString.EMPTY);
          appendEdit(workspace, edit, 0);
        }
        dependOnAppliedEdits(workspace);
        return WriteOutcome.ACCEPTED;
      }
      transactions.invalidateRow(write.rowKey());
      appendEdit(workspace, edit, edit.needsServerTimestamp() ? timestamps.getNextTimestamp() : 0);
      return WriteOutcome.ACCEPTED;
    }
  }

  /** Deletes the rows in {@code interval}; returns false if it is empty. */
  public boolean dropRows(EditWorkspace workspace, KeyBounds interval, WriteAttempt attempt)
      throws InvalidRequestException, RangeUnavailableException {
    synchronized (lock) {
      PendingWrite write =
          new PendingWrite(
              ByteString.EMPTY,
              WriteSet.ALL_ROWS,
              /* token= */ null,
              core.getSchema().getVersion(),
              attempt);
      admitStep(workspace, write, ServingStep.DROP_ROWS);
      if (interval.isEmpty()) {
        return false;
      }
      appendRangeEdit(workspace, EntryType.DROP_ROW_RANGE, interval, 0);
      markDrop();
      return true;
    }
  }

  /** Applies the workspace's edit, if the table is a replica with {@code progressId}. */
  public void applyReplicatedEdit(EditWorkspace workspace, long progressId, long serverTimestamp)
      throws RangeUnavailableException {
    synchronized (lock) {
      WriteOutcome outcome = admission.decideReplicatedEdit(progressId);
      if (outcome != WriteOutcome.ACCEPTED) {
        throw new RangeUnavailableException(core, outcome);
      }
      appendEdit(workspace, workspace.getEdit(), serverTimestamp);
      if (workspace.getEdit().getRowLength() == 0) {
        layers.getActiveBuffer().markRangeEdit();
        markDrop();
      }
    }
  }

  public AppliedState captureAppliedState() throws RangeUnavailableException {
    synchronized (lock) {
      core.checkServing();
      ChangeLog changeLog = core.findChangeLog();
      return new AppliedState(
          core.acquireView(),
          lastCounter,
          lastLogPosition,
          core.getSchema(),
          tokens.copyProgress(),
          changeLog == null ? null : changeLog.findAppliedEnd());
    }
  }

  /** Changes the schema, and returns whether its GC rules needed an edit to take effect. */
  public boolean setSchema(EditWorkspace workspace, TableSchema schema) {
    synchronized (lock) {
      if (schema.getVersion() > core.getSchema().getVersion()) {
        admission.recordSchemaChange();
      }
      if (schema.getVersion() >= core.getSchema().getVersion()) {
        core.publishSchema(schema);
        updateChangeLog(/* isAwaitingRecovery= */ false);
      }
      if (core.isStopped() || !hasRuleChangeAfter(schema, loggedSchemaVersion)) {
        return false;
      }
      loggedSchemaVersion = schema.getVersion();
      appendRangeEdit(workspace, EntryType.GC_RULE_CHANGE, core.getBounds(), loggedSchemaVersion);
      core.publishRuleChange(lastCounter);
      return true;
    }
  }

  /**
   * Starts a conditional write.
   *
   * @param reservesRow whether other edits of the row wait for the transaction, instead of
   *     invalidating it
   */
  public TransactionStart beginTransaction(
      EditWorkspace workspace, PendingWrite write, boolean reservesRow)
      throws InvalidRequestException, RangeUnavailableException {
    synchronized (lock) {
      if (admitStep(workspace, write, ServingStep.BEGIN_TRANSACTION)
          instanceof TransactionStart start) {
        return start;
      }
      RowTransaction transaction =
          new RowTransaction(
              write,
              core.acquireView(),
              lastCounter,
              timestamps.getNextTimestamp(),
              reservesRow ? new CompletableFuture<>() : null);
      transactions.addTransaction(transaction);
      return transaction;
    }
  }

  /**
   * Applies {@code edit}, unless the transaction's token is known by now.
   *
   * @return {@code result} or that of the token; null if the row has changed since the snapshot
   */
  public @Nullable ByteString commitTransaction(
      EditWorkspace workspace, RowTransaction transaction, EditEncoder edit, ByteString result)
      throws InvalidRequestException, RangeUnavailableException {
    synchronized (lock) {
      if (!transactions.removeTransaction(transaction)) {
        return null;
      }
      AdmissionDecision decision =
          admitStep(workspace, transaction.write, ServingStep.COMMIT_TRANSACTION);
      if (decision instanceof AdmissionDecision.Duplicate duplicate) {
        return duplicate.result();
      }
      if (decision instanceof AdmissionDecision.RowLocked) {
        return null;
      }
      if (edit.getMutationCount() > 0) {
        transactions.invalidateRow(transaction.write.rowKey());
      }
      if (edit.getMutationCount() == 0 && !edit.hasToken()) {
        dependOnAppliedEdits(workspace);
        return result;
      }
      appendEdit(
          workspace,
          edit,
          Math.max(transaction.getServerTimestamp(), timestamps.getNextTimestamp()));
      return result;
    }
  }

  public boolean hasAppliedToken(WriteToken token) throws RangeUnavailableException {
    synchronized (lock) {
      WriteOutcome refusal = admission.checkTokenHistory(token);
      if (refusal != null) {
        throw new RangeUnavailableException(core, refusal);
      }
      return tokens.hasApplied(token);
    }
  }

  /** Returns false only if the row has lost no cell to a delete within the token window. */
  public boolean mayHaveDeleted(ByteString rowKey) {
    synchronized (lock) {
      return tokens.mayHaveDeleted(rowKey);
    }
  }

  /**
   * Returns what a read must wait for, because the caller of an applied edit may have got a timeout
   * before the edit became visible; otherwise null.
   */
  public @Nullable EditWorkspace findExpiredEdits() {
    long nowNanos = context.getEnvironment().getMonotonicNanos();
    if (!expiries.mayHaveExpired(nowNanos)) {
      return null;
    }
    synchronized (lock) {
      long visibleCounter = core.getVisibleCounter();
      // A refused edit leaves its expiry at the next counter.
      expiries.removeVisibleEdits(visibleCounter == lastCounter ? Long.MAX_VALUE : visibleCounter);
      if (!expiries.mayHaveExpired(nowNanos)) {
        return null;
      }
      EditWorkspace workspace = new EditWorkspace();
      workspace.setLastEdit(lastCounter, lastLogPosition);
      return workspace;
    }
  }

  public void abortTransaction(RowTransaction transaction) {
    synchronized (lock) {
      transactions.removeTransaction(transaction);
    }
  }

  /** Returns the futures of the conditions, other than the replay, that now delay some writes. */
  public List<CompletableFuture<Void>> getWriteBarriers() {
    synchronized (lock) {
      return admission.getBarriers();
    }
  }

  /** Starts to serve with {@code run}; returns false if the range is not recovering. */
  public boolean completeReplay(RecoveredRun run) {
    synchronized (lock) {
      if (core.getState() != RangeState.RECOVERING) {
        return false;
      }
      layers.setRun(run);
      tokens.addTokens(run.tokens());
      timestamps.observeTimestamp(run.maxServerTimestamp());
      earlyWrites.clear();
      core.publishState(RangeState.SERVING);
      return true;
    }
  }

  /** Returns false if the range has no run: it is recovering, or has flushed or released it. */
  public boolean replaceRun(RecoveredRun run) {
    synchronized (lock) {
      if (layers.getRun() == null) {
        return false;
      }
      layers.setRun(run);
      return true;
    }
  }

  public @Nullable RecoveredRun findRun() {
    synchronized (lock) {
      return layers.getRun();
    }
  }

  /** Returns the files of the replay and of early writes that the next flush must commit. */
  public List<DataFile> listSpilledFiles() {
    synchronized (lock) {
      return layers.listSpilledFiles();
    }
  }

  /** Returns the early writes; null unless the range recovers and keeps an old log file. */
  public EarlyWrites.@Nullable Records findOldEarlyWrites() {
    synchronized (lock) {
      long position = layers.getActiveBuffer().getOldestLogPosition();
      return core.getState() == RangeState.RECOVERING
              && position != RangeStatistics.NO_LOG_POSITION
              && context.getLog().getFileNumber(position) < context.getLog().getCurrentFileNumber()
          ? earlyWrites.listRecords(layers.getEarlySpills())
          : null;
    }
  }

  /** Releases the log before {@code records}, which are durable again. No flush may intervene. */
  public void confirmEarlyWrites(EarlyWrites.Records records) {
    synchronized (lock) {
      layers.setOldestLogPosition(records.nextLogPosition());
    }
  }

  /** Returns the memory of the early writes that a spill would free. Takes no lock. */
  @SuppressWarnings("GuardedBy") // That method is thread-safe.
  public long getSpillableBytes() {
    return earlyWrites.getSpillableBytes();
  }

  /** Starts a new memtable; returns null unless the range recovers and has unspilled writes. */
  public EarlyWrites.@Nullable FrozenRecords freezeEarlyWrites() {
    synchronized (lock) {
      return core.getState() == RangeState.RECOVERING && layers.getActiveBuffer().getEditCount() > 0
          ? earlyWrites.freezeRecords(layers.freezeForSpill())
          : null;
    }
  }

  /** Replaces {@code frozen} by {@code spill}, also if the replay has ended meanwhile. */
  public void completeSpill(EarlyWrites.FrozenRecords frozen, EarlySpill spill) {
    synchronized (lock) {
      if (core.isReleased()) {
        spill.releaseAction().run();
        return;
      }
      layers.completeSpill(spill);
      if (core.getState() == RangeState.RECOVERING) {
        ChangeLog changeLog = core.findChangeLog();
        earlyWrites.removeRecords(frozen, changeLog == null ? 0 : changeLog.getMemoryBytes());
      }
    }
  }

  /** Starts a new memtable; returns null if there is nothing to flush. */
  public @Nullable FrozenEdits freezeEdits() {
    synchronized (lock) {
      RecoveredRun run = layers.getRun();
      if (run == null && layers.getActiveBuffer().getEditCount() == 0) {
        return null;
      }
      ChangeLog changeLog = core.findChangeLog();
      return new FrozenEdits(
          layers.freezeActiveBuffer(),
          run,
          tokens.takeChanges(),
          lastCounter,
          lastLogPosition,
          timestamps.getMaxTimestamp(),
          tokens.copyProgress(),
          changeLog == null ? null : changeLog.freezeChanges());
    }
  }

  public void completeFlush(List<DataFile> files) {
    synchronized (lock) {
      if (!core.isReleased()) {
        layers.completeFlush(files);
      }
    }
  }

  public void completeCompaction(List<FileReference> inputs, List<DataFile> outputs) {
    synchronized (lock) {
      if (!core.isReleased()) {
        layers.completeCompaction(inputs, outputs);
      }
    }
  }

  void addSavedTokens(TokenTable savedTokens) {
    synchronized (lock) {
      if (!core.isReleased()) {
        tokens.addSavedTokens(savedTokens);
      }
    }
  }

  @Override
  public void expireTokens() {
    synchronized (lock) {
      tokens.expireTokens();
      admission.removeExpiredReservations();
    }
  }

  @Override
  public void expireIdleClients(long idleSeconds) {
    synchronized (lock) {
      tokens.expireIdleClients(idleSeconds);
    }
  }

  @Override
  public void evictTokens(long minBytes) {
    synchronized (lock) {
      tokens.evictTokens(minBytes);
    }
  }

  /** Stops a recovering range that has accepted no write, and so needs no replay to close. */
  public void stopUnwrittenRecovery() {
    synchronized (lock) {
      if (core.getState() == RangeState.RECOVERING && lastCounter == 0) {
        core.publishState(RangeState.CLOSING);
      }
    }
  }

  public void suspendWritesUntil(CompletableFuture<Void> suspension) {
    synchronized (lock) {
      admission.suspendWritesUntil(suspension);
    }
  }

  public boolean areWritesSuspended() {
    synchronized (lock) {
      return admission.areWritesSuspended();
    }
  }

  /** Stops serving unless writes have resumed, and returns whether the range is stopped. */
  public boolean stopIfSuspended() {
    synchronized (lock) {
      if (admission.areWritesSuspended() && !core.isStopped()) {
        core.publishState(RangeState.CLOSING);
      }
      return core.isStopped();
    }
  }

  public long getLastCounter() {
    synchronized (lock) {
      return lastCounter;
    }
  }

  public FlushProgress getFlushProgress() {
    synchronized (lock) {
      return layers.getFlushProgress(lastCounter);
    }
  }

  public void releaseAll() {
    synchronized (lock) {
      core.publishState(RangeState.UNASSIGNED);
      layers.releaseAll();
      core.publishChangeLog(null);
      tokens.releaseAll();
      earlyWrites.clear();
    }
  }

  private void markDrop() {
    ChangeLog changeLog = core.findChangeLog();
    if (changeLog != null) {
      changeLog.markDrop();
    }
  }

  /** Makes the change log that of the schema's stream. */
  private void updateChangeLog(boolean isAwaitingRecovery) {
    TableDescriptor table = core.getSchema().getDescriptor();
    ChangeLog changeLog = core.findChangeLog();
    if (!table.hasChangeStream() || core.isReleased()) {
      core.publishChangeLog(null);
    } else if (changeLog != null
        && changeLog.getStream().getId() == table.getChangeStream().getId()) {
      changeLog.setStream(table.getChangeStream());
    } else {
      core.publishChangeLog(
          new ChangeLog(
              context,
              core.getDescriptor(),
              table.getChangeStream(),
              core::getVisibleCounter,
              isAwaitingRecovery));
    }
    changeLog = core.findChangeLog();
    if (changeLog != null && ReplicatedTables.isPrimary(table)) {
      changeLog.raiseCommitTime(table.getReplication().getStartPosition().getCommitMicros());
    }
  }

  /** Returns any decision but a refusal, and prepares the reply to a duplicate. */
  @CanIgnoreReturnValue
  @GuardedBy("lock")
  private AdmissionDecision admitStep(EditWorkspace workspace, PendingWrite write, ServingStep step)
      throws InvalidRequestException, RangeUnavailableException {
    AdmissionDecision decision = admission.decideWrite(write, step, lastCounter + 1);
    if (decision instanceof AdmissionDecision.Refused refusal) {
      throw new RangeUnavailableException(core, refusal.outcome());
    }
    if (decision instanceof AdmissionDecision.Duplicate) {
      dependOnAppliedEdits(workspace);
    }
    return decision;
  }

  /** Prepares a reply that reveals the applied edits without adding one. */
  @GuardedBy("lock")
  private void dependOnAppliedEdits(EditWorkspace workspace) {
    workspace.setLastEdit(lastCounter, lastLogPosition);
    workspace.requireReadLease();
  }

  /**
   * Gives {@code edit} the next counter, logs it and applies it. If that last step fails, the
   * server halts, because its memory then differs from its log.
   */
  @GuardedBy("lock")
  private void appendEdit(EditWorkspace workspace, EditEncoder edit, long serverTimestamp) {
    WriteBuffer buffer = layers.getActiveBuffer();
    ChangeLog changeLog = core.findChangeLog();
    if (changeLog != null) {
      changeLog.assignCommitTime(edit, lastCounter + 1);
    }
    edit.finishEdit(core.getEpoch(), lastCounter + 1, serverTimestamp);
    lastLogPosition = buffer.appendToLog(context.getLog(), edit);
    workspace.setLastEdit(++lastCounter, lastLogPosition);
    try {
      applyLoggedEdit(workspace, edit);
      if (changeLog != null) {
        changeLog.addEdit(edit);
      }
    } catch (RuntimeException e) {
      context.getEnvironment().halt(core + " cannot apply its logged counter=" + lastCounter, e);
      throw e;
    }
  }

  @GuardedBy("lock")
  private void applyLoggedEdit(EditWorkspace workspace, EditEncoder edit) {
    byte[] record = edit.getBuffer();
    EditReader reader = workspace.reader;
    reader.reset(record, edit.getOffset(), edit.getLength());
    timestamps.observeTimestamp(reader.getServerTimestamp());
    tokens.addToken(reader);
    layers.addEdit(workspace, edit);
    core.getKeySampler()
        .offerKey(lastCounter, record, reader.getRowOffset(), reader.getRowLength());
    if (core.getState() == RangeState.RECOVERING) {
      earlyWrites.addRecord(record, edit.getOffset(), edit.getLength());
    }
  }

  /** A reservation does not delay an edit of a whole key interval. */
  @GuardedBy("lock")
  private void appendRangeEdit(
      EditWorkspace workspace, EntryType type, KeyBounds interval, long schemaVersion) {
    workspace
        .getEdit()
        .encodeRangeEdit(type, interval.getStartKey(), interval.getEndKey(), schemaVersion);
    appendEdit(workspace, workspace.getEdit(), 0);
    transactions.invalidateAll();
    layers.getActiveBuffer().markRangeEdit();
  }

  private boolean hasRuleChangeAfter(TableSchema schema, long schemaVersion) {
    return ReplicatedTables.listRuleChanges(schema.getDescriptor())
        .anyMatch(
            change ->
                change.getFirstEpoch() > core.getEpoch()
                    && change.getSchemaVersion() > schemaVersion);
  }
}
