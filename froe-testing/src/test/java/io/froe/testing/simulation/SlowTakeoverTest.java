package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import io.froe.runtime.Cancellable;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.NetworkFault;
import io.froe.simulation.SimulatedNameNode.Costs;
import io.froe.simulation.SimulatedProcess;
import io.froe.testing.history.CheckReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowTakeoverTest {
  @Test
  void failedCreationOfTheStagingDirectoryDoesNotRepeatTheTakeover() {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(23).startCluster()) {
      cluster
          .getHdfs()
          .injectFault(FileOperation.CREATE_DIRECTORIES, "/staging", FileFault.FAIL_THEN_APPLY);

      cluster.awaitActiveCoordinator().crash();
      cluster.awaitActiveCoordinator();

      assertThat(cluster.getSimulation().getProbeCount("hdfs.fault.FAIL_THEN_APPLY")).isOne();
      assertThat(cluster.getSimulation().getProbeCount("coordinator.takeover-failed")).isZero();
    }
  }

  @Test
  void blockedFollowNeitherDelaysTheTakeoverNorChangesItsCatalog() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(33).startCluster()) {
      SimulatedTable table = cluster.createTable();
      cluster.getSimulation().runFor(Duration.ofSeconds(3));
      SimulatedProcess first = cluster.awaitActiveCoordinator();
      AtomicBoolean isBlocked = new AtomicBoolean();
      cluster
          .getHdfs()
          .addFaultInjector(
              (process, operation, path) -> {
                if (!process.equals(first)
                    && operation == FileOperation.READ
                    && path.startsWith("/catalog/")
                    && !isBlocked.getAndSet(true)) {
                  process.sleep(Duration.ofSeconds(20));
                }
                return null;
              });
      table.putRows("row", 10);
      SimulatedTable laterTable = cluster.createTable();
      cluster.runUntil(isBlocked::get);

      first.crash();
      cluster.runUntil(() -> cluster.getLockService().getElectedProcess() != first);
      long electionNanos = cluster.getSimulation().getNowNanos();
      SimulatedProcess second = cluster.awaitActiveCoordinator();

      assertThat(Duration.ofNanos(cluster.getSimulation().getNowNanos() - electionNanos))
          .isLessThan(Duration.ofSeconds(1));
      cluster.getSimulation().runFor(Duration.ofSeconds(25));
      assertThat(cluster.awaitActiveCoordinator()).isSameAs(second);
      laterTable.putRows("row", 10);
      table.verifyRows();
    }
  }

  @Test
  void serversConnectToTheStandbyAndStayWithTheLeader() {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(34).startCluster()) {
      String leaderName = cluster.awaitActiveCoordinator().getName();
      List<String> standbyEndpoints =
          cluster.getCoordinatorNames().stream()
              .filter(name -> !name.equals(leaderName))
              .map(SimulatedCluster::getEndpoint)
              .toList();
      SetMultimap<String, String> methodsByCaller = TreeMultimap.create();
      cluster
          .getNetwork()
          .addFaultInjector(
              (source, endpoint, method) -> {
                if (standbyEndpoints.contains(endpoint)) {
                  methodsByCaller.put(source.getName(), method);
                }
                return null;
              });

      cluster.getSimulation().runFor(Duration.ofSeconds(15));

      assertThat(methodsByCaller.keySet()).containsAll(cluster.getServerNames());
      assertThat(methodsByCaller.values()).allMatch(method -> method.endsWith("/PingPeer"));
    }
  }

  @Test
  void healsWithinTheLimitAfterTwoTakeoversAndOneRecovery() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(24).setCoordinatorCount(3).startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRows("row", 10);
      cluster.getProcess(table.findOwner("row")).pause();
      cluster.awaitActiveCoordinator().pause();
      cluster.getSimulation().triggerOnProbe("catalog.takeover-adopted", SimulatedProcess::pause);
      long startNanos = cluster.getSimulation().getNowNanos();

      table.putRow("row-after", "value");
      table.verifyRows();

      assertThat(Duration.ofNanos(cluster.getSimulation().getNowNanos() - startNanos))
          .isLessThan(CheckReport.HEAL_LIMIT);
      assertThat(cluster.getSimulation().getProbeCount("wal.seal-finished")).isGreaterThan(2);
    }
  }

  @Test
  void slowTakeoverThatReachesTheFileStoreIsNotAborted() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(22).setCoordinatorCount(3).startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRows("row", 10);
      Breakpoint takeover = cluster.getSimulation().addBreakpoint("catalog.takeover-renamed");
      cluster.awaitActiveCoordinator().crash();
      cluster.runUntil(takeover::isReached);

      cluster.getSimulation().runFor(Duration.ofSeconds(45));
      takeover.resume();

      assertThat(cluster.awaitActiveCoordinator()).isSameAs(takeover.getProcess());
      assertThat(cluster.getSimulation().getProbeCount("coordinator.yielded")).isZero();
      table.verifyRows();
    }
  }

  @ParameterizedTest
  @CsvSource({"1200, false", "2500, false", "1200, true", "2500, true"})
  void slowNameNodeOnlySlowsARecovery(int delayMillis, boolean crashesCoordinator)
      throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(33).startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRows("row", 10);
      String owner = table.findOwner("row");
      Duration delay = Duration.ofMillis(delayMillis);
      cluster.getHdfs().getNameNode().setCosts(Costs.TYPICAL.withResponseDelay(delay));
      cluster.getSimulation().runFor(Duration.ofSeconds(10));

      if (crashesCoordinator) {
        SimulatedProcess first = cluster.awaitActiveCoordinator();
        first.crash();
        cluster.getSimulation().runFor(Duration.ofSeconds(5));
        cluster.startNode(first.getName());
      }
      cluster.getProcess(owner).crash();
      cluster.getSimulation().runFor(delay.multipliedBy(crashesCoordinator ? 22 : 4));
      CompletableFuture<Void> put = table.startPut("row", "value");
      cluster.getSimulation().runFor(Duration.ofSeconds(1));

      assertThat(put).isCompleted();
      cluster.getSimulation().runFor(Duration.ofSeconds(90));
      assertThat(cluster.getSimulation().getProbeCount("coordinator.yielded")).isZero();
      cluster.getHdfs().getNameNode().setCosts(Costs.TYPICAL);
      table.verifyRows();
    }
  }

  @Test
  void keepsTheElectionThroughAnOutageOfTheNameNode() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(34).startCluster()) {
      SimulatedTable table = cluster.createTable();
      String owner = table.findOwner("row");
      cluster.getHdfs().setNameNodeAvailable(false);
      cluster.getProcess(owner).crash();
      cluster.getSimulation().runFor(Duration.ofSeconds(60));

      cluster.getHdfs().setNameNodeAvailable(true);

      table.putRow("row", "value");
      assertThat(cluster.getSimulation().getProbeCount("coordinator.yielded")).isZero();
    }
  }

  @Test
  void retriesOfATakeoverCreateNoMirrorLogs() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(35).startCluster()) {
      SimulatedTable table = cluster.createTable();
      Cancellable fault =
          cluster
              .getHdfs()
              .addFaultInjector(
                  (process, operation, path) ->
                      operation == FileOperation.CREATE_DIRECTORIES && path.startsWith("/staging")
                          ? FileFault.FAIL_BEFORE
                          : null);

      cluster.awaitActiveCoordinator().crash();
      cluster.runUntil(
          () -> cluster.getSimulation().getProbeCount("coordinator.takeover-failed") == 4);

      assertThat(cluster.getHdfs().connectDirectly().listDirectory("/mirror-log")).hasSize(2);
      fault.cancel();
      cluster.awaitActiveCoordinator();
      table.putRow("row", "value");
    }
  }

  @Test
  void earlierOutageDoesNotProlongATakeoverWithoutTheFileStore() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(25).startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRows("row", 10);
      SimulatedProcess first = cluster.awaitActiveCoordinator();
      cluster.setNodeIsolated(first.getName(), true);
      cluster.getSimulation().runFor(Duration.ofSeconds(60));
      cluster.setNodeIsolated(first.getName(), false);
      cluster.getSimulation().runFor(Duration.ofSeconds(20));
      SimulatedProcess second = cluster.awaitActiveCoordinator();
      assertThat(second).isNotSameAs(first);
      String owner = table.findOwner("row");

      cluster.getHdfs().setHostReachable(first.getName(), false);
      second.crash();
      cluster.runUntil(() -> first.equals(cluster.getLockService().getElectedProcess()));
      cluster.startNode(second.getName());
      cluster.getProcess(owner).crash();

      CompletableFuture<Void> put = table.startPut("row-after", "value");
      cluster.getSimulation().runFor(Duration.ofSeconds(30));
      assertThat(put).isCompleted();
      table.verifyRows();
    }
  }

  @Test
  void standbyReplacesACoordinatorWhoseEventThreadHangs() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(26).startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRows("row", 10);
      SimulatedProcess first = cluster.awaitActiveCoordinator();
      AtomicBoolean hasHung = new AtomicBoolean();
      cluster
          .getSimulation()
          .addProbeListener(
              (process, probe) -> {
                if (process.equals(first) && probe.equals("health.fence.process-exited")) {
                  hasHung.set(true);
                  process.sleep(Duration.ofDays(1));
                }
              });

      cluster.getProcess(table.findOwner("row")).crash();
      table.verifyRows();

      assertThat(hasHung).isTrue();
      assertThat(cluster.awaitActiveCoordinator()).isNotSameAs(first);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void yieldsUnderAMirrorStallOnlyIfAStandbyCanWrite(boolean canStandbyWrite) throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(27).startCluster()) {
      SimulatedTable table = cluster.createTable();
      SimulatedProcess first = cluster.awaitActiveCoordinator();
      cluster
          .getHdfs()
          .addFaultInjector(
              (process, operation, path) ->
                  operation == FileOperation.CLOSE
                          && path.startsWith("/mirror/")
                          && (first.equals(process) || !canStandbyWrite)
                      ? FileFault.FAIL_BEFORE
                      : null);

      cluster.getProcess(table.findOwner("row")).crash();
      CompletableFuture<Void> put = table.startPut("row", "value");
      cluster.getSimulation().runFor(Duration.ofSeconds(40));

      assertThat(put).isCompleted();
      assertThat(cluster.getSimulation().getProbeCount("coordinator.yielded"))
          .isEqualTo(canStandbyWrite ? 1 : 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void yieldsOnceIfMostServersReceiveNoMessages(boolean isStandbyHealthy) throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(28).startCluster()) {
      SimulatedTable table = cluster.createTable();
      SimulatedProcess first = cluster.awaitActiveCoordinator();
      String owner = table.findOwner("row");
      cluster.getSimulation().runFor(Duration.ofSeconds(2));
      dropSessionMessages(
          cluster,
          isStandbyHealthy ? List.of(first.getName()) : cluster.getCoordinatorNames(),
          cluster.getServerNames());

      cluster.getProcess(owner).crash();
      CompletableFuture<Void> put = table.startPut("row", "value");
      cluster.getSimulation().runFor(Duration.ofSeconds(40));

      assertThat(put.isDone() && !put.isCompletedExceptionally()).isEqualTo(isStandbyHealthy);
      cluster.getSimulation().runFor(Duration.ofMinutes(2));
      assertThat(cluster.getSimulation().getProbeCount("coordinator.yielded")).isOne();
    }
  }

  @Test
  void keepsTheElectionIfOneServerReceivesNoMessages() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(29).startCluster()) {
      SimulatedTable table = cluster.createTable();
      String owner = table.findOwner("row");
      cluster.getSimulation().runFor(Duration.ofSeconds(2));
      dropSessionMessages(
          cluster,
          cluster.getCoordinatorNames(),
          cluster.getServerNames().stream().filter(name -> !name.equals(owner)).limit(1).toList());

      cluster.getProcess(owner).crash();
      cluster.getSimulation().runFor(Duration.ofSeconds(60));

      assertThat(cluster.getSimulation().getProbeCount("coordinator.yielded")).isZero();
    }
  }

  @Test
  void healsIfTheOnlySurvivorReceivesNoMessagesOfTheActiveCoordinator() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(30).setServerCount(2).startCluster()) {
      SimulatedTable table = cluster.createTable();
      String owner = table.findOwner("row");
      cluster.getSimulation().runFor(Duration.ofSeconds(2));
      dropSessionMessages(
          cluster, List.of(cluster.awaitActiveCoordinator().getName()), cluster.getServerNames());

      cluster.getProcess(owner).crash();
      CompletableFuture<Void> put = table.startPut("row", "value");
      cluster.getSimulation().runFor(CheckReport.HEAL_LIMIT);

      assertThat(put).isCompleted();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Tag("full")
  void replacesTheOnlyServerThatReceivesNoMessages(boolean isFinalized) throws IOException {
    SimulatedCluster.Builder builder = SimulatedCluster.createBuilder(31);
    try (SimulatedCluster cluster =
        (isFinalized ? builder : builder.usePreviousVersion()).startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRows("row", 10);
      String owner = table.findOwner("row");
      dropSessionMessages(cluster, cluster.getCoordinatorNames(), List.of(owner));

      cluster.awaitActiveCoordinator().crash();
      cluster.getSimulation().runFor(Duration.ofSeconds(30));
      assertThat(table.findOwner("row")).isNotEqualTo(owner);
      cluster.getProcess(owner).crash();
      cluster.startNode(owner);
      cluster.getSimulation().runFor(Duration.ofSeconds(45));

      table.verifyRows();
      assertThat(cluster.getSimulation().getProbeCount("health.fence.no-heartbeats")).isOne();
      assertThat(cluster.getSimulation().getProbeCount("health.readmit.none")).isZero();
      assertThat(cluster.getSimulation().getProbeCount("coordinator.yielded")).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void yieldsIfMostServersHaveReceivedNothingInItsTerm(boolean restartsServers) throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(32).startCluster()) {
      SimulatedTable table = cluster.createTable();
      String owner = table.findOwner("row");
      SimulatedProcess first = cluster.awaitActiveCoordinator();
      cluster.getSimulation().runFor(Duration.ofSeconds(2));
      dropSessionMessages(
          cluster,
          cluster.getCoordinatorNames().stream()
              .filter(name -> name.equals(first.getName()) == restartsServers)
              .toList(),
          cluster.getServerNames());

      if (restartsServers) {
        cluster.getServerNames().forEach(name -> cluster.getProcess(name).crash());
        cluster.startStoppedNodes();
      } else {
        first.crash();
        cluster.getProcess(owner).crash();
        cluster.awaitActiveCoordinator();
        cluster.startNode(first.getName());
      }
      CompletableFuture<Void> put = table.startPut("row", "value");
      cluster.getSimulation().runFor(Duration.ofSeconds(40));

      assertThat(put).isCompleted();
      assertThat(cluster.getSimulation().getProbeCount("health.fence.no-heartbeats")).isZero();
    }
  }

  /** Drops each message of a session to its server. The registrations still arrive. */
  private static void dropSessionMessages(
      SimulatedCluster cluster, List<String> coordinatorNames, List<String> serverNames) {
    List<String> endpoints = coordinatorNames.stream().map(SimulatedCluster::getEndpoint).toList();
    cluster
        .getNetwork()
        .addFaultInjector(
            (source, endpoint, method) ->
                method.endsWith("/OpenSession")
                        && endpoints.contains(endpoint)
                        && serverNames.contains(source.getName())
                    ? NetworkFault.DROP_RESPONSE
                    : null);
    coordinatorNames.forEach(cluster.getNetwork()::resetConnections);
  }
}
