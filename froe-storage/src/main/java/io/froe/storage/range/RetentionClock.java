package io.froe.storage.range;

import io.froe.runtime.Environment;

/**
 * The time by which a range discards cells and tokens. Discarding is final, so one wrong clock must
 * not cause it: this is the wall time, but never far ahead of the cluster's time, and it follows a
 * forward jump only gradually. Thread-safe.
 */
final class RetentionClock {
  private static final int MAX_RATE = 2;

  private final RangeContext context;
  private final Environment environment;
  private long clockMicros;
  private long updateNanos;

  RetentionClock(RangeContext context) {
    this.context = context;
    environment = context.environment;
    updateNanos = environment.getMonotonicNanos();
    clockMicros = environment.getWallMicros();
  }

  synchronized long getMicros() {
    long nowNanos = environment.getMonotonicNanos();
    long maxAdvanceMicros = MAX_RATE * (nowNanos - updateNanos) / 1000;
    long wallMicros = environment.getWallMicros();
    // A backward jump is not followed, so that its correction is not taken for a forward one.
    clockMicros += Math.max(0, Math.min(wallMicros - clockMicros, maxAdvanceMicros));
    updateNanos = nowNanos;
    return Math.min(context.getConfirmedWallMicros(), clockMicros);
  }
}
