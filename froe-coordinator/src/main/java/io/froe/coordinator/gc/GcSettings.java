package io.froe.coordinator.gc;

import io.froe.runtime.Setting;
import java.time.Duration;

/** Settings of file deletion. */
public final class GcSettings {
  public static final Setting<Duration> DELETE_DELAY =
      Setting.defineDuration(
          "gc.delete-delay",
          "5s",
          "Time for which an unreferenced data file stays, for scans on a range's former owner.");
  public static final Setting<Duration> SCAN_INTERVAL =
      Setting.defineDuration(
          "gc.scan-interval",
          "10m",
          "Interval of the search for files that aborted attempts or failed deletions have left.");

  private GcSettings() {}
}
