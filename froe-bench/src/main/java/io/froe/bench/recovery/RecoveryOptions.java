package io.froe.bench.recovery;

import io.froe.runtime.Setting;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options of a recovery run. The defaults are the full-backlog definition. */
public final class RecoveryOptions {
  /** How the victims fail. */
  public enum Fault {
    CRASH,
    RACK,
    SILENT,
    CUT_OFF
  }

  /** What is killed while the log is being split. */
  public enum SecondFault {
    NONE,
    COORDINATOR,
    WORKER
  }

  @Option(names = "--backlog-writes", description = "Unflushed writes on each failing server.")
  int backlogWriteCount = 42_000_000;

  @Option(
      names = "--backlog-shape",
      description = "new_rows, mixed (half overwrites and deletes) or one_cell.")
  BacklogShape backlogShape = BacklogShape.NEW_ROWS;

  @Option(
      names = "--backlog-by-range",
      arity = "1",
      description = "Whether a batch of the backlog has rows of one range (default: for HBase).")
  @Nullable Boolean isBacklogByRange;

  @Option(names = "--backlog-concurrency", description = "Batches of the backlog in flight.")
  int backlogConcurrency = 96;

  @Option(names = "--survivor-writes", description = "Unflushed writes on each other server.")
  int survivorWriteCount = 7_000_000;

  @Option(
      names = "--flushed-writes",
      description =
          "Writes on each server that are flushed before the backlog, so that ranges have files.")
  int flushedWriteCount;

  @Option(names = "--write-rate", description = "Foreground writes per second.")
  int writeRate = 100_000;

  @Option(names = "--read-rate", description = "Foreground reads per second.")
  int readRate = 5_000;

  @Option(
      names = "--max-waiting",
      description =
          "Most unanswered batches of each foreground load; later ones are sent late. 0: no limit (default: 64 for HBase, otherwise 0).")
  @Nullable Integer maxWaitingCount;

  @Option(
      names = "--fault",
      description =
          "crash: SIGKILL; rack: also of a rack's DataNodes; silent: SIGSTOP, with one DataNode;"
              + " cut_off: the victims' hosts lose all packets, which needs ip, nft and unshare.")
  Fault fault = Fault.CRASH;

  @Option(
      names = "--cold",
      description = "Run without standbys, so that the survivors split the whole log.")
  boolean isCold;

  @Option(
      names = "--second-fault",
      description = "Kill in mid-split: none, coordinator or worker. Implies --cold.")
  SecondFault secondFault = SecondFault.NONE;

  @Option(
      names = "--fault-time-file",
      description =
          "With --endpoints: after the backlog, wait for this file. It holds the Unix time at which"
              + " you fail the victims, at least --before later.")
  @Nullable Path faultTimeFile;

  @Option(
      names = "--pause",
      description = "Before the fault, stop server-0 this long. The run fails if a range moves.")
  String pause = "0";

  @Option(
      names = "--skip-flush",
      description = "Do not wait until the failed server's log is deleted.")
  boolean skipsFlush;

  @Option(names = "--watch-memory", description = "Report the survivors' highest memory gauges.")
  boolean watchesMemory;

  @Option(names = "--before", description = "Duration of the foreground load before the fault.")
  String timeBefore = "10s";

  @Option(names = "--after", description = "Duration of the foreground load after the heal.")
  String timeAfter = "10s";

  @Option(
      names = "--timeout",
      description = "Longest wait for the heal, and for the log's deletion.")
  String timeout = "120s";

  @Option(
      names = "--google-client",
      description =
          "Send the foreground load and the probes with Google's Java client, through one survivor.")
  boolean usesGoogleClient;

  boolean failsControlRoles;
  Duration nameNodeDelay = Duration.ZERO;

  Duration getTimeBefore() {
    return Setting.parseDuration(timeBefore);
  }

  Duration getTimeAfter() {
    return Setting.parseDuration(timeAfter);
  }

  Duration getTimeout() {
    return Setting.parseDuration(timeout);
  }

  Duration getPause() {
    return Setting.parseDuration(pause);
  }
}
