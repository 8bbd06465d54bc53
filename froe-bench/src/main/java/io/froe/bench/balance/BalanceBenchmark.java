package io.froe.bench.balance;

import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.LatencyLog;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.LoadRunner.Plan;
import io.froe.bench.load.Progress;
import io.froe.bench.load.RowFormat;
import io.froe.bench.load.WriteLedger;
import io.froe.cli.cluster.LocalCluster;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import io.froe.protocol.TableQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Runs the phases of {@code bench balance} on one cluster, whose table starts pre-split. */
final class BalanceBenchmark {
  private static final int BATCH_SIZE = 1000;
  private static final int THREAD_COUNT = 4;
  private static final Plan CLOSED_LOOP = new Plan(BATCH_SIZE, 0, 96, THREAD_COUNT, Long.MAX_VALUE);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RATE_WINDOW = Duration.ofSeconds(10);
  private static final Duration SKEW_DURATION = Duration.ofSeconds(40);
  private static final Duration PHASE_TIMEOUT = Duration.ofSeconds(90);
  private static final double MAX_LOAD_RATIO = 1.5;
  private static final double TARGET_FRACTION = 0.8;
  private static final String RESTARTED_SERVER = "server-0";

  private final TableDriver driver;
  private final LocalCluster cluster;
  private final RowFormat format;
  private final int deviceCount;
  private final int rate;
  private final Progress progress;
  private final List<WriteLedger.Verification> verifications = new ArrayList<>();
  private WriteLedger ledger;

  BalanceBenchmark(BenchCluster cluster, DataOptions dataOptions, int rate, Progress progress)
      throws IOException {
    this.cluster = cluster.getLocalCluster();
    this.rate = rate;
    this.progress = progress;
    driver = cluster.getDriver();
    format = dataOptions.createRowFormat();
    deviceCount = dataOptions.deviceCount;
    ledger = new WriteLedger(driver, format);
  }

  BalanceResult runPhases() throws IOException {
    int rangeCount = driver.getRangeOwners().size();
    int[] hotDevices = selectHotDevices();
    LoadRunner load =
        startLoad(
            Plan.createOpenLoop(BATCH_SIZE, rate, THREAD_COUNT),
            () ->
                ThreadLocalRandom.current().nextBoolean()
                    ? hotDevices[ThreadLocalRandom.current().nextInt(hotDevices.length)]
                    : drawDevice());
    BalanceResult.Skew skew = measureSkew();
    BalanceResult.Pauses pauses =
        new RangeOperationBenchmark(cluster, ledger, format, deviceCount).measurePauses();
    BalanceResult.Restart restart = measureRestart(load);
    load.stop();
    BalanceResult.Spread spread = measureSpread(rangeCount);
    verifications.add(ledger.verifyTable());
    return new BalanceResult(skew, pauses, restart, spread, verifications);
  }

  /** Returns 1% of the devices, all in the ranges of one server, which is the worst placement. */
  private int[] selectHotDevices() throws IOException {
    List<Integer> owners = driver.getRangeOwners();
    boolean[] isHot = new boolean[owners.size()];
    IntStream.range(0, owners.size())
        .filter(index -> owners.get(index).equals(owners.get(0)))
        .limit(Math.max(1, owners.size() / 100))
        .forEach(index -> isHot[index] = true);
    return IntStream.range(0, deviceCount)
        .filter(device -> isHot[format.getRangeIndex(device, isHot.length)])
        .toArray();
  }

  private BalanceResult.Skew measureSkew() {
    long startNanos = System.nanoTime();
    long lastExcessNanos = startNanos;
    double peakRatio = 0;
    double ratio = 0;
    while (System.nanoTime() - startNanos < SKEW_DURATION.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(SAMPLE_INTERVAL);
      DoubleSummaryStatistics loads = summarizeServerLoads();
      ratio = loads.getMax() / Math.max(1, loads.getAverage());
      progress.printStep("Busiest server's load / mean: %.2f", ratio);
      peakRatio = Math.max(peakRatio, ratio);
      lastExcessNanos = ratio > MAX_LOAD_RATIO ? System.nanoTime() : lastExcessNanos;
    }
    return new BalanceResult.Skew(
        peakRatio,
        ratio,
        ratio > MAX_LOAD_RATIO ? -1 : Progress.getSecondsBetween(startNanos, lastExcessNanos));
  }

