package io.froe.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Tells a stall of the coordinator from one of the file store, under which a successor would wait
 * as long, and for its takeover too. The servers are the witnesses. Not thread-safe.
 */
final class SharedStalls {
  private static final long MIN_SHARED_STALL_MILLIS = 250;

  /** A new file takes about ten successive calls, and a sample sees half of one call. */
  private static final int STALL_FACTOR = 40;

  /** Allows one call to take four times as long as the servers' calls. */
  private static final int CALL_FACTOR = 8;

  private record Sample(long medianMillis, long timeNanos) {}

  private final Duration timeout;
  // The shared stalls of the last `timeout`.
  private final Queue<Sample> samples = new ArrayDeque<>();

  SharedStalls(Duration timeout) {
    this.timeout = timeout;
  }

  /** Adds the median time for which the servers have now waited for the file store. */
  void addSample(long medianMillis, long now) {
    samples.removeIf(sample -> now - sample.timeNanos >= timeout.toNanos());
    if (medianMillis >= MIN_SHARED_STALL_MILLIS) {
      samples.add(new Sample(medianMillis, now));
    }
  }

  /** Returns the part of {@code stall} that the servers' recent stalls do not explain. */
  Duration subtractSharedPart(Duration stall) {
    return subtractMedians(stall, STALL_FACTOR);
  }

  /** Like {@link #subtractSharedPart}, for the {@code silence} of a single call. */
  Duration subtractSharedCall(Duration silence) {
    return subtractMedians(silence, CALL_FACTOR);
  }

  private Duration subtractMedians(Duration stall, int factor) {
    long maxMedianMillis = samples.stream().mapToLong(Sample::medianMillis).max().orElse(0);
    return stall.minusNanos(
        Math.min(stall.toNanos(), MILLISECONDS.toNanos(factor * maxMedianMillis)));
  }
}
