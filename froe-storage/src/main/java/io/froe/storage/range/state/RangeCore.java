package io.froe.storage.range.state;

import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeReplication;
import io.froe.protocol.RangeState;
import io.froe.protocol.RangeWork;
import io.froe.protocol.replication.ReplicatedTables;
import io.froe.runtime.RetentionClock;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.storage.cell.Sequence;
import io.froe.storage.change.ChangeLog;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.MutationTranslator;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.context.WorkTracker;
import io.froe.storage.range.file.KeyBounds;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.RowResolver;
import io.froe.storage.row.TableSchema;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What any thread may read of a range without its lock: its constants, and the state, schema and
 * view that {@link RangeStateMachine} publishes. Thread-safe.
 *
 * <p>Invariant: every edit of this epoch up to the visible counter is durable, and every
 * acknowledged or flushed edit is at or below it.
 */
public final class RangeCore {
  private final RangeContext context;

  /** The descriptor at the time of the assignment. */
  private final RangeDescriptor descriptor;

  private final long epoch;
  private final KeyBounds bounds;
  private final RetentionClock tokenClock;
  private final KeySampler keySampler = new KeySampler();
  private final AtomicLong readCount = new AtomicLong();
  private final AtomicLong visibleCounter = new AtomicLong();

  /** The counter of the last change of GC rules, before which no read may start. */
  private volatile long ruleChangeCounter;

  private volatile RangeState state;
  private volatile MutationTranslator translator;

  /** Null once the range is released. */
  private volatile @Nullable RangeView view;

  /** Null if the table has no change stream, or the range is released. */
  private volatile @Nullable ChangeLog changeLog;

  private record Follower(long progressId, Supplier<RangeReplication> status) {}

  /** Null unless the table has been a replica in this epoch. */
  private volatile @Nullable Follower follower;

  public RangeCore(RangeContext context, RangeDescriptor descriptor, TableSchema schema) {
    this.context = context;
    this.descriptor = descriptor;
    epoch = descriptor.getEpoch();
    bounds = new KeyBounds(descriptor.getStartKey(), descriptor.getEndKey());
    tokenClock =
        new RetentionClock(context.getEnvironment(), context.getEnvironment().getWallMicros());
    state = descriptor.getPendingLogsCount() == 0 ? RangeState.SERVING : RangeState.RECOVERING;
    translator = createTranslator(context, schema);
  }

  private static MutationTranslator createTranslator(RangeContext context, TableSchema schema) {
    MemoryPlan plan = context.getMemoryPool().getPlan();
    return new MutationTranslator(
        context.getClock(),
        schema,
        schema.getDescriptor().hasChangeStream()
            ? plan.getMaxStreamedEditBytes()
            : plan.getMaxEditBytes());
  }

  public TableSchema getSchema() {
    return translator.getSchema();
  }

  public MutationTranslator getTranslator() {
    return translator;
  }

  void publishSchema(TableSchema schema) {
    translator = createTranslator(context, schema);
  }

  /** Refuses a request that was prepared for another version of the schema. */
  public void checkSchemaVersion(long version) throws RangeUnavailableException {
    if (getSchema().getVersion() != version) {
      throw new RangeUnavailableException(this, WriteOutcome.NOT_OWNED);
    }
  }

  void publishRuleChange(long counter) {
    ruleChangeCounter = counter;
  }

  /** Returns the visible counter, unless the schema's GC rules are not yet in force there. */
  public long getReadCounter() throws RangeUnavailableException {
    long counter = getVisibleCounter();
    if (counter < ruleChangeCounter) {
      throw new RangeUnavailableException(this, WriteOutcome.NOT_OWNED);
    }
    return counter;
  }

  public RangeState getState() {
    return state;
  }

  void publishState(RangeState newState) {
    state = newState;
  }

  /** Needs no confirmed time: tokens must free their memory, and an early expiry loses no data. */
  long getTokenMicros() {
    return Math.min(
        tokenClock.followTime(context.getEnvironment().getWallMicros()),
        context.getClock().getMicros());
  }

