package io.froe.testing.chaos;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import io.froe.bench.network.NamespaceNetwork;
import io.froe.bench.network.Tools;
import io.froe.cli.Subcommand;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.cluster.LocalNetwork;
import io.froe.protocol.CheckRequest;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.Setting;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.storage.standby.StandbySettings;
import io.froe.testing.history.CheckReport;
import io.froe.testing.history.History;
import io.froe.testing.history.Outage;
import io.froe.testing.history.Violation;
import io.froe.testing.history.Workload;
import io.froe.testing.history.WorkloadOptions;
import io.froe.transport.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code froe chaos}. The exit code is 1 if the history violates a promise. */
@Command(
    name = "chaos",
    description = {
      "Injects faults into a local cluster under load, and checks what clients saw.",
      "With --endpoints it only records and checks, while another tool injects the faults."
    },
    showDefaultValues = true,
    sortOptions = false)
public final class ChaosCommand implements Subcommand {
  /**
   * Small sizes, so that logs roll, ranges flush, compact, spill and merge, standbys sort, and the
   * files of failed attempts are deleted between faults.
   */
  private static final Map<String, String> CLUSTER_SETTINGS =
      ImmutableMap.<String, String>builder()
          .put("server.memory", "384MB")
          .put("coordinator.memory", "256MB")
          .put("namenode.memory", "256MB")
          .put("datanode.memory", "256MB")
          .put("log.file-size", "1MB")
          .put("log.max-files", "8")
          .put("flush.size", "1MB")
          .put("compaction.min-files", "3")
          .put("split.task-size", "256KB")
          .put("catalog.snapshot-log-size", "64KB")
          .put("gc.scan-interval", "15s")
          .put(StandbySettings.SORT_SIZE.key(), "128KB")
          .put("range.merge-delay", "3s")
          .buildOrThrow();

