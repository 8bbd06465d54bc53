package io.froe.log;

import io.froe.runtime.Setting;
import java.time.Duration;

/** Settings of the log writer and the log sealer. */
public final class LogSettings {
  /** The limit on a request is 256 MB; the rest is room for the record's own fields. */
  public static final int MAX_RECORD_LENGTH = 260 << 20;

  public static final Setting<Long> FILE_SIZE =
      Setting.defineSize(
          "log.file-size", "200MB", "Uncompressed size at which a log moves to its next file.");
  public static final Setting<Long> BATCH_SIZE =
      Setting.defineSize(
          "log.batch-size", "128KB", "Uncompressed size of the records compressed together.");
  public static final Setting<Long> MAX_SYNC_SIZE =
      Setting.defineSize(
          "log.max-sync-size", "4MB", "Uncompressed size of the batches written by one sync.");

  /**
   * Saves DataNode CPU by making syncs fewer and larger. Off by default, because it adds latency to
   * every write. Turn it on when DataNode CPU or disk operations limit the cluster. See {@code
   * journal/decisions/log-group-commit.md}.
   */
  public static final Setting<Duration> MIN_SYNC_INTERVAL =
      Setting.defineDuration(
          "log.min-sync-interval",
          "0",
          "Minimum time between the starts of two syncs. It trades write latency for DataNode CPU.");

  public static final Setting<Duration> BUSY_SYNC_INTERVAL =
      Setting.defineDuration(
          "log.busy-sync-interval",
          "1ms",
          "Time between the starts of two syncs of a segment while writes arrive concurrently. A lone writer never waits for it.");

  /**
   * Segments make a sync several times faster and cheaper. They are off by default until they have
   * passed an independent check under faults. Turn them on to test or measure them. See {@code
   * journal/decisions/log-service.md}.
   */
  public static final Setting<Boolean> USE_SEGMENTS =
      Setting.defineBoolean(
          "log.use-segments",
          false,
          "Whether logs are written to the DataNodes' log service instead of HDFS files, once the cluster version is finalized.");

  public static final Setting<Integer> SEGMENT_REPLICAS =
      Setting.defineInteger(
          "log.segment-replicas",
          4,
          3,
          "Replicas of a new segment, as far as healthy DataNodes exist. Three acknowledge each sync, so with 4 no single slow node delays a write.");

  /**
   * Zstandard stores 15% less than LZ4. It is off by default because a recovery decodes it at half
   * the speed, about 1.4 CPU seconds more for a full backlog. Use it where the disks limit the
   * write rate. See {@code journal/decisions/write-throughput.md}.
   */
  public static final Setting<LogCodec> CODEC =
      Setting.defineEnum(
          "log.codec", LogCodec.LZ4, "Compression of log batches: lz4, zstd or none.");

  public static final Setting<Duration> READ_LEASE =
      Setting.defineDuration(
          "log.read-lease",
          "200ms",
          "Time for which a log sync lets its server answer reads. Each recovery waits it out."
              + " With 0, every read waits for a log sync and relies on no clock.");
  public static final Setting<Duration> SLOW_SYNC_TIMEOUT =
      Setting.defineDuration(
          "log.slow-sync-timeout",
          "300ms",
          "Duration of a sync after which the log switches to its standby file. It doubles while"
              + " switches do not help.");
  public static final Setting<Duration> IDLE_SYNC_INTERVAL =
      Setting.defineDuration(
          "log.idle-sync-interval",
          "5s",
          "Interval at which idle and standby log files are synced, to detect a lost replica.");
  public static final Setting<Duration> DIRECTORY_CHECK_INTERVAL =
      Setting.defineDuration(
          "log.directory-check-interval",
          "200ms",
          "Interval at which a writer asks the NameNode whether its log has been fenced.");
  public static final Setting<Duration> DIRECTORY_CHECK_VALIDITY =
      Setting.defineDuration(
          "log.directory-check-validity",
          "20s",
          "Time for which a writer keeps acknowledging without an answer from the NameNode."
              + " Together with log.read-lease it is at most 30s.");

  private LogSettings() {}
}
