package io.froe.storage.range;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowResponse;
import com.google.bigtable.v2.ReadModifyWriteRule;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.froe.protocol.BusyKey;
import io.froe.protocol.ChangePosition;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.DataFile;
import io.froe.protocol.RangeClosed;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeState;
import io.froe.protocol.RangeWork;
import io.froe.protocol.SequenceNumber;
import io.froe.protocol.keys.RowKeys;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.change.ChangeLog;
import io.froe.storage.change.ChangePage;
import io.froe.storage.change.ChangeStreamException;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.edit.MutationTranslator;
import io.froe.storage.range.admission.WriteAttempt;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.context.WorkTracker;
import io.froe.storage.range.file.FileAttempt;
import io.froe.storage.range.file.FileReference;
import io.froe.storage.range.file.KeyBounds;
import io.froe.storage.range.maintenance.ChangeFileMaintainer;
import io.froe.storage.range.maintenance.RangeCompactor;
import io.froe.storage.range.maintenance.RangeFlusher;
import io.froe.storage.range.maintenance.SplitKeyFinder;
import io.froe.storage.range.replication.ReplicatedRange;
import io.froe.storage.range.state.CommittedFiles;
import io.froe.storage.range.state.FlushProgress;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.range.state.RangeStateMachine;
import io.froe.storage.range.state.RangeStatistics;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.range.state.RangeView;
import io.froe.storage.range.state.RecoveredRun;
import io.froe.storage.range.write.CheckAndMutate;
import io.froe.storage.range.write.ConditionalWriter;
import io.froe.storage.range.write.RangeWriter;
import io.froe.storage.range.write.ReadModifyWrite;
import io.froe.storage.range.write.RetriedWrite;
import io.froe.storage.range.write.RowPredicate;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.Row;
import io.froe.storage.row.RowCursor;
import io.froe.storage.row.RowRunCursor;
import io.froe.storage.row.TableSchema;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One assignment of a row range to this server. Blind writes go through a {@link MultiRangeWriter}.
 *
 * <p>The state only advances: {@code RECOVERING} (with pending logs), {@code SERVING}, {@code
 * CLOSING} (requests are refused), {@code UNASSIGNED} (memory and files are released).
 *
 * <p>Thread-safe. A method blocks only if its comment says so, or with a blocking {@link ReadMode}.
 * The caller of a read must check the log's read lease after it has the data. Conditional writes
 * check it themselves.
 */
public final class Range {
  private static final Logger logger = LoggerFactory.getLogger(Range.class);

  final RangeCore core;
  final RangeWriter writer;
  private final RangeStateMachine stateMachine;
  private final ConditionalWriter conditionalWriter;
  private final RangeReader reader;
  private final RangeFlusher flusher;
  private final RangeCompactor compactor;
  private final ChangeFileMaintainer changeFiles;
  private final CompletableFuture<Void> recoveryEnd = new CompletableFuture<>();

  private Range(RangeCore core) {
    this.core = core;
    stateMachine = new RangeStateMachine(core);
    writer = new RangeWriter(core, stateMachine);
    conditionalWriter = new ConditionalWriter(core, stateMachine, writer);
    reader = new RangeReader(core);
    flusher = new RangeFlusher(core, stateMachine);
    changeFiles = new ChangeFileMaintainer(core, flusher);
    compactor = new RangeCompactor(core, stateMachine, flusher, changeFiles);
  }

  /** Opens a range without waiting for I/O. With pending logs it needs {@link #completeReplay}. */
  public static Range open(RangeContext context, RangeDescriptor descriptor, TableSchema schema) {
    Range range = new Range(new RangeCore(context, descriptor, schema));
    context.getTokenExpirer().addRange(range.stateMachine);
    range.setSchema(schema);
    if (range.getState() == RangeState.SERVING) {
      range.endRecovery();
    }
    context.getEnvironment().reachProbe("range.opened");
    return range;
  }

