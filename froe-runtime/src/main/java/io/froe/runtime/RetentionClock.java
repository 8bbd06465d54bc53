package io.froe.runtime;

/**
 * A time by which data is discarded. It follows a small forward jump of its source gradually, and a
 * large one not at all: discarding is final, and even a jump of all clocks may be a fault.
 * Thread-safe.
 */
public final class RetentionClock {
  private static final int MAX_RATE = 2;

  private final Environment environment;
  private long maxCatchUpMicros;
  private long clockMicros;
  private long updateNanos;

  /** Creates a clock that follows a jump of any size. */
  public RetentionClock(Environment environment, long startMicros) {
    this(environment, startMicros, Long.MAX_VALUE);
  }

  /** With a lag above {@code maxCatchUpMicros}, the clock advances at the monotonic rate. */
  RetentionClock(Environment environment, long startMicros, long maxCatchUpMicros) {
    this.maxCatchUpMicros = maxCatchUpMicros;
    this.environment = environment;
    updateNanos = environment.getMonotonicNanos();
    clockMicros = startMicros;
  }

  /** Advances toward {@code sourceMicros}, and returns a time that is not after it. */
  public synchronized long followTime(long sourceMicros) {
    long nowNanos = environment.getMonotonicNanos();
    long elapsedMicros = nowNanos / 1000 - updateNanos / 1000;
    long lagMicros = sourceMicros - clockMicros - elapsedMicros;
    long maxAdvanceMicros = lagMicros > maxCatchUpMicros ? elapsedMicros : MAX_RATE * elapsedMicros;
    // A backward jump is not kept, so that its correction is not taken for a forward one.
    clockMicros += Math.max(0, Math.min(sourceMicros - clockMicros, maxAdvanceMicros));
    updateNanos = nowNanos;
    return Math.min(clockMicros, sourceMicros);
  }

  synchronized void setMaxCatchUp(long micros) {
    maxCatchUpMicros = micros;
  }

  /** Sets the clock back to {@code maxMicros} if it is later. */
  synchronized void limitTime(long maxMicros) {
    if (clockMicros > maxMicros) {
      updateNanos = environment.getMonotonicNanos();
      clockMicros = maxMicros;
    }
  }

  /** Advances at once to {@code passedMicros}, which is known to have passed. */
  public synchronized void acceptTime(long passedMicros) {
    if (clockMicros < passedMicros) {
      updateNanos = environment.getMonotonicNanos();
      clockMicros = passedMicros;
    }
  }
}
