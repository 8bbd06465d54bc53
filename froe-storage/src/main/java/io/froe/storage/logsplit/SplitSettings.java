package io.froe.storage.logsplit;

import io.froe.runtime.Setting;
import java.time.Duration;

/** The settings of log splitting and replay. */
public final class SplitSettings {
  public static final Setting<Long> TASK_SIZE =
      Setting.defineSize("split.task-size", "32MB", "Uncompressed log bytes in one split task.");
  public static final Setting<Integer> WORKER_THREADS =
      Setting.defineInteger(
          "split.worker-threads",
          4,
          1,
          "Split tasks that a server runs at once, up to its processor count.");
  public static final Setting<Integer> REPLAY_THREADS =
      Setting.defineInteger(
          "split.replay-threads",
          6,
          1,
          "Sorts that a server runs at once, up to its processor count; also fetches of a log whose workers are all on its host.");
  public static final Setting<Integer> REMOTE_FETCH_THREADS =
      Setting.defineInteger(
          "split.remote-fetch-threads",
          24,
          1,
          "Fetches that a server runs at once from other hosts, which mostly wait for the network.");
  public static final Setting<Long> MAX_BYTES_PER_SECOND =
      Setting.defineSize(
          "split.max-bytes-per-second",
          "0",
          "Limit on the uncompressed log bytes that one server splits per second. 0: no limit.");

  /** Which fetches are compressed. Within one host, compression costs more than it saves. */
  public enum Compression {
    NEVER,
    BETWEEN_HOSTS,
    ALWAYS
  }

  public static final Setting<Compression> COMPRESSION =
      Setting.defineEnum(
          "split.compression",
          Compression.BETWEEN_HOSTS,
          "Which pieces travel compressed: never, between-hosts or always.");

  public static final Setting<Duration> CLAIM_TIMEOUT =
      Setting.defineDuration(
          "split.claim-timeout",
          "1500ms",
          "Time after which an unfinished task is queued for a second attempt beside the first.");
  public static final Setting<Duration> FETCH_TIMEOUT =
      Setting.defineDuration(
          "split.fetch-timeout",
          "2s",
          "Time after which an owner abandons a fetch from a worker that is not fenced, and has the task run by another.");
  public static final Setting<Duration> RETRY_DELAY =
      Setting.defineDuration(
          "split.retry-delay",
          "200ms",
          "Delay after a failed task, call or write during recovery.");
  public static final Setting<Duration> POLL_TIMEOUT =
      Setting.defineDuration(
          "split.poll-timeout",
          "5s",
          "Time for which the coordinator holds a request for tasks or outputs.");
  public static final Setting<Duration> TAKEOVER_GRACE =
      Setting.defineDuration(
          "split.takeover-grace",
          "500ms",
          "Longest time that a new coordinator waits for workers to report finished tasks before"
              + " it hands out tasks.");

  private SplitSettings() {}
}