  public long getVisibleCounter() {
    return visibleCounter.get();
  }

  /** Shows the edits up to {@code counter}, which must be durable, to later reads. */
  public void publishCounter(long counter) {

    long current = visibleCounter.get();
    while (current < counter && !visibleCounter.compareAndSet(current, counter)) {
      current = visibleCounter.get();
    }
    ChangeLog log = changeLog;
    if (log != null && current < counter) {
      log.wakeReaders();
    }
  }

  public @Nullable ChangeLog findChangeLog() {
    return changeLog;
  }

  public void setFollowerStatus(long progressId, Supplier<RangeReplication> status) {
    follower = new Follower(progressId, status);
  }

  /** Returns what the follower of the table's current progress id knows, if there is one. */
  public RangeReplication getFollowerStatus() {
    Follower current = follower;
    return current != null
            && current.progressId == getSchema().getDescriptor().getReplication().getProgressId()
        ? current.status.get()
        : RangeReplication.getDefaultInstance();
  }

  /**
   * Returns the time by which a compaction may discard expired cells. That of a replica follows its
   * changes, because the primary may since have relaxed a max-age rule. So may the successor of a
   * DRAINING primary.
   */
  public long getDiscardMicros() {
    long discardMicros = context.getDiscardMicros(descriptor.getTableId());
    return !ReplicatedTables.acceptsWrites(getSchema().getDescriptor())
        ? Math.min(discardMicros, getFollowerStatus().getReplicatedMicros())
        : discardMicros;
  }

  /** Closes the previous log. */
  void publishChangeLog(@Nullable ChangeLog newLog) {
    ChangeLog oldLog = changeLog;
    changeLog = newLog;
    if (oldLog != null) {
      oldLog.closeLog();
    }
  }

  /**
   * Returns whether the changes of the pending logs, without which it cannot flush, are missing.
   */
  public boolean isAwaitingChanges() {
    ChangeLog log = changeLog;
    return log != null && log.isAwaitingRecovery();
  }

  /** Returns whether the range has stopped accepting requests, which is final. */
  public boolean isStopped() {
    RangeState current = state;
    return current != RangeState.SERVING && current != RangeState.RECOVERING;
  }

  /** Returns whether the range has released its memory and files. */
  public boolean isReleased() {
    return state == RangeState.UNASSIGNED;
  }

  public void checkServing() throws RangeUnavailableException {
    RangeState current = state;
    if (current != RangeState.SERVING) {
      throw new RangeUnavailableException(
          this, current == RangeState.RECOVERING ? WriteOutcome.NOT_READY : WriteOutcome.NOT_OWNED);
    }
  }

  /**
   * Returns false if the table is suspended or deleted. A write checks it under the range lock, so
   * that none follows the last flush of a deleted table.
   */
  public boolean isTableAvailable() {
    return !context.getSuspendedTableNames().contains(getSchema().getTableName())
        && !getSchema().getDescriptor().getIsDeleted();
  }

  void checkTableAvailable() throws RangeUnavailableException {
    if (!isTableAvailable()) {
      throw new RangeUnavailableException(this, WriteOutcome.NOT_OWNED);
    }
  }

  public void checkContainsRow(byte[] rowKey) throws RangeUnavailableException {
    if (!bounds.containsKey(rowKey, 0, rowKey.length)) {
      throw new RangeUnavailableException(this, WriteOutcome.NOT_OWNED);
    }
  }

  /**
   * Returns whether {@code edit} would store a time that may be wrong.
   *
   * @param wasUnconfirmed the state of the clock before any time of the edit was read
   */
  public boolean lacksTime(EditEncoder edit, boolean wasUnconfirmed) {
    return edit.hasUnconfirmedDeleteTime()
        || (wasUnconfirmed
            && (edit.needsServerTimestamp()
                || (edit.dependsOnTime() && getSchema().hasMaxAgeRule())));
  }

