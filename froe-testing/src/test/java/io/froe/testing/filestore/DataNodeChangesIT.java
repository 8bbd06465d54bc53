package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.ConfigFiles;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.ReplicaLostException;
import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.FsDatasetFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of four DataNodes restarts with another address, other volumes or HDFS's own dataset. */
@Tag("full")
class DataNodeChangesIT {
  private static final String PATH = "/open";

  private HdfsFixture hdfs;

  @BeforeEach
  void startHdfs(@TempDir Path directory) throws IOException {
    hdfs = new HdfsFixture(directory, 4, /* isHighlyAvailable= */ false);
    hdfs.store.createDirectories("/");
    syncLogFile(hdfs.store, PATH);
  }

  @AfterEach
  void stopHdfs() throws IOException {
    hdfs.close();
  }

  @Test
  void reportsNoLossForTheNodeWhoseAddressItHasTaken() throws IOException {
    List<Node> holders = hdfs.findReplicaNodes(PATH);
    List<Node> others = new ArrayList<>(hdfs.cluster.getNodes(Role.DATANODE));
    others.removeAll(holders);
    LogReplica replica = findReplica(holders.get(0));
    hdfs.killNodes(List.of(holders.get(0), others.get(0)));

    hdfs.cluster.startNode(
        others.get(0).name(), Map.of("node.port", Integer.toString(holders.get(0).port())));

    assertNoLossReported(replica, "has moved here");
  }

  @Test
  void reportsTheLossInARollbackAfterAnEarlierMove() throws IOException {
    Node node = hdfs.findReplicaNodes(PATH).get(0);
    LogReplica replica = findReplica(node);
    Path counterFile = node.dataDirectory().resolve("blocks/froe-disk-counter");
    Polling.waitUntil(
        "a counter is published",
        TIMEOUT,
        () ->
            Long.parseLong(ConfigFiles.readProperties(counterFile).getOrDefault("counter", "0"))
                > 4);
    hdfs.killNodes(List.of(node));
    Files.createFile(node.dataDirectory().resolve("blocks/froe-addresses-1/127.0.0.2_1"));
    Files.writeString(counterFile, "counter=0\n", StandardOpenOption.APPEND);

    hdfs.startNodes(List.of(node));

    assertThatThrownBy(replica::fenceReplica).isInstanceOf(ReplicaLostException.class);
  }

  @Test
  void reportsNoLossAfterARollbackAtTheAddressOfAnother(@TempDir Path image) throws IOException {
    List<Node> holders = hdfs.findReplicaNodes(PATH);
    Node absent = holders.get(0);
    Node restored = holders.get(1);
    LogReplica replica = findReplica(absent);
    copyDisk(restored, image);
    hdfs.startNodes(List.of(restored));
    restoreDisk(restored, image);
    hdfs.killNodes(List.of(absent));

    startAtAddress(restored, absent);

    assertNoLossReported(replica, "has moved here");
  }

  /** The image lists one address, which belongs to another DataNode by now. */
  @Test
  void reportsNoLossAfterARollbackThatUndoesAMove(@TempDir Path image) throws IOException {
    List<Node> holders = hdfs.findReplicaNodes(PATH);
    Node absent = holders.get(0);
    Node restored = holders.get(1);
    hdfs.killNodes(List.of(absent));
    copyDisk(restored, image);
    startAtAddress(restored, absent);
    startAtAddress(absent, restored);
    Polling.waitUntil(
        "the NameNode lists both replicas at their new addresses",
        TIMEOUT,
        () ->
            catchThrowable(() -> findReplica(restored).fenceReplica()) == null
                && catchThrowable(() -> findReplica(absent).fenceReplica()) == null);
    LogReplica replica = findReplica(restored);
    restoreDisk(restored, image);
    hdfs.killNodes(List.of(absent));

    startAtAddress(restored, restored);

    assertNoLossReported(replica, "has moved here");
  }

