package io.froe.coordinator.store;

import io.froe.runtime.Setting;
import java.time.Duration;

/** Settings of the catalog's log and snapshots. */
public final class CatalogSettings {
  public static final Setting<Long> SNAPSHOT_LOG_SIZE =
      Setting.defineSize(
          "catalog.snapshot-log-size",
          "4MB",
          "Growth of the catalog log after which a snapshot is written, or an eighth of the last"
              + " snapshot if that is more. It bounds the log that a takeover reads.");
  public static final Setting<Duration> FOLLOW_INTERVAL =
      Setting.defineDuration(
          "catalog.follow-interval",
          "1s",
          "Interval at which a standby coordinator reads the new records of the catalog log.");

  private CatalogSettings() {}
}
