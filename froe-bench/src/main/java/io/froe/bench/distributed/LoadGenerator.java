package io.froe.bench.distributed;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static io.froe.runtime.Failures.joinFuture;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.gson.Gson;
import com.google.gson.JsonObject;
import io.froe.bench.cluster.FroeDriver;
import io.froe.bench.load.LatencyLog;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.OutputOptions;
import io.froe.bench.load.Progress;
import io.froe.bench.load.WriteLedger;
import io.grpc.Status.Code;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/**
 * Runs the steps of one generator, and prints each result as a line of JSON as soon as it is known.
 * The table's creation starts all generators together; with a watch step, they also write their
 * results to the {@link ResultTable}.
 */
final class LoadGenerator {
  static final Duration WINDOW = Duration.ofSeconds(5);
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(5);
  private static final Gson GSON = OutputOptions.createGson();

  record Interval(double startedAt, double endedAt) {}

  record Writes(
      Interval interval,
      double rowP50Millis,
      double rowP99Millis,
      LatencyLog.Summary batches,
      Map<Code, WriteErrors.Summary> errors) {}

  private record Capacity(Interval interval, long rowsPerSecond) {}

  private final DistributedOptions options;
  private final TableSlice slice;
  private final SliceLoad load;
  private final PrintStream output;
  private final Progress progress;
  private final ResultTable results;
  private CompletableFuture<?> lastResultWrite = CompletableFuture.completedFuture(null);

  LoadGenerator(
      DistributedOptions options,
      TableSlice slice,
      ResultTable results,
      PrintStream output,
      Progress progress) {
    this.options = options;
    this.slice = slice;
    this.results = results;
    this.output = output;
    this.progress = progress;
    load = new SliceLoad(options, slice);
  }

  /** Returns whether every read was correct and every acknowledged write is in the table. */
  boolean runSteps() throws IOException {
    double startedAt = getUnixSeconds();
    if (options.generatorIndex == 0) {
      if (options.hasWatchStep()) {
        results.createTable();
      }
      slice.createTable();
    }
    slice.writeProbeRows();
    printResult("create", new Interval(startedAt, getUnixSeconds()));
    for (DistributedOptions.Step step : options.steps) {
      switch (step) {
        case STEADY -> measureWrites("steady", load.startSteadyWrites());
        case PEAK -> measurePeak();
        case CAPACITY -> measureCapacity();
        case FLUSH -> flushTable();
        case BACKLOG -> writeBacklog();
        case WATCH -> watchRecoveries();
      }
    }
    progress.printStep("Verifying the acknowledged writes");
    WriteLedger.Verification verification = slice.verifyRows();
    printResult("verify", verification);
    joinFuture(lastResultWrite);
    return verification.isCorrect();
  }

  @CanIgnoreReturnValue
  private Writes measureWrites(String name, LoadRunner writes) {
    progress.followLoad("Warm-up", writes, WINDOW, options.getWarmUp());
    load.takeRowLatencies();
    double startedAt = getUnixSeconds();
    long startNanos = System.nanoTime();
    progress.followLoad(name, writes, WINDOW, options.getDuration());
    Writes result = summarizeWrites(writes, startedAt, startNanos);
    printResult(name, result);
    writes.stop();
    return result;
  }

  private Writes summarizeWrites(LoadRunner writes, double startedAt, long startNanos) {
    Histogram rows = load.takeRowLatencies();
    return new Writes(
        new Interval(startedAt, getUnixSeconds()),
        LatencyLog.convertToMillis(rows.getValueAtPercentile(50)),
        LatencyLog.convertToMillis(rows.getValueAtPercentile(99)),
        writes.getLatencies().summarizeInterval(startNanos, System.nanoTime()),
        slice.getWriteErrors().takeSummaries());
  }

  private void measureCapacity() {
    ServerLoops loops = new ServerLoops(slice, options.generatorCount);
    slice
        .groupDevicesByOwner()
        .values()
        .forEach(devices -> loops.startLoop(devices, Long.MAX_VALUE));
    sleepUninterruptibly(options.getWarmUp());
    double startedAt = getUnixSeconds();
    long startCount = loops.getAcknowledgedCount();
    sleepUninterruptibly(options.getDuration());
    Interval interval = new Interval(startedAt, getUnixSeconds());
    double rate = (loops.getAcknowledgedCount() - startCount) / (interval.endedAt - startedAt);
    printResult("capacity", new Capacity(interval, Math.round(rate)));
    loops.stopLoops();
  }

  /** The new probe rows must stay in the backlog, so they follow the flushes of all generators. */
  private void flushTable() throws IOException {
    double startedAt = getUnixSeconds();
    slice.flushTable();
    printResult("flush", new Interval(startedAt, getUnixSeconds()));
    sleepUninterruptibly(options.getDuration());
    slice.writeProbeRows();
  }

  private void measurePeak() {
    LatencyLog.Summary peak = measureWrites("peak", load.startPeakWrites()).batches();
    if (options.peakPercent > 0) {
      options.writeRate =
          (int) (peak.rowsPerSecond() * options.generatorCount * options.peakPercent / 100);
    }
  }

  private void writeBacklog() throws IOException {
    double startedAt = getUnixSeconds();
    Map<String, int[]> devicesByOwner = slice.groupDevicesByOwner();
    Map<Integer, Double> shares = slice.fetchServerShares();
    ServerLoops loops = new ServerLoops(slice, options.generatorCount);
    for (int victim = 0; victim < options.victimCount; victim++) {
      String name = FroeDriver.getServerName(victim);
      loops.startLoop(
          devicesByOwner.getOrDefault(name, new int[0]),
          Math.round(options.backlogWriteCount * shares.getOrDefault(victim, 0.0)));
    }
    loops.awaitCompletion();
    printResult("backlog", new Interval(startedAt, getUnixSeconds()));
  }

  private void watchRecoveries() {
    RecoveryWatcher watcher = new RecoveryWatcher(slice, load);
    LoadRunner writes = load.startSteadyWrites();
    LoadRunner reads = load.startReads();
    CompletableFuture<Boolean> isStopRequested = CompletableFuture.completedFuture(false);
    while (!Files.exists(options.stopFile) && !isStopRequested.getNow(false)) {
      double startedAt = getUnixSeconds();
      long startNanos = System.nanoTime();
      isStopRequested = results.checkStopRequest();
      watcher.resetMaximaIfIdle();
      boolean hasHealed = false;
      while (System.nanoTime() - startNanos < WINDOW.toNanos() && !hasHealed) {
        sleepUninterruptibly(WATCH_INTERVAL);
        hasHealed = watcher.pollHeal();
        watcher.takeRecovery().ifPresent(recovery -> printResult("recovery", recovery));
      }
      if (hasHealed) {
        // A heal ends the window, and the next one has only requests that started after it.
        load.excludeEarlierRows();
      }
      printResult("watch", summarizeWrites(writes, startedAt, startNanos));
      if (watcher.countUnhealedRanges() > 0) {
        progress.printStep("Recovering: %d ranges do not serve", watcher.countUnhealedRanges());
      }
    }
    writes.stop();
    reads.stop();
  }

  private void printResult(String step, Object result) {
    JsonObject line = new JsonObject();
    line.addProperty("step", step);
    line.add("result", GSON.toJsonTree(result));
    output.println(line);
    if (options.hasWatchStep()) {
      lastResultWrite = results.writeResult(step, options.generatorIndex, result);
    }
  }

  static double getUnixSeconds() {
    return System.currentTimeMillis() / 1e3;
  }
}