  private static final Duration FINAL_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);
  private static final int PRINTED_OUTAGES = 5;

  /** The operations that a check of --endpoints has on the heap at once: about 250 MB. */
  private static final int PARTITION_SIZE = 1_000_000;

  @Option(names = "--seed", description = "Fixes the workload and the choice of faults.")
  private long seed = 1;

  @Option(names = "--duration", description = "Time in which faults start.")
  private String duration = "5m";

  @Option(names = "--min-faults", description = "Faults that start even after --duration.")
  private int minFaultCount;

  @Option(names = "--dir", description = "New cluster directory. It is kept only after a failure.")
  private @Nullable Path directory;

  @Option(names = "--base-port", description = "First port. 0: any free range.")
  private int basePort;

  @Option(names = "--servers", description = "Table servers; at least 3.")
  private int serverCount = 4;

  @Option(names = "--datanodes", description = "DataNodes.")
  private int dataNodeCount = 6;

  @Option(names = "--ha", description = "Runs three ZooKeeper servers and two NameNodes.")
  private boolean isHighlyAvailable;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the cluster.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--faults", split = ",", description = "The kinds to inject. Default: all.")
  private List<String> faultNames = new ArrayList<>();

  @Option(
      names = "--disk-loss-probability",
      description = "Fraction of the faults in which all processes stop and two disks are lost.")
  private double diskLossProbability = 0.2;

  @Option(names = "--list-faults", description = "Prints the kinds of faults.")
  private boolean listsFaults;

  @Option(names = "--rate", description = "Requests per second.")
  private int requestsPerSecond = 400;

  @Option(names = "--rows", description = "Rows that are written.")
  private int slotCount = 20_000;

  @Option(names = "--wide-rows", description = "Writes rows with long keys and many small cells.")
  private boolean hasWideRows;

  @Option(
      names = "--change-stream",
      description = "Also reads and checks the table's change stream.")
  private boolean hasChangeStream;

  @Option(names = "--ranges", description = "Initial ranges, and availability probes.")
  private int rangeCount = 16;

  @Option(names = "--healthy-pause-limit", description = "Longest outage of an unaffected range.")
  private String healthyPauseLimit = "10s";

  @Option(names = "--history", description = "File to which all operations are written.")
  private @Nullable Path historyFile;

  @Option(names = "--endpoints", split = ",", description = "All servers of a running cluster.")
  private List<String> endpoints = new ArrayList<>();

  @Option(names = "--stop-file", description = "With --endpoints: ends the load when it exists.")
  private @Nullable Path stopFile;

  @Option(
      names = "--fault-file",
      description =
          "With --endpoints: the injected faults, read at the end. Each line is "
              + FaultFile.FORMAT
              + ", in Unix seconds.")
  private @Nullable Path faultFile;

  @Spec private CommandSpec command = CommandSpec.create();

  private final SystemEnvironment environment = SystemEnvironment.createEmbedded();
  private final long originNanos = environment.getMonotonicNanos();
  private final long originMicros = environment.getWallMicros();

  @Override
  public Integer call() throws IOException {
    List<Fault> faults = FaultSchedule.selectFaults(faultNames, isHighlyAvailable);
    if (listsFaults) {
      faults.forEach(fault -> System.out.println(fault.name()));
      return 0;
    }
    checkArgument(serverCount >= 3, "--servers=%s, expected at least 3", serverCount);
    checkArgument(
        rangeCount >= 1 && rangeCount <= slotCount && slotCount <= 900_000,
        "--ranges=%s and --rows=%s, expected 1 <= ranges <= rows <= 900000",
        rangeCount,
        slotCount);
    checkArgument(
        diskLossProbability >= 0 && diskLossProbability <= 1,
        "--disk-loss-probability=%s, expected a value from 0 to 1",
        diskLossProbability);
    Duration faultTime = Setting.parseDuration(duration);
    Duration pauseLimit = Setting.parseDuration(healthyPauseLimit);
    try (environment) {
      if (!endpoints.isEmpty()) {
        return runOnEndpoints(faultTime, pauseLimit) ? 0 : 1;
      }
      LocalNetwork network = LocalNetwork.LOOPBACK;
      if (faults.stream().anyMatch(NetworkFaults::isNetworkFault)) {
        try {
          if (!NamespaceNetwork.isNamespaceUnused()) {
            return NamespaceNetwork.runInNewNamespace(listArguments());
          }
          network = NamespaceNetwork.createNetwork(isHighlyAvailable);
          // The hosts do not have loopback addresses, but only this process can reach them.
          overrides.put(SecuritySettings.INSECURE.key(), "true");
        } catch (Tools.ToolException e) {
          printProgress("network faults will be skipped: " + e.getMessage());
        }
      }
      return runOnLocalCluster(network, faults, faultTime, pauseLimit) ? 0 : 1;
    }
  }

  private List<String> listArguments() {
    List<String> arguments = command.commandLine().getParseResult().originalArgs();
    return Stream.concat(
            Stream.of(command.name()), arguments.stream().dropWhile(command.name()::equals))
        .toList();
  }

  private boolean runOnLocalCluster(
      LocalNetwork network, List<Fault> faults, Duration faultTime, Duration pauseLimit)
      throws IOException {
    checkArgument(
        directory == null || Disks.listFiles(directory).isEmpty(),
        "--dir=%s is not empty, and chaos destroys the data in it",
        directory);
    Path clusterDirectory = directory == null ? Files.createTempDirectory("froe-chaos") : directory;
    ClusterSpec spec =
        ClusterSpec.createBuilder(clusterDirectory)
            .setBasePort(basePort)
            .setServerCount(serverCount)
            .setDataNodeCount(dataNodeCount)
            .setHighAvailability(isHighlyAvailable)
            .putSettings(CLUSTER_SETTINGS)
            .putSettings(overrides)
            .build();
    printProgress("starting a cluster in " + clusterDirectory);
    WorkloadOptions options = createOptions();
    try (LocalCluster cluster = LocalCluster.startCluster(spec, network);
        BlockInventory inventory = new BlockInventory(cluster);
        GrpcTransport transport = GrpcTransport.create(cluster.getSettings());
        Workload workload =
            startWorkload(
                transport, cluster.getSettings(), cluster.getServerEndpoints(), options)) {
      new FaultSchedule(
              cluster,
              inventory,
              workload,
              options,
              faults,
              diskLossProbability,
              this::printProgress)
          .injectFaults(faultTime, minFaultCount);
      finishWorkload(workload);
      if (workload.getHistory().getViolations().isEmpty()) {
        checkCatalog(cluster, workload.getHistory());
      }
      cluster.stopCluster();
      boolean isValid = checkHistory(workload.getHistory(), pauseLimit);
      if (isValid) {
        cluster.deleteCluster();
      } else {
        workload.getHistory().writeToFile(clusterDirectory.resolve("history.tsv"));
        System.out.println("The logs, the data and the history are in " + clusterDirectory);
      }
      return isValid;
    }
  }

  private boolean runOnEndpoints(Duration faultTime, Duration pauseLimit) throws IOException {
    Settings settings = Settings.createFrom(overrides);
    try (GrpcTransport transport = GrpcTransport.create(settings);
        Workload workload = startWorkload(transport, settings, endpoints, createOptions());
        History history = workload.getHistory()) {
      long endNanos = workload.getNowNanos() + faultTime.toNanos();
      boolean wasServing = true;
      while (workload.getNowNanos() < endNanos && (stopFile == null || !Files.exists(stopFile))) {
        boolean isServing = workload.awaitServing(PROGRESS_INTERVAL);
        if (isServing != wasServing) {
          printProgress(isServing ? "all ranges serve" : "some ranges do not serve");
        }
        wasServing = isServing;
      }
      finishWorkload(workload);
      if (faultFile != null) {
        try {
          FaultFile.readFaults(faultFile, originMicros).forEach(history::addFault);
        } catch (IOException e) {
          printProgress("checking without the list of faults: " + e);
        }
      }
      return checkHistory(history, pauseLimit);
    }
  }

  private WorkloadOptions createOptions() {
    return new WorkloadOptions(
        "projects/froe/instances/chaos/tables/history-" + originMicros / 1000,
        seed,
        slotCount,
        rangeCount,
        requestsPerSecond,
        /* maxBatchRows= */ 40,
        /* maxPaddingBytes= */ 400,
        /* requestTimeout= */ Duration.ofSeconds(8),
        /* probeInterval= */ Duration.ofMillis(100),
        /* usesIdempotencyField= */ true,
        hasWideRows);
  }

  private Workload startWorkload(
      GrpcTransport transport, Settings settings, List<String> servers, WorkloadOptions options)
      throws IOException {
    Workload workload =
        new Workload(environment, transport, settings, servers, options, originNanos);
    if (!endpoints.isEmpty()) {
      workload
          .getHistory()
          .spillOperations(Path.of(System.getProperty("java.io.tmpdir")), PARTITION_SIZE);
    }
    if (hasChangeStream) {
      workload.enableChangeStream(/* hasEqualClocks= */ endpoints::isEmpty);
    }
    workload.createTable();
    workload.start();
    workload.awaitServing(FINAL_TIMEOUT);
    printProgress(String.format("the load is running; 0 s is Unix time %.3f", originMicros / 1e6));
    return workload;
  }

  private void finishWorkload(Workload workload) throws IOException {
    printProgress("reading all rows");
    workload.stop(FINAL_TIMEOUT);
    workload.readAllRows(FINAL_TIMEOUT);
    workload.checkChangeStream(FINAL_TIMEOUT);
    workload.recordUnansweredWrites();
  }

  private static void checkCatalog(LocalCluster cluster, History history) {
    cluster
        .getAdminClient()
        .callAdmin(stub -> stub.checkCatalog(CheckRequest.getDefaultInstance()))
        .getProblemsList()
        .forEach(problem -> history.addViolation(Violation.Kind.CLUSTER_FAILURE, problem));
  }

  private boolean checkHistory(History history, Duration pauseLimit) throws IOException {
    if (historyFile != null) {
      history.writeToFile(historyFile);
    }
    CheckReport report = CheckReport.checkHistory(history, CheckReport.HEAL_LIMIT, pauseLimit);
    System.out.print(report.formatFaultTable());
    history.getOutages().stream()
        .sorted(Comparator.comparing(Outage::getDuration).reversed())
        .limit(PRINTED_OUTAGES)
        .forEach(System.out::println);
    System.out.println(report.formatSummary());
    return report.violations().isEmpty();
  }

  private void printProgress(String message) {
    System.out.printf(
        "%s %7.1f s  %s%n",
        LocalTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.MILLIS),
        (environment.getMonotonicNanos() - originNanos) / 1e9,
        message);
  }
}
