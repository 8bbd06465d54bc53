package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.cli.Subcommand;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code froe simulate}. The exit code is 1 if any seed fails. */
@Command(
    name = "simulate",
    description = "Runs seeds of the deterministic simulation, and reports the probes reached.",
    showDefaultValues = true,
    sortOptions = false)
public final class SimulateCommand implements Subcommand {
  private static final int PROGRESS_INTERVAL_SEEDS = 1000;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of consecutive seeds.")
  private long seedCount = 1;

  @Option(names = "--threads", description = "Seeds that run at once.")
  private int threadCount = 1;

  @Option(names = "--max-failures", description = "Failures after which no seed is started.")
  private int maxFailureCount = 20;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Replaces a drawn setting.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--wide-rows", description = "Writes rows with long keys and many small cells.")
  private boolean hasWideRows;

  @Option(
      names = "--slow-namenode",
      description = "Makes NameNode calls take time, and at times up to a second.")
  private boolean hasCosts;

  @Option(names = "--two-sites", description = "Replicates the table to a second cluster.")
  private boolean hasTwoSites;

  @Option(names = "--rollups", description = "Compares rollups with queries on their samples.")
  private boolean hasRollups;

  @Option(names = "--trace", description = "Prints every event of a single seed.")
  private boolean isTraced;

  @Option(names = "--repeat", description = "Runs each seed twice, and fails if the runs differ.")
  private boolean repeatsSeeds;

  @Option(names = "--probes", description = "Prints how many seeds reached each probe.")
  private boolean printsProbes;

  private final Map<String, Long> seedCountsByProbe = new TreeMap<>();
  private final List<Long> failedSeeds = new ArrayList<>();
  private long finishedCount;
  private long eventCount;
  private long virtualSeconds;
  private long writeCount;

  @Override
  public Integer call() {
    checkArgument(!isTraced || seedCount == 1, "--trace needs --count=1, not %s", seedCount);
    checkArgument(!hasTwoSites || !hasWideRows, "--two-sites does not support --wide-rows");
    checkArgument(
        !hasRollups || !(hasTwoSites || hasWideRows), "--rollups has a workload of its own");
    checkArgument(
        !hasCosts || !(hasTwoSites || hasRollups),
        "--slow-namenode supports neither --two-sites nor --rollups");
    checkArgument(threadCount >= 1, "--threads=%s, expected at least 1", threadCount);
    AtomicLong nextIndex = new AtomicLong();
    List<CompletableFuture<Void>> workers = new ArrayList<>();
    for (int index = 0; index < threadCount; index++) {
      workers.add(
          CompletableFuture.runAsync(() -> runSeeds(nextIndex), task -> new Thread(task).start()));
    }
    workers.forEach(CompletableFuture::join);
    if (printsProbes) {
      seedCountsByProbe.forEach((probe, count) -> System.out.printf("probe %s %d%n", probe, count));
    }
    printTotals();
    return failedSeeds.isEmpty() ? 0 : 1;
  }

  private void runSeeds(AtomicLong nextIndex) {
    for (long index = nextIndex.getAndIncrement();
        index < seedCount && !hasTooManyFailures();
        index = nextIndex.getAndIncrement()) {
      long seed = firstSeed + index;
      RandomRun.Result result = runSeed(seed, isTraced);
      boolean isReproduced =
          !repeatsSeeds || runSeed(seed, false).traceHash() == result.traceHash();
      addResult(result, isReproduced);
    }
  }

  private RandomRun.Result runSeed(long seed, boolean printsEvents) {
    if (hasRollups) {
      return RollupRun.runSeed(seed, overrides, printsEvents);
    }
    return hasTwoSites
        ? ReplicationRun.runSeed(seed, overrides, printsEvents)
        : RandomRun.runSeed(seed, overrides, printsEvents, hasWideRows, hasCosts);
  }

  private synchronized boolean hasTooManyFailures() {
    return failedSeeds.size() >= maxFailureCount;
  }

  private synchronized void addResult(RandomRun.Result result, boolean isReproduced) {
    eventCount += result.eventCount();
    virtualSeconds += result.virtualTime().toSeconds();
    writeCount += result.acknowledgedWriteCount();
    result.probeCounts().keySet().forEach(probe -> seedCountsByProbe.merge(probe, 1L, Long::sum));
    if (result.failure() != null || !isReproduced) {
      failedSeeds.add(result.seed());
      System.out.printf(
          "FAILED seed=%d %s%n",
          result.seed(), isReproduced ? result.failure() : "has different events when repeated");
    }
    if (++finishedCount % PROGRESS_INTERVAL_SEEDS == 0 && finishedCount < seedCount) {
      printTotals();
    }
  }

  private synchronized void printTotals() {
    System.out.printf(
        "seeds=%d failed=%s events=%d virtual_seconds=%d acknowledged_writes=%d probes=%d%n",
        finishedCount,
        failedSeeds,
        eventCount,
        virtualSeconds,
        writeCount,
        seedCountsByProbe.size());
  }
}
