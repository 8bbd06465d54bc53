package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.NetworkFault;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each edit applies once and in its original order, across recoveries, splits and merges. */
class EditOrderFailureTest {
  /** F07. */
  @ParameterizedTest
  @ValueSource(strings = {"replay.spill-written", "range.replay-completed", "flush.committed"})
  void replaysWholeEditsWithLittleMemory(String crashProbe) throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1)
            .putSetting("split.replay-memory-fraction", "0.001")
            .putSetting("standby.group-size", "0")
            .startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRows("a", 300);
      table.putRows("a", 100);
      Simulation simulation = cluster.getSimulation();
      CompletableFuture<?> secondCrash =
          simulation.triggerOnProbe(crashProbe, SimulatedProcess::crash);
      crashOwner(cluster, table);
      simulation.await(secondCrash);

      table.verifyRowsAcrossPowerLoss();
      assertThat(simulation.getProbeCount("replay.spill-written")).isGreaterThan(1);
    }
  }

  /** F22. */
  @Test
  void ordersOverwriteAfterReopenSplitAndMerge() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1)
            .putSetting("range.auto-merge", "true")
            .putSetting("range.merge-delay", "5s")
            .startCluster()) {
      SimulatedTable table = cluster.createTable();
      overwriteRows(table, 10);
      table.moveRange("a", table.findOwner("a").equals("server-0") ? "server-1" : "server-0");
      overwriteRows(table, 5);
      table.splitRange("m");
      overwriteRows(table, 2);
      assertThat(cluster.getAdmin().listRanges(table.getName())).hasSize(2);
      // Ranges that share a file are not merged.
      table.compactRanges("a");
      cluster.runUntilProbe("assignment.ranges-merged");
      overwriteRows(table, 1);
      table.compactRanges("");

      table.verifyRowsAcrossPowerLoss();
    }
  }

  /** F23. */
  @Test
  void ordersEditsOfOneCellAcrossLogsAndTwoCrashes() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster()) {
      SimulatedTable table = cluster.createTable();
      Breakpoint firstFlush = cluster.getSimulation().addBreakpoint("flush.snapshot-taken");
      for (int crashCount = 0; crashCount < 2; crashCount++) {
        for (int index = 0; index < 3; index++) {
          table.putRow("a", "deleted");
          table.deleteRow("a");
          table.putRow("a", crashCount + "-" + index);
          table.putRow("b", "deleted");
          table.putRows("padding", 100);
          table.deleteRow("b");
        }
        crashOwner(cluster, table);
        cluster.runUntil(firstFlush::isReached);
      }
      table.verifyRows();
      table.compactRanges("");

      table.verifyRowsAcrossPowerLoss();
    }
  }

  /** F24. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void recoversValueThatReadersSawAfterConcurrentWrites(long seed) throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(seed).startCluster()) {
      SimulatedTable table = cluster.createTable();
      List<CompletableFuture<Void>> puts = new ArrayList<>();
      for (int index = 0; index < 60; index++) {
        puts.add(table.routeThrough("server-" + index % 3).startPut("a", "value-" + index));
      }
      cluster
          .getSimulation()
          .await(CompletableFuture.allOf(puts.toArray(CompletableFuture[]::new)));
      Optional<String> observedValue = table.getRow("a");
      crashOwner(cluster, table);

      assertThat(table.getRow("a")).isPresent().isEqualTo(observedValue);
    }
  }

  /** F25. The retry reaches a successor that has replayed, or also flushed, the first attempt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesRetryOnceAfterLostResponseAndOverwrite(boolean isFlushed) throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRow("a", "initial");
      String owner = table.findOwner("a");
      SimulatedTable otherClient =
          table.routeThrough(owner.equals("server-0") ? "server-1" : "server-0");
      cluster.getNetwork().blockLink(owner, SimulatedCluster.CLIENT_HOST);
      CompletableFuture<Void> unansweredPut = table.startPut("a", "first");
      cluster.runUntilProbe("wal.sync");
      assertThat(otherClient.getRow("a")).isPresent();
      otherClient.putRow("a", "second");
      if (isFlushed) {
        table.flushRanges("");
      }
      assertThat(unansweredPut).isNotDone();
      cluster.getProcess(owner).crash();
      cluster.getSimulation().await(unansweredPut);
      cluster.getNetwork().healAllLinks();

      assertThat(cluster.getSimulation().getProbeCount("token.duplicate")).isEqualTo(1);
      assertThat(table.getRow("a")).hasValue("second");
      table.putRow("a", "third");
      table.verifyRowsAcrossPowerLoss();
    }
  }

  /** F26. One log holds two epochs of the range, and the flush between them left no marker. */
  @Test
  void separatesTwoOwnershipsInOneLog() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster()) {
      SimulatedTable table = cluster.createTable("m");
      table.moveAllRanges("server-0");
      table.putRow("z", "keeps the first log file");
      table.putRows("a", 150);
      table.moveRange("a", "server-1");
      table.deleteRow("a-1");
      table.moveRange("a", "server-0");
      table.putRows("a-2", 150);
      cluster.getSimulation().runFor(Duration.ofSeconds(10));
      crashOwner(cluster, table);

      table.verifyRowsAcrossPowerLoss();
    }
  }

  @Test
  void appliesRepeatedRequestOnce() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster()) {
      SimulatedTable table = cluster.createTable();
      cluster.getNetwork().injectFault("WriteRows", NetworkFault.REPEAT_REQUEST);
      table.putRow("a", "first");
      table.putRow("a", "second");
      Simulation simulation = cluster.getSimulation();
      cluster.runUntil(
          () ->
              simulation.getProbeCount("token.rejected")
                      + simulation.getProbeCount("token.duplicate")
                  > 0);

      table.verifyRows();
    }
  }

  @Test
  void keepsEarlyWritesWhoseLogFilesAreTrimmedBeforeSecondCrash() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1)
            .setServerCount(2)
            .putSetting("range.early-writes", "true")
            .putSetting("log.max-files", "3")
            .putSetting("gc.delete-delay", "100ms")
            .startCluster()) {
      SimulatedTable table = cluster.createTable("m");
      table.moveAllRanges("server-0");
      table.moveRange("z", "server-1");
      table.putRows("a", 50);
      var readFaults =
          cluster
              .getHdfs()
              .addFaultInjector(
                  (process, operation, path) ->
                      process.getName().startsWith("server")
                              && operation == FileOperation.READ
                              && path.startsWith("/logs/")
                          ? FileFault.FAIL_BEFORE
                          : null);
      crashOwner(cluster, table);
      table.putRow("a-1", "early");
      table.deleteRow("a-2");
      table.putRows("z", 1000);
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
      assertThat(cluster.getSimulation().getProbeCount("gc.log-file-deleted")).isGreaterThan(3);

      assertThat(cluster.getSimulation().getProbeCount("range.replay-completed")).isZero();
      assertThat(cluster.getSimulation().getProbeCount("range.early-writes-appended-again"))
          .isPositive();
      cluster.restartAfterPowerLoss();
      readFaults.cancel();
      table.verifyRowsAcrossPowerLoss();
    }
  }

  private static void overwriteRows(SimulatedTable table, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      table.putRow("a", count + "-" + index);
      table.putRow("z", count + "-" + index);
    }
    table.verifyRows();
  }

  private static void crashOwner(SimulatedCluster cluster, SimulatedTable table) {
    String owner = table.findOwner("a");
    long incarnation = cluster.getAdmin().findIncarnation(owner);
    cluster.getProcess(owner).crash();
    cluster.getAdmin().awaitDeath(incarnation);
  }
}
