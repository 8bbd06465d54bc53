package io.froe.storage.range;

import io.froe.runtime.ClusterClock;
import io.froe.runtime.Environment;

/**
 * The time by which a range discards cells and tokens. It follows a forward jump only gradually:
 * discarding is final, and even a jump of all clocks may be a fault. Thread-safe.
 */
final class RetentionClock {
  private static final int MAX_RATE = 2;

  private final Environment environment;
  private final ClusterClock clusterClock;
  private long clockMicros;
  private long updateNanos;

  RetentionClock(Environment environment, ClusterClock clusterClock) {
    this.environment = environment;
    this.clusterClock = clusterClock;
    updateNanos = environment.getMonotonicNanos();
    clockMicros = environment.getWallMicros();
  }

  long getCellMicros() {
    return Math.min(advanceClock(), clusterClock.getPassedMicros());
  }

  /** Needs no confirmed time: tokens must free their memory, and an early expiry loses no data. */
  long getTokenMicros() {
    return Math.min(advanceClock(), clusterClock.getMicros());
  }

  private synchronized long advanceClock() {
    long nowNanos = environment.getMonotonicNanos();
    long maxAdvanceMicros = MAX_RATE * (nowNanos - updateNanos) / 1000;
    // A backward jump is not followed, so that its correction is not taken for a forward one.
    clockMicros +=
        Math.max(0, Math.min(environment.getWallMicros() - clockMicros, maxAdvanceMicros));
    updateNanos = nowNanos;
    return clockMicros;
  }
}