  /** The first rollback replaces the disk's ID, and the second one restores it. */
  @Test
  void reportsNoLossAfterASecondRollbackThatUndoesAMove(@TempDir Path image) throws IOException {
    List<Node> holders = hdfs.findReplicaNodes(PATH);
    Node absent = holders.get(0);
    Node restored = holders.get(1);
    copyDisk(restored, image);
    hdfs.startNodes(List.of(restored));
    restoreDisk(restored, image);
    hdfs.killNodes(List.of(absent));
    startAtAddress(restored, absent);
    startAtAddress(absent, restored);
    Polling.waitUntil(
        "the NameNode lists the intact replica at its new address",
        TIMEOUT,
        () -> catchThrowable(() -> findReplica(restored).fenceReplica()) == null);
    assertThat(hdfs.cluster.awaitListening(restored.name(), TIMEOUT)).isTrue();
    LogReplica replica = findReplica(restored);
    restoreDisk(restored, image);
    hdfs.killNodes(List.of(absent));

    startAtAddress(restored, restored);

    assertNoLossReported(replica, "has moved here");
  }

  /** The replica belongs to the identity between the two rollbacks, which the image lacks. */
  @Test
  void reportsTheLossInASecondRollbackAfterAnEarlierMove(@TempDir Path image) throws IOException {
    Node node = hdfs.cluster.getNode("datanode-0");
    Files.createFile(node.dataDirectory().resolve("blocks/froe-addresses-1/127.0.0.2_1"));
    copyDisk(node, image);
    hdfs.startNodes(List.of(node));
    restoreDisk(node, image);
    hdfs.startNodes(List.of(node));
    String path = "/between-rollbacks";
    // Three DataNodes remain, and a new client has no cached report with the former identity.
    hdfs.killNodes(List.of(hdfs.cluster.getNode("datanode-1")));
    try (HdfsFileStore store = HdfsFileStore.connect(hdfs.settings)) {
      syncLogFile(store, path).abort();
    }
    LogReplica replica = findReplica(node, path);
    restoreDisk(node, image);

    hdfs.startNodes(List.of(node));

    awaitLossOrRefusal(replica, "has moved here");
    assertThatThrownBy(replica::fenceReplica).isInstanceOf(ReplicaLostException.class);
  }

  @Test
  void reportsTheLossInAThirdRollbackAfterAMoveBetweenRollbacks(@TempDir Path image)
      throws IOException {
    Node node = hdfs.cluster.getNode("datanode-0");
    Node absent = hdfs.cluster.getNode("datanode-1");
    hdfs.killNodes(List.of(absent));
    copyDisk(node, image);
    hdfs.startNodes(List.of(node));
    restoreDisk(node, image);
    hdfs.startNodes(List.of(node));
    awaitPublishedCounter(node);
    hdfs.killNodes(List.of(node));
    startAndAwaitAddress(node, absent);
    restoreDisk(node, image);
    startAndAwaitAddress(node, absent);
    LogReplica replica = createReplica(absent);
    restoreDisk(node, image);

    startAtAddress(node, absent);

    awaitLossOrRefusal(replica, "has moved here");
    assertThatThrownBy(replica::fenceReplica).isInstanceOf(ReplicaLostException.class);
  }

  /** The first repair is at another address, so it publishes no link to its new identity. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/datanode-moved-at-restore.md",
      withExceptions = AssertionError.class)
  void reportsTheLossInASecondRollbackAfterAMoveAtTheFirst(@TempDir Path image) throws IOException {
    Node node = hdfs.cluster.getNode("datanode-0");
    Node absent = hdfs.cluster.getNode("datanode-1");
    hdfs.killNodes(List.of(absent));
    copyDisk(node, image);
    hdfs.startNodes(List.of(node));
    restoreDisk(node, image);
    startAndAwaitAddress(node, absent);
    LogReplica replica = createReplica(absent);
    restoreDisk(node, image);

    startAtAddress(node, absent);

    awaitLossOrRefusal(replica, "has moved here");
    assertThatThrownBy(replica::fenceReplica).isInstanceOf(ReplicaLostException.class);
  }

  /** {@code newerImage} has the last counter of its disk ID, so its start detects no rollback. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/datanode-moved-at-restore.md",
      withExceptions = AssertionError.class)
  void reportsTheLossInAnUndoneRollbackAfterAnEarlierMove(
      @TempDir Path image, @TempDir Path newerImage) throws IOException {
    Node node = hdfs.cluster.getNode("datanode-0");
    Node absent = hdfs.cluster.getNode("datanode-1");
    hdfs.killNodes(List.of(absent));
    copyDisk(node, image);
    startAndAwaitAddress(node, absent);
    awaitPublishedCounter(node);
    copyDisk(node, newerImage);
    FileUtils.cleanDirectory(node.dataDirectory().toFile());
    FileUtils.copyDirectory(image.toFile(), node.dataDirectory().toFile());
    startAndAwaitAddress(node, absent);
    LogReplica replica = createReplica(absent);
    restoreDisk(node, newerImage);

    startAtAddress(node, absent);

    awaitLossOrRefusal(replica, "has moved here");
    assertThatThrownBy(replica::fenceReplica).isInstanceOf(ReplicaLostException.class);
  }

  /** The identity from the first rollback has left with its replica, so the image is a clone. */
  @Test
  void cloneReportsNoLossAtTheFormerAddressOfItsRestoredSource() throws IOException {
    Node source = hdfs.cluster.getNode("datanode-0");
    Node clone = hdfs.cluster.getNode("datanode-1");
    hdfs.cluster.destroyNode(clone.name());
    copyDisk(source, clone.dataDirectory());
    hdfs.startNodes(List.of(source));
    restoreDisk(source, clone.dataDirectory());
    hdfs.startNodes(List.of(source));
    LogReplica replica = createReplica(source);
    awaitPublishedCounter(source);
    hdfs.killNodes(List.of(source));
    startAndAwaitAddress(source, clone);
    awaitPublishedCounter(source);
    hdfs.killNodes(List.of(source));

    startAtAddress(clone, source);

    assertNoLossReported(replica, "has moved here");
  }

