package io.froe.bench.recovery;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static io.froe.bench.load.Progress.getSecondsBetween;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.cluster.CpuMeter;
import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.DeviceSampler;
import io.froe.bench.load.LatencyLog;
import io.froe.bench.load.LatencyLog.Summary;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.Progress;
import io.froe.bench.load.RowFormat;
import io.froe.bench.load.WriteLedger;
import io.froe.bench.recovery.RecoveryResult.Latencies;
import io.froe.bench.recovery.RecoveryResult.Sample;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds a backlog on a fresh cluster, fails its server under load, and measures the heal. */
public final class RecoveryBenchmark {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);
  private static final Duration DELAY_LEAD_TIME = Duration.ofSeconds(1);

  // One network thread of a server applies all writes of a client.
  private static final int BACKLOG_CLIENT_COUNT = 4;

  private final ClusterOptions clusterOptions;
  private final DataOptions dataOptions;
  private final RecoveryOptions options;
  private final Progress progress;

  public RecoveryBenchmark(
      ClusterOptions clusterOptions,
      DataOptions dataOptions,
      RecoveryOptions options,
      Progress progress) {
    this.clusterOptions = clusterOptions;
    this.dataOptions = dataOptions;
    this.options = options;
    this.progress = progress;
  }

  public RecoveryResult run() throws IOException {
    RowFormat format = dataOptions.createRowFormat();
    int minimumServerCount =
        clusterOptions.listVictims().size()
            + (options.secondFault == RecoveryOptions.SecondFault.WORKER ? 2 : 1);
    checkArgument(
        clusterOptions.getServerCount() >= minimumServerCount,
        "--servers must be at least %s, so that one survives",
        minimumServerCount);
    checkArgument(
        options.backlogWriteCount > 0
            && options.survivorWriteCount > 0
            && options.backlogConcurrency > 0,
        "--backlog-writes, --backlog-concurrency and --survivor-writes must be positive");

    clusterOptions.setGoogleClientServer(
        IntStream.range(0, clusterOptions.getServerCount())
            .filter(index -> !clusterOptions.isVictim(index))
            .max()
            .orElse(0));
    try (BenchCluster cluster = clusterOptions.startCluster(progress)) {
      if (options.failsControlRoles || options.fault == RecoveryOptions.Fault.CUT_OFF) {
        progress.printStep("Moving the control roles' leaders to host %d", ControlRoles.HOST_INDEX);
        new ControlRoles(cluster.getLocalCluster(), clusterOptions.getReleaseDirectory())
            .moveLeaders();
      }
      return measureRecovery(cluster, format);
    }
  }

  private RecoveryResult measureRecovery(BenchCluster cluster, RowFormat format)
      throws IOException {
    TableDriver driver = cluster.getDriver();
    WriteLedger ledger = new WriteLedger(driver, format);
    CpuMeter cpuMeter = new CpuMeter(cluster.getProcessIds());
    double cpuAtStart = cpuMeter.readCpuSeconds();
    List<TableDriver> extraDrivers = cluster.openDrivers(BACKLOG_CLIENT_COUNT - 1);
    List<TableDriver> drivers = Lists.asList(driver, extraDrivers.toArray(TableDriver[]::new));
    if (options.flushedWriteCount > 0) {
      writeBacklog(
          drivers, format, ledger, BacklogShape.NEW_ROWS, server -> options.flushedWriteCount);
      progress.printStep("Flushing the table");
      driver.flushTable();
    }
    Backlog backlog =
        writeBacklog(
            drivers,
            format,
            ledger,
            options.backlogShape,
            server ->
                clusterOptions.isVictim(server)
                    ? options.backlogWriteCount
                    : options.survivorWriteCount);
    for (TableDriver extraDriver : extraDrivers) {
      extraDriver.close();
    }

    FaultInjector faults = new FaultInjector(cluster, clusterOptions, options, progress);
    IntPredicate isAffected = faults::isFailing;
    DeviceSampler affectedDevices =
        new DeviceSampler(backlog.getDevices(isAffected), DeviceSampler.Skew.ZIPF);
    DeviceSampler healthyDevices =
        new DeviceSampler(backlog.getDevices(isAffected.negate()), DeviceSampler.Skew.ZIPF);
    int[] probeDevices = backlog.getDeviceOfEachRange(isAffected);
    double affectedShare =
        affectedDevices.getTotalWeight()
            / (affectedDevices.getTotalWeight() + healthyDevices.getTotalWeight());
    // Another tool's fault does not wait for this query.
    TableDriver.Backlog earlyBacklog =
        options.faultTimeFile == null ? null : sumVictimBacklogs(driver);
    TableDriver loadDriver = options.usesGoogleClient ? cluster.getGoogleClientDriver() : driver;
    ledger.setDriver(loadDriver);
    TableDriver probeDriver = loadDriver.getProbeDriver();
    faults.waitForSchedule();
    progress.printStep(
        "Starting skewed load: %,d writes/s and %,d reads/s", options.writeRate, options.readRate);
    int maxWaitingCount = requireNonNullElse(options.maxWaitingCount, 0);
    ForegroundLoad affected =
        ForegroundLoad.start(
            options, loadDriver, ledger, backlog, affectedDevices, affectedShare, maxWaitingCount);
    ForegroundLoad healthy =
        ForegroundLoad.start(
            options,
            loadDriver,
            ledger,
            backlog,
            healthyDevices,
            1 - affectedShare,
            maxWaitingCount);
    faults.pauseVictim();
    Duration halfTimeBefore = options.getTimeBefore().dividedBy(2);
    sleepUninterruptibly(halfTimeBefore);
    long warmNanos = System.nanoTime();
    sleepUninterruptibly(halfTimeBefore);

    TableDriver.Backlog unflushed = earlyBacklog == null ? sumVictimBacklogs(driver) : earlyBacklog;
    int[] survivors =
        IntStream.range(0, clusterOptions.getServerCount()).filter(isAffected.negate()).toArray();
    long splitBytesAtStart = sumSplitBytes(cluster, survivors);
    MemoryMonitor memory =
        new MemoryMonitor(cluster, options.watchesMemory ? survivors : new int[0]);
    if (!options.nameNodeDelay.isZero()) {
      progress.printStep(
          "Delaying each NameNode response by %d ms", options.nameNodeDelay.toMillis());
      cluster.delayNameNodeResponses(options.nameNodeDelay);
      sleepUninterruptibly(DELAY_LEAD_TIME);
    }
    double cpuAtFault = cpuMeter.readCpuSeconds();
    long faultNanos = faults.failVictims(unflushed);
    HealProbe probe =
        HealProbe.start(probeDriver, ledger, backlog, probeDevices, maxWaitingCount > 0);
    long healNanos = faults.waitForHeal(probe.getHealNanos());
    double cpuAtHeal = cpuMeter.readCpuSeconds();
    progress.printStep(
        "Healed in %.2f s: all %d ranges serve reads and writes",
        getSecondsBetween(faultNanos, healNanos), probeDevices.length);

    long afterNanos = healNanos + options.getTimeAfter().toNanos();
    @Nullable Double logDeletedSeconds = faults.waitForLogDeletion();
    double cpuAtDeletion = cpuMeter.readCpuSeconds();
    sleepUninterruptibly(Duration.ofNanos(afterNanos - System.nanoTime()));
    long endNanos = System.nanoTime();
    affected.stop();
    healthy.stop();
    Map<String, Long> peakMemoryBytes = memory.stopSampling();
    long fencedSurvivorCount =
        Arrays.stream(survivors).filter(index -> cluster.findRecovery(index).isPresent()).count();
    if (!options.nameNodeDelay.isZero()) {
      cluster.delayNameNodeResponses(Duration.ZERO);
    }

    ledger.setDriver(driver);
    progress.printStep("Verifying %,d acknowledged writes", ledger.getAcknowledgedCount());
    long writeNanos = probe.writeNanos().join();
    return new RecoveryResult(
        clusterOptions.getSystemName(),
        format.seed(),
        probeDevices.length,
        unflushed,
        getSecondsBetween(faultNanos, healNanos),
        getSecondsBetween(faultNanos, writeNanos),
        logDeletedSeconds,
        Math.round(10 * (cpuAtHeal - cpuAtFault)) / 10.0,
        Math.round(10 * (cpuAtDeletion - cpuAtStart)) / 10.0,
        faults.createTimeline(writeNanos, healNanos),
        summarizeLoad(healthy, log -> log.summarizeInterval(warmNanos, faultNanos)),
        summarizeLoad(healthy, log -> log.summarizeInterval(faultNanos, endNanos)),
        summarizeLoad(affected, log -> log.summarizeInterval(warmNanos, faultNanos)),
        summarizeLoad(affected, log -> log.summarizeContainedRequests(healNanos, afterNanos)),
        sumSplitBytes(cluster, survivors) - splitBytesAtStart,
        fencedSurvivorCount,
        peakMemoryBytes,
        ledger.verifyTable(),
        createSamples(healthy, affected, warmNanos, faultNanos, endNanos));
  }

  private Backlog writeBacklog(
      List<TableDriver> drivers,
      RowFormat format,
      WriteLedger ledger,
      BacklogShape shape,
      IntUnaryOperator getWriteCount)
      throws IOException {
    long earlierCount = ledger.getAcknowledgedCount();
    Backlog backlog =
        new Backlog(
            drivers,
            shape,
            format,
            ledger,
            drivers.get(0).getRangeOwners(),
            dataOptions.deviceCount,
            clusterOptions.getServerCount(),
            Boolean.TRUE.equals(options.isBacklogByRange),
            getWriteCount);
    progress.printStep("Writing a backlog of %,d rows", backlog.getWriteCount());
    LoadRunner load =
        backlog.startLoad(
            options.backlogConcurrency, Math.min(4, Runtime.getRuntime().availableProcessors()));
    progress.followLoad("Backlog", load, PROGRESS_INTERVAL, Duration.ofDays(1));
    load.stop();
    long acknowledgedCount = ledger.getAcknowledgedCount() - earlierCount;
    if (acknowledgedCount != backlog.getWriteCount()) {
      throw new IOException(
          "only %d of the backlog's %d writes were acknowledged"
              .formatted(acknowledgedCount, backlog.getWriteCount()));
    }
    if (shape == BacklogShape.ONE_CELL) {
      progress.printStep("Overwriting one cell");
      backlog.overwriteFirstRow(Math.min(4, Runtime.getRuntime().availableProcessors()));
    }
    return backlog;
  }

  private TableDriver.Backlog sumVictimBacklogs(TableDriver driver) throws IOException {
    List<Integer> victims = clusterOptions.listVictims();
    TableDriver.Backlog sum = driver.getBacklog(victims.get(0));
    for (int index : victims.subList(1, victims.size())) {
      TableDriver.Backlog backlog = driver.getBacklog(index);
      sum =
          new TableDriver.Backlog(
              Math.max(-1, sum.writeCount() + backlog.writeCount()),
              sum.bytes() + backlog.bytes(),
              sum.logFileCount() + backlog.logFileCount(),
              sum.standbyRangeCount() + backlog.standbyRangeCount(),
              Math.max(sum.standbyLagBytes(), backlog.standbyLagBytes()));
    }
    return sum;
  }

  private static long sumSplitBytes(BenchCluster cluster, int[] serverIndexes) {
    return (long)
        Arrays.stream(serverIndexes)
            .mapToDouble(
                index ->
                    cluster.readServerMetrics(index).getOrDefault("froe_split_bytes_total", 0.0))
            .sum();
  }

  private static Latencies summarizeLoad(
      ForegroundLoad load, Function<LatencyLog, Summary> summarize) {
    return new Latencies(
        summarize.apply(load.writes().getLatencies()),
        summarize.apply(load.reads().getLatencies()),
        summarize.apply(load.scans().getLatencies()));
  }

  private static List<Sample> createSamples(
      ForegroundLoad healthy,
      ForegroundLoad affected,
      long fromNanos,
      long faultNanos,
      long toNanos) {
    long step = SAMPLE_INTERVAL.toNanos();
    List<Sample> samples = new ArrayList<>();
    long firstNanos = faultNanos - (faultNanos - fromNanos) / step * step;
    for (long start = firstNanos; start + step <= toNanos; start += step) {
      Summary healthyWrites =
          healthy.writes().getLatencies().summarizeInterval(start, start + step);
      samples.add(
          new Sample(
              getSecondsBetween(faultNanos, start),
              healthyWrites.rowsPerSecond(),
              affected
                  .writes()
                  .getLatencies()
                  .summarizeInterval(start, start + step)
                  .rowsPerSecond(),
              healthyWrites.p99Millis(),
              healthy.reads().getLatencies().summarizeInterval(start, start + step).p99Millis(),
              affected.reads().getLatencies().summarizeInterval(start, start + step).p99Millis()));
    }
    return samples;
  }
}
