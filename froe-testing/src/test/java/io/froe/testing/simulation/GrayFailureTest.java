package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.base.Ascii;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.froe.protocol.NodeHealth;
import io.froe.protocol.NodeHealth.Cause;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileOperation;
import io.froe.simulation.LinkQuality;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Silent, hung, slow and partitioned nodes are replaced in seconds. All times are simulated. */
final class GrayFailureTest {
  private static final long SEED = Long.getLong("froe.seed", 1);
  private static final String VICTIM = "server-1";
  private static final Duration DELAY = Duration.ofMillis(100);
  private static final double HEALTHY_LATENCY_SECONDS = 0.05;

  private enum ServerFault {
    DELAYED_LINK(Cause.SLOW_RESPONSES),
    LOSSY_LINK(Cause.PACKET_LOSS),
    STARVED_PROCESS(Cause.SLOW_RESPONSES),
    SLOW_FILE_STORE_ACCESS(Cause.SLOW_SYNCS),
    NO_NAME_NODE(Cause.LOG_STALLED),
    NO_PEERS(Cause.PARTITIONED);

    final Cause expectedCause;

    ServerFault(Cause expectedCause) {
      this.expectedCause = expectedCause;
    }

    Runnable injectFault(LoadedCluster load) {
      return switch (this) {
        case DELAYED_LINK -> load.faults.degradeLink(VICTIM, LinkQuality.createDelayed(DELAY));
        case LOSSY_LINK -> load.faults.degradeLink(VICTIM, LinkQuality.createLossy(0.3));
        case STARVED_PROCESS -> load.faults.starveProcess(VICTIM, Duration.ofMillis(900));
        case SLOW_FILE_STORE_ACCESS -> load.faults.delayFileStore(VICTIM, DELAY);
        case NO_NAME_NODE -> load.faults.cutNameNode(VICTIM);
        case NO_PEERS -> load.faults.cutPeers(VICTIM, load.cluster.getServerNames());
      };
    }
  }