  /** Returns the descriptor with which the range was opened. */
  public RangeDescriptor getDescriptor() {
    return core.getDescriptor();
  }

  public long getEpoch() {
    return core.getEpoch();
  }

  public RangeState getState() {
    return core.getState();
  }

  public TableSchema getSchema() {
    return core.getSchema();
  }

  /** Refuses a request that was prepared for another version of the schema. */
  public void checkSchemaVersion(long version) throws RangeUnavailableException {
    core.checkSchemaVersion(version);
  }

  /**
   * Uses {@code schema} from now on, unless it is older than the current one. The future completes
   * when its GC rules apply to reads.
   */
  @CanIgnoreReturnValue
  public CompletableFuture<Void> setSchema(TableSchema schema) {
    return writer.setSchema(schema);
  }

  /**
   * Returns a future that completes when a request that got {@link WriteOutcome#NOT_READY} should
   * be tried again: the replay or the suspension of writes has ended, or the range was dropped; and
   * a log without a recent sync has had one. It never fails.
   */
  public CompletableFuture<Void> awaitReady() {
    List<CompletableFuture<Void>> barriers = new ArrayList<>(stateMachine.getWriteBarriers());
    barriers.add(recoveryEnd);
    RangeContext context = core.getContext();
    if (context.getLog().isAdmissionExpired(context.getEnvironment().getMonotonicNanos())) {
      barriers.add(context.getLog().awaitReadLease().exceptionally(failure -> null));
    }
    return CompletableFuture.allOf(barriers.toArray(new CompletableFuture<?>[0]));
  }

  /**
   * Blocks to write replayed edits that exceed the replay's memory to a file, for {@link
   * RecoveredRun#files}. Returns no file if there is no entry.
   */
  public List<DataFile> writeReplayedEdits(
      FileAttempt attempt, CellSource entries, SequenceNumber lastSequence) throws IOException {
    return flusher.writeReplayedEdits(attempt, entries, lastSequence);
  }

  /** Runs a step of the replay, so that its fatal error counts against this range. */
  public <T> T runReplayStep(WorkTracker.Task<T, IOException> step) throws IOException {
    return core.runWork(
        RangeWork.Kind.REPLAY,
        "",
        () -> {
          core.getContext().getEnvironment().reachProbe("range.replay-step");
          return step.runTask();
        });
  }

  /** Starts to serve with the edits of all pending logs. A stopped range releases the run. */
  public void completeReplay(RecoveredRun run) {
    checkArgument(
        Set.copyOf(run.coveredLogs()).equals(Set.copyOf(core.getDescriptor().getPendingLogsList())),
        "the run for %s has coveredLogs=%s, which are not the range's pending logs",
        core,
        run.coveredLogs());
    // A replay that was restarted for an accepted loss can finish beside its predecessor.
    if (!stateMachine.completeReplay(run)) {
      run.releaseAction().run();
      return;
    }
    core.getContext().getEnvironment().reachProbe("range.replay-completed");
    endRecovery();
  }

  /**
   * Does what {@link #completeReplay} does, but also replaces an earlier run, which has become
   * unreadable, unless that has been flushed. Blocks.
   */
  public void repairRun(RecoveredRun run) throws IOException {
    if (stateMachine.completeReplay(run)) {
      endRecovery();
    } else if (!flusher.replaceRun(run)) {
      run.releaseAction().run();
    }
  }

  /** Returns the last replayed edit; null before the replay ends, and after the first flush. */
  public @Nullable SequenceNumber findReplayedSequence() {
    RecoveredRun run = stateMachine.findRun();
    return run == null ? null : run.lastSequence();
  }

  public FlushProgress getFlushProgress() {
    return stateMachine.getFlushProgress();
  }

  /**
   * Returns null if a read may start now. Otherwise the supplied future completes once each write
   * whose caller may have got a timeout is visible, and fails if the log is fenced or closed.
   */
  public @Nullable Supplier<CompletableFuture<Void>> findReadBarrier() {
    return writer.findReadBarrier();
  }

