package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.NodeHealth;
import io.froe.runtime.Cancellable;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.LinkQuality;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short faults, and faults that all nodes share, fence and evict no node. */
@Tag("full")
final class FalseAlarmTest {
  private static final long SEED = Long.getLong("froe.seed", 1);
  private static final LinkQuality DELAYED = LinkQuality.createDelayed(Duration.ofMillis(100));

  private final LoadedCluster load = new LoadedCluster(SEED, 6, 6);
  private final SimulatedCluster cluster = load.cluster;

  FalseAlarmTest() throws IOException {}

  @AfterEach
  void closeCluster() throws IOException {
    load.close();
  }

  @Test
  void sparesProcessesThatPauseForOneAndAHalfSeconds() {
    for (String name : cluster.getNodeNames()) {
      cluster.getProcess(name).pause();
      load.runSeconds(1.5);
      cluster.getProcess(name).resume();
      load.runSeconds(0.63);
    }
    for (StorageNode node : cluster.getHdfs().getNodes()) {
      node.pause();
      load.runSeconds(1.5);
      node.restart();
      load.runSeconds(0.63);
    }

    assertNoServerEvicted();
  }

  @Test
  void sparesHostsThatLoseTheirNetworkForHalfASecond() {
    for (String name : cluster.getNodeNames()) {
      cluster.setNodeIsolated(name, true);
      load.runSeconds(0.5);
      cluster.setNodeIsolated(name, false);
      load.runSeconds(0.63);
    }

    assertNoServerEvicted();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.9, 1.3, 1.9, 3.1})
  void sparesServersAfterOutageOfTheWholeNetwork(double seconds) {
    cluster.getNodeNames().forEach(name -> cluster.getNetwork().setHostIsolated(name, true));
    load.runSeconds(seconds);
    cluster.getNetwork().healAllLinks();

    assertNoServerEvicted();
  }

  /** A hypervisor pauses it for a tenth of the time, so its packets are late and none is lost. */
  @Test
  void blamesNoPacketLossOnAHostThatAnswersLate() {
    for (int index = 0; index < 30; index++) {
      cluster
          .getNetwork()
          .setLinkQuality("server-1", LinkQuality.createDelayed(Duration.ofMillis(170)));
      load.runSeconds(0.1);
      cluster.getNetwork().setLinkQuality("server-1", LinkQuality.HEALTHY);
      load.runSeconds(0.83);
    }

    assertThat(load.countVerdicts("evict.packet-loss")).isZero();
  }

  @Test
  void sparesEquallySlowNodes() {
    cluster
        .getNodeNames()
        .forEach(
            name ->
                cluster
                    .getNetwork()
                    .setLinkQuality(name, LinkQuality.createDelayed(Duration.ofMillis(40))));
    cluster.getHdfs().getNodes().forEach(node -> node.setDiskDelay(Duration.ofMillis(150)));
    load.runSeconds(30);

    assertNoServerEvicted();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.03, 0.1})
  void sparesServersThatAllLosePackets(double probability) {
    cluster
        .getNodeNames()
        .forEach(
            name ->
                cluster.getNetwork().setLinkQuality(name, LinkQuality.createLossy(probability)));
    load.runSeconds(60);

    assertNoServerEvicted();
  }

  @Test
  void sparesServerThatIsSlowBecauseOfHotRange() {
    for (int index = 0; index < 50; index++) {
      load.startWrites("row-100-" + index, Duration.ofMillis(10));
    }
    cluster.getNetwork().setLinkQuality(load.table.findOwner("row-100"), DELAYED);
    load.runSeconds(3);

    assertNoServerEvicted();
  }

  @Test
  void sparesServersOfStarvedCoordinatorWithLossyLink() {
    String name = cluster.awaitActiveCoordinator().getName();
    cluster
        .getNetwork()
        .setLinkQuality(name, new LinkQuality(Duration.ofMillis(300), 0.3, 100_000));
    Runnable repair = load.faults.starveProcess(name, Duration.ofMillis(1500));
    load.runSeconds(30);
    repair.run();

    assertNoServerEvicted();
  }

  @Test
  void sparesServerThatOnlyTheCoordinatorAndOneWitnessCannotReach() {
    List<String> hosts = List.of(cluster.awaitActiveCoordinator().getName(), "server-0");
    Runnable repair = load.faults.cutPeers("server-1", hosts);
    load.runSeconds(4);
    repair.run();

    assertNoServerEvicted();
  }

  @Test
  void sparesServersDuringOutageOfTheNameNode() {
    cluster.getHdfs().setNameNodeAvailable(false);
    load.runSeconds(15);
    cluster.getHdfs().setNameNodeAvailable(true);

    assertNoServerEvicted();
  }

  @Test
  void sparesServersThatNeedANewLogFileWhileAllDisksAreFull() {
    SimulatedHdfs hdfs = cluster.getHdfs();
    // Open files have reserved their space, which those of the first two servers have used up.
    Set<String> writablePaths = new HashSet<>(hdfs.listFiles("/catalog"));
    writablePaths.addAll(hdfs.listFiles("/logs"));
    writablePaths.removeIf(path -> path.matches("/logs/[12]/.*"));
    int fileCount = hdfs.listFiles("/logs").size();
    Cancellable fault =
        hdfs.addFaultInjector(
            (process, operation, path) ->
                operation == FileOperation.SYNC && !writablePaths.contains(path)
                    ? FileFault.FAIL_BEFORE
                    : null);
    load.runSeconds(30);

    assertThat(hdfs.listFiles("/logs")).hasSizeLessThan(fileCount + 60);
    fault.cancel();
    assertNoServerEvicted();
  }

  @Test
  void sparesServerThatPausesLongestWhileAllAreStarved() {
    List<Runnable> repairs =
        cluster.getServerNames().stream()
            .skip(1)
            .map(name -> load.faults.starveProcess(name, Duration.ofSeconds(1)))
            .toList();
    load.runSeconds(3);
    cluster.getProcess("server-0").pause();
    load.runSeconds(4);
    cluster.getProcess("server-0").resume();
    repairs.forEach(Runnable::run);

    assertNoServerEvicted();
  }

  @Test
  void evictsNoMoreNodesThanTheBudget() {
    for (int index = 0; index < 3; index++) {
      cluster.getNetwork().setLinkQuality("server-" + index, DELAYED);
      cluster.getHdfs().getNodes().get(index).setDiskDelay(Duration.ofMillis(100));
      load.runSeconds(12);
    }

    assertThat(load.listEvictedNodes())
        .filteredOn(node -> node.getRole() == NodeHealth.Role.SERVER)
        .extracting(NodeHealth::getName)
        .containsExactlyInAnyOrder("server-0", "server-1");
    assertThat(load.listEvictedNodes())
        .filteredOn(node -> node.getRole() == NodeHealth.Role.DATANODE)
        .hasSize(2);
  }

  private void assertNoServerEvicted() {
    load.runSeconds(10);
    assertThat(load.countVerdicts("evict")).isZero();
    assertThat(cluster.getAdmin().listRecoveries()).isEmpty();
  }
}
