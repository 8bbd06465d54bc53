package io.froe.bench.write;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.cluster.CpuMeter;
import io.froe.bench.cluster.FroeDriver;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.DeviceSampler;
import io.froe.bench.load.LatencyLog;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.Progress;
import io.froe.bench.load.RowFormat;
import io.froe.bench.load.WriteLedger;
import io.froe.client.ChangeReader;
import io.froe.client.FroeClient;
import io.froe.client.change.ChangeQuery;
import io.froe.protocol.RowChange;
import io.froe.runtime.Failures;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Writes to a table with a change stream, while one reader of its own client follows all ranges.
 */
final class ChangeBenchmark {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  /** The delay of one write in this many is measured. It is prime, unlike a batch's size. */
  private static final int SAMPLE_INTERVAL = 61;

  /**
   * The measurements of one run. The CPU times are of all of the cluster's processes.
   *
   * @param peakWritesPerSecond with the stream and no reader; 0 if it was not measured
   * @param errorCount the wrong, repeated and missing changes of both readers
   */
  record Result(long peakWritesPerSecond, LiveResult live, CatchUpResult catchUp, long errorCount) {
    String formatText() {
      return String.format(
          Locale.ROOT,
          "peak %d writes/s%n"
              + "live: %d writes/s with p99 %.1f ms; acknowledgment to reader p50 %.1f ms, p99 %.1f ms, max %.1f ms; %.1f CPU s per million%n"
              + "catch-up from files: %d changes at %d/s, %.2f CPU s per million%n"
              + "%s: %d wrong, repeated or missing changes",
          peakWritesPerSecond,
          live.writes.rowsPerSecond(),
          live.writes.p99Millis(),
          live.p50Millis,
          live.p99Millis,
          live.maxMillis,
          live.cpuSecondsPerMillion,
          catchUp.changeCount,
          catchUp.changesPerSecond,
          catchUp.cpuSecondsPerMillion,
          errorCount == 0 ? "OK" : "FAILED",
          errorCount);
    }
  }

  record LiveResult(
      LatencyLog.Summary writes,
      double p50Millis,
      double p99Millis,
      double maxMillis,
      double cpuSecondsPerMillion) {}

  record CatchUpResult(long changeCount, long changesPerSecond, double cpuSecondsPerMillion) {}

  private final FroeClient client;
  private final FroeDriver driver;
  private final WriteOptions options;
  private final Progress progress;
  private final RowFormat format;
  private final DeviceSampler devices;
  private final WriteLedger writes;
  private final CpuMeter cpuMeter;
  private final ChangeQuery query;
  private final Map<Integer, Long> acknowledgmentNanosByWrite = new ConcurrentHashMap<>();
  private volatile Instant loadEndTime = Instant.MAX;
  private long errorCount;

  ChangeBenchmark(
      BenchCluster cluster,
      FroeClient client,
      DataOptions dataOptions,
      WriteOptions options,
      Progress progress)
      throws IOException {
    this.client = client;
    this.options = options;
    this.progress = progress;
    driver = (FroeDriver) cluster.getDriver();
    format = dataOptions.createRowFormat();
    devices =
        new DeviceSampler(IntStream.range(0, dataOptions.deviceCount).toArray(), options.skew);
    writes = new WriteLedger(driver, format);
    cpuMeter = new CpuMeter(cluster.getProcessIds());
    query = ChangeQuery.create(driver.getTableName());
  }

  Result measureStream() throws IOException {
    enableStream();
    long peakRate = options.rate > 0 ? 0 : measurePeak();
    LiveResult live = measureLiveReader(options.rate > 0 ? options.rate : peakRate / 2.0);
    return new Result(peakRate, live, measureCatchUp(), errorCount);
  }

  private void enableStream() throws IOException {
    UpdateTableRequest.Builder request = UpdateTableRequest.newBuilder();
    request
        .getTableBuilder()
        .setName(driver.getTableName())
        .getChangeStreamConfigBuilder()
        .getRetentionPeriodBuilder()
        .setSeconds(Duration.ofDays(1).toSeconds());
    request.getUpdateMaskBuilder().addPaths("change_stream_config");
    Failures.joinFuture(
        client.callServer(
            BigtableTableAdminGrpc.getUpdateTableMethod(),
            request.build(),
            /* isIdempotent= */ true));
  }

  private long measurePeak() {
    LoadRunner load = LoadRunner.start(options.createPlan(), index -> sendBatch());
    progress.followLoad("Warm-up", load, PROGRESS_INTERVAL, options.getWarmUp());
    long startNanos = System.nanoTime();
    progress.followLoad("Peak", load, PROGRESS_INTERVAL, options.getDuration());
    long endNanos = System.nanoTime();
    load.stop();
    return load.getLatencies().summarizeInterval(startNanos, endNanos).rowsPerSecond();
  }