  /** Refuses a read if max-age rules need a time that the servers have not confirmed. */
  public void checkTime() throws RangeUnavailableException {
    if (context.getClock().isUnconfirmed() && getSchema().hasMaxAgeRule()) {
      throw new RangeUnavailableException(this, WriteOutcome.TIME_UNCONFIRMED);
    }
  }

  /** Returns the current view, which the caller closes. */
  public RangeView acquireView() throws RangeUnavailableException {
    RangeView current = tryAcquireView();
    if (current == null) {
      throw new RangeUnavailableException(this, WriteOutcome.NOT_OWNED);
    }
    return current;
  }

  /** Returns the current view, which the caller closes; null if the range is released. */
  public @Nullable RangeView tryAcquireView() {
    RangeView current = view;
    while (current != null && !current.tryRetain()) {
      current = view;
    }
    return current;
  }

  /** Like {@link #tryAcquireView}, without the memtables. */
  public @Nullable CommittedFiles tryRetainFiles() {
    try (RangeView current = tryAcquireView()) {
      return current == null ? null : current.retainCommittedFiles();
    }
  }

  /** Returns the current view for its sizes alone, or null: its files may close at any time. */
  public @Nullable RangeView peekView() {
    return view;
  }

  /** Takes over the caller's reference to {@code newView}, and closes the previous view. */
  void publishView(@Nullable RangeView newView) {
    RangeView oldView = view;
    view = newView;
    if (oldView != null) {
      oldView.close();
    }
  }

  /**
   * Returns a resolver for the state after edit {@code counter}. The caller obtained {@code
   * counter} after {@code view}, so that the view's files hold no later edit. It serves only the
   * time range of {@code hints}.
   */
  public RowResolver createResolver(RangeView view, long counter, ReadHints hints)
      throws RangeUnavailableException {
    checkTime();
    Retention retention = findRetention(context.getClock().getExpiryMicros());
    if (retention == null) {
      throw new RangeUnavailableException(this, WriteOutcome.NOT_OWNED);
    }
    return new RowResolver(
        view.selectSources(hints, retention.schema()),
        retention.schema(),
        Sequence.afterEdit(epoch, counter),
        retention.timeMicros());
  }

  /**
   * Returns the GC rules that may be applied at {@code timeMicros}, or null if the table is not
   * available. The clock is read first, then the suspension, and then the schema, so a rule is
   * never applied at a time after the suspension that ends it.
   */
  public @Nullable Retention findRetention(long timeMicros) {
    return isTableAvailable() ? new Retention(getSchema(), timeMicros) : null;
  }

  /**
   * Blocks until the edits up to {@code counter} at {@code logPosition} are durable and visible.
   */
  public void awaitVisible(long counter, long logPosition) throws IOException {
    if (getVisibleCounter() < counter) {
      context.getEnvironment().await(context.getLog().awaitDurable(logPosition));
      publishCounter(counter);
    }
  }

  /** See {@link WorkTracker#runWork}. */
  public <T> T runWork(RangeWork.Kind kind, String detail, WorkTracker.Task<T, IOException> task)
      throws IOException {
    return context.getWorkTracker().runWork(descriptor, WorkTracker.createWork(kind, detail), task);
  }

  @Override
  public String toString() {
    return "range=" + descriptor.getId() + " epoch=" + epoch;
  }

  public RangeContext getContext() {
    return context;
  }

  public RangeDescriptor getDescriptor() {
    return descriptor;
  }

  public long getEpoch() {
    return epoch;
  }

  public KeyBounds getBounds() {
    return bounds;
  }

  public KeySampler getKeySampler() {
    return keySampler;
  }

  public void countRead(byte[] key) {
    keySampler.offerKey(readCount.incrementAndGet(), key, 0, key.length);
  }

  public long getReadCount() {
    return readCount.get();
  }
}
