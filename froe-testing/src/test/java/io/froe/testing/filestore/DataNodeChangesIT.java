package io.froe.testing.filestore;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.ConfigFiles;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.DataNodeRegistry;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.hdfs.client.HdfsStatus;
import io.froe.log.LogOutputs;
import io.froe.log.format.Chunks;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.NodeIdentity;
import io.froe.runtime.filestore.ReplicaLostException;
import io.froe.runtime.filestore.ReplicaUnreadableException;
import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.FsDatasetFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One of four DataNodes restarts with another address, other volumes or HDFS's own dataset. Each
 * log file has a segment on the same nodes, for which they must answer alike.
 */
@Tag("full")
class DataNodeChangesIT {
  private static final String PATH = "/open";
  private static final String SEGMENT_SUFFIX = "-segment";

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
    List<LogReplica> replicas = findReplicas(holders.get(0));
    hdfs.killNodes(List.of(holders.get(0), others.get(0)));

    hdfs.cluster.startNode(
        others.get(0).name(), Map.of("node.port", Integer.toString(holders.get(0).port())));

    assertNoLossReported(replicas, "has moved here");
  }

  @Test
  void reportsTheLossInARollbackAfterAnEarlierMove() throws IOException {
    Node node = hdfs.findReplicaNodes(PATH).get(0);
    List<LogReplica> replicas = findReplicas(node);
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

    assertLossReported(replicas);
  }

  @Test
  void reportsNoLossAfterARollbackAtTheAddressOfAnother(@TempDir Path image) throws IOException {
    List<Node> holders = hdfs.findReplicaNodes(PATH);
    Node absent = holders.get(0);
    Node restored = holders.get(1);
    List<LogReplica> replicas = findReplicas(absent);
    copyDisk(restored, image);
    hdfs.startNodes(List.of(restored));
    restoreDisk(restored, image);
    hdfs.killNodes(List.of(absent));

    startAtAddress(restored, absent);

    assertNoLossReported(replicas, "has moved here");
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
    awaitIntactReplicas(absent);
    List<LogReplica> replicas = awaitIntactReplicas(restored);
    restoreDisk(restored, image);
    hdfs.killNodes(List.of(absent));

    startAtAddress(restored, restored);

    assertNoLossReported(replicas, "has moved here");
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
    List<LogReplica> replicas = awaitIntactReplicas(restored);
    awaitListening(absent);
    restoreDisk(restored, image);
    hdfs.killNodes(List.of(absent));

    startAtAddress(restored, restored);

    assertNoLossReported(replicas, "has moved here");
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
    List<LogReplica> replicas = findReplicas(node, path);
    restoreDisk(node, image);

    hdfs.startNodes(List.of(node));

    awaitLossOrRefusal(replicas, "has moved here");
    assertLossReported(replicas);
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
    List<LogReplica> replicas = createReplicas(absent);
    restoreDisk(node, image);

    startAtAddress(node, absent);

    awaitLossOrRefusal(replicas, "has moved here");
    assertLossReported(replicas);
  }

  /** The first repair is at another address, so it publishes no link to its new identity. */
  @Test
  void reportsTheLossInASecondRollbackAfterAMoveAtTheFirst(@TempDir Path image) throws IOException {
    Node node = hdfs.cluster.getNode("datanode-0");
    Node absent = hdfs.cluster.getNode("datanode-1");
    hdfs.killNodes(List.of(absent));
    copyDisk(node, image);
    hdfs.startNodes(List.of(node));
    restoreDisk(node, image);
    startAndAwaitAddress(node, absent);
    List<LogReplica> replicas = createReplicas(absent);
    restoreDisk(node, image);

    startAtAddress(node, absent);

    awaitLossOrRefusal(replicas, "has moved here");
    hdfs.store.getRegistry().declareLost(replicas.get(0).getIdentity().id());
    assertLossReported(replicas);
  }

  /** {@code newerImage} has the last counter of its disk ID, so its start detects no rollback. */
  @Test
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
    List<LogReplica> replicas = createReplicas(absent);
    restoreDisk(node, newerImage);

    startAtAddress(node, absent);

    awaitLossOrRefusal(replicas, "has moved here");
    hdfs.store.getRegistry().declareLost(replicas.get(0).getIdentity().id());
    assertLossReported(replicas);
  }

  /**
   * The identity from the first rollback has left with its replica, so the image is a clone. The
   * source is killed during its first start at the new address.
   */
  @Test
  void cloneReportsNoLossAtTheFormerAddressOfItsRestoredSource() throws IOException {
    Node source = hdfs.cluster.getNode("datanode-0");
    Node clone = hdfs.cluster.getNode("datanode-1");
    hdfs.cluster.destroyNode(clone.name());
    copyDisk(source, clone.dataDirectory());
    hdfs.startNodes(List.of(source));
    restoreDisk(source, clone.dataDirectory());
    hdfs.startNodes(List.of(source));
    List<LogReplica> replicas = createReplicas(source);
    awaitPublishedCounter(source);
    hdfs.killNodes(List.of(source));
    hdfs.cluster.startNode(
        source.name(),
        Map.of(
            "node.port",
            Integer.toString(clone.port()),
            "hdfs.hadoop.http.filter.initializers",
            StalledStartInitializer.class.getName()));
    awaitListening(clone);
    awaitPublishedCounter(source);
    hdfs.killNodes(List.of(source));

    startAtAddress(clone, source);

    assertNoLossReported(replicas, "has moved here");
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
    List<LogReplica> replicas = createReplicas(clone);
    awaitPublishedCounter(clone);
    hdfs.killNodes(List.of(clone));

    startAtAddress(source, clone);

    assertNoLossReported(replicas, "has moved here");
  }

  /** The file's attribute, and any earlier listing, have the former address of the source. */
  @Test
  void cloneReportsNoLossAtTheFormerAddressOfItsSource() throws IOException {
    List<Node> holders = hdfs.findReplicaNodes(PATH);
    List<Node> others = new ArrayList<>(hdfs.cluster.getNodes(Role.DATANODE));
    others.removeAll(holders);
    Node source = holders.get(0);
    Node clone = others.get(0);
    List<LogReplica> replicas = findReplicas(source);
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

    assertNoLossReported(replicas, "has moved here");
  }

  @Test
  void cloneReportsNoLossAtTheLastAddressOfItsSource() throws IOException {
    List<Node> holders = hdfs.findReplicaNodes(PATH);
    List<Node> others = new ArrayList<>(hdfs.cluster.getNodes(Role.DATANODE));
    others.removeAll(holders);
    Node source = holders.get(0);
    Node clone = others.get(0);
    List<LogReplica> replicas = findReplicas(source);
    hdfs.cluster.destroyNode(clone.name());
    copyDisk(source, clone.dataDirectory());
    hdfs.startNodes(List.of(source));
    awaitPublishedCounter(source);
    hdfs.killNodes(List.of(source));

    startAtAddress(clone, source);

    assertNoLossReported(replicas, "has moved here");
  }

  /** Another real path stands for another device: both change the disk's fingerprint. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/cloned-datanode-reports-loss.md",
      withExceptions = AssertionError.class)
  void reportsTheLossInARollbackOnAnotherDevice(@TempDir Path image) throws IOException {
    Node node = hdfs.findReplicaNodes(PATH).get(0);
    List<LogReplica> replicas = findReplicas(node);
    copyDisk(node, image);
    hdfs.startNodes(List.of(node));
    restoreDisk(node, image);
    Path volume = node.dataDirectory().resolve("blocks");
    Files.createSymbolicLink(volume, Files.move(volume, volume.resolveSibling("other-device")));

    hdfs.cluster.startNode(node.name());

    awaitLossOrRefusal(replicas, "has moved here");
    assertLossReported(replicas);
  }

  @Test
  void startsWithAFailedVolumeAndReportsNoLossOfItsReplicas() throws IOException {
    Node node = hdfs.findReplicaNodes(PATH).get(0);
    List<LogReplica> replicas = findReplicas(node);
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
    assertNoLossReported(replicas, "may be on a failed volume");
    assertThat(catchThrowable(replicas.get(1)::fenceReplica))
        .as("the response for the segment")
        .isInstanceOf(ReplicaUnreadableException.class);
  }

  /** The verdict knows of the DataNodes' disks only through this status. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/verdict-omits-failed-volume.md",
      withExceptions = AssertionError.class)
  void namesADataNodeWithAFailedVolumeInTheStatus() throws IOException {
    Node node = hdfs.findReplicaNodes(PATH).get(0);
    hdfs.killNodes(List.of(node));
    Path volume = node.dataDirectory().resolve("blocks");
    hdfs.cluster.startNode(
        node.name(),
        Map.of(
            "hdfs.dfs.datanode.data.dir",
            volume + "," + Files.createFile(volume.resolveSibling("failed")),
            "hdfs.dfs.datanode.failed.volumes.tolerated",
            "1"));
    checkState(hdfs.cluster.awaitListening(node.name(), TIMEOUT));
    AtomicReference<HdfsStatus> status = new AtomicReference<>();
    Polling.waitUntil(
        "the restarted DataNode is writable",
        TIMEOUT,
        () -> {
          status.set(hdfs.store.fetchStatus(/* logFileLength= */ 1024));
          return status.get().getWritableCount() == 4;
        });

    assertThat(status.get().toString()).contains(node.getEndpoint());
  }

  @Test
  void restoresTheReplicasOfADiskThatIsRemovedFromARunningNode() throws IOException {
    WritableFile file = hdfs.store.createLogFile("/closed", 1024, Set.of());
    file.write(new byte[512], 0, 512);
    file.close();
    List<Node> holders = new ArrayList<>(hdfs.findReplicaNodes("/closed"));
    holders.retainAll(hdfs.findReplicaNodes(PATH));
    Node node = holders.get(0);
    List<LogReplica> replicas = findReplicas(node);
    String blockName = hdfs.findBlockFile(node, "/closed").getFileName().toString();
    Path volume = node.dataDirectory().resolve("blocks");
    hdfs.killNodes(List.of(node));
    hdfs.cluster.startNode(
        node.name(),
        Map.of(
            "hdfs.dfs.datanode.data.dir",
            volume + "," + volume.resolveSibling("second"),
            "hdfs.dfs.datanode.failed.volumes.tolerated",
            "1"));
    assertThat(awaitIntactReplicas(node)).hasSize(2);

    Files.move(volume, volume.resolveSibling("unmounted"));
    Files.createDirectories(volume);

    Polling.waitUntil(
        "three replicas are on mounted disks", TIMEOUT, () -> countBlockFiles(blockName) == 3);
    assertNoLossReported(replicas.subList(0, 1), "may be on a failed volume");
    assertThatThrownBy(replicas.get(1)::fenceReplica).isNotInstanceOf(ReplicaLostException.class);
  }

  /** A test cannot mount, so it stores the location that a disk at that directory would have. */
  @Test
  void exitsWithoutItsOnlyDiskAndFormatsOnlyAMountedOne() throws IOException {
    Node node = hdfs.findReplicaNodes(PATH).get(0);
    List<LogReplica> replicas = findReplicas(node);
    Path volume = node.dataDirectory().resolve("blocks");
    String ipcAddress = node.host() + ":" + (node.port() + 2);
    DataNodeRegistry registry = hdfs.store.getRegistry();
    Polling.waitUntil(
        "the mount is published",
        TIMEOUT,
        () -> !registry.getMountLocation(ipcAddress, volume).isEmpty());
    String actualLocation = registry.getMountLocation(ipcAddress, volume);
    registry.storeMountLocation(ipcAddress, volume, volume.toRealPath() + "\0/");

    Files.move(volume, volume.resolveSibling("unmounted"));
    Polling.waitUntil("the DataNode exits", TIMEOUT, () -> !hdfs.cluster.isRunning(node.name()));
    hdfs.cluster.startNode(node.name());

    assertThatThrownBy(() -> hdfs.cluster.awaitListening(node.name(), TIMEOUT))
        .hasMessageContaining("its disk is not mounted");
    assertThat(volume.resolve("current/VERSION")).doesNotExist();
    Path marker = Files.createFile(Files.createDirectories(volume).resolve("accept-mount"));
    hdfs.startNodes(List.of(node));
    assertLossReported(replicas);
    Polling.waitUntil("the marker is deleted", TIMEOUT, () -> !Files.exists(marker));
    assertThat(registry.getMountLocation(ipcAddress, volume)).isEqualTo(actualLocation);
  }

  private long countBlockFiles(String name) throws IOException {
    long count = 0;
    for (Node node : hdfs.cluster.getNodes(Role.DATANODE)) {
      for (String volume : List.of("blocks", "second")) {
        File directory = node.dataDirectory().resolve(volume).toFile();
        count += countFiles(directory, name);
      }
    }
    return count;
  }

  /** Tolerates files that are renamed during the listing. */
  private static long countFiles(File file, String name) {
    File[] children = file.listFiles();
    return children == null
        ? (file.getName().equals(name) ? 1 : 0)
        : Arrays.stream(children).mapToLong(child -> countFiles(child, name)).sum();
  }

  /** The node stands for one that has returned from a partition, and still runs. */
  @Test
  void placesNoNewFileOnADeclaredNode() throws IOException {
    Node node = hdfs.findReplicaNodes(PATH).get(0);
    List<LogReplica> replicas = hdfs.store.listLogReplicas(PATH);
    WritableFile segment =
        hdfs.store.createProbeSegment(
            "/unpublished",
            1024,
            replicas.stream().map(LogReplica::getNodeName).collect(toImmutableSet()));
    segment.write(Chunks.addChecksums(new byte[512], 0), 0, 512);

    hdfs.store.getRegistry().declareLost(findReplicas(node).get(0).getIdentity().id());

    assertThatThrownBy(segment::sync).isInstanceOf(IOException.class);
    assertThat(hdfs.store.getRegistry().listLiveIdentities())
        .extracting(NodeIdentity::name)
        .doesNotContain(node.getEndpoint());
    for (int index = 0; index < 5; index++) {
      WritableFile file = hdfs.store.createLogFile("/log-" + index, 1024, Set.of());
      file.write(new byte[512], 0, 512);
      file.close();
      assertThat(file.getPipelineNodes()).doesNotContain(node.getEndpoint());
    }
    Polling.waitUntil("the DataNode exits", TIMEOUT, () -> !hdfs.cluster.isRunning(node.name()));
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
        WritableFile segment =
            store.createSegment(
                "/segment-" + index, 1024, LogOutputs.getQuorum(hdfs.settings), Set.of());
        assertThat(segment.getPipelineNodes()).doesNotContain(node.getEndpoint());
        segment.abort();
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
    awaitListening(addressOwner);
  }

  /** A DataNode that listens has repaired its disk, so its counter no longer restarts. */
  private static void awaitListening(Node addressOwner) throws IOException {
    Polling.waitUntil(
        "the DataNode listens",
        TIMEOUT,
        () -> Ports.isListening(HostAndPort.fromString(addressOwner.getEndpoint())));
  }

  /** Writes log files until one has a replica at the address of {@code node}. */
  private List<LogReplica> createReplicas(Node node) throws IOException {
    String path = "/between-rollbacks";
    Polling.waitUntil(
        "a log file has a replica at endpoint=" + node.getEndpoint(),
        TIMEOUT,
        () -> catchThrowable(() -> replaceLogFile(node, path)) == null);
    return findReplicas(node, path);
  }

  private void replaceLogFile(Node expectedNode, String path) throws IOException {
    // A new client has no cached report with a former identity.
    try (HdfsFileStore store = HdfsFileStore.connect(hdfs.settings)) {
      store.delete(path);
      store.delete(path + SEGMENT_SUFFIX);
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
    WritableFile segment =
        store.createProbeSegment(path + SEGMENT_SUFFIX, 1024, file.getPipelineNodes());
    segment.write(Chunks.addChecksums(new byte[512], 0), 0, 512);
    segment.sync();
    segment.abort();
    return file;
  }

  private List<LogReplica> findReplicas(Node node) throws IOException {
    return findReplicas(node, PATH);
  }

  private List<LogReplica> findReplicas(Node node, String path) throws IOException {
    List<LogReplica> replicas = new ArrayList<>();
    for (String suffix : List.of("", SEGMENT_SUFFIX)) {
      replicas.add(
          hdfs.store.listLogReplicas(path + suffix).stream()
              .filter(replica -> replica.getNodeName().equals(node.getEndpoint()))
              .findAny()
              .orElseThrow());
    }
    return replicas;
  }

  /**
   * Returns the replicas that the DataNode at the address of {@code addressOwner} holds. The
   * replicas of a replaced identity stay listed under the same address, in any order.
   */
  private List<LogReplica> awaitIntactReplicas(Node addressOwner) throws IOException {
    List<LogReplica> replicas = new ArrayList<>();
    for (String path : List.of(PATH, PATH + SEGMENT_SUFFIX)) {
      Polling.waitUntil(
          "logFile=" + path + " has an intact replica at endpoint=" + addressOwner.getEndpoint(),
          TIMEOUT,
          () ->
              hdfs.store.listLogReplicas(path).stream()
                  .filter(replica -> replica.getNodeName().equals(addressOwner.getEndpoint()))
                  .filter(replica -> catchThrowable(replica::fenceReplica) == null)
                  .findAny()
                  .map(replicas::add)
                  .isPresent());
    }
    return replicas;
  }

  private static void assertNoLossReported(List<LogReplica> replicas, String reason)
      throws IOException {
    awaitLossOrRefusal(replicas, reason);
    for (LogReplica replica : replicas) {
      assertThatThrownBy(replica::fenceReplica).isNotInstanceOf(ReplicaLostException.class);
    }
  }

  private static void awaitLossOrRefusal(List<LogReplica> replicas, String reason)
      throws IOException {
    for (LogReplica replica : replicas) {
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

  private static void assertLossReported(List<LogReplica> replicas) {
    for (LogReplica replica : replicas) {
      assertThatThrownBy(replica::fenceReplica).isInstanceOf(ReplicaLostException.class);
    }
  }
}
