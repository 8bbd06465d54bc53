package io.froe.server.hosting;

import io.froe.runtime.Environment;
import java.util.concurrent.TimeUnit;

/** Detects a jump of the wall clock against the monotonic clock. Thread-safe. */
final class ClockWatch {
  private static final long MAX_STEP_MICROS = TimeUnit.MINUTES.toMicros(1);

  private final Environment environment;
  private volatile long acceptedOffsetMicros;

  ClockWatch(Environment environment) {
    this.environment = environment;
    acceptedOffsetMicros = computeOffsetMicros(environment);
  }

  /** Takes the present wall clock as correct. */
  void acceptClock() {
    acceptedOffsetMicros = computeOffsetMicros(environment);
  }

  boolean hasClockJumped() {
    return Math.abs(computeOffsetMicros(environment) - acceptedOffsetMicros) > MAX_STEP_MICROS;
  }

  private static long computeOffsetMicros(Environment environment) {
    return environment.getWallMicros() - environment.getMonotonicNanos() / 1000;
  }
}
