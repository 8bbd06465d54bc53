package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.froe.cli.cluster.Node;
import io.froe.hdfs.client.DataNodeRegistry;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.NodeIdentity;
import io.froe.runtime.process.Polling;
import io.froe.testing.chaos.SegmentReplicaFile;
import io.froe.testing.cluster.StalledEditLogPlugin;
import io.froe.testing.cluster.StalledLocalEditLogPlugin;
import io.froe.testing.cluster.TestClusters;
import io.froe.testing.filestore.HdfsFixture.CountingLog;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** I11: a marker that a single NameNode does not find may not have been deleted durably. */
@Tag("full")
class SegmentDeletionIT {
  /** A DataNode checks each of its few replicas several times within this duration. */
  private static final Duration COLLECTION_DURATION = Duration.ofSeconds(6);

  private static final String ORDINARY_USER_OPTIONS =
      TestClusters.JVM_OPTIONS + " -DHADOOP_USER_NAME=datanode";

  @TempDir private Path directory;
  private HdfsFixture hdfs;
  private Node nameNode;

  @BeforeEach
  void startHdfs() throws IOException {
    Map<String, String> settings =
        Map.of(
            "hdfs.dfs.namenode.plugins",
            StalledLocalEditLogPlugin.class.getName(),
            "hdfs." + StalledEditLogPlugin.MARKER_KEY,
            directory.resolve("stalled").toString());
    hdfs = new HdfsFixture(directory, 3, /* isHighlyAvailable= */ false, settings);
    nameNode = hdfs.cluster.getNode("namenode-0");
  }

  @AfterEach
  void stopHdfs() throws IOException {
    hdfs.killNodes(List.of(nameNode));
    hdfs.close();
  }

  @Test
  void keepsReplicasUntilTheReplacementOfTheirSegmentIsSynced() throws IOException {
    String path = writeSegment();
    List<SegmentReplicaFile> replicas = hdfs.findSegmentReplicas(path);
    hdfs.store.createLogFile("/copy", 512, Set.of()).close();
    Path stallFile = Files.createFile(directory.resolve("stalled"));
    Polling.waitUntil("the edit log stalls", TIMEOUT, () -> Files.notExists(stallFile));

    CompletableFuture<Boolean> replacement =
        Environment.submitTask(
            hdfs.environment.createExecutor("replace", 1),
            () -> {
              hdfs.store.replaceSegment(path, "/copy");
              return true;
            });

    Polling.waitUntil("the rename is visible", TIMEOUT, () -> !hdfs.store.exists("/copy"));
    assertReplicasStay(replicas);
    assertThat(replacement).isNotDone();
  }

  @Test
  void replacesOnlyAnExistingSegmentAndReplaysTheReplacement() throws IOException {
    String path = writeSegment();
    hdfs.store.createLogFile("/copy", 512, Set.of()).close();

    assertThatThrownBy(() -> hdfs.store.replaceSegment(path + ".trimmed", "/copy"))
        .isInstanceOf(FileNotFoundException.class);
    hdfs.store.replaceSegment(path, "/copy");
    hdfs.killNodes(List.of(nameNode));
    hdfs.startNodes(List.of(nameNode));

    assertThat(hdfs.store.exists("/copy")).isFalse();
    assertThat(hdfs.store.exists(path + ".trimmed")).isFalse();
    assertThat(hdfs.store.isSegment(path)).isFalse();
  }

  @Test
  void keepsReplicasThatAreLaterThanTheNameNodeDisk() throws IOException {
    Path disk = nameNode.dataDirectory();
    Path image = directory.resolve("old");
    hdfs.cluster.pauseNode(nameNode.name());
    FileUtils.copyDirectory(disk.toFile(), image.toFile());
    hdfs.cluster.resumeNode(nameNode.name());
    List<SegmentReplicaFile> replicas = hdfs.findSegmentReplicas(writeSegment());
    hdfs.killNodes(hdfs.cluster.getNodes());
    FileUtils.deleteDirectory(disk.toFile());
    Files.move(image, disk);
    // Like the node of a fourth replica, it then has no block that reveals the old disk.
    Node dataNode = replicas.get(0).node();
    deleteBlocks(dataNode);

    hdfs.startNodes(List.of(nameNode, dataNode));

    assertReplicasStay(replicas);
    assertThat(hdfs.store.fetchStatus(0).isInSafeMode()).isFalse();
  }

