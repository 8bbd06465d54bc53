package io.froe.bench.ycsb;

import static com.google.common.base.Preconditions.checkArgument;
import static io.froe.bench.ycsb.CoreWorkloads.A;
import static io.froe.bench.ycsb.CoreWorkloads.B;
import static io.froe.bench.ycsb.CoreWorkloads.C;
import static io.froe.bench.ycsb.CoreWorkloads.D;
import static io.froe.bench.ycsb.CoreWorkloads.E;
import static io.froe.bench.ycsb.CoreWorkloads.F;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.cluster.CpuMeter;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.LoadRunner.Plan;
import io.froe.bench.load.OutputOptions;
import io.froe.bench.load.Phase;
import io.froe.bench.load.Progress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import site.ycsb.Utils;
import site.ycsb.workloads.CoreWorkload;

/**
 * The {@code bench ycsb} command. As in YCSB's own client, each thread sends one request at a time.
 */
@Command(
    name = "ycsb",
    description = "Loads YCSB records, flushes them, and runs the core workloads on them.",
    showDefaultValues = true,
    footer = {"", "Example:", "  froe bench ycsb --workloads a,c --threads 512"})
public final class YcsbCommand implements Callable<Integer> {
  private static final int KEY_SAMPLES_PER_RANGE = 200;
  private static final Duration LOAD_TIMEOUT = Duration.ofDays(7);

  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Option(names = "--records", description = "Records of 10 fields.")
  int recordCount = 1_000_000;

  @Option(
      names = "--field-bytes",
      description = "Length of a field; 8 gives the cells of a sample.")
  int fieldBytes = 100;

  @Option(names = "--workloads", split = ",", description = "The workloads, in order.")
  List<CoreWorkloads> workloads = List.of(A, B, C, F, D, E);

  @Option(names = "--threads", description = "Client threads.")
  int threadCount = 512;

  @Option(names = "--warm-up", description = "Duration of each workload before its measurement.")
  Duration warmUp = Duration.ofSeconds(10);

  @Option(names = "--duration", description = "Duration of each measurement.")
  Duration duration = Duration.ofSeconds(20);

  @Override
  public Integer call() throws IOException {
    checkArgument(recordCount > 0 && threadCount > 0, "--records and --threads must be positive");
    checkArgument(
        fieldBytes >= Integer.BYTES, "--field-bytes must be at least 4, got %s", fieldBytes);
    clusterOptions.addReadDefaults();
    Progress progress = output.createProgress();
    try (BenchCluster cluster =
        clusterOptions.startCluster(progress, YcsbCommand::createSplitKeys)) {
      DriverBinding binding = new DriverBinding(cluster.getDriver());
      CpuMeter cpuMeter = new CpuMeter(cluster.getProcessIds());
      CoreWorkload loader = A.createWorkload(recordCount, fieldBytes);
      LoadRunner inserts = startThreads(recordCount, () -> loader.doInsert(binding, null));
      Phase load =
          Phase.measureLoad(
              "load", "operations", inserts, cpuMeter::readCpuSeconds, Duration.ZERO, LOAD_TIMEOUT);
      progress.printStep("%s", load.formatText());
      if (load.requests().failedRows() > 0) {
        throw new IOException(
            "failedCount=" + load.requests().failedRows() + " inserts; the table is incomplete");
      }
      cluster.getDriver().flushTable();

      List<Phase> phases = new ArrayList<>(List.of(load));
      for (CoreWorkloads definition : workloads) {
        CoreWorkload workload = definition.createWorkload(recordCount, fieldBytes);
        LoadRunner operations =
            startThreads(Long.MAX_VALUE, () -> workload.doTransaction(binding, null));
        Phase phase =
            Phase.measureLoad(
                definition.name(),
                "operations",
                operations,
                cpuMeter::readCpuSeconds,
                warmUp,
                duration);
        progress.printStep("%s", phase.formatText());
        phases.add(phase);
      }
      Phase.Report report =
          new Phase.Report(clusterOptions.getSystemName(), phases, binding.getWrongAnswerCount());
      output.printResult(report, report.formatText());
      return report.isCorrect() ? 0 : 1;
    }
  }

  private LoadRunner startThreads(long operationCount, Runnable operation) {
    return LoadRunner.start(
        new Plan(1, 0, threadCount, threadCount, operationCount),
        index -> {
          try {
            operation.run();
            return CompletableFuture.completedFuture(1);
          } catch (CompletionException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }

  /** Splits at quantiles of a sample, since YCSB's keys are decimal numbers of varying length. */
  private static List<byte[]> createSplitKeys(int rangeCount) {
    List<String> keys =
        LongStream.range(0, (long) rangeCount * KEY_SAMPLES_PER_RANGE)
            .mapToObj(recordNumber -> "user" + Utils.hash(recordNumber))
            .sorted()
            .toList();
    return IntStream.range(1, rangeCount)
        .mapToObj(index -> keys.get(index * KEY_SAMPLES_PER_RANGE).getBytes(UTF_8))
        .toList();
  }
}