  private LiveResult measureLiveReader(double rate) throws IOException {
    long earlierCount = writes.getAcknowledgedCount();
    ChangeLedger changes = new ChangeLedger(format);
    try (ChangeReader reader =
        Failures.joinFuture(client.openChangeReader(query.withStartAtCurrentTime()))) {
      CompletableFuture<Map<Integer, Long>> deliveries =
          CompletableFuture.supplyAsync(
              () -> followStream(reader, changes),
              task -> new Thread(task, "change-reader").start());
      LoadRunner load =
          LoadRunner.start(
              LoadRunner.Plan.createOpenLoop(options.batchSize, rate, options.threadCount),
              index -> sendBatch());
      progress.followLoad("Warm-up", load, PROGRESS_INTERVAL, options.getWarmUp());
      double cpuAtStart = cpuMeter.readCpuSeconds();
      long startNanos = System.nanoTime();
      progress.followLoad("Writes", load, PROGRESS_INTERVAL, options.getDuration());
      long endNanos = System.nanoTime();
      double cpuSeconds = cpuMeter.readCpuSeconds() - cpuAtStart;
      load.stop();
      loadEndTime = Instant.now();

      double[] delaysMillis = computeDelaysMillis(Failures.joinFuture(deliveries), startNanos);
      errorCount += changes.countErrors(writes.getAcknowledgedCount() - earlierCount);
      LatencyLog.Summary summary = load.getLatencies().summarizeInterval(startNanos, endNanos);
      return new LiveResult(
          summary,
          Quantiles.median().compute(delaysMillis),
          Quantiles.percentiles().index(99).compute(delaysMillis),
          Doubles.max(delaysMillis),
          1e6 * cpuSeconds / Math.max(1, summary.rows()));
    }
  }

  /** Returns the delivery time of each sampled write, once the reader has passed the load's end. */
  private Map<Integer, Long> followStream(ChangeReader reader, ChangeLedger changes) {
    Map<Integer, Long> deliveryNanosByWrite = new HashMap<>();
    while (!hasPassedLoad(reader)) {
      List<RowChange> page = reader.readNextChanges().join();
      long nowNanos = System.nanoTime();
      for (RowChange change : page) {
        int writeNumber = changes.addChange(change);
        if (writeNumber % SAMPLE_INTERVAL == 0) {
          deliveryNanosByWrite.put(writeNumber, nowNanos);
        }
      }
    }
    return deliveryNanosByWrite;
  }

  private boolean hasPassedLoad(ChangeReader reader) {
    return !loadEndTime.equals(Instant.MAX) && reader.getLowWatermark().isAfter(loadEndTime);
  }

  /** A change that precedes its acknowledgment has a delay of 0. */
  private double[] computeDelaysMillis(Map<Integer, Long> deliveryNanosByWrite, long startNanos) {
    return acknowledgmentNanosByWrite.entrySet().stream()
        .filter(entry -> entry.getValue() - startNanos >= 0)
        .mapToLong(
            entry ->
                deliveryNanosByWrite.getOrDefault(entry.getKey(), System.nanoTime())
                    - entry.getValue())
        .mapToDouble(nanos -> Math.max(0, nanos) / 1e6)
        .toArray();
  }

  private CatchUpResult measureCatchUp() throws IOException {
    progress.printStep("Flushing, and reading all %,d changes", writes.getAcknowledgedCount());
    driver.flushTable();
    ChangeLedger changes = new ChangeLedger(format);
    double cpuAtStart = cpuMeter.readCpuSeconds();
    long startNanos = System.nanoTime();
    try (ChangeReader reader =
        Failures.joinFuture(client.openChangeReader(query.withEndAtCurrentTime()))) {
      while (!reader.isFinished()) {
        Failures.joinFuture(reader.readNextChanges()).forEach(changes::addChange);
      }
    }
    long changeCount = changes.getChangeCount();
    errorCount += changes.countErrors(writes.getAcknowledgedCount());
    return new CatchUpResult(
        changeCount,
        (long) (1e9 * changeCount / (System.nanoTime() - startNanos)),
        1e6 * (cpuMeter.readCpuSeconds() - cpuAtStart) / Math.max(1, changeCount));
  }

  private CompletableFuture<Integer> sendBatch() {
    int firstNumber = writes.reserveTimes(options.batchSize);
    return writes.writeRows(
        devices.drawDevices(options.batchSize),
        firstNumber,
        (keys, values) ->
            driver.writeObservedRows(
                keys, values, index -> recordAcknowledgment(firstNumber + index), status -> {}));
  }

  private void recordAcknowledgment(int writeNumber) {
    if (writeNumber % SAMPLE_INTERVAL == 0) {
      acknowledgmentNanosByWrite.put(writeNumber, System.nanoTime());
    }
  }
}
