package io.froe.storage.range.state;

import java.util.concurrent.TimeUnit;

/**
 * Assigns the timestamps of a range's cells that have none, in ascending order. Not thread-safe.
 */
final class ServerTimestamps {
  private static final long MICROS_PER_MILLI = 1000;

  private final RangeCore core;
  private long maxTimestamp;

  /** The first timestamp that was ahead of the clock, or 0. */
  private long leadTimestamp;

  private long leadNanos;

  ServerTimestamps(RangeCore core) {
    this.core = core;
    maxTimestamp = core.getDescriptor().getMaxServerTimestamp();
  }

  long getMaxTimestamp() {
    return maxTimestamp;
  }

  /** Records the timestamp of an applied edit. */
  void observeTimestamp(long timestamp) {
    maxTimestamp = Math.max(maxTimestamp, timestamp);
  }

  /** Returns a timestamp that is not below that of any applied edit. */
  long getNextTimestamp() {
    long clockTimestamp = core.getTranslator().getServerTimestamp();
    if (clockTimestamp >= maxTimestamp) {
      leadTimestamp = 0;
      return clockTimestamp;
    }
    // An earlier clock was ahead. Equal timestamps would replace versions until this one caught up,
    // so they advance at half speed.
    long nowNanos = core.getContext().getEnvironment().getMonotonicNanos();
    if (leadTimestamp == 0) {
      leadTimestamp = maxTimestamp + MICROS_PER_MILLI;
      leadNanos = nowNanos;
    }
    long advanceMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - leadNanos) / 2;
    return Math.max(maxTimestamp, leadTimestamp + advanceMillis * MICROS_PER_MILLI);
  }
}