  static Stream<Arguments> listServerFaults() {
    return Arrays.stream(ServerFault.values())
        .flatMap(fault -> Stream.of(Arguments.of(fault, 3), Arguments.of(fault, 8)));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 8})
  void healsSilentHostWithinTwoSeconds(int serverCount) throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, serverCount, 6)) {
      load.cluster.setNodeIsolated(VICTIM, true);

      assertThat(load.measureMaxLatency(5)).isBetween(1.0, 2.0);
      assertThat(load.cluster.getAdmin().listRecoveries().get(0).getReason())
          .startsWith("its host has not answered server-");
      assertThat(load.listEvictedNodes())
          .extracting(NodeHealth::getCause)
          .containsExactly(Cause.HOST_SILENT);
    }
  }

  @Test
  @Tag("full")
  void healsSilentRackWithinTwoSeconds() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 9, 6)) {
      List.of("server-2", "server-5", "server-8")
          .forEach(name -> load.cluster.setNodeIsolated(name, true));

      load.runSeconds(1.6);

      assertThat(load.countVerdicts("fence.host-silent")).isEqualTo(3);
      assertThat(load.measureMaxLatency(12)).isLessThan(2);
      assertThat(load.countVerdicts("evict")).isEqualTo(3);
    }
  }

  /** The rack preference would put each of the coordinator's trial files on a refusing DataNode. */
  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void fencesAStalledServerWhileTheDataNodesOfARackRefuseSegments(int dataNodeCount)
      throws IOException {
    try (LoadedCluster load =
        new LoadedCluster(
            SimulatedCluster.createBuilder(SEED).putSetting("log.segment-replicas", "3"),
            3,
            dataNodeCount)) {
      load.cluster.getHdfs().getNodes().stream()
          .filter(node -> node.getRackIndex() == 1)
          .forEach(node -> node.getSegmentDisk().setFreeBytes(0));
      Runnable repair = load.faults.cutNameNode(VICTIM);

      load.runSeconds(60);

      long fenceCount = load.countVerdicts("fence.log-stalled");
      repair.run();
      assertThat(fenceCount).isPositive();
    }
  }

  @Test
  void serversFindNewCoordinatorWithoutTheLockService() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 4, 6)) {
      load.cluster
          .getServerNames()
          .forEach(name -> load.cluster.getLockService().setHostReachable(name, false));
      load.cluster.awaitActiveCoordinator().crash();
      load.cluster.getProcess(VICTIM).crash();

      assertThat(load.measureMaxLatency(7)).isLessThan(5);

      load.cluster
          .getServerNames()
          .forEach(name -> load.cluster.getLockService().setHostReachable(name, true));
    }
  }

  @Test
  void supersededCoordinatorWaitsForTheLockService() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 3, 6)) {
      String name = load.cluster.awaitActiveCoordinator().getName();
      load.cluster.getLockService().setHostReachable(name, false);
      load.runSeconds(20);

      assertThat(load.cluster.getSimulation().getProbeCount("coordinator.activated")).isEqualTo(2);
    }
  }

  @Test
  void healsHungProcessWithinFourSeconds() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 5, 6)) {
      load.cluster.getProcess(VICTIM).pause();

      assertThat(load.measureMaxLatency(6)).isBetween(2.5, 4.0);
      assertThat(load.countVerdicts("fence.process-hung")).isEqualTo(1);
      assertThat(load.listNodes(NodeHealth.State.FENCED))
          .singleElement()
          .matches(node -> node.getEvidence().startsWith("its process has not answered"));
    }
  }

  @ParameterizedTest
  @MethodSource("listServerFaults")
  @Tag("full")
  void evictsDegradedServerUntilItIsRepaired(ServerFault fault, int serverCount)
      throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, serverCount, 6)) {
      Runnable repair = fault.injectFault(load);
      load.runSeconds(10);

      assertThat(load.measureMaxLatency(25)).isLessThan(HEALTHY_LATENCY_SECONDS);
      assertThat(load.listEvictedNodes()).extracting(NodeHealth::getName).isSubsetOf(VICTIM);
      assertThat(
              load.countVerdicts(
                  "evict." + Ascii.toLowerCase(fault.expectedCause.name()).replace('_', '-')))
          .isEqualTo(1);
      assertThat(load.countVerdicts("readmit")).isZero();
      load.table.routeThrough("server-0").putRow("row-101-forwarded", "value");

      repair.run();
      load.runSeconds(16);

      assertThat(load.listEvictedNodes()).isEmpty();
      assertThat(load.countVerdicts("evict")).isEqualTo(1);
      assertThat(load.cluster.createTable().findOwner("")).isEqualTo(VICTIM);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DELAYED_LINK", "STARVED_PROCESS", "SLOW_FILE_STORE_ACCESS"})
  @Tag("full")
  void evictsTheSlowOneOfTwoServers(ServerFault fault) throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 2, 6)) {
      fault.injectFault(load);
      load.runSeconds(10);

      assertThat(load.measureMaxLatency(15)).isLessThan(HEALTHY_LATENCY_SECONDS);
      assertThat(load.listEvictedNodes()).extracting(NodeHealth::getName).containsExactly(VICTIM);
    }
  }

  @Test
  void evictsTheOneOfTwoServersWhoseLinkIsTooSlowToConnect() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 2, 6)) {
      load.faults.degradeLink(VICTIM, LinkQuality.createDelayed(Duration.ofMillis(700)));
      load.runSeconds(12);

      assertThat(load.measureMaxLatency(5)).isLessThan(HEALTHY_LATENCY_SECONDS);
      assertThat(load.listEvictedNodes()).extracting(NodeHealth::getName).containsExactly(VICTIM);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2, server-0, server-1",
    "2, server-1, server-0",
    "3, server-0, server-1",
    "3, server-1, server-2"
  })
  @Tag("full")
  void evictsAServerThatIsTooSlowToConnectWhileAnotherIsEvicted(
      int serverCount, String evictedName, String slowName) throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, serverCount, 6)) {
      Runnable repair = load.faults.degradeLink(evictedName, LinkQuality.createDelayed(DELAY));
      load.runSeconds(10);
      repair.run();
      assertThat(load.listEvictedNodes())
          .extracting(NodeHealth::getName)
          .containsExactly(evictedName);

      repair = load.faults.degradeLink(slowName, LinkQuality.createDelayed(Duration.ofMillis(870)));
      load.runSeconds(25);

      assertThat(load.listEvictedNodes()).extracting(NodeHealth::getName).containsExactly(slowName);
      assertThat(load.measureMaxLatency(5)).isLessThan(HEALTHY_LATENCY_SECONDS);
      repair.run();
    }
  }

  @Test
  void writesToEveryRangeWhileClientIsPartitionedFromOneServer() throws IOException {
    assertWritesAfterClientPartition(/* isRepaired= */ false);
  }

  @Test
  void writesToEveryRangeAfterClientPartitionEnds() throws IOException {
    assertWritesAfterClientPartition(/* isRepaired= */ true);
  }

  private static void assertWritesAfterClientPartition(boolean isRepaired) throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(SEED).setServerCount(3).startCluster()) {
      List<String> keys = List.of("a", "b", "c");
      SimulatedTable table = cluster.createTable("b", "c");
      cluster.setLinkOpen(SimulatedCluster.CLIENT_HOST, VICTIM, false);
      var firstWrites = keys.stream().map(key -> table.startPut(key, "first")).toList();
      cluster.getSimulation().runFor(Duration.ofSeconds(70));
      assertThat(firstWrites).anyMatch(CompletableFuture::isDone);

      cluster.setLinkOpen(SimulatedCluster.CLIENT_HOST, VICTIM, isRepaired);
      var secondWrites = keys.stream().map(key -> table.startPut(key, "second")).toList();
      cluster.getSimulation().runFor(Duration.ofSeconds(15));

      assertThat(secondWrites).allSatisfy(write -> assertThat(write).isCompleted());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 6})
  @Tag("full")
  void pausesNoRangeOfEitherEndOfBrokenLink(int serverCount) throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, serverCount, 6)) {
      load.cluster.setLinkOpen("server-0", "server-1", false);

      assertThat(load.measureMaxLatency(10)).isLessThan(0.1);
      assertThat(load.countVerdicts("evict.broken-link")).isEqualTo(1);
      for (int index = 0; index < serverCount; index++) {
        load.table.routeThrough("server-1").putRow("row-" + (100 + index) + "-forwarded", "value");
      }
    }
  }

  @Test
  void directsClientsAwayFromBothEndsOfBrokenLinkUntilOneIsDrained() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 3, 6)) {
      Breakpoint flush = load.cluster.getHdfs().addBreakpoint(FileOperation.CREATE_FILE, "/data/");
      load.cluster.setLinkOpen("server-0", "server-1", false);

      assertThat(load.measureMaxLatency(20)).isLessThan(0.1);
      assertThat(load.cluster.getServerNames())
          .filteredOn(load::isAvoided)
          .containsExactly("server-0", "server-1");

      flush.resume();
      load.runSeconds(2);

      assertThat(load.isAvoided("server-1")).isFalse();
    }
  }

  @Test
  @Tag("full")
  void evictsOneEndOfBrokenLinkBetweenServersThatAreNotWitnesses() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 12, 6)) {
      load.cluster.setLinkOpen("server-0", "server-6", false);
      load.runSeconds(30);

      assertThat(load.listEvictedNodes())
          .extracting(NodeHealth::getEvidence)
          .containsExactly("it has no connection with server-6");
      assertThat(load.countVerdicts("evict")).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 4, 60", "3, 4, 5000", "8, 8, 60", "1, 5, 60"})
  @Tag("full")
  void movesLogsOffSlowDataNodeUntilItIsRepaired(
      int serverCount, int dataNodeCount, int delayMillis) throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, serverCount, dataNodeCount)) {
      SimulatedHdfs hdfs = load.cluster.getHdfs();
      StorageNode node = hdfs.getReplicaNodes(hdfs.listFiles("/logs").get(0)).get(0);
      node.setDiskDelay(Duration.ofMillis(delayMillis));
      load.runSeconds(10);

      assertThat(load.measureMaxLatency(20)).isLessThan(HEALTHY_LATENCY_SECONDS);
      assertThat(load.listEvictedNodes())
          .extracting(NodeHealth::getName, NodeHealth::getCause)
          .containsExactly(tuple(node.getHost(), Cause.SLOW_SYNCS));

      node.setDiskDelay(Duration.ZERO);
      load.runSeconds(25);

      assertThat(load.listEvictedNodes()).isEmpty();
      assertThat(load.countVerdicts("evict")).isEqualTo(1);
      assertThat(hdfs.listFiles(StorePaths.PROBE_ROOT)).isEmpty();
    }
  }

  @Test
  @Tag("full")
  void keepsIdleServerEvictedWhileItsBandwidthIsCapped() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 4, 6)) {
      // Under load, the cap shows as the delay of a full queue.
      load.cluster.getNetwork().setLinkQuality(VICTIM, LinkQuality.createDelayed(DELAY));
      load.runSeconds(10);
      load.cluster.getNetwork().setLinkQuality(VICTIM, LinkQuality.createCapped(1_250_000));
      load.runSeconds(30);

      assertThat(load.countVerdicts("evict")).isEqualTo(1);
      assertThat(load.countVerdicts("readmit")).isZero();
    }
  }

  @Test
  @Tag("full")
  void keepsFlappingHostEvicted() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 4, 6)) {
      Runnable repair = load.faults.flapHost(VICTIM, Duration.ofSeconds(8));
      load.runSeconds(12);

      assertThat(load.measureMaxLatency(40)).isLessThan(HEALTHY_LATENCY_SECONDS);
      assertThat(load.countVerdicts("fence")).isGreaterThan(3);
      assertThat(load.countVerdicts("readmit")).isZero();

      repair.run();
      load.cluster.runUntilProbe("health.readmit.none");
    }
  }

  @Test
  @Tag("full")
  void doublesProbationAcrossRestartsOfServerAndCoordinator() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 4, 6)) {
      Runnable repair = ServerFault.DELAYED_LINK.injectFault(load);
      load.runSeconds(10);
      repair.run();
      load.cluster.runUntilProbe("health.readmit.none");
      repair = ServerFault.DELAYED_LINK.injectFault(load);
      load.runSeconds(10);

      load.cluster.getProcess(VICTIM).crash();
      load.cluster.awaitActiveCoordinator().crash();
      load.runSeconds(15);

      assertThat(load.listEvictedNodes())
          .extracting(NodeHealth::getName, NodeHealth::getProbationSeconds)
          .containsExactly(tuple(VICTIM, 20));
      repair.run();
      load.cluster.runUntilProbe("health.readmit.none");
    }
  }

  @Test
  void fencesUndrainedServerThatAnEarlierCoordinatorEvicted() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 3, 6)) {
      load.cluster.getHdfs().addBreakpoint(FileOperation.CREATE_FILE, "/data/");
      ServerFault.SLOW_FILE_STORE_ACCESS.injectFault(load);
      load.cluster.runUntilProbe("health.evict.slow-syncs");
      load.runSeconds(0.8);
      load.cluster.awaitActiveCoordinator().crash();
      load.runSeconds(15);

      assertThat(load.countVerdicts("fence.slow-syncs")).isEqualTo(1);
      assertThat(load.measureMaxLatency(5)).isLessThan(HEALTHY_LATENCY_SECONDS);
    }
  }

  /** Every three successive nodes of the six include a faulty one. */
  @Test
  void evictsTwoSlowDataNodesThatAreThreeApart() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 3, 6)) {
      List<StorageNode> nodes = load.cluster.getHdfs().getNodes();
      nodes.get(1).setDiskStalled(true);
      nodes.get(4).setDiskDelay(Duration.ofMillis(279));

      load.runSeconds(10);

      assertThat(load.listEvictedNodes())
          .extracting(NodeHealth::getName)
          .containsExactlyInAnyOrder(nodes.get(1).getHost(), nodes.get(4).getHost());
      nodes.get(1).setDiskStalled(false);
    }
  }

  @Test
  void evictsADataNodeWhileItsLogServiceIsBlocked() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 3, 4)) {
      StorageNode node = load.cluster.getHdfs().getNodes().get(1);
      node.setLogServiceBlocked(true);
      load.runSeconds(12);

      assertThat(load.listEvictedNodes())
          .extracting(NodeHealth::getName)
          .containsExactly(node.getHost());
      node.setLogServiceBlocked(false);
      load.cluster.runUntilProbe("health.readmit.none");
    }
  }

  @Test
  void evictsServerInCrashLoop() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 4, 6)) {
      for (int crashCount = 1; crashCount <= 3; crashCount++) {
        assertThat(load.listEvictedNodes()).isEmpty();
        load.cluster.getProcess(VICTIM).crash();
        load.runSeconds(4);
      }

      assertThat(load.listEvictedNodes())
          .extracting(NodeHealth::getCause)
          .containsExactly(Cause.PROCESS_EXITED);
    }
  }

  @Test
  void givesRangesToEvictedServerWhenNoOtherIsLeft() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 3, 6)) {
      load.cluster.getNetwork().setLinkQuality(VICTIM, LinkQuality.createDelayed(DELAY));
      load.runSeconds(12);
      load.cluster.getProcess("server-0").pause();
      load.cluster.getProcess("server-2").pause();
      load.runSeconds(25);

      assertThat(load.measureMaxLatency(20)).isLessThan(1);
    }
  }

  @Test
  @Tag("full")
  void evictsASlowServerWhileARecoveredOneServesALongProbation() throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, 3, 6)) {
      for (int probationSeconds : List.of(10, 20, 40, 0)) {
        Runnable repair = load.faults.degradeLink("server-0", LinkQuality.createDelayed(DELAY));
        load.runSeconds(10);
        repair.run();
        load.runSeconds(probationSeconds + 10);
      }
      assertThat(load.listEvictedNodes())
          .extracting(NodeHealth::getName)
          .containsExactly("server-0");

      Runnable repair = ServerFault.DELAYED_LINK.injectFault(load);
      load.runSeconds(15);

      assertThat(load.listEvictedNodes()).extracting(NodeHealth::getName).containsExactly(VICTIM);
      repair.run();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 12})
  @Tag("full")
  void evictsOneSideOfAPartitionBetweenTwoRacks(int serverCount) throws IOException {
    try (LoadedCluster load = new LoadedCluster(SEED, serverCount, 6)) {
      ListMultimap<Integer, String> serversByRack =
          Multimaps.index(load.cluster.getServerNames(), load.cluster::getRackIndex);
      List<Runnable> repairs =
          serversByRack.get(0).stream()
              .map(name -> load.faults.cutPeers(name, serversByRack.get(1)))
              .toList();

      load.runSeconds(30);

      List<String> evictedNames = Lists.transform(load.listEvictedNodes(), NodeHealth::getName);
      assertThat(List.of(serversByRack.get(0), serversByRack.get(1)))
          .as("evictedNames=%s", evictedNames)
          .anyMatch(evictedNames::containsAll);
      repairs.forEach(Runnable::run);
    }
  }
}
