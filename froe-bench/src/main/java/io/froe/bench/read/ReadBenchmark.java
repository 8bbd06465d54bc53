package io.froe.bench.read;

import static io.froe.runtime.Failures.joinFuture;

import com.google.common.base.Ascii;
import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.cluster.CpuMeter;
import io.froe.bench.driver.TableDriver;
import io.froe.bench.driver.TableDriver.FieldRow;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.DeviceSampler;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.LoadRunner.Plan;
import io.froe.bench.load.Phase;
import io.froe.bench.load.Progress;
import io.froe.bench.load.RowFormat;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Loads a {@link SampleTable} into a fresh cluster, and measures reads of it. Not thread-safe. */
final class ReadBenchmark implements AutoCloseable {
  private static final int FULL_SCAN_INTERVAL_COUNT = 256;

  private final String systemName;
  private final ReadOptions options;
  private final Progress progress;
  private final int deviceCount;
  private final BenchCluster cluster;
  private final SampleTable table;
  private final CpuMeter cpuMeter;
  private final List<Phase> phases = new ArrayList<>();
  private String phasePrefix = "";
  private boolean isClientWarm;

  ReadBenchmark(
      ClusterOptions clusterOptions,
      DataOptions dataOptions,
      ReadOptions options,
      Progress progress)
      throws IOException {
    options.checkValues();
    RowFormat format = dataOptions.createRowFormat();
    this.options = options;
    this.progress = progress;
    systemName = clusterOptions.getSystemName();
    deviceCount = dataOptions.deviceCount;
    if (options.cacheRatio > 0) {
      double dataBytes =
          (double) deviceCount * options.sampleCount * (RowFormat.KEY_BYTES + format.valueBytes());
      clusterOptions.setDefaultCacheBytes((long) (dataBytes / options.cacheRatio));
    }
    clusterOptions.addReadDefaults();
    cluster = clusterOptions.startCluster(progress);
    table = new SampleTable(cluster.getDriver(), format, deviceCount, options.sampleCount);
    cpuMeter = new CpuMeter(cluster.getProcessIds());
  }

  void loadTable() throws IOException {
    progress.printStep("Loading %,d rows", table.getRowCount());
    table.loadRows(options.flushCount, options.unflushedPercent);
    progress.printStep("Loaded");
  }

  /** Runs {@code measurePhases} with each client that the options select. */
  void runWithEachClient(Runnable measurePhases) throws IOException {
    measurePhases.run();
    if (options.repeatsWithGoogleClient) {
      table.setDriver(cluster.getGoogleClientDriver());
      phasePrefix = "google client ";
      isClientWarm = false;
      measurePhases.run();
      table.setDriver(cluster.getDriver());
      phasePrefix = "";
    }
  }

  /** Measures reads of one random sample of a device. */
  void measureReads() {
    measureReads("read");
  }

  /** Measures the same while others keep reading a flushed row of 1 MB cells. */
  void measureReadsBesideLargeRow(int cellCount) throws IOException {
    TableDriver driver = cluster.getDriver();
    byte[] key = InterferingClient.LARGE_ROW_KEY;
    for (int index = 0; index < cellCount; index++) {
      byte[] value = new byte[1 << 20];
      ThreadLocalRandom.current().nextBytes(value);
      joinFuture(driver.writeRecord(new FieldRow(key, Map.of("cell" + index, value))));
    }
    driver.flushTable();
    measureReadsBeside("a large row", InterferingClient.Load.LARGE_ROW, /* scanCount= */ 0);
  }

  void measureReadsBesideSlowScans(int scanCount) throws IOException {
    measureReadsBeside("slow scans", InterferingClient.Load.SLOW_SCANS, scanCount);
  }

  private void measureReadsBeside(String name, InterferingClient.Load load, int scanCount)
      throws IOException {
    Process process = InterferingClient.startProcess(load, scanCount, cluster.getEndpoints());
    measureReads("read beside " + name + ",");
    progress.printStep("The other client received %s", InterferingClient.stopProcess(process));
  }

  private void measureReads(String name) {
    measureRequests(
        name,
        "rows",
        device ->
            table.readSample(device, ThreadLocalRandom.current().nextInt(options.sampleCount)));
  }

  void measureDeviceScans(int rowLimit) {
    measureRequests("device scan", "scans", device -> table.scanNewestSamples(device, rowLimit));
  }

  /** Measures passes over the whole table, in intervals of which some are read concurrently. */
  void measureFullScans(int concurrency) {
    List<byte[]> bounds = new ArrayList<>(RowFormat.createSplitKeys(FULL_SCAN_INTERVAL_COUNT));
    bounds.add(0, new byte[0]);
    bounds.add(new byte[0]);
    int[] rowCounts = table.countRowsByInterval(FULL_SCAN_INTERVAL_COUNT);
    // A failed scan then counts as one failed row, and a complete one as none.
    Plan plan = new Plan(1, 0, concurrency, 1, Long.MAX_VALUE);
    measurePhase(
        "full scan by " + concurrency,
        "rows",
        LoadRunner.start(
            plan,
            requestIndex -> {
              // An odd stride visits every interval once per pass, and spreads over the servers.
              int index = (int) (requestIndex * 97 % FULL_SCAN_INTERVAL_COUNT);
              return table.scanInterval(bounds.get(index), bounds.get(index + 1), rowCounts[index]);
            }));
  }

  Phase.Report createReport() {
    return new Phase.Report(systemName, List.copyOf(phases), table.getWrongAnswerCount());
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }

  private void measureRequests(
      String name, String unit, IntFunction<CompletableFuture<Integer>> sendRequest) {
    for (DeviceSampler.Skew skew : options.skews) {
      DeviceSampler sampler = new DeviceSampler(IntStream.range(0, deviceCount).toArray(), skew);
      measurePhase(
          name + " " + Ascii.toLowerCase(skew.name()),
          unit,
          LoadRunner.start(options.createPlan(), index -> sendRequest.apply(sampler.drawDevice())));
    }
  }

  private void measurePhase(String name, String unit, LoadRunner load) {
    Duration warmUp = isClientWarm ? options.warmUp.dividedBy(3) : options.warmUp;
    isClientWarm = true;
    Phase phase =
        Phase.measureLoad(
            phasePrefix + name, unit, load, cpuMeter::readCpuSeconds, warmUp, options.duration);
    progress.printStep("%s", phase.formatText());
    phases.add(phase);
  }
}