  private BalanceResult.Restart measureRestart(LoadRunner load) throws IOException {
    long killNanos = System.nanoTime();
    cluster.killNode(RESTARTED_SERVER);
    Uninterruptibles.sleepUninterruptibly(SAMPLE_INTERVAL.multipliedBy(3));
    cluster.startNode(RESTARTED_SERVER);
    double seconds =
        waitUntilOne(
            "Restarted server's load / target",
            System.nanoTime(),
            () ->
                listLiveServers().stream()
                        .filter(server -> server.getAddress().getName().equals(RESTARTED_SERVER))
                        .mapToDouble(ServerStatus::getOperationsPerSecond)
                        .sum()
                    / (TARGET_FRACTION * summarizeServerLoads().getAverage()));
    return new BalanceResult.Restart(
        seconds, load.getLatencies().summarizeInterval(killNanos, System.nanoTime()).failedRows());
  }

  private BalanceResult.Spread measureSpread(int rangeCount) throws IOException {
    replaceTable(rangeCount);
    LoadRunner presplitLoad = startLoad(CLOSED_LOOP, this::drawDevice);
    progress.followLoad("Pre-split", presplitLoad, RATE_WINDOW, RATE_WINDOW.multipliedBy(2));
    LatencyLog.Summary presplit = summarizeLastWindow(presplitLoad);
    presplitLoad.stop();

    replaceTable(1);
    LoadRunner load = startLoad(CLOSED_LOOP, this::drawDevice);
    double seconds =
        waitUntilOne(
            "Unsplit rate / target",
            System.nanoTime(),
            () ->
                summarizeLastWindow(load).rowsPerSecond()
                    / (TARGET_FRACTION * presplit.rowsPerSecond()));
    Uninterruptibles.sleepUninterruptibly(RATE_WINDOW);
    LatencyLog.Summary unsplit = summarizeLastWindow(load);
    load.stop();
    return new BalanceResult.Spread(presplit, unsplit, seconds, driver.getRangeOwners().size());
  }

  private void replaceTable(int rangeCount) throws IOException {
    verifications.add(ledger.verifyTable());
    String name =
        cluster
            .getAdminClient()
            .callAdmin(stub -> stub.listTables(TableQuery.getDefaultInstance()))
            .getTables(0)
            .getName();
    DeleteTableRequest request = DeleteTableRequest.newBuilder().setName(name).build();
    cluster.getAdminClient().callAdmin(stub -> stub.deleteTable(request));
    driver.createTable(RowFormat.createSplitKeys(rangeCount));
    ledger = new WriteLedger(driver, format);
  }

  /** Returns the seconds from {@code startNanos} until {@code ratio} reaches 1, or -1. */
  private double waitUntilOne(String name, long startNanos, DoubleSupplier ratio) {
    while (System.nanoTime() - startNanos < PHASE_TIMEOUT.toNanos()) {
      double value = ratio.getAsDouble();
      progress.printStep("%s: %.2f", name, value);
      if (value >= 1) {
        return Progress.getSecondsBetween(startNanos, System.nanoTime());
      }
      Uninterruptibles.sleepUninterruptibly(SAMPLE_INTERVAL);
    }
    return -1;
  }

  private LoadRunner startLoad(Plan plan, IntSupplier devices) {
    WriteLedger currentLedger = ledger;
    return LoadRunner.start(
        plan,
        unused -> currentLedger.writeRows(IntStream.generate(devices).limit(BATCH_SIZE).toArray()));
  }

  private int drawDevice() {
    return ThreadLocalRandom.current().nextInt(deviceCount);
  }

  private static LatencyLog.Summary summarizeLastWindow(LoadRunner load) {
    long nowNanos = System.nanoTime();
    return load.getLatencies().summarizeInterval(nowNanos - RATE_WINDOW.toNanos(), nowNanos);
  }

  private DoubleSummaryStatistics summarizeServerLoads() {
    return listLiveServers().stream()
        .mapToDouble(ServerStatus::getOperationsPerSecond)
        .summaryStatistics();
  }

  private List<ServerStatus> listLiveServers() {
    return cluster.getAdminClient().listServers().stream()
        .filter(server -> server.getState() == ServerState.LIVE)
        .toList();
  }
}
