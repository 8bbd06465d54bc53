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

  public static final Setting<Duration> DELETED_TABLE_RETENTION =
      Setting.defineDuration(
          "gc.deleted-table-retention",
          "1d",
          "Time for which a deleted table can be undeleted. With 0s its files are deleted at once.");
  public static final Setting<Integer> MAX_BACKUP_ENTRIES =
      Setting.defineInteger(
          "backup.max-entries",
          2_000_000,
          0,
          "Limit on the ranges and file references of all backups and deleted tables, which each coordinator keeps in memory.");

  private GcSettings() {}
}
