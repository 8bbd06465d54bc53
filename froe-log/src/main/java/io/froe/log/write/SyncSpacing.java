package io.froe.log.write;

import io.froe.log.LogSettings;
import io.froe.runtime.Settings;
import java.util.OptionalLong;

/**
 * Decides how soon after one sync the next may start. A delay saves syncs only if it collects the
 * appends of other callers, so it follows the share of recent syncs during which one arrived. A
 * lone caller and an idle log get none. Not thread-safe.
 */
final class SyncSpacing {
  private static final double SAMPLE_WEIGHT = 1.0 / 32;

  /** From this share on, the whole {@link LogSettings#BUSY_SYNC_INTERVAL} applies. */
  private static final double BUSY_SHARE = 0.25;

  private final long minIntervalNanos;
  private final long busyIntervalNanos;
  private long lastStartNanos;
  private double overlappedShare;

  SyncSpacing(Settings settings, long nowNanos) {
    minIntervalNanos = settings.get(LogSettings.MIN_SYNC_INTERVAL).toNanos();
    busyIntervalNanos = settings.get(LogSettings.BUSY_SYNC_INTERVAL).toNanos();
    lastStartNanos = nowNanos - minIntervalNanos;
  }

  /**
   * Returns the time from which the next sync may start.
   *
   * @param outstandingSyncNanos the expected duration of the sync that is in flight, if one is
   */
  long getEarliestStartNanos(boolean isPipelined, OptionalLong outstandingSyncNanos) {
    long adaptiveNanos =
        outstandingSyncNanos.isPresent()
            ? Math.max(busyIntervalNanos, outstandingSyncNanos.getAsLong() / 2)
            : (long) (busyIntervalNanos * Math.min(1, overlappedShare / BUSY_SHARE));
    return lastStartNanos + Math.max(minIntervalNanos, isPipelined ? adaptiveNanos : 0);
  }

  void recordStart(long nowNanos) {
    lastStartNanos = nowNanos;
  }

  void recordEnd(boolean hasLaterAppend) {
    overlappedShare += SAMPLE_WEIGHT * ((hasLaterAppend ? 1 : 0) - overlappedShare);
  }
}
