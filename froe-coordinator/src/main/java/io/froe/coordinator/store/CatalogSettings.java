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
              + " snapshot if that is more. It bounds the replay in a takeover.");
  public static final Setting<Duration> PRELOAD_INTERVAL =
      Setting.defineDuration(
          "catalog.preload-interval",
          "5s",
          "Interval at which a standby coordinator looks for a newer snapshot to load.");

  private CatalogSettings() {}
}
