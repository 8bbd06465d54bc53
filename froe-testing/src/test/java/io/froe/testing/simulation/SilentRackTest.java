package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.Cancellable;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.LinkQuality;
import io.froe.simulation.NetworkFault;
import io.froe.simulation.SimulatedNameNode.Costs;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The loss of one of three racks. */
class SilentRackTest {
  @ParameterizedTest
  @CsvSource({"1, 6, 0", "4, 8, 1", "5, 9, 2"})
  @Tag("full")
  void healthyLogsLeaveASilentRackWithoutAnyControlRole(long seed, int dataNodeCount, int rackIndex)
      throws IOException {
    try (LoadedCluster loaded = new LoadedCluster(seed, /* serverCount= */ 6, dataNodeCount)) {
      SimulatedCluster cluster = loaded.cluster;
      List<StorageNode> rack = listDataNodes(cluster, rackIndex);
      cluster.getHdfs().setNameNodeAvailable(false);
      cluster.getCoordinatorNames().forEach(name -> cluster.setNodeIsolated(name, true));
      rack.forEach(StorageNode::pause);

      assertThat(loaded.measureMaxLatency(8)).isLessThan(0.3);

      cluster.getHdfs().setNameNodeAvailable(true);
      cluster.getCoordinatorNames().forEach(name -> cluster.setNodeIsolated(name, false));
    }
  }

