package io.froe.runtime;

/**
 * A time by which data is discarded. It follows a forward jump of its source only gradually:
 * discarding is final, and even a jump of all clocks may be a fault. Thread-safe.
 */
public final class RetentionClock {
  private static final int MAX_RATE = 2;

  private final Environment environment;
  private long clockMicros;
  private long updateNanos;

  public RetentionClock(Environment environment, long startMicros) {
    this.environment = environment;
    updateNanos = environment.getMonotonicNanos();
    clockMicros = startMicros;
  }

  /** Advances toward {@code sourceMicros}, and returns a time that is not after it. */
  public synchronized long followTime(long sourceMicros) {
    long nowNanos = environment.getMonotonicNanos();
    long maxAdvanceMicros = MAX_RATE * (nowNanos / 1000 - updateNanos / 1000);
    // A backward jump is not kept, so that its correction is not taken for a forward one.
    clockMicros += Math.max(0, Math.min(sourceMicros - clockMicros, maxAdvanceMicros));
    updateNanos = nowNanos;
    return Math.min(clockMicros, sourceMicros);
  }

  /** Advances at once to {@code passedMicros}, which is known to have passed. */
  public synchronized void acceptTime(long passedMicros) {
    if (clockMicros < passedMicros) {
      updateNanos = environment.getMonotonicNanos();
      clockMicros = passedMicros;
    }
  }
}
