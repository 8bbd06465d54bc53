package io.froe.runtime;

import java.time.Duration;

/** Exponential backoff with jitter. */
public final class Backoff {
  private static final int MAX_DOUBLINGS = 20;

  private Backoff() {}

  /** Returns between half and all of {@code min(minimum * 2^failureCount, maximum)}. */
  public static Duration computeDelay(
      Environment environment, Duration minimum, Duration maximum, int failureCount) {
    long nanos =
        Math.min(minimum.toNanos() << Math.min(failureCount, MAX_DOUBLINGS), maximum.toNanos());
    return Duration.ofNanos(nanos / 2 + Math.floorMod(environment.nextRandomLong(), nanos / 2 + 1));
  }
}