  /** The NameNode's successor answers after 1.5 s, as a real one does. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void healsInThreeSecondsWithoutTheActiveControlRoles(long seed) throws IOException {
    try (LoadedCluster loaded = startWithFailover(seed)) {
      SimulatedCluster cluster = loaded.cluster;
      int rackIndex = cluster.getRackIndex(cluster.awaitActiveCoordinator().getName());
      cluster.getNodeNames().stream()
          .filter(name -> cluster.getRackIndex(name) == rackIndex)
          .forEach(name -> cluster.setNodeIsolated(name, true));
      listDataNodes(cluster, rackIndex).forEach(StorageNode::pause);
      cluster.getHdfs().startNameNodeFailover(Duration.ofMillis(1500));

      assertThat(loaded.measureMaxLatency(6)).isLessThan(3);
      assertThat(loaded.countVerdicts("fence")).isEqualTo(2);
    }
  }

  @Test
  void healsInThreeSecondsAndKeepsTheSuccessorWhileZooKeeperHasNoLeader() throws IOException {
    try (LoadedCluster loaded = startWithFailover(3)) {
      SimulatedCluster cluster = loaded.cluster;
      int rackIndex = cluster.getRackIndex(cluster.awaitActiveCoordinator().getName());
      long earlierCount = cluster.getSimulation().getProbeCount("coordinator.activated");
      cluster.getNodeNames().stream()
          .filter(name -> cluster.getRackIndex(name) == rackIndex)
          .forEach(name -> cluster.setNodeIsolated(name, true));
      listDataNodes(cluster, rackIndex).forEach(StorageNode::pause);
      cluster.getHdfs().startNameNodeFailover(Duration.ofMillis(1500));
      cluster.getLockService().setAvailable(false);

      assertThat(loaded.measureMaxLatency(15)).isLessThan(3);
      cluster.getServerNames().stream()
          .filter(name -> cluster.getRackIndex(name) != rackIndex)
          .limit(1)
          .forEach(name -> cluster.getProcess(name).crash());
      assertThat(loaded.measureMaxLatency(5)).as("a later recovery").isLessThan(1);
      cluster.getLockService().setAvailable(true);
      assertThat(loaded.measureMaxLatency(10)).isLessThan(1);
      assertThat(cluster.getSimulation().getProbeCount("coordinator.activated"))
          .isEqualTo(earlierCount + 1);
      assertThat(loaded.countVerdicts("fence")).isEqualTo(3);
    }
  }

  @Test
  void keepsAServerThatMissesTheFirstAnnouncementWhileZooKeeperHasNoLeader() throws IOException {
    try (LoadedCluster loaded = startWithFailover(3)) {
      SimulatedCluster cluster = loaded.cluster;
      Simulation simulation = cluster.getSimulation();
      long earlierCount = simulation.getProbeCount("coordinator.activated");
      int rackIndex = cluster.getRackIndex(cluster.awaitActiveCoordinator().getName());
      String server =
          cluster.getServerNames().stream()
              .filter(name -> cluster.getRackIndex(name) != rackIndex)
              .findFirst()
              .orElseThrow();
      SimulatedProcess process = cluster.getProcess(server);
      Cancellable fault =
          cluster
              .getNetwork()
              .addFaultInjector(
                  (source, endpoint, method) ->
                      endpoint.startsWith(server) && method.endsWith("AnnounceCoordinator")
                          ? NetworkFault.DROP_REQUEST
                          : null);
      cluster.getNodeNames().stream()
          .filter(name -> cluster.getRackIndex(name) == rackIndex)
          .forEach(name -> cluster.setNodeIsolated(name, true));
      cluster.getLockService().setAvailable(false);
      cluster.runUntil(() -> simulation.getProbeCount("coordinator.activated") > earlierCount);
      simulation.runFor(Duration.ofSeconds(1));

      fault.cancel();
      simulation.runFor(Duration.ofSeconds(20));

      assertThat(loaded.countVerdicts("fence")).isEqualTo(2);
      assertThat(process.isAlive()).isTrue();
      cluster.getLockService().setAvailable(true);
    }
  }

  @Test
  void keepsAServerWhoseLinkToTheSuccessorOpensLateWhileZooKeeperHasNoLeader() throws IOException {
    try (LoadedCluster loaded = startWithFailover(3)) {
      SimulatedCluster cluster = loaded.cluster;
      String server = cluster.getServerNames().get(0);
      SimulatedProcess active = cluster.awaitActiveCoordinator();
      cluster.getLockService().setAvailable(false);
      cluster.getCoordinatorNames().forEach(name -> cluster.setLinkOpen(name, server, false));
      cluster.setNodeIsolated(active.getName(), true);
      cluster.getSimulation().runFor(Duration.ofSeconds(6));

      cluster.getCoordinatorNames().stream()
          .filter(name -> !name.equals(active.getName()))
          .forEach(name -> cluster.setLinkOpen(name, server, true));
      cluster.getSimulation().runFor(Duration.ofSeconds(20));

      assertThat(loaded.countVerdicts("fence")).isZero();
      cluster.getLockService().setAvailable(true);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fencedCoordinatorDefersItsTakeoverWhileZooKeeperHangs(boolean crashesSuccessor)
      throws IOException {
    try (LoadedCluster loaded = startWithFailover(5)) {
      SimulatedCluster cluster = loaded.cluster;
      Simulation simulation = cluster.getSimulation();
      long earlierCount = simulation.getProbeCount("coordinator.activated");
      cluster.getLockService().startHang(Duration.ofSeconds(10));
      cluster.setLinkOpen("coordinator-0", "coordinator-1", false);

      simulation.runFor(Duration.ofSeconds(15));

      assertThat(simulation.getProbeCount("coordinator.activated")).isEqualTo(earlierCount + 1);
      if (crashesSuccessor) {
        cluster.awaitActiveCoordinator().crash();
      }
      simulation.runFor(Duration.ofSeconds(90));
      assertThat(simulation.getProbeCount("coordinator.activated"))
          .as("activations after the timeout of the election's refresh")
          .isEqualTo(earlierCount + 2);
      assertThat(loaded.measureMaxLatency(2)).isLessThan(1);
      cluster.setLinkOpen("coordinator-0", "coordinator-1", true);
      cluster.getLockService().setAvailable(true);
    }
  }

  @Test
  void takeoversDoNotAbortEachOtherWhileZooKeeperHangs() throws IOException {
    try (LoadedCluster loaded = startWithFailover(5)) {
      SimulatedCluster cluster = loaded.cluster;
      Simulation simulation = cluster.getSimulation();
      SimulatedProcess first = cluster.awaitActiveCoordinator();
      cluster
          .getHdfs()
          .getNameNode()
          .setCosts(Costs.TYPICAL.withResponseDelay(Duration.ofMillis(400)));
      Breakpoint takeover = simulation.addBreakpoint("catalog.takeover-renamed");
      first.crash();
      cluster.runUntil(takeover::isReached);
      cluster.startStoppedNodes();
      simulation.runFor(Duration.ofSeconds(7));

      cluster.getLockService().startHang(Duration.ofSeconds(20));
      cluster.setLinkOpen("coordinator-0", "coordinator-1", false);
      takeover.resume();
      simulation.runFor(Duration.ofSeconds(18));

      assertThat(simulation.getProbeCount("coordinator.takeover-failed")).isBetween(1L, 2L);
      assertThat(cluster.findActiveCoordinator()).isPresent();
      cluster.getHdfs().getNameNode().setCosts(Costs.TYPICAL);
      cluster.setLinkOpen("coordinator-0", "coordinator-1", true);
      cluster.getLockService().setAvailable(true);
    }
  }

  @Test
  void brieflySilentCoordinatorLeavesTheElectionToItsSuccessor() throws IOException {
    try (LoadedCluster loaded = startWithFailover(5)) {
      SimulatedCluster cluster = loaded.cluster;
      Simulation simulation = cluster.getSimulation();
      SimulatedProcess first = cluster.awaitActiveCoordinator();
      long earlierCount = simulation.getProbeCount("coordinator.activated");
      cluster.getLockService().startHang(Duration.ofSeconds(10));
      cluster.setNodeIsolated(first.getName(), true);
      cluster.runUntil(() -> simulation.getProbeCount("coordinator.activated") > earlierCount);

      cluster.setNodeIsolated(first.getName(), false);
      simulation.runFor(Duration.ofSeconds(1));
      cluster.getLockService().setAvailable(true);
      simulation.runFor(Duration.ofSeconds(10));

      assertThat(simulation.getProbeCount("coordinator.activated")).isEqualTo(earlierCount + 1);
      assertThat(cluster.getLockService().getElectedProcess())
          .isSameAs(cluster.awaitActiveCoordinator());
    }
  }

  @Test
  void serversReturnToAPausedSuccessorThatZooKeeperDoesNotName() throws IOException {
    try (LoadedCluster loaded = startWithFailover(5)) {
      SimulatedCluster cluster = loaded.cluster;
      Simulation simulation = cluster.getSimulation();
      SimulatedProcess first = cluster.awaitActiveCoordinator();
      cluster.getLockService().setAvailable(false);
      cluster.setNodeIsolated(first.getName(), true);
      simulation.runFor(Duration.ofSeconds(5));
      SimulatedProcess successor =
          cluster.getProcess(first.getName().endsWith("0") ? "coordinator-1" : "coordinator-0");

      successor.pause();
      simulation.runFor(Duration.ofSeconds(9));
      successor.resume();
      simulation.runFor(Duration.ofSeconds(6));
      cluster.getProcess("server-1").crash();

      assertThat(loaded.measureMaxLatency(5)).isLessThan(1);
      cluster.setNodeIsolated(first.getName(), false);
      cluster.getLockService().setAvailable(true);
    }
  }

  @Test
  void fencesOneRoundTripAfterTheActivation() throws IOException {
    try (LoadedCluster loaded = startWithFailover(8)) {
      SimulatedCluster cluster = loaded.cluster;
      Simulation simulation = cluster.getSimulation();
      Duration roundTrip = Duration.ofMillis(150);
      int rackIndex = cluster.getRackIndex(cluster.awaitActiveCoordinator().getName());
      long earlierCount = simulation.getProbeCount("coordinator.activated");
      cluster.getNodeNames().stream()
          .filter(name -> cluster.getRackIndex(name) == rackIndex)
          .forEach(name -> cluster.setNodeIsolated(name, true));
      cluster.getHdfs().startNameNodeFailover(Duration.ofMillis(1500));
      simulation.triggerOnProbe(
          "catalog.takeover-adopted",
          successor ->
              cluster
                  .getNetwork()
                  .setLinkQuality(successor.getHost(), LinkQuality.createDelayed(roundTrip)));
      cluster.runUntil(() -> simulation.getProbeCount("coordinator.activated") > earlierCount);
      long activationNanos = simulation.getNowNanos();

      cluster.runUntil(() -> loaded.countVerdicts("fence") == 2);

      // The coordinator checks its evidence every 50 ms.
      assertThat(Duration.ofNanos(simulation.getNowNanos() - activationNanos))
          .isLessThan(roundTrip.plusMillis(60));
    }
  }

  @Test
  void healsInOneSecondAfterACrashWithTheActiveCoordinator() throws IOException {
    try (LoadedCluster loaded = startWithFailover(4)) {
      SimulatedCluster cluster = loaded.cluster;
      int rackIndex = cluster.getRackIndex(cluster.awaitActiveCoordinator().getName());
      cluster.getNodeNames().stream()
          .filter(name -> cluster.getRackIndex(name) == rackIndex)
          .forEach(name -> cluster.getProcess(name).crash());
      listDataNodes(cluster, rackIndex).forEach(StorageNode::kill);

      assertThat(loaded.measureMaxLatency(3)).isLessThan(1);
    }
  }

  @Test
  @Tag("full")
  void replacesACoordinatorOnlyOnceAcrossABrokenLink() throws IOException {
    try (LoadedCluster loaded = startWithFailover(5)) {
      loaded.cluster.setLinkOpen("coordinator-0", "coordinator-1", false);

      assertThat(loaded.measureMaxLatency(20)).isLessThan(0.3);
      assertThat(loaded.cluster.getSimulation().getProbeCount("election.leader-replaced"))
          .isEqualTo(1);
      assertThat(loaded.countVerdicts("fence")).isZero();
    }
  }

  @Test
  @Tag("full")
  void logsReturnToThreeRacks() throws IOException {
    try (LoadedCluster loaded =
        new LoadedCluster(6, /* serverCount= */ 3, /* dataNodeCount= */ 6)) {
      List<StorageNode> rack = listDataNodes(loaded.cluster, 0);
      rack.forEach(StorageNode::kill);
      loaded.runSeconds(10);
      assertThat(countRacksOfOpenLogFiles(loaded.cluster)).containsOnly(2L);

      rack.forEach(StorageNode::restart);
      loaded.runSeconds(60);

      assertThat(countRacksOfOpenLogFiles(loaded.cluster)).containsOnly(3L);
    }
  }

  @Test
  @Tag("full")
  void copiesClosedSegmentsThatOneMoreRackWouldLeaveWithOneReplica() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(7).putSetting("log.max-files", "100").startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRows("row", 1500);
      FileStore store = cluster.getHdfs().connectDirectly();
      StorageNode lostNode = cluster.getHdfs().getNodes().get(0);
      lostNode.destroyDisk();
      assertThat(countMinSurvivors(cluster, store, lostNode)).isEqualTo(1);

      cluster.getSimulation().runFor(Duration.ofSeconds(40));

      assertThat(countMinSurvivors(cluster, store, lostNode)).isEqualTo(2);
      table.verifyRows();
    }
  }

  /** Returns the fewest replicas that the loss of a rack would leave a server's closed log file. */
  private static int countMinSurvivors(
      SimulatedCluster cluster, FileStore store, StorageNode lostNode) throws IOException {
    int minCount = Integer.MAX_VALUE;
    for (FileEntry log : store.listDirectory("/logs")) {
      String directory = "/logs/" + log.name();
      for (String name : store.listClosedFiles(directory)) {
        List<Integer> racks =
            store.getReplicaHosts(directory + "/" + name).stream()
                .filter(host -> !host.equals(lostNode.getHost()))
                .map(cluster::getRackIndex)
                .toList();
        for (Integer rack : racks) {
          minCount = Math.min(minCount, racks.size() - Collections.frequency(racks, rack));
        }
      }
    }
    return minCount;
  }

  /** Returns the counts of the two newest files of each server's log. */
  private static List<Long> countRacksOfOpenLogFiles(SimulatedCluster cluster) throws IOException {
    FileStore store = cluster.getHdfs().connectDirectly();
    List<Long> counts = new ArrayList<>();
    for (FileEntry log : store.listDirectory("/logs")) {
      String directory = "/logs/" + log.name();
      Set<String> closedNames = store.listClosedFiles(directory);
      List<String> names =
          store.listDirectory(directory).stream()
              .map(FileEntry::name)
              .filter(name -> name.endsWith(".log") && !closedNames.contains(name))
              .sorted()
              .toList();
      for (String name : names.subList(names.size() - 2, names.size())) {
        counts.add(
            store.getReplicaHosts(directory + "/" + name).stream()
                .map(cluster::getRackIndex)
                .distinct()
                .count());
      }
    }
    return counts;
  }

  private static LoadedCluster startWithFailover(long seed) throws IOException {
    return new LoadedCluster(
        SimulatedCluster.createBuilder(seed).setHasFailover(true),
        /* serverCount= */ 6,
        /* dataNodeCount= */ 6);
  }

  private static List<StorageNode> listDataNodes(SimulatedCluster cluster, int rackIndex) {
    return cluster.getHdfs().getNodes().stream()
        .filter(node -> node.getRackIndex() == rackIndex)
        .toList();
  }
}
