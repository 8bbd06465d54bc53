package io.froe.bench.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import io.froe.bench.cluster.CpuMeter;
import io.froe.bench.load.LatencyLog;
import io.froe.bench.load.OutputOptions;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench log} command. All writers run in this process. */
@Command(
    name = "log",
    description = "Measures log writes, sealing and DataNode failures on HDFS alone.",
    showDefaultValues = true,
    footer = {"", "Example:", "  froe bench log --rate 600000 --fault pause"})
public final class LogCommand implements Callable<Integer> {
  private static final int OPEN_LOOP_CONCURRENCY = 100_000;

  /** What happens to the first DataNode halfway through the run. */
  enum Fault {
    NONE,
    KILL,
    PAUSE
  }

  /** Processor time, and the writers' counters. */
  private record Usage(double clientSeconds, double hdfsSeconds, long syncs, double storedBytes) {
    double getTotalSeconds() {
      return clientSeconds + hdfsSeconds;
    }
  }

  /** CPU figures are seconds per million records, which is microseconds per record. */
  record Result(
      LatencyLog.Summary writes,
      LatencyLog.Summary reads,
      long syncsPerSecond,
      double storedBytesPerRecord,
      double writerCpu,
      double hdfsCpu,
      List<Long> sealMillis,
      double verifyCpu) {
    String formatText() {
      return """
          writes: %,d/s, p50 %.2f ms, p99 %.2f ms, max %.0f ms; %,d syncs/s, %.1f stored bytes each
          CPU s per million: writers %.2f, HDFS %.2f
          reads: p50 %.2f ms, max %.0f ms
          seal: %s ms; all records verified, at %.3f CPU s per million\
          """
          .formatted(
              writes.rowsPerSecond(),
              writes.p50Millis(),
              writes.p99Millis(),
              writes.maxMillis(),
              syncsPerSecond,
              storedBytesPerRecord,
              writerCpu,
              hdfsCpu,
              reads.p50Millis(),
              reads.maxMillis(),
              sealMillis,
              verifyCpu);
    }
  }

  @Option(names = "--logs", description = "Number of logs.")
  int logCount = 6;

  @Option(names = "--datanodes", description = "Number of DataNodes, in three racks.")
  int dataNodeCount = 6;

  @Option(
      names = "--record-bytes",
      description = "Length of a record; a row of ten 8-byte cells takes 320.")
  int recordBytes = 136;

  @Option(names = "--rate", description = "Records per second in all; 0 is a closed loop.")
  long rate = 1_500_000;

  @Option(names = "--batch", description = "Records for each request.")
  int batchSize = 166;

  @Option(names = "--concurrency", description = "Outstanding requests per log in a closed loop.")
  int concurrency = 64;

  @Option(names = "--warmup", description = "Unmeasured time at the start.")
  Duration warmup = Duration.ofSeconds(5);

  @Option(names = "--duration", description = "Measured time.")
  Duration duration = Duration.ofSeconds(8);

  @Option(names = "--fault", description = "none, kill or pause: of one DataNode, halfway.")
  Fault fault = Fault.NONE;

  @Option(names = "--base-port", description = "First port; 0 selects free ports.")
  int basePort;