  @Test
  void deletesReplicasOnADataNodeThatIsNoSuperuser() throws IOException {
    String path = writeSegment();
    List<SegmentReplicaFile> replicas = hdfs.findSegmentReplicas(path);
    restartAsOrdinaryUser(replicas.get(0).node());
    assertReplicasStay(replicas);

    hdfs.store.delete(path);

    Polling.waitUntil(
        "all replicas are deleted",
        TIMEOUT,
        () -> replicas.stream().allMatch(replica -> Files.notExists(replica.path())));
  }

  @Test
  void keepsReplicasOnAnOrdinaryUsersDataNodeWhoseNameNodeIsFormattedAgain() throws IOException {
    String path = writeSegment();
    List<SegmentReplicaFile> replicas = hdfs.findSegmentReplicas(path);
    Node node = replicas.get(0).node();
    hdfs.killNodes(List.of(node));
    // A heartbeat would reveal the other file system, and end the DataNode.
    hdfs.cluster.startNode(
        node.name(),
        Map.of("jvm.options", ORDINARY_USER_OPTIONS, "hdfs.dfs.heartbeat.interval", "1h"));
    Polling.waitUntil(
        "the DataNode checks its replicas",
        TIMEOUT,
        () ->
            hdfs.store.listLogReplicas(path).stream()
                .allMatch(replica -> catchThrowable(replica::fenceReplica) == null));
    hdfs.cluster.destroyNode(nameNode.name());
    hdfs.cluster.startNode(nameNode.name());

    // The new file system issues the marker's inode ID, and deletes that inode.
    Polling.waitUntil(
        "the new NameNode accepts a write",
        TIMEOUT,
        () -> catchThrowable(() -> hdfs.store.createDirectories("/new".repeat(100))) == null);
    hdfs.store.delete("/new");

    assertReplicasStay(replicas);
  }

  /** It publishes neither its disk counter nor its mounts, for the same reason. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/datanode-needs-superuser.md",
      withExceptions = AssertionError.class)
  void publishesTheAddressOfANewDataNodeThatIsNoSuperuser() throws IOException {
    Node node = hdfs.cluster.getNode("datanode-0");
    DataNodeRegistry registry = hdfs.store.getRegistry();
    List<NodeIdentity> formerIdentities = registry.listLiveIdentities();
    hdfs.cluster.destroyNode(node.name());
    restartAsOrdinaryUser(node);
    Polling.waitUntil(
        "the new identity has registered",
        TIMEOUT,
        () -> !formerIdentities.containsAll(registry.listLiveIdentities()));

    assertThat(
            Polling.pollUntil(
                COLLECTION_DURATION,
                () ->
                    registry
                        .listIdentities(Runnable::run)
                        .containsAll(registry.listLiveIdentities())))
        .isTrue();
  }

  private void restartAsOrdinaryUser(Node node) throws IOException {
    hdfs.killNodes(List.of(node));
    hdfs.cluster.startNode(node.name(), Map.of("jvm.options", ORDINARY_USER_OPTIONS));
    hdfs.cluster.awaitServing(TIMEOUT);
  }

  private String writeSegment() throws IOException {
    CountingLog log = hdfs.startLog("/log");
    log.writeRecords(100);
    log.stopWriterTasks();
    return log.getCurrentPath();
  }

  private void assertReplicasStay(List<SegmentReplicaFile> replicas) {
    hdfs.environment.sleep(COLLECTION_DURATION);
    assertThat(replicas).hasSize(3).allMatch(replica -> Files.exists(replica.path()));
  }

  private static void deleteBlocks(Node node) throws IOException {
    try (Stream<Path> files = Files.walk(node.dataDirectory().resolve("blocks/current"))) {
      for (Path file : files.toList()) {
        if (file.getFileName().toString().startsWith("blk_")) {
          Files.delete(file);
        }
      }
    }
  }
}
