package io.froe.bench.write;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.cluster.CpuMeter;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.DeviceSampler;
import io.froe.bench.load.LatencyLog;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.LoadRunner.Plan;
import io.froe.bench.load.Progress;
import io.froe.bench.load.RowFormat;
import io.froe.bench.load.WriteLedger;
import io.froe.runtime.Setting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Measures the rate, latency and CPU cost of writes on a fresh cluster. */
public final class WriteBenchmark {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  private WriteBenchmark() {}

  /**
   * The measurements of one run.
   *
   * @param cpuSecondsPerMillion of all of the cluster's processes, without the client
   */
  public record Result(
      String system,
      long seed,
      int batchSize,
      LatencyLog.Summary writes,
      double cpuSecondsPerMillion,
      WriteLedger.Verification verification) {
    public String formatText() {
      return String.format(
          Locale.ROOT,
          "%s: %d writes/s in batches of %d, p50 %.2f ms, p99 %.2f ms, %.1f CPU s per million,"
              + " %d failed%n%s",
          system,
          writes.rowsPerSecond(),
          batchSize,
          writes.p50Millis(),
          writes.p99Millis(),
          cpuSecondsPerMillion,
          writes.failedRows(),
          verification.describeOutcome());
    }
  }

  public static Result run(
      ClusterOptions clusterOptions,
      DataOptions dataOptions,
      WriteOptions options,
      Progress progress)
      throws IOException {
    checkArgument(
        options.batchSize > 0
            && options.concurrency > 0
            && options.threadCount > 0
            && options.rate >= 0,
        "--batch-size, --concurrency and --threads must be positive, and --rate not negative");
    Duration warmUp = Setting.parseDuration(options.warmUp);
    Duration duration = Setting.parseDuration(options.duration);
    RowFormat format = dataOptions.createRowFormat();
    int groupCount = options.isSingleRange ? clusterOptions.getRangeCount() : 1;
    List<DeviceSampler> samplers =
        IntStream.range(0, dataOptions.deviceCount)
            .boxed()
            .collect(Collectors.groupingBy(device -> format.getRangeIndex(device, groupCount)))
            .values()
            .stream()
            .map(devices -> devices.stream().mapToInt(Integer::intValue).toArray())
            .map(devices -> new DeviceSampler(devices, options.skew))
            .toList();
    Plan plan =
        options.rate > 0
            ? Plan.createOpenLoop(options.batchSize, options.rate, options.threadCount)
            : new Plan(
                options.batchSize, 0, options.concurrency, options.threadCount, Long.MAX_VALUE);

    try (BenchCluster cluster = clusterOptions.startCluster(progress)) {
      WriteLedger ledger = new WriteLedger(cluster.getDriver(), format);
      CpuMeter cpuMeter = new CpuMeter(cluster.getProcessIds());
      LoadRunner load =
          LoadRunner.start(
              plan,
              index -> {
                int group = ThreadLocalRandom.current().nextInt(samplers.size());
                return ledger.writeRows(samplers.get(group).drawDevices(options.batchSize));
              });
      progress.followLoad("Warm-up", load, PROGRESS_INTERVAL, warmUp);
      double cpuAtStart = cpuMeter.readCpuSeconds();
      long startNanos = System.nanoTime();
      progress.followLoad("Writes", load, PROGRESS_INTERVAL, duration);
      long endNanos = System.nanoTime();
      double cpuSeconds = cpuMeter.readCpuSeconds() - cpuAtStart;
      load.stop();
      LatencyLog.Summary writes = load.getLatencies().summarizeInterval(startNanos, endNanos);
      progress.printStep("Verifying %,d acknowledged writes", ledger.getAcknowledgedCount());
      return new Result(
          clusterOptions.getSystemName(),
          format.seed(),
          options.batchSize,
          writes,
          Math.round(1e7 * cpuSeconds / Math.max(1, writes.rows())) / 10.0,
          ledger.verifyTable());
    }
  }
}