  /** Returns the selected cells of a row, or null if there are none. */
  public @Nullable Row readRow(ByteString rowKey, ReadHints hints, ReadBudget budget)
      throws RangeUnavailableException, IOException {
    return reader.readRow(rowKey, hints, budget);
  }

  /**
   * Opens a snapshot of the range's rows in {@code [startKey, endKey)}; an empty {@code endKey} is
   * unbounded. The range's files are kept until the cursor is closed.
   */
  public RowCursor scanRows(
      ByteString startKey,
      ByteString endKey,
      boolean isReversed,
      ReadHints hints,
      ReadBudget budget)
      throws RangeUnavailableException, IOException {
    return reader.scanRows(new KeyBounds(startKey, endKey), isReversed, hints, budget);
  }

  /** Like a forward {@link #scanRows}. The hints must have no selector and no cell limit. */
  public RowRunCursor scanRuns(
      ByteString startKey, ByteString endKey, ReadHints hints, ReadBudget budget)
      throws RangeUnavailableException, IOException {
    return reader.scanRuns(new KeyBounds(startKey, endKey), hints, budget);
  }

  /**
   * Returns the durable changes of the rows in {@code [startKey, endKey)}, which must lie within
   * the range, from {@code start} on. The page ends with the change that reaches {@code maxBytes}.
   *
   * @throws ChangeStreamException if the changes at {@code start} cannot be read
   */
  public ChangePage readChanges(
      ByteString startKey, ByteString endKey, ChangePosition start, int maxBytes, ReadBudget budget)
      throws RangeUnavailableException, IOException {
    core.checkServing();
    if (!core.isTableAvailable()
        || RowKeys.compareKeys(startKey, getDescriptor().getStartKey()) < 0
        || RowKeys.exceedsEnd(endKey, getDescriptor().getEndKey())) {
      throw new RangeUnavailableException(core, WriteOutcome.NOT_OWNED);
    }
    if (!getSchema().getDescriptor().hasChangeStream()) {
      throw ChangeStreamException.createForMissingStream(getSchema().getTableName());
    }
    ChangeLog changeLog = core.findChangeLog();
    ChangePage page =
        changeLog == null
            ? null
            : changeLog.readPage(new KeyBounds(startKey, endKey), start, maxBytes, budget);
    if (page == null) {
      throw new RangeUnavailableException(core, WriteOutcome.NOT_OWNED);
    }
    // The watermark must precede the writes of the next owner.
    core.checkServing();
    return page;
  }

  /**
   * Returns a future that completes, perhaps on the log's thread, when a read may return more than
   * {@code page} of this range, or an error. A caller that stops waiting completes or cancels it.
   */
  public CompletableFuture<Void> awaitChanges(ChangePage page) {
    ChangeLog changeLog = core.findChangeLog();
    return changeLog == null
        ? CompletableFuture.completedFuture(null)
        : changeLog.awaitChanges(page);
  }

  /** Returns the position that follows each acknowledged change, and precedes each later write. */
  public ChangePosition findLastChangePosition(ReadBudget budget)
      throws RangeUnavailableException, IOException {
    core.checkServing();
    ChangeLog changeLog = core.findChangeLog();
    ChangePosition position = changeLog == null ? null : changeLog.findLastPosition(budget);
    if (position == null) {
      throw new IOException(core + " is recovering its change stream");
    }
    core.checkServing();
    return position;
  }

  public ReplicatedRange getReplication() {
    return new ReplicatedRange(core, stateMachine);
  }

  /** Returns the change log if it needs {@link ChangeLog#completeRecovery} before a flush. */
  public @Nullable ChangeLog findRecoveringChangeLog() {
    ChangeLog changeLog = core.findChangeLog();
    return changeLog != null && changeLog.isAwaitingRecovery() ? changeLog : null;
  }

