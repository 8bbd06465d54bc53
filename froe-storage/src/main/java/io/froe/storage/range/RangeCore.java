package io.froe.storage.range;

import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeState;
import io.froe.protocol.RangeWork;
import io.froe.runtime.RetentionClock;
import io.froe.storage.cell.Sequence;
import io.froe.storage.edit.MutationTranslator;
import io.froe.storage.row.RowResolver;
import io.froe.storage.row.TableSchema;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What any thread may read of a range without its lock: its constants, and the state, schema and
 * view that {@link RangeStateMachine} publishes. Thread-safe.
 *
 * <p>Invariant: every edit of this epoch up to the visible counter is durable, and every
 * acknowledged or flushed edit is at or below it.
 */
final class RangeCore {
  final RangeContext context;

  /** The descriptor at the time of the assignment. */
  final RangeDescriptor descriptor;

  final long epoch;
  final KeyBounds bounds;
  private final RetentionClock tokenClock;
  final KeySampler keySampler = new KeySampler();
  private final AtomicLong visibleCounter = new AtomicLong();

  private volatile RangeState state;
  private volatile MutationTranslator translator;

  /** Null once the range is released. */
  private volatile @Nullable RangeView view;

  RangeCore(RangeContext context, RangeDescriptor descriptor, TableSchema schema) {
    this.context = context;
    this.descriptor = descriptor;
    epoch = descriptor.getEpoch();
    bounds = new KeyBounds(descriptor.getStartKey(), descriptor.getEndKey());
    tokenClock = new RetentionClock(context.environment, context.environment.getWallMicros());
    state = descriptor.getPendingLogsCount() == 0 ? RangeState.SERVING : RangeState.RECOVERING;
    translator = createTranslator(context, schema);
  }

  private static MutationTranslator createTranslator(RangeContext context, TableSchema schema) {
    return new MutationTranslator(
        context.clock, schema, context.memory.getPlan().getMaxEditBytes());
  }

  TableSchema getSchema() {
    return translator.getSchema();
  }

  MutationTranslator getTranslator() {
    return translator;
  }

  void publishSchema(TableSchema schema) {
    translator = createTranslator(context, schema);
  }

  RangeState getState() {
    return state;
  }

  void publishState(RangeState newState) {
    state = newState;
  }

  /** Needs no confirmed time: tokens must free their memory, and an early expiry loses no data. */
  long getTokenMicros() {
    return Math.min(
        tokenClock.followTime(context.environment.getWallMicros()), context.clock.getMicros());
  }

  long getVisibleCounter() {
    return visibleCounter.get();
  }

  /** Shows the edits up to {@code counter}, which must be durable, to later reads. */
  void publishCounter(long counter) {
    long current = visibleCounter.get();
    while (current < counter && !visibleCounter.compareAndSet(current, counter)) {
      current = visibleCounter.get();
    }
  }

  /** Returns whether the range has stopped accepting requests, which is final. */
  boolean isStopped() {
    RangeState current = state;
    return current != RangeState.SERVING && current != RangeState.RECOVERING;
  }

  /** Returns whether the range has released its memory and files. */
  boolean isReleased() {
    return state == RangeState.UNASSIGNED;
  }

  void checkServing() throws RangeUnavailableException {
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
  boolean isTableAvailable() {
    return !context.getSuspendedTableNames().contains(getSchema().getTableName())
        && !getSchema().getDescriptor().getIsDeleted();
  }

  void checkTableAvailable() throws RangeUnavailableException {
    if (!isTableAvailable()) {
      throw new RangeUnavailableException(this, WriteOutcome.NOT_OWNED);
    }
  }

  void checkContainsRow(byte[] rowKey) throws RangeUnavailableException {
    if (!bounds.containsKey(rowKey, 0, rowKey.length)) {
      throw new RangeUnavailableException(this, WriteOutcome.NOT_OWNED);
    }
  }

  /** Returns whether max-age rules need a time that the servers have not confirmed yet. */
  boolean lacksTime() {
    return context.clock.isUnconfirmed() && getSchema().hasMaxAgeRule();
  }

  void checkTime() throws RangeUnavailableException {
    if (lacksTime()) {
      throw new RangeUnavailableException(this, WriteOutcome.TIME_UNCONFIRMED);
    }
  }

  /** Returns the current view, which the caller closes. */
  RangeView acquireView() throws RangeUnavailableException {
    RangeView current = tryAcquireView();
    if (current == null) {
      throw new RangeUnavailableException(this, WriteOutcome.NOT_OWNED);
    }
    return current;
  }

  /** Returns the current view, which the caller closes; null if the range is released. */
  @Nullable RangeView tryAcquireView() {
    RangeView current = view;
    while (current != null && !current.tryRetain()) {
      current = view;
    }
    return current;
  }

  /** Returns the current view for its sizes alone, or null: its files may close at any time. */
  @Nullable RangeView peekView() {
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
   * counter} after {@code view}, so that the view's files hold no later edit.
   */
  RowResolver createResolver(RangeView view, long counter) throws RangeUnavailableException {
    checkTime();
    // In this order, a GC rule is never applied at a time after the suspension that ends it.
    long nowMicros = context.clock.getMicros();
    checkTableAvailable();
    return new RowResolver(
        view.getSources(), getSchema(), Sequence.afterEdit(epoch, counter), nowMicros);
  }

  /**
   * Blocks until the edits up to {@code counter} at {@code logPosition} are durable and visible.
   */
  void awaitVisible(long counter, long logPosition) throws IOException {
    if (getVisibleCounter() < counter) {
      context.environment.await(context.log.awaitDurable(logPosition));
      publishCounter(counter);
    }
  }

  /** See {@link WorkTracker#runWork}. */
  <T> T runWork(RangeWork.Kind kind, String detail, WorkTracker.Task<T, IOException> task)
      throws IOException {
    return context.workTracker.runWork(descriptor, WorkTracker.createWork(kind, detail), task);
  }

  @Override
  public String toString() {
    return "range=" + descriptor.getId() + " epoch=" + epoch;
  }
}
