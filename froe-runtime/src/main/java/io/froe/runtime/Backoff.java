package io.froe.runtime;

import com.google.common.collect.Comparators;
import java.time.Duration;

/** Exponential backoff with jitter. */
public final class Backoff {
  private static final int MAX_DOUBLINGS = 20;

  private Backoff() {}

  /** Returns between half and all of {@link #computeMaxDelay}. */
  public static Duration computeDelay(
      Environment environment, Duration minimum, Duration maximum, int failureCount) {
    long nanos = computeMaxDelay(minimum, maximum, failureCount).toNanos();
    return Duration.ofNanos(nanos / 2 + Math.floorMod(environment.nextRandomLong(), nanos / 2 + 1));
  }

  /** Returns {@code min(minimum * 2^failureCount, maximum)}, without jitter. */
  public static Duration computeMaxDelay(Duration minimum, Duration maximum, int failureCount) {
    return Comparators.min(
        minimum.multipliedBy(1L << Math.min(failureCount, MAX_DOUBLINGS)), maximum);
  }
}