  @Option(names = "--set", description = "A setting: key=value. Repeatable.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Mixin private final OutputOptions output = new OutputOptions();

  private final MeterRegistry meters = new SimpleMeterRegistry();

  @Override
  public Integer call() throws IOException {
    checkArgument(
        recordBytes >= LogLoad.RANDOM_END,
        "--record-bytes must be at least %s, got %s",
        LogLoad.RANDOM_END,
        recordBytes);
    checkArgument(
        logCount > 0 && batchSize > 0 && concurrency > 0 && rate >= 0,
        "--logs, --batch and --concurrency must be positive, and --rate not negative");
    ClusterSpec spec =
        ClusterSpec.createBuilder(Files.createTempDirectory("froe-bench"))
            .setBasePort(basePort)
            .setServerCount(0)
            .setCoordinatorCount(0)
            .setDataNodeCount(dataNodeCount)
            .putSettings(overrides)
            .build();
    try (LocalCluster cluster = LocalCluster.startCluster(spec);
        SystemEnvironment environment = SystemEnvironment.createEmbedded()) {
      try {
        Result result = runLoad(cluster, environment);
        output.printResult(result, result.formatText());
      } finally {
        cluster.deleteCluster();
      }
    }
    return 0;
  }

  private Result runLoad(LocalCluster cluster, Environment environment) throws IOException {
    Settings settings = cluster.getSettings().withValues(overrides);
    DataFileLoad dataFiles = new DataFileLoad(HdfsFileStore.connect(settings));
    List<LogLoad> logs = new ArrayList<>();
    for (int index = 0; index < logCount; index++) {
      logs.add(new LogLoad(settings, meters, "/log-" + index, recordBytes));
    }
    CpuMeter hdfsCpu =
        new CpuMeter(cluster.getStatus().stream().map(status -> status.pid()).toList());
    LatencyLog writes = new LatencyLog();
    LatencyLog reads = new LatencyLog();
    long startNanos = System.nanoTime() + warmup.toNanos();
    long endNanos = startNanos + duration.toNanos();
    Executor executor = environment.createExecutor("load", logCount + 1);
    List<CompletableFuture<Long>> tasks = new ArrayList<>();
    tasks.add(Environment.submitTask(executor, () -> dataFiles.readFiles(endNanos, reads)));
    for (LogLoad log : logs) {
      tasks.add(Environment.submitTask(executor, () -> writeLog(log, endNanos, writes)));
    }
    environment.sleep(warmup);
    Usage before = readUsage(hdfsCpu);
    environment.sleep(duration.dividedBy(2));
    switch (fault) {
      case KILL -> cluster.killNode("datanode-0");
      case PAUSE -> cluster.pauseNode("datanode-0");
      case NONE -> {}
    }
    for (CompletableFuture<Long> task : tasks) {
      environment.await(task);
    }
    Usage after = readUsage(hdfsCpu);
    long finishNanos = System.nanoTime();

    List<Long> sealMillis = new ArrayList<>();
    List<SealedLog> sealedLogs = new ArrayList<>();
    for (LogLoad log : logs) {
      Stopwatch sealTime = Stopwatch.createStarted();
      sealedLogs.add(log.sealLog());
      sealMillis.add(sealTime.elapsed().toMillis());
    }
    Usage sealed = readUsage(hdfsCpu);
    long recordCount = 0;
    for (int index = 0; index < logCount; index++) {
      recordCount += logs.get(index).verifyLog(sealedLogs.get(index));
    }
    Usage verified = readUsage(hdfsCpu);
    LatencyLog.Summary summary = writes.summarizeInterval(startNanos, finishNanos);
    return new Result(
        summary,
        reads.summarizeInterval(startNanos, finishNanos),
        Math.round((after.syncs() - before.syncs()) * 1e9 / (finishNanos - startNanos)),
        (after.storedBytes() - before.storedBytes()) / summary.rows(),
        (after.clientSeconds() - before.clientSeconds()) * 1e6 / summary.rows(),
        (after.hdfsSeconds() - before.hdfsSeconds()) * 1e6 / summary.rows(),
        sealMillis,
        (verified.getTotalSeconds() - sealed.getTotalSeconds()) * 1e6 / recordCount);
  }

  private long writeLog(LogLoad log, long endNanos, LatencyLog writes) {
    return rate == 0
        ? log.writeRecords(batchSize, concurrency, 0, endNanos, writes)
        : log.writeRecords(
            batchSize,
            OPEN_LOOP_CONCURRENCY,
            Math.max(1, 1_000_000_000L * batchSize * logCount / rate),
            endNanos,
            writes);
  }

  private Usage readUsage(CpuMeter hdfsCpu) {
    return new Usage(
        new CpuMeter(List.of(ProcessHandle.current().pid())).readCpuSeconds(),
        hdfsCpu.readCpuSeconds(),
        meters.timer("froe.log.sync").count(),
        meters.counter("froe.log.stored.bytes").count());
  }
}
