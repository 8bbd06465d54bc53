package io.froe.bench.demo;

import io.froe.bench.recovery.RecoveryCommand;
import io.froe.cli.Subcommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code demo} command: a warm and a cold recovery run that fit a small machine. */
@Command(
    name = "demo",
    description = {
      "Ingests telemetry and kills a server, twice: with standbys, and without them while the"
          + " active coordinator is killed too. Verifies every acknowledged write."
    },
    footer = {"", "Example:", "  froe demo --keep-logs demo-logs"})
public final class DemoCommand implements Subcommand {

  private static final List<String> ARGUMENTS =
      List.of(
          "--servers=4",
          "--datanodes=3",
          "--ranges=64",
          "--memory=768MB",
          "--devices=100000",
          "--backlog-writes=600000",
          // A larger burst overflows the standby queues of such small, newly started servers.
          "--backlog-concurrency=4",
          "--survivor-writes=50000",
          "--write-rate=4000",
          "--read-rate=200",
          "--before=4s",
          "--after=3s",
          "--timeout=60s",
          "--set=log.file-size=4MB");

  // The rate limit stretches the split to a few seconds, so that the second fault interrupts it.
  private static final List<String> COLD_ARGUMENTS =
      List.of(
          "--cold",
          "--second-fault=coordinator",
          "--set=split.worker-threads=2",
          "--set=split.max-bytes-per-second=8MB");

  @Option(names = "--base-port", description = "First port (default: free ports).")
  private int basePort;

  @Option(names = "--keep-logs", description = "Copy the processes' logs to this directory.")
  private @Nullable Path logDirectory;

  @Override
  public Integer call() throws IOException {
    System.out.println(
        "Warm recovery: the standbys take over, and only the end of the log is split\n");
    int exitCode = runRecovery("warm", List.of());
    System.out.println("\nCold recovery: without standbys, all survivors split the whole log\n");
    return Math.max(exitCode, runRecovery("cold", COLD_ARGUMENTS));
  }

  private int runRecovery(String name, List<String> extraArguments) throws IOException {
    List<String> arguments = new ArrayList<>(ARGUMENTS);
    arguments.addAll(extraArguments);
    arguments.add("--base-port=" + basePort);
    if (logDirectory != null) {
      arguments.add("--keep-logs=" + logDirectory.resolve(name));
    }
    RecoveryCommand command = new RecoveryCommand();
    new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(arguments.toArray(String[]::new));
    return command.call();
  }
}
