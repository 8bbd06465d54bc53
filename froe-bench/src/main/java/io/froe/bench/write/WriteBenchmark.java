package io.froe.bench.write;

import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.cluster.CpuMeter;
import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.DeviceSampler;
import io.froe.bench.load.LatencyLog;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.Progress;
import io.froe.bench.load.RowFormat;
import io.froe.bench.load.WriteLedger;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Measures the rate, latency and CPU cost of write loads, one after another on a fresh cluster. */
public final class WriteBenchmark {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  private final BenchCluster cluster;
  private final int serverCount;
  private final WriteLedger ledger;
  private final Progress progress;

  /**
   * The measurements of one load.
   *
   * @param cpuSecondsPerMillion of all of the cluster's processes, without the client
   * @param meanLogSyncMillis as Froe's servers time their own syncs; 0 if none was reported
   */
  public record LoadResult(
      String load,
      LatencyLog.Summary writes,
      double cpuSecondsPerMillion,
      double meanLogSyncMillis) {
    String formatText() {
      return String.format(
          Locale.ROOT,
          "%s: %d writes/s, p50 %.2f ms, p99 %.2f ms, %.1f CPU s per million, %d failed%s",
          load,
          writes.rowsPerSecond(),
          writes.p50Millis(),
          writes.p99Millis(),
          cpuSecondsPerMillion,
          writes.failedRows(),
          meanLogSyncMillis == 0 ? "" : "; mean log sync " + meanLogSyncMillis + " ms");
    }
  }

  /** The measurements of one run. */
  public record Result(
      String system, long seed, List<LoadResult> loads, WriteLedger.Verification verification) {
    public String formatText() {
      return loads.stream()
              .map(load -> system + ", " + load.formatText() + System.lineSeparator())
              .collect(Collectors.joining())
          + verification.describeOutcome();
    }
  }

  private WriteBenchmark(
      BenchCluster cluster, int serverCount, RowFormat format, Progress progress) {
    this.serverCount = serverCount;
    this.cluster = cluster;
    this.progress = progress;
    ledger = new WriteLedger(cluster.getDriver(), format);
  }

  public static Result run(
      ClusterOptions clusterOptions,
      DataOptions dataOptions,
      List<WriteOptions> loads,
      Progress progress)
      throws IOException {
    loads.forEach(WriteOptions::checkValues);
    RowFormat format = dataOptions.createRowFormat();
    try (BenchCluster cluster = clusterOptions.startCluster(progress)) {
      WriteBenchmark benchmark =
          new WriteBenchmark(cluster, clusterOptions.getServerCount(), format, progress);
      List<LoadResult> results = new ArrayList<>();
      for (WriteOptions load : loads) {
        int groupCount = load.isSingleRange ? clusterOptions.getRangeCount() : 1;
        results.add(
            benchmark.measureLoad(
                load, createSamplers(format, dataOptions.deviceCount, groupCount, load.skew)));
      }
      WriteLedger ledger = benchmark.ledger;
      progress.printStep("Verifying %,d acknowledged writes", ledger.getAcknowledgedCount());
      return new Result(
          clusterOptions.getSystemName(), format.seed(), results, ledger.verifyTable());
    }
  }

  /** Returns one sampler for each of {@code groupCount} equal parts of the key space. */
  private static List<DeviceSampler> createSamplers(
      RowFormat format, int deviceCount, int groupCount, DeviceSampler.Skew skew) {
    return IntStream.range(0, deviceCount)
        .boxed()
        .collect(Collectors.groupingBy(device -> format.getRangeIndex(device, groupCount)))
        .values()
        .stream()
        .map(devices -> devices.stream().mapToInt(Integer::intValue).toArray())
        .map(devices -> new DeviceSampler(devices, skew))
        .toList();
  }

  private LoadResult measureLoad(WriteOptions options, List<DeviceSampler> samplers)
      throws IOException {
    if (options.syncedFileCount > 0) {
      try (HdfsSyncLoad syncs =
          new HdfsSyncLoad(cluster.getLocalCluster().getSettings(), options.syncedFileCount)) {
        return measureRequests(options, syncs::syncChunk);
      }
    }
    TableDriver driver =
        options.usesGoogleClient ? cluster.getGoogleClientDriver() : cluster.getDriver();
    return measureRequests(
        options,
        index -> {
          int group = ThreadLocalRandom.current().nextInt(samplers.size());
          return ledger.writeRows(driver, samplers.get(group).drawDevices(options.batchSize));
        });
  }

  private LoadResult measureRequests(
      WriteOptions options, LongFunction<CompletableFuture<Integer>> sendRequest)
      throws IOException {
    CpuMeter cpuMeter = new CpuMeter(cluster.getProcessIds());
    progress.printStep("Load: %s", options.describeLoad());
    LoadRunner load = LoadRunner.start(options.createPlan(), sendRequest);
    progress.followLoad("Warm-up", load, PROGRESS_INTERVAL, options.getWarmUp());
    LogSyncs syncsAtStart = readLogSyncs();
    double cpuAtStart = cpuMeter.readCpuSeconds();
    long startNanos = System.nanoTime();
    progress.followLoad("Writes", load, PROGRESS_INTERVAL, options.getDuration());
    long endNanos = System.nanoTime();
    double cpuSeconds = cpuMeter.readCpuSeconds() - cpuAtStart;
    LogSyncs syncsAtEnd = readLogSyncs();
    load.stop();
    LatencyLog.Summary writes = load.getLatencies().summarizeInterval(startNanos, endNanos);
    return new LoadResult(
        options.describeLoad(),
        writes,
        Math.round(1e7 * cpuSeconds / Math.max(1, writes.rows())) / 10.0,
        syncsAtEnd.computeMeanMillisSince(syncsAtStart));
  }

  private LogSyncs readLogSyncs() {
    double count = 0;
    double seconds = 0;
    for (int index = 0; index < serverCount; index++) {
      Map<String, Double> metrics = cluster.readServerMetrics(index);
      count += metrics.getOrDefault("froe_log_sync_seconds_count", 0.0);
      seconds += metrics.getOrDefault("froe_log_sync_seconds_sum", 0.0);
    }
    return new LogSyncs(count, seconds);
  }

  /** The totals of all servers. */
  private record LogSyncs(double count, double seconds) {
    double computeMeanMillisSince(LogSyncs start) {
      return LatencyLog.convertToMillis(
          (long) (1e9 * (seconds - start.seconds) / Math.max(1, count - start.count)));
    }
  }
}