  /** Both disks descend from one image, but the clone is no successor of the source. */
  @Test
  void reportsNoLossAfterARollbackAtTheAddressOfItsClone(@TempDir Path image) throws IOException {
    Node source = hdfs.cluster.getNode("datanode-0");
    Node clone = hdfs.cluster.getNode("datanode-1");
    hdfs.cluster.destroyNode(clone.name());
    copyDisk(source, image);
    FileUtils.copyDirectory(image.toFile(), clone.dataDirectory().toFile());
    hdfs.startNodes(List.of(source));
    restoreDisk(source, image);
    hdfs.startNodes(List.of(clone));
    LogReplica replica = createReplica(clone);
    awaitPublishedCounter(clone);
    hdfs.killNodes(List.of(clone));

    startAtAddress(source, clone);

    assertNoLossReported(replica, "has moved here");
  }

  /** The file's attribute, and any earlier listing, have the former address of the source. */
  @Test
  void cloneReportsNoLossAtTheFormerAddressOfItsSource() throws IOException {
    List<Node> holders = hdfs.findReplicaNodes(PATH);
    List<Node> others = new ArrayList<>(hdfs.cluster.getNodes(Role.DATANODE));
    others.removeAll(holders);
    Node source = holders.get(0);
    Node clone = others.get(0);
    LogReplica replica = findReplica(source);
    hdfs.cluster.destroyNode(clone.name());
    copyDisk(source, clone.dataDirectory());
    startAtAddress(source, clone);
    Path addresses = source.dataDirectory().resolve("blocks/froe-addresses-1");
    Polling.waitUntil(
        "the source has recorded its move",
        TIMEOUT,
        () -> MoreFiles.listFiles(addresses).size() > 1);
    awaitPublishedCounter(source);
    hdfs.killNodes(List.of(source));

    startAtAddress(clone, source);

    assertNoLossReported(replica, "has moved here");
  }

  @Test
  void startsWithAFailedVolumeAndReportsNoLossOfItsReplicas() throws IOException {
    Node node = hdfs.findReplicaNodes(PATH).get(0);
    LogReplica replica = findReplica(node);
    hdfs.killNodes(List.of(node));
    Path volume = node.dataDirectory().resolve("blocks");
    Files.move(volume, volume.resolveSibling("unmounted"));
    Files.createFile(volume);

    hdfs.cluster.startNode(
        node.name(),
        Map.of(
            "hdfs.dfs.datanode.data.dir",
            volume + "," + volume.resolveSibling("second"),
            "hdfs.dfs.datanode.failed.volumes.tolerated",
            "1"));

    assertThat(hdfs.cluster.awaitListening(node.name(), TIMEOUT)).isTrue();
    assertNoLossReported(replica, "may be on a failed volume");
  }

