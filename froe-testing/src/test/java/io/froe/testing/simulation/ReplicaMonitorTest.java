package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CheckRequest;
import io.froe.protocol.DurabilityReport;
import io.froe.protocol.ReplicaDeficit;
import io.froe.protocol.VerificationReport;
import io.froe.protocol.VerificationRequest;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileOperation;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ReplicaMonitorTest {
  private final SimulatedCluster.Builder builder =
      SimulatedCluster.createBuilder(5).setDataNodeCount(9);
  private SimulatedCluster cluster;
  private SimulatedTable table;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void reportsEveryKindOfFileWithItsAgeWhileNoRecordCanBeSynced() throws IOException {
    startCluster(builder.setDataNodeCount(3));
    table.flushRanges("");
    assertThat(checkReplicas().getDeficitsList()).isEmpty();
    StorageNode node = cluster.getHdfs().getNodes().get(0);
    String coordinator = cluster.awaitActiveCoordinator().getName();

    node.kill();
    assertThat(checkReplicas().getMaxDeficitAgeSeconds()).isZero();
    runForSeconds(8);

    DurabilityReport report = checkReplicas();
    assertThat(report.getDeficitsList())
        .allMatch(deficit -> deficit.getReplicaCount() == 2)
        .map(deficit -> deficit.getPath().substring(0, deficit.getPath().indexOf('/', 1)))
        .contains("/catalog", "/logs", "/data");
    assertThat(report.getMaxDeficitAgeSeconds()).isBetween(8L, 9L);
    runForSeconds(2);
    assertThat(readGauge(coordinator, "deficit.files")).isEqualTo(report.getDeficitCount());
    assertThat(readGauge(coordinator, "deficit.largest")).isEqualTo(1);
    assertThat(readGauge(coordinator, "deficit.age.seconds")).isBetween(8L, 9L);

    node.restart();
    runForSeconds(15);
    assertThat(readGauge(coordinator, "deficit.files")).isZero();
  }

  @Test
  void findsAMissingDataFileWithoutACommand() throws IOException {
    startCluster(builder);
    table.flushRanges("");
    String path = cluster.getHdfs().listFiles("/data/").get(0);
    cluster.getHdfs().connectDirectly().delete(path);

    runForSeconds(20);

    assertThat(readGauge(cluster.awaitActiveCoordinator().getName(), "deficit.largest"))
        .isEqualTo(3);
    assertThat(checkReplicas().getDeficitsList())
        .map(ReplicaDeficit::getPath)
        .containsExactly(path);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/takeover-hides-replica-deficit.md",
      withExceptions = AssertionError.class)
  void reportsDeficitDirectlyAfterTakeover() throws IOException {
    startCluster(builder.setCoordinatorCount(2));
    table.flushRanges("");
    cluster.getHdfs().connectDirectly().delete(cluster.getHdfs().listFiles("/data/").get(0));
    checkState(checkReplicas().getDeficitCount() == 1);

    cluster.awaitActiveCoordinator().crash();
    String successor = cluster.awaitActiveCoordinator().getName();
    runForSeconds(5);

    assertThat(readGauge(successor, "deficit.files")).isEqualTo(1);
  }

  @Test
  void keepsItsIntervalAfterAScanThatWaitedForTheNameNode() throws IOException {
    startCluster(builder);
    table.flushRanges("");
    runForSeconds(20);
    Breakpoint scan = cluster.getHdfs().addBreakpoint(FileOperation.GET_REPLICAS, "/data");
    runForSeconds(40);
    assertThat(scan.isReached()).isTrue();
    scan.resume();
    runForSeconds(1);

    cluster.getHdfs().connectDirectly().delete(cluster.getHdfs().listFiles("/data/").get(0));
    runForSeconds(20);

    assertThat(readGauge(cluster.awaitActiveCoordinator().getName(), "deficit.largest"))
        .isEqualTo(3);
  }

  @Test
  @Tag("full")
  void ignoresOpenFilesThatWereCopiedOrAreNotNeeded() throws IOException {
    startCluster(builder.setCoordinatorCount(2));
    cluster.awaitActiveCoordinator().crash();
    runForSeconds(20);

    for (StorageNode node : cluster.getHdfs().getNodes()) {
      node.destroyDisk();
      node.restart();
      awaitReplicas();
    }

    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  @Tag("full")
  void replacesClosedSegmentsWhileAllDisksAreEmptiedInTurn() throws IOException {
    startCluster(builder);

    for (StorageNode node : cluster.getHdfs().getNodes()) {
      node.destroyDisk();
      node.restart();
      awaitReplicas();
    }

    assertThat(cluster.getSimulation().getProbeCount("wal.segment-replaced")).isPositive();
    assertThat(cluster.getSimulation().getProbeCount("durability.flush-requested")).isZero();
    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void flushesAServerWhoseLogFileHasLostAllReplicas() throws IOException {
    startCluster(builder);
    destroyAllReplicas(findOwnersFirstLogFile());

    awaitReplicas();

    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void writesASnapshotAfterTheCatalogLogHasLostAllReplicas() throws IOException {
    startCluster(builder);
    destroyAllReplicas(cluster.getHdfs().listFiles("/catalog/").get(0));

    awaitReplicas();

    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void reportsAndReplacesAMirrorFileThatHasLostAllReplicas() throws IOException {
    startCluster(builder);
    runForSeconds(2);
    String path = cluster.getHdfs().listFiles("/mirror/state-").get(0);
    destroyAllReplicas(path);
    assertThat(checkReplicas().getDeficitsList()).map(ReplicaDeficit::getPath).contains(path);

    awaitReplicas();

    assertThat(cluster.getHdfs().listFiles("/mirror/state-")).isNotEmpty().doesNotContain(path);
  }

  @Test
  void replacesAClosedSegmentOfTheMirrorLog() throws IOException {
    startCluster(builder.putSetting("log.file-size", "4KB"));
    cluster.stallMirror();
    for (int round = 0; round < 4; round++) {
      cluster.getProcess(table.findOwner("row-0")).crash();
      table.putRow("row-0", "value-" + round);
      cluster.startStoppedNodes();
      cluster.getAdmin().awaitRecoveriesRetired();
    }
    FileStore store = cluster.getHdfs().connectDirectly();
    String path = cluster.getHdfs().listFiles("/mirror-log/").get(0);
    assertThat(store.isFileClosed(path)).isTrue();
    List<StorageNode> nodes = cluster.getHdfs().getReplicaNodes(path);
    for (StorageNode node : nodes.subList(2, nodes.size())) {
      node.destroyDisk();
      node.restart();
    }

    assertThat(checkReplicas().getDeficitsList()).map(ReplicaDeficit::getPath).contains(path);
    runForSeconds(5);
    assertThat(store.isSegment(path)).isFalse();
  }

  @Test
  void verifiesOnlyTheSelectedReplicas() throws IOException {
    startCluster(builder.setDataNodeCount(3));
    table.flushRanges("");
    String path = cluster.getHdfs().listFiles("/data/").get(0);
    List<StorageNode> nodes = cluster.getHdfs().getReplicaNodes(path);
    cluster.getHdfs().corruptReplica(path, 0, 0, /* isSilent= */ false);

    VerificationReport intact = verifyReplicas(nodes.get(1).getHost(), "");
    assertThat(intact.getIntactReplicaCount()).isPositive();
    assertThat(intact.getProblemsList()).isEmpty();
    assertThat(verifyReplicas("", path).getProblemsList()).isEmpty();
    assertThat(checkReplicas().getDeficitsList()).isEmpty();

    assertThat(verifyReplicas(nodes.get(0).getHost(), "").getProblemsList())
        .singleElement()
        .asString()
        .contains(path, "is corrupt");
    assertThat(checkReplicas().getDeficitsList())
        .map(ReplicaDeficit::getPath)
        .containsExactly(path);
    assertThatThrownBy(() -> verifyReplicas("missing", "")).hasMessageContaining("host=missing");
  }

  private VerificationReport verifyReplicas(String host, String pageToken) {
    return cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getVerifyReplicasMethod(),
            VerificationRequest.newBuilder()
                .setHost(host)
                .setPageToken(pageToken)
                .setBytesPerSecond(1 << 20)
                .build());
  }

  private void startCluster(SimulatedCluster.Builder configuredBuilder) throws IOException {
    cluster = configuredBuilder.startCluster();
    table = cluster.createTable();
    table.putRows("row", 20);
  }

  private String findOwnersFirstLogFile() {
    long incarnation = cluster.getAdmin().findIncarnation(table.findOwner("row-0"));
    return cluster.getHdfs().listFiles(StorePaths.getLogDirectory(incarnation) + "/").get(0);
  }

  private void destroyAllReplicas(String path) throws IOException {
    cluster.getHdfs().getReplicaNodes(path).forEach(StorageNode::destroyDisk);
    assertThat(checkReplicas().getMinReplicaCount()).isZero();
  }

  private void awaitReplicas() {
    for (int second = 0; second < 180 && checkReplicas().getDeficitCount() > 0; second++) {
      runForSeconds(1);
    }
    assertThat(checkReplicas().getDeficitsList()).isEmpty();
  }

  private DurabilityReport checkReplicas() {
    return cluster
        .getAdmin()
        .call(AdminServiceGrpc.getCheckReplicasMethod(), CheckRequest.getDefaultInstance());
  }

  private long readGauge(String coordinator, String name) {
    return (long)
        cluster
            .getProcess(coordinator)
            .getMeterRegistry()
            .get("froe.coordinator.replica." + name)
            .gauge()
            .value();
  }

  private void runForSeconds(int seconds) {
    cluster.getSimulation().runFor(Duration.ofSeconds(seconds));
  }
}
