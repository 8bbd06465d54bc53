package io.froe.testing.stress;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import io.froe.cli.Subcommand;
import io.froe.cli.admin.AdminClient;
import io.froe.client.FroeClient;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.runtime.Setting;
import io.froe.runtime.Settings;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code froe stress}. The exit code is 1 after a lost server, an error or a wrong answer. */
@Command(
    name = "stress",
    description =
        "Sends seeded extreme requests to a test cluster without TLS, and reports the latency of an"
            + " ordinary client beside them.",
    footer = "  froe stress --endpoints 127.0.0.1:9000,127.0.0.1:9003 --server-memory 1GB",
    showDefaultValues = true,
    sortOptions = false)
public final class StressCommand implements Subcommand {
  private static final Duration MAX_BASELINE_DURATION = Duration.ofSeconds(20);

  @Option(names = "--endpoints", split = ",", required = true, description = "Table servers.")
  private List<String> endpoints = new ArrayList<>();

  @Option(names = "--server-memory", description = "The servers' heap, which sets request sizes.")
  private String serverMemory = "1GB";

  @Option(names = "--seed", description = "Fixes the requests.")
  private long seed = 1;

  @Option(names = "--duration", description = "Time in which extreme requests start.")
  private String duration = "2m";

  @Option(names = "--clients", description = "Extreme requests at once.")
  private int clientCount = 4;

  @Override
  public Integer call() throws IOException {
    checkArgument(clientCount >= 1, "--clients=%s, expected at least 1", clientCount);
    Duration loadDuration = Setting.parseDuration(duration);
    long memoryBytes = Setting.parseSize(serverMemory);
    Duration baselineDuration = Comparators.min(loadDuration.dividedBy(4), MAX_BASELINE_DURATION);
    try (AdminClient admin = AdminClient.create(endpoints, Settings.DEFAULTS);
        FroeClient client = FroeClient.create(endpoints);
        StressTable ordinaryTable = StressTable.createTable(client, "ordinary");
        StressTable extremeTable = StressTable.createTable(client, "extreme")) {
      LiveServers servers = LiveServers.listServers(admin);
      OrdinaryClient ordinaryClient = new OrdinaryClient(ordinaryTable);
      System.out.println("warm-up: " + ordinaryClient.measureFor(baselineDuration));
      OrdinaryClient.Latencies baseline = ordinaryClient.measureFor(baselineDuration);
      System.out.println("alone:   " + baseline);
      ExtremeLoad load =
          new ExtremeLoad(
              endpoints, extremeTable.name(), memoryBytes, clientCount, seed, loadDuration);
      CompletableFuture<ExtremeLoad.Result> pendingResult =
          Environment.submitTask(task -> DaemonThreads.startThread("load", task), load::runProcess);
      OrdinaryClient.Latencies beside = ordinaryClient.measureUntil(pendingResult::isDone);
      System.out.println("beside:  " + beside);
      ExtremeLoad.Result result = Failures.joinFuture(pendingResult);
      System.out.print(result.report());
      List<String> lostServers = servers.listLostServers(admin);
      System.out.println("lost_servers=" + lostServers);
      return result.isValid() && lostServers.isEmpty() && beside.listErrors().isEmpty() ? 0 : 1;
    }
  }
}