  /** Returns whether {@link #maintainChanges} has work to do. */
  public boolean needsChangeMaintenance() {
    return changeFiles.needsMaintenance();
  }

  /** Returns whether the change stream's readers wait for {@link #maintainChanges}. */
  public boolean isBlockingChangeReaders() {
    return changeFiles.isBlockingReaders();
  }

  /**
   * Blocks to remove expired change files, and then to expand dropped row ranges or for one merge.
   * A failure loses nothing.
   */
  public void maintainChanges() throws IOException {
    changeFiles.maintainFiles();
  }

  /**
   * Applies {@code trueMutations} if the row has cells that {@code hints} select and that {@code
   * predicate} accepts, and otherwise {@code falseMutations}.
   *
   * @return whether the predicate matched. If the future fails with an {@link
   *     InvalidRequestException}, nothing was applied; after any other failure the outcome is
   *     unknown. An exception from the call itself means that this attempt applied nothing.
   */
  public CompletableFuture<Boolean> checkAndMutate(
      ByteString rowKey,
      ReadHints hints,
      RowPredicate predicate,
      List<Mutation> trueMutations,
      List<Mutation> falseMutations,
      @Nullable WriteToken token,
      ReadBudget budget,
      WriteAttempt attempt)
      throws InvalidRequestException, RangeUnavailableException, IOException {
    // Before the mutations are encoded, because a time-range delete records the time.
    core.checkTime();
    MutationTranslator translator = core.getTranslator();
    CheckAndMutate operation;
    try {
      operation =
          new CheckAndMutate(
              translator, rowKey, hints, predicate, trueMutations, falseMutations, token);
    } catch (InvalidRequestException e) {
      throw e.markInvalidInSchema(translator.getSchema().getVersion());
    }
    return conditionalWriter.executeOperation(
        rowKey, operation, translator.getSchema(), token, attempt, budget);
  }

  /** Applies {@code rules} in order. Failures mean the same as for {@link #checkAndMutate}. */
  public CompletableFuture<ReadModifyWriteRowResponse> readModifyWrite(
      ByteString rowKey,
      List<ReadModifyWriteRule> rules,
      @Nullable WriteToken token,
      ReadBudget budget,
      WriteAttempt attempt)
      throws InvalidRequestException, RangeUnavailableException, IOException {
    MutationTranslator translator = core.getTranslator();
    ReadModifyWrite operation;
    try {
      operation = new ReadModifyWrite(translator, rowKey, rules, token);
    } catch (InvalidRequestException e) {
      throw e.markInvalidInSchema(translator.getSchema().getVersion());
    }
    return conditionalWriter.executeOperation(
        rowKey, operation, translator.getSchema(), token, attempt, budget);
  }

  /**
   * Also returns false for a token that the range has forgotten.
   *
   * @throws RangeUnavailableException if the range is stopped, or must first load or replay tokens
   */
  public boolean hasAppliedToken(WriteToken token) throws RangeUnavailableException {
    return stateMachine.hasAppliedToken(token);
  }

  /**
   * Completes a write that got {@link WriteOutcome#AMBIGUOUS_RETRY}, unless that could undo a later
   * one. Failures mean the same as for {@link #checkAndMutate}.
   *
   * @return whether the row had to be changed
   */
  public CompletableFuture<Boolean> resolveRetry(
      ByteString rowKey,
      List<Mutation> mutations,
      WriteToken retryMark,
      long digest,
      ReadBudget budget,
      WriteAttempt attempt)
      throws InvalidRequestException, RangeUnavailableException, IOException {
    MutationTranslator translator = core.getTranslator();
    RetriedWrite operation =
        new RetriedWrite(
            core.getContext(), stateMachine, translator, rowKey, mutations, retryMark, digest);
    return conditionalWriter.executeOperation(
        rowKey, operation, translator.getSchema(), retryMark, attempt, budget);
  }

