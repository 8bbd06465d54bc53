package io.froe.bench.distributed;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.runtime.Setting;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of {@code bench fault}. */
final class FaultOptions extends TableOptions {
  @Option(names = "--server", required = true, description = "Index of the server that fails.")
  int serverIndex;

  @Option(
      names = "--command",
      required = true,
      description = "A shell command that causes the fault. The heal time counts from its start.")
  String command = "";

  @Option(
      names = "--backlog",
      description = "Unflushed bytes of the server that precede the fault.")
  String backlog = "4300MB";

  @Option(names = "--before", description = "Time before the fault that gives the steady p99.")
  String timeBefore = "30s";

  @Option(names = "--timeout", description = "Longest wait for each step.")
  String timeout = "20m";

  @Option(
      names = "--keep-load",
      description = "Leave the generators running for another fault, and verify nothing.")
  boolean keepsLoad;

  long getBacklogBytes() {
    return Setting.parseSize(backlog);
  }

  Duration getTimeBefore() {
    return Setting.parseDuration(timeBefore);
  }

  Duration getTimeout() {
    return Setting.parseDuration(timeout);
  }

  void checkValues() {
    checkArgument(generatorCount > 0, "--generators=%s, expected at least 1", generatorCount);
    checkArgument(getBacklogBytes() >= 0, "--backlog=%s is negative", backlog);
    checkArgument(
        getTimeBefore().compareTo(LoadGenerator.WINDOW) >= 0
            && getTimeBefore().compareTo(getTimeout()) < 0,
        "--before=%s, expected at least %s s and less than --timeout=%s",
        timeBefore,
        LoadGenerator.WINDOW.toSeconds(),
        timeout);
  }
}