  @Test
  void writesLogsBesideOneStockDataNode() throws IOException {
    Node node = hdfs.cluster.getNode("datanode-0");
    hdfs.killNodes(List.of(node));
    hdfs.cluster.startNode(
        node.name(),
        Map.of("hdfs.dfs.datanode.fsdataset.factory", FsDatasetFactory.class.getName()));
    hdfs.killNodes(List.of(node));
    hdfs.startNodes(List.of(node));

    for (int index = 0; index < 10; index++) {
      try (HdfsFileStore store =
          HdfsFileStore.connect(
              hdfs.settings.withValue(HdfsSettings.DATANODE_RESPONSE_TIMEOUT, "10s"))) {
        WritableFile file = syncLogFile(store, "/log-" + index);

        assertThat(file.getPipelineNodes()).doesNotContain(node.getEndpoint());
        assertThat(store.getStockDaemonDetector().getRefusal()).isNotDone();
        file.close();
      }
    }
  }

  private void startAtAddress(Node node, Node addressOwner) throws IOException {
    hdfs.cluster.startNode(node.name(), Map.of("node.port", Integer.toString(addressOwner.port())));
  }

  private void startAndAwaitAddress(Node node, Node addressOwner) throws IOException {
    startAtAddress(node, addressOwner);
    Polling.waitUntil(
        "the DataNode listens",
        TIMEOUT,
        () -> Ports.isListening(HostAndPort.fromString(addressOwner.getEndpoint())));
  }

  /** Writes log files until one has a replica at the address of {@code node}. */
  private LogReplica createReplica(Node node) throws IOException {
    String path = "/between-rollbacks";
    Polling.waitUntil(
        "a log file has a replica at endpoint=" + node.getEndpoint(),
        TIMEOUT,
        () -> catchThrowable(() -> replaceLogFile(node, path)) == null);
    return findReplica(node, path);
  }

  private void replaceLogFile(Node expectedNode, String path) throws IOException {
    // A new client has no cached report with a former identity.
    try (HdfsFileStore store = HdfsFileStore.connect(hdfs.settings)) {
      store.delete(path);
      WritableFile file = syncLogFile(store, path);
      boolean hasReplica = file.getPipelineNodes().contains(expectedNode.getEndpoint());
      file.abort();
      assertThat(hasReplica).isTrue();
    }
  }

  private void copyDisk(Node node, Path image) throws IOException {
    hdfs.killNodes(List.of(node));
    FileUtils.copyDirectory(node.dataDirectory().toFile(), image.toFile());
  }

  /** Stops {@code node} once it has published a counter that exposes the rollback. */
  private void restoreDisk(Node node, Path image) throws IOException {
    awaitPublishedCounter(node);
    hdfs.killNodes(List.of(node));
    FileUtils.cleanDirectory(node.dataDirectory().toFile());
    FileUtils.copyDirectory(image.toFile(), node.dataDirectory().toFile());
  }

  private static void awaitPublishedCounter(Node node) throws IOException {
    long firstCounter = readCounter(node);
    Polling.waitUntil(
        "a counter is published", TIMEOUT, () -> readCounter(node) > firstCounter + 2);
  }

  private static long readCounter(Node node) throws IOException {
    Path file = node.dataDirectory().resolve("blocks/froe-disk-counter");
    return Long.parseLong(ConfigFiles.readProperties(file).getOrDefault("counter", "0"));
  }

  private static WritableFile syncLogFile(HdfsFileStore store, String path) throws IOException {
    WritableFile file = store.createLogFile(path, 1024, Set.of());
    file.write(new byte[512], 0, 512);
    file.sync();
    return file;
  }

  private LogReplica findReplica(Node node) throws IOException {
    return findReplica(node, PATH);
  }

  private LogReplica findReplica(Node node, String path) throws IOException {
    return hdfs.store.listLogReplicas(path).stream()
        .filter(replica -> replica.getNodeName().equals(node.getEndpoint()))
        .findAny()
        .orElseThrow();
  }

  private static void assertNoLossReported(LogReplica replica, String reason) throws IOException {
    awaitLossOrRefusal(replica, reason);
    assertThatThrownBy(replica::fenceReplica).isNotInstanceOf(ReplicaLostException.class);
  }

  private static void awaitLossOrRefusal(LogReplica replica, String reason) throws IOException {
    Polling.waitUntil(
        "the DataNode has started",
        TIMEOUT,
        () -> {
          Throwable failure = catchThrowable(replica::fenceReplica);
          return failure instanceof ReplicaLostException
              || String.valueOf(failure).contains(reason);
        });
  }
}
