package io.froe.cli.transfer;

import java.time.zone.ZoneOffsetTransition;
import java.util.concurrent.TimeUnit;

/** The local times that occur both before and after a clock is set back by {@code lengthMicros}. */
record RepeatedInterval(long transitionMicros, long lengthMicros) {
  static RepeatedInterval createFrom(ZoneOffsetTransition overlap) {
    return new RepeatedInterval(
        TimeUnit.SECONDS.toMicros(overlap.toEpochSecond()),
        TimeUnit.MICROSECONDS.convert(overlap.getDuration().abs()));
  }

  /** Returns the local time of {@code micros}, relative to the start of the interval. */
  long convertToLocalMicros(long micros) {
    return micros - transitionMicros + (micros < transitionMicros ? lengthMicros : 0);
  }

  boolean containsLocalMicros(long localMicros) {
    return localMicros >= 0 && localMicros < lengthMicros;
  }
}
