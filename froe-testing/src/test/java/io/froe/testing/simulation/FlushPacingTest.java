package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlushPacingTest {
  private static final int RANGE_COUNT = 40;

  @Test
  void admitsSmallWritesWhileALargeOneFillsTheLogBuffer() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1)
            .setServerCount(1)
            .putSetting("server.memory", "256MB")
            .putSetting("log.file-size", "64MB")
            .putSetting("log.buffer-fraction", "0.01")
            .startCluster()) {
      SimulatedTable table = cluster.createTable();
      Simulation simulation = cluster.getSimulation();
      List<CompletableFuture<Void>> puts = new ArrayList<>();

      puts.add(table.startPut("large", "x".repeat(4 << 20)));
      while (!puts.get(0).isDone()) {
        puts.add(table.startPut("small" + puts.size(), "x"));
        simulation.runFor(Duration.ofNanos(500_000));
      }
      simulation.await(CompletableFuture.allOf(puts.toArray(CompletableFuture[]::new)));

      assertThat(simulation.getProbeCount("hosting.throttled")).isPositive();
      assertThat(simulation.getProbeCount("api.back-pressure")).isZero();
    }
  }

  @Test
  void flushesEvenlyLoadedRangesInTimeWithFewThreads() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1)
            .setServerCount(1)
            .putSetting("log.max-files", "4")
            .startCluster()) {
      List<String> keys =
          IntStream.range(0, RANGE_COUNT).mapToObj(index -> "k" + (10 + index)).toList();
      SimulatedTable table = cluster.createTable(keys.toArray(String[]::new));
      Simulation simulation = cluster.getSimulation();
      LongSummaryStatistics activeFlushCounts = new LongSummaryStatistics();
      simulation.addProbeListener(
          (process, probe) ->
              activeFlushCounts.accept(
                  simulation.getProbeCount("flush.snapshot-taken")
                      - simulation.getProbeCount("flush.committed")));

      for (int round = 0; round < 40; round++) {
        List<CompletableFuture<Void>> puts = new ArrayList<>();
        for (String key : keys) {
          puts.add(table.startPut(key, "x".repeat(100)));
        }
        simulation.await(CompletableFuture.allOf(puts.toArray(CompletableFuture[]::new)));
        simulation.runFor(Duration.ofMillis(100));
      }

      assertThat(simulation.getProbeCount("flush.committed")).isGreaterThan(2L * RANGE_COUNT);
      assertThat(activeFlushCounts.getMax()).isLessThanOrEqualTo(4);
      assertThat(simulation.getProbeCount("hosting.throttled")).isZero();
      table.verifyRowsAcrossPowerLoss();
    }
  }
}
