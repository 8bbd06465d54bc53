package io.froe.server.hosting;

import com.google.common.primitives.Doubles;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import java.time.Duration;

/**
 * Paces the flushes of ranges whose next recovery would be cold.
 *
 * <p>After a crash all survivors have such ranges at once, and already carry the failed server's
 * load. So these flushes start after the heal, and speed up only while log syncs take about as long
 * as before. Not thread-safe.
 */
final class ColdFlushPacer {
  /** Lets the requests that waited for the heal complete. */
  private static final Duration START_DELAY = Duration.ofSeconds(2);

  private static final double MIN_RATE_FRACTION = 0.2;
  private static final double INCREASE_PER_SECOND = 0.1;
  private static final double DECREASE_PER_SECOND = 0.5;
  private static final double BASELINE_WINDOW_SECONDS = 10;
  private static final double TOLERATED_SLOWDOWN = 1.25;

  /** Such an increase is small beside a request's other delays. */
  private static final double TOLERATED_EXTRA_NANOS = 1e6;

  private final Environment environment;
  private final long maxBytesPerSecond;
  private final long startDelayNanos;
  private double baselineSyncNanos;
  private double rateFraction = MIN_RATE_FRACTION;
  private long lastUpdateNanos;
  private long startNanos;

  ColdFlushPacer(Environment environment, Settings settings) {
    this.environment = environment;
    maxBytesPerSecond = settings.get(HostingSettings.RECOVERED_FLUSH_RATE);
    startDelayNanos =
        Math.min(
            START_DELAY.toNanos(),
            settings.get(HostingSettings.RECOVERED_FLUSH_DEFERRAL).toNanos());
    lastUpdateNanos = environment.getMonotonicNanos();
    startNanos = lastUpdateNanos;
  }

  /** Adjusts the rate to {@code syncNanos}, the recent duration of a log sync; 0 without writes. */
  void updateRate(double syncNanos, boolean hasColdRange, boolean hasRunningReplay) {
    long nowNanos = environment.getMonotonicNanos();
    double seconds = (nowNanos - lastUpdateNanos) / 1e9;
    lastUpdateNanos = nowNanos;
    if (!hasColdRange && !hasRunningReplay && syncNanos > 0) {
      double weight = baselineSyncNanos == 0 ? 1 : Math.min(1, seconds / BASELINE_WINDOW_SECONDS);
      baselineSyncNanos += weight * (syncNanos - baselineSyncNanos);
    }
    if (!hasColdRange || hasRunningReplay) {
      startNanos = nowNanos + startDelayNanos;
      rateFraction = MIN_RATE_FRACTION;
    } else if (allowsFlush()) {
      boolean isSlow = syncNanos > TOLERATED_SLOWDOWN * baselineSyncNanos + TOLERATED_EXTRA_NANOS;
      double change = seconds * (isSlow ? -DECREASE_PER_SECOND : INCREASE_PER_SECOND);
      rateFraction = Doubles.constrainToRange(rateFraction + change, MIN_RATE_FRACTION, 1);
    }
  }

  boolean allowsFlush() {
    return lastUpdateNanos - startNanos >= 0;
  }

  /** Returns the rate of each flush, or 0 for no limit. */
  long getBytesPerSecond() {
    return (long) Math.ceil(rateFraction * maxBytesPerSecond);
  }
}
