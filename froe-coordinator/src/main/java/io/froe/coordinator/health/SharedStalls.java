package io.froe.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * Tells a stall of the coordinator from one of the file store, under which a successor would wait
 * as long, and for its takeover too. The servers are the witnesses. Not thread-safe.
 */
final class SharedStalls {
  private static final long MIN_SHARED_STALL_MILLIS = 250;

  /** A new file takes about ten successive calls, and a sample sees half of one call. */
  private static final int STALL_FACTOR = 40;

  private final Duration timeout;
  private long lastSharedNanos;
  // The longest median since the last `timeout` without a shared stall.
  private long maxMedianMillis;

  SharedStalls(Duration timeout, long now) {
    this.timeout = timeout;
    lastSharedNanos = now;
  }

  /** Adds the median time for which the servers have now waited for the file store. */
  void addSample(long medianMillis, long now) {
    if (medianMillis >= MIN_SHARED_STALL_MILLIS) {
      lastSharedNanos = now;
      maxMedianMillis = Math.max(maxMedianMillis, medianMillis);
    } else if (now - lastSharedNanos >= timeout.toNanos()) {
      maxMedianMillis = 0;
    }
  }

  /** Returns the part of {@code stall} that the servers' recent stalls do not explain. */
  Duration subtractSharedPart(Duration stall) {
    return stall.minusNanos(
        Math.min(stall.toNanos(), MILLISECONDS.toNanos(STALL_FACTOR * maxMedianMillis)));
  }
}
