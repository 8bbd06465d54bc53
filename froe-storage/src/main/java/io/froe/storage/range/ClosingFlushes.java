package io.froe.storage.range;

import com.google.common.primitives.Longs;
import io.froe.runtime.Environment;
import io.froe.storage.range.context.RangeSettings;
import io.froe.storage.range.maintenance.RangeFlusher;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.range.state.RangeStateMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Flushes a range that still gets writes until it can stop serving without an unflushed edit.
 *
 * <p>Writes are suspended during the last flush. That can stall on a failed DataNode or
 * coordinator, so they resume after a timeout, and the attempt is repeated. Not thread-safe.
 */
final class ClosingFlushes {
  /** Encoding this much takes about as long as creating and committing the file. */
  private static final int MAX_SUSPENDED_FLUSH_BYTES = 1 << 20;

  private static final int MAX_TIMEOUT_FACTOR = 8;
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(1).toNanos();

  private final Environment environment;
  private final RangeStateMachine stateMachine;
  private final RangeFlusher flusher;
  private final LongSupplier unflushedBytes;
  private long timeoutNanos;
  private long lastFlushNanos;
  private long previousFlushNanos;

  ClosingFlushes(
      RangeCore core,
      RangeStateMachine stateMachine,
      RangeFlusher flusher,
      LongSupplier unflushedBytes) {
    this.stateMachine = stateMachine;
    this.flusher = flusher;
    this.unflushedBytes = unflushedBytes;
    environment = core.getContext().getEnvironment();
    timeoutNanos =
        core.getContext().getSettings().get(RangeSettings.WRITE_SUSPENSION_TIMEOUT).toNanos();
  }

  /** Blocks until the range is stopped. */
  void flushAndStop() throws IOException {
    runFlush();
    flushUntilFewEditsRemain();
    while (!tryFlushAndStop()) {
      environment.reachProbe("range.writes-resumed");
      flushUntilFewEditsRemain();
      raiseTimeout();
    }
  }

  /** Writes are suspended during the next flush, which must not take all that a long one left. */
  private void flushUntilFewEditsRemain() throws IOException {
    long previousBytes = Long.MAX_VALUE;
    long remainingBytes = unflushedBytes.getAsLong();
    while (remainingBytes > MAX_SUSPENDED_FLUSH_BYTES && remainingBytes <= previousBytes / 2) {
      runFlush();
      previousBytes = remainingBytes;
      remainingBytes = unflushedBytes.getAsLong();
    }
  }

  /** Reads continue meanwhile. Returns false if writes resumed before the flush ended. */
  private boolean tryFlushAndStop() throws IOException {
    CompletableFuture<Void> suspension = environment.createDelay(Duration.ofNanos(timeoutNanos));
    stateMachine.suspendWritesUntil(suspension);
    try {
      environment.reachProbe("range.writes-suspended");
      runFlush();
      return stateMachine.stopIfSuspended();
    } finally {
      suspension.complete(null);
    }
  }

  /**
   * One slow flush may have met a fault, but two show what a flush takes under the present load. A
   * shorter timeout would hold the writes without closing the range.
   */
  private void raiseTimeout() {
    long baseNanos = Math.max(timeoutNanos, MIN_TIMEOUT_NANOS);
    timeoutNanos =
        Longs.constrainToRange(
            2 * Math.min(lastFlushNanos, previousFlushNanos),
            2 * baseNanos,
            MAX_TIMEOUT_FACTOR * baseNanos);
  }

  private void runFlush() throws IOException {
    long startNanos = environment.getMonotonicNanos();
    flusher.flush();
    previousFlushNanos = lastFlushNanos;
    lastFlushNanos = environment.getMonotonicNanos() - startNanos;
  }
}