  /**
   * Deletes this range's rows in {@code [startKey, endKey)} with one edit; an empty {@code endKey}
   * is unbounded. The future completes when the edit is durable and visible.
   */
  public CompletableFuture<Void> dropRows(
      ByteString startKey, ByteString endKey, WriteAttempt attempt)
      throws InvalidRequestException, RangeUnavailableException {
    return writer.dropRows(new KeyBounds(startKey, endKey), attempt);
  }

  /**
   * Blocks until every edit applied before the call is in a committed file. After a failure nothing
   * is lost, and the call can be repeated.
   *
   * <p>A recovering range cannot flush. It appends its early writes to the current log file
   * instead, which frees the older files but no memory.
   */
  public void flush() throws IOException {
    flusher.flush();
  }

  /**
   * Does what {@link #flush} does, but writes at most {@code maxBytesPerSecond}, unless that is 0.
   * The limit does not apply while a call of {@link #flush} runs or waits.
   */
  public void flushAtRate(long maxBytesPerSecond) throws IOException {
    flusher.flushAtRate(maxBytesPerSecond);
  }

  /** Returns the memory that {@link #spillEarlyWrites} would free. Takes no lock. */
  public long getSpillableBytes() {
    return stateMachine.getSpillableBytes();
  }

  /**
   * Blocks to move the early writes of a recovering range from memory to uncommitted files. The log
   * keeps them until the first flush. After a failure nothing is lost.
   */
  public void spillEarlyWrites() throws IOException {
    flusher.spillEarlyWrites();
  }

  /** Changes the limit of the running flush, if it still has one. 0 removes it. */
  public void changeFlushRate(long maxBytesPerSecond) {
    flusher.changeRate(maxBytesPerSecond);
  }

  /** Returns whether {@code compact(false)} has work to do. Idle ranges must be asked too. */
  public boolean needsCompaction() {
    return compactor.needsCompaction();
  }

  /** Returns whether the catalog defers a compaction's commit until a backup is ready. */
  public boolean isCompactionAwaitingBackup() {
    return compactor.isAwaitingBackup();
  }

  /** Returns the size of the files that {@code compact(false)} would read. */
  public long computeCompactionDebt() {
    return compactor.computeDebtBytes();
  }

  /**
   * Blocks for one compaction: of the files that the policy selects or, if {@code isFull}, of all
   * edits so far. Does nothing unless the range is serving. A failure changes nothing.
   */
  public void compact(boolean isFull) throws IOException {
    compactor.compact(isFull);
  }

  /**
   * Blocks until the range has flushed all its edits, stopped serving and committed its close. A
   * recovering range first waits for its replay, unless it has accepted no write. After a failure
   * the call can be repeated.
   */
  public void close() throws IOException {
    long startNanos = core.getContext().getEnvironment().getMonotonicNanos();
    stateMachine.stopUnwrittenRecovery();
    if (!core.isStopped()) {
      core.getContext().getEnvironment().await(recoveryEnd);
      new ClosingFlushes(core, stateMachine, flusher, () -> getStatistics().unflushedBytes())
          .flushAndStop();
    }
    long stopNanos = core.getContext().getEnvironment().getMonotonicNanos();
    if (core.isReleased()) {
      return;
    }
    RangeClosed.Builder commit =
        RangeClosed.newBuilder()
            .setRangeId(core.getDescriptor().getId())
            .setEpoch(core.getEpoch())
            .setLastCounter(stateMachine.getLastCounter());
    recoveryEnd.complete(null);
    core.getContext().getEnvironment().reachProbe("range.stopped-serving");
    // Edits of key intervals are not suspended.
    flusher.flush();
    core.getContext().getEnvironment().reachProbe("range.before-close-commit");
    if (!core.isReleased()
        && !core.getContext()
            .getCatalog()
            .commit(CommitRequest.newBuilder().setRangeClosed(commit).build())) {
      throw new IOException("the catalog rejected the close of " + core);
    }
    drop();
    logger.info(
        "Closed {}: flushes took {} ms, and the commit {} ms",
        core,
        (stopNanos - startNanos) / 1_000_000,
        (core.getContext().getEnvironment().getMonotonicNanos() - stopNanos) / 1_000_000);
  }

