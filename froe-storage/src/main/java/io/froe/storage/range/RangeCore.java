package io.froe.storage.range;

import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeState;
import io.froe.storage.cell.Sequence;
import io.froe.storage.edit.MutationTranslator;
import io.froe.storage.row.RowResolver;
import io.froe.storage.row.TableSchema;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The state that the writers, reader, flusher and compactor of one range share. Its monitor is the
 * range lock, which is never held across a blocking call.
 *
 * <p>Invariants, for the counters of this epoch:
 *
 * <ul>
 *   <li>Under the lock, every edit up to {@code lastCounter} is in the log's buffer and in the
 *       layers, in counter order.
 *   <li>Every edit up to the visible counter is durable, and every acknowledged or flushed edit is
 *       at or below it.
 * </ul>
 */
final class RangeCore {
  final RangeContext context;

  /** The descriptor at the time of the assignment. */
  final RangeDescriptor descriptor;

  final long epoch;
  final KeyBounds bounds;
  final RangeLayers layers;
  final RetentionClock retentionClock;
  final KeySampler keySampler = new KeySampler();
  private final AtomicLong visibleCounter = new AtomicLong();

  // Written under the lock.
  volatile RangeState state;
  volatile MutationTranslator translator;

  // Guarded by the lock.
  long lastCounter;
  long lastLogPosition;
  long maxServerTimestamp;

  /** Writes are refused with {@link WriteOutcome#NOT_READY} until this is done. */
  CompletableFuture<Void> writeSuspension = CompletableFuture.completedFuture(null);

  RangeCore(RangeContext context, RangeDescriptor descriptor, TableSchema schema) {
    this.context = context;
    this.descriptor = descriptor;
    epoch = descriptor.getEpoch();
    bounds = new KeyBounds(descriptor.getStartKey(), descriptor.getEndKey());
    layers = new RangeLayers(context, descriptor.getFilesList());
    retentionClock = new RetentionClock(context.environment, context.clock);
    state = descriptor.getPendingLogsCount() == 0 ? RangeState.SERVING : RangeState.RECOVERING;
    translator = createTranslator(context, schema);
    maxServerTimestamp = descriptor.getMaxServerTimestamp();
  }

  static MutationTranslator createTranslator(RangeContext context, TableSchema schema) {
    return new MutationTranslator(context.clock::getMicros, schema);
  }

  TableSchema getSchema() {
    return translator.getSchema();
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
    RangeView view = layers.acquireView();
    if (view == null) {
      throw new RangeUnavailableException(this, WriteOutcome.NOT_OWNED);
    }
    return view;
  }

  /**
   * Returns a resolver for the state after edit {@code counter}. The caller obtained {@code
   * counter} after {@code view}, so that the view's files hold no later edit.
   */
  RowResolver createResolver(RangeView view, long counter) throws RangeUnavailableException {
    checkTime();
    return new RowResolver(
        view.getSources(),
        getSchema(),
        Sequence.afterEdit(epoch, counter),
        context.clock.getMicros());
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

  @Override
  public String toString() {
    return "range=" + descriptor.getId() + " epoch=" + epoch;
  }
}
