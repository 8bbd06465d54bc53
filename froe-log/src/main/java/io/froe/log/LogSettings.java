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
  public static final Setting<Integer> MAX_FILES =
      Setting.defineInteger(
          "log.max-files",
          30,
          1,
          "Backlog, in full log files, above which the ranges with the oldest edits are flushed.");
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
          "3ms",
          "Time between the starts of two syncs of a segment while independent writes keep arriving. Writers that all wait for the log get a shorter one, and a lone writer none.");

  /**
   * Off by default, because a cluster of the previous release may not have prepared the log
   * service. It keeps that release's configuration valid. Delete in the next release.
   */
  public static final Setting<Boolean> USE_SEGMENTS =
      Setting.defineBoolean(
          "log.use-segments",
          false,
          "Whether logs are written to the DataNodes' log service already at cluster version 5. After finalization, they always are.");

  public static final Setting<Integer> SEGMENT_REPLICAS =
      Setting.defineInteger(
          "log.segment-replicas",
          4,
          3,
          "Replicas of a new segment, as far as healthy DataNodes exist. With one more than log.segment-acknowledgments, no single slow node delays a write.");

  /**
   * With 4, a seal after a power loss does not wait for one absent host. The default is 3, because
   * 4 of 5 writes a quarter more bytes. Raise it where ranges must be readable without an operator.
   * See {@code journal/decisions/power-loss.md}.
   */
  public static final Setting<Integer> SEGMENT_ACKNOWLEDGMENTS =
      Setting.defineInteger(
          "log.segment-acknowledgments",
          3,
          3,
          "Replicas that acknowledge each sync of a segment, or all if it has fewer. With 4 and log.segment-replicas=5, no recovery after a power loss waits for one absent host. The catalog's log has at least 4.");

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
          "630s",
          "Time for which a server keeps acknowledging without an answer from the NameNode, and for"
              + " which table changes wait beside a log that cannot be fenced. Together with"
              + " log.read-lease it is at most 11m. Until finalization, a sum over 30s counts as 20s.");

  private LogSettings() {}
}