  /** Stops serving and frees memory and files, with no flush: the catalog needs no edit of it. */
  public void drop() {
    stateMachine.releaseAll();
    core.getContext().getTokenExpirer().removeRange(stateMachine);
    recoveryEnd.complete(null);
  }

  /** Takes no lock, so that no write can delay a heartbeat. */
  public RangeStatistics getStatistics() {
    RangeView view = core.peekView();
    ChangeLog changeLog = core.findChangeLog();
    return view == null
        ? RangeStatistics.RELEASED
        : view.getStatistics(
            core.getReadCount(), changeLog == null ? 0 : changeLog.getMemoryBytes());
  }

  /** Blocks to find the key that halves the range's bytes; null if it has too few rows. */
  public @Nullable ByteString findSplitKey() throws IOException {
    return findSplitKey(ByteString.EMPTY, ByteString.EMPTY);
  }

  /** Like {@link #findSplitKey()}, for the rows in {@code [startKey, endKey)}. */
  public @Nullable ByteString findSplitKey(ByteString startKey, ByteString endKey)
      throws IOException {
    return SplitKeyFinder.findKeyBySize(
        core, getStatistics().unflushedBytes(), new KeyBounds(startKey, endKey));
  }

  /** Returns the stored size of the rows in {@code [startKey, endKey)}, before replication. */
  public long estimateBytes(ByteString startKey, ByteString endKey, ReadMode readMode)
      throws RangeUnavailableException, IOException {
    RangeStatistics statistics = getStatistics();
    core.checkServing();
    long unflushedBytes =
        statistics.hasRecoveredRun() ? statistics.memoryBytes() : statistics.unflushedBytes();
    if (RowKeys.compareKeys(startKey, getDescriptor().getStartKey()) <= 0
        && !RowKeys.exceedsEnd(getDescriptor().getEndKey(), endKey)) {
      return statistics.fileBytes() + unflushedBytes;
    }
    if (readMode == ReadMode.CACHED_ONLY) {
      throw new WouldBlockException();
    }
    return SplitKeyFinder.sumBytesWithin(core, unflushedBytes, new KeyBounds(startKey, endKey));
  }

  /** Returns the heap of the drops and rule changes that no compaction has removed. Blocks. */
  public long sumRangeEditBytes() throws IOException {
    try (RangeView view = core.tryAcquireView()) {
      return view == null ? 0 : view.sumRangeEditBytes();
    }
  }

  /** Returns the key that halves the recent requests; null if they are for a single row. */
  public @Nullable ByteString findLoadSplitKey() {
    return SplitKeyFinder.findKeyByLoad(core);
  }

  /** Returns the keys with the largest parts of about the last 8,000 requests. */
  public List<BusyKey> findBusyKeys() {
    return core.getKeySampler().findBusyKeys();
  }

  @Override
  public String toString() {
    return core.toString();
  }

  private void endRecovery() {
    recoveryEnd.complete(null);
    RangeView view = core.peekView();
    if (view != null && view.getCommittedFiles().stream().anyMatch(FileReference::hasBounds)) {
      core.getContext().getMetadataExecutor().execute(this::measureInheritedFiles);
    }
  }

  private void measureInheritedFiles() {
    try (CommittedFiles committed = core.tryRetainFiles()) {
      for (FileReference file : committed == null ? List.<FileReference>of() : committed.files()) {
        if (file.hasBounds()) {
          core.runWork(
              RangeWork.Kind.OPEN,
              "step=file-size file=" + file.getDescriptor().getId().getNumber(),
              file::sampleKeys);
        }
      }
    } catch (IOException e) {
      logger.warn("{} cannot measure its inherited files; its size stays an estimate", core, e);
    }
  }
}
