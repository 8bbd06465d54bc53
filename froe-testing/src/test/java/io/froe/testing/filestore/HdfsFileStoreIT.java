package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.log.copy.PrefixCopier;
import io.froe.protocol.LogExtent;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaCount;
import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.process.Polling;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The file store contract, and the log under DataNode faults, on a real HDFS of four DataNodes. */
class HdfsFileStoreIT extends FileStoreContract {
  private static HdfsFixture hdfs;

  @BeforeAll
  static void startHdfs(@TempDir Path directory) throws IOException {
    hdfs = new HdfsFixture(directory, 4, /* isHighlyAvailable= */ false);
  }

  @AfterAll
  static void stopHdfs() throws IOException {
    hdfs.close();
  }

  @AfterEach
  void startStoppedNodes() throws IOException {
    hdfs.startNodes(hdfs.cluster.getNodes());
  }

  @Override
  FileStore getStore() {
    return hdfs.store;
  }

  @Override
  Environment getEnvironment() {
    return hdfs.environment;
  }

  @Test
  void readsAcrossTheBlocksOfADataFile() throws IOException {
    byte[] megabyte = createBytes(1 << 20);
    for (int megabyteCount : new int[] {64, 66}) {
      WritableFile output = hdfs.store.createDataFile("/blocks");
      for (int index = 0; index < megabyteCount; index++) {
        output.write(megabyte, 0, megabyte.length);
      }
      output.close();
      try (ReadableFile file = hdfs.store.openFile("/blocks")) {
        byte[] actual = new byte[3 << 20];
        file.readFully(file.getLength() - actual.length, actual, 0, actual.length);
        assertThat(actual).startsWith(megabyte).endsWith(megabyte);
      }
      hdfs.store.delete("/blocks");
    }
  }

  /** With one connection attempt of 2 s for each call, the last would return after 128 s. */
  @Test
  void failsOverConcurrentCallsFromASilentNameNodeTogether() throws IOException {
    int callCount = 64;
    try (SilentListener silent = new SilentListener();
        HdfsFileStore store =
            HdfsFileStore.connect(
                Settings.createFrom(
                    Map.of(
                        HdfsSettings.NAMENODES.key(),
                        silent.getEndpoint() + "," + hdfs.settings.get(HdfsSettings.NAMENODES),
                        "hdfs.dfs.client.failover.random.order",
                        "false")))) {
      Executor executor = hdfs.environment.createExecutor("calls", callCount);
      CompletableFuture<?>[] calls =
          IntStream.range(0, callCount)
              .mapToObj(index -> Environment.submitTask(executor, () -> store.exists("/" + index)))
              .toArray(CompletableFuture<?>[]::new);

      assertThat(CompletableFuture.allOf(calls)).succeedsWithin(Duration.ofSeconds(15));
    }
  }

  @Test
  @Tag("full")
  void findsARestartedDataNodeResponsive() throws IOException {
    hdfs.store.createDirectories("/restarted");
    writeDataFile("/restarted/file");
    List<Node> nodes = hdfs.findReplicaNodes("/restarted/file").subList(0, 1);
    hdfs.killNodes(nodes);
    hdfs.startNodes(nodes);
    // A client with another timeout has its own connection, and loads the node's code.
    Settings settings =
        Settings.createFrom(
            Map.of(
                HdfsSettings.NAMENODES.key(),
                hdfs.settings.get(HdfsSettings.NAMENODES),
                "hdfs.dfs.client.socket-timeout",
                "3000"));
    try (HdfsFileStore otherStore = HdfsFileStore.connect(settings)) {
      List<ReplicaCount> counts = new ArrayList<>();
      Polling.waitUntil(
          "the replicas respond",
          TIMEOUT,
          () -> {
            otherStore.countReplicas("/restarted", counts::add);
            return counts.stream().anyMatch(ReplicaCount::isSufficient);
          });
    }

    assertThat(hdfs.countReplicas("/restarted")).containsEntry("/restarted/file", 3);
  }

  @Test
  void readsTheOnlyIntactReplica() throws IOException {
    byte[] bytes = writeDataFile("/two-corrupt");
    for (Node node : hdfs.findReplicaNodes("/two-corrupt").subList(0, 2)) {
      corruptReplica(node, "/two-corrupt");
    }

    for (int readCount = 0; readCount < 10; readCount++) {
      assertThat(readFile("/two-corrupt")).isEqualTo(bytes);
    }
  }

  @Test
  void reportsNoLongestLengthWhileTheNameNodeListsOneReplica() throws IOException {
    writeDataFile("/unlisted");
    hdfs.setReplicaCount("/unlisted", 1);
    Polling.waitUntil(
        "one replica is listed",
        TIMEOUT,
        () -> hdfs.store.getReplicaHosts("/unlisted").size() == 1);

    try (ReadableFile file = hdfs.store.openFile("/unlisted")) {
      assertThatThrownBy(file::findLongestReplicaLength).hasMessageContaining("no known length");
    }
  }

  @Test
  void replacesACorruptReplicaThatAReadFinds() throws IOException {
    byte[] bytes = writeDataFile("/corrupt");
    corruptReplica(hdfs.findReplicaNodes("/corrupt").get(0), "/corrupt");

    Polling.waitUntil(
        "each replica is intact",
        TIMEOUT,
        () -> {
          assertThat(readFile("/corrupt")).isEqualTo(bytes);
          return isEachReplicaReadable("/corrupt");
        });
  }

  @Test
  void readsLocalReplicaWithoutHdfsChecksumsUntilDamageIsReported() throws IOException {
    byte[] bytes = writeDataFile("/local");
    byte[] actual = new byte[bytes.length];
    for (Node node : hdfs.findReplicaNodes("/local")) {
      corruptReplica(node, "/local");
    }

    try (ReadableFile file = hdfs.store.openSelfCheckedFile("/local")) {
      Polling.waitUntil(
          "a read is local, which shows in its success",
          TIMEOUT,
          () -> catchThrowable(() -> file.readFully(0, actual, 0, actual.length)) == null);
      assertThat(IntStream.range(0, bytes.length).filter(i -> bytes[i] != actual[i]).count())
          .isBetween(1L, 100L);
      assertThatThrownBy(() -> file.readFullyFromReplica(0, 0, actual, 0, actual.length))
          .isInstanceOf(IOException.class);
      assertThatThrownBy(() -> file.readFully(0, actual, 0, actual.length))
          .hasMessageContaining("no replica");
    }
    hdfs.store.delete("/local");
  }

  @Test
  void writesAndReadsWhileADataNodeIsPaused() throws IOException {
    byte[] bytes = writeDataFile("/paused-data");
    LogPair logs = new LogPair(hdfs, "/paused", hdfs.settings);
    Node node = logs.nodes.get(0);
    hdfs.cluster.pauseNode(node.name());
    try {
      logs.writeRecords(100);
      writeDataFile("/paused-new-data");
      assertThat(hdfs.findReplicaNodes("/paused-new-data")).doesNotContain(node);
      for (int readCount = 0; readCount < 10; readCount++) {
        assertThat(readFile("/paused-data")).isEqualTo(bytes);
      }
      logs.stopWriterTasks();
      logs.assertRecovered(logs.startSeals());
    } finally {
      hdfs.cluster.resumeNode(node.name());
    }
  }

  @Test
  void failsADataFileWhoseDataNodeIsPaused() throws IOException {
    WritableFile file = hdfs.store.createDataFile("/abandoned");
    file.write(new byte[512], 0, 512);
    file.sync();
    Node node = hdfs.findReplicaNodes("/abandoned").get(0);
    hdfs.cluster.pauseNode(node.name());
    try {
      assertThatThrownBy(file::close).isInstanceOf(IOException.class);
      assertThatThrownBy(file::sync).hasMessageContaining("has failed");
    } finally {
      hdfs.cluster.resumeNode(node.name());
    }
  }

  @Test
  void acknowledgesNothingWithTwoDataNodes() throws IOException {
    LogPair logs = new LogPair(hdfs, "/two-nodes");
    List<Node> killedNodes = logs.nodes.subList(0, 2);
    WritableFile unwrittenFile = hdfs.store.createLogFile("/two-nodes/unwritten", 512, Set.of());
    hdfs.killNodes(killedNodes);
    // HDFS would build a pipeline of the two remaining nodes, and report its sync as successful.
    unwrittenFile.write(new byte[512], 0, 512);
    assertThatThrownBy(unwrittenFile::sync).hasMessageContaining("pipelineLength=2");
    assertThat(hdfs.store.listLogReplicas("/two-nodes/unwritten")).isEmpty();
    List<CompletableFuture<Void>> writes = logs.submitRecords(100);
    hdfs.environment.sleep(Duration.ofSeconds(2));

    assertThat(writes).noneMatch(CompletableFuture::isDone);
    assertThatThrownBy(() -> hdfs.store.createDataFile("/two-nodes/data"))
        .hasMessageContaining("three DataNodes are required");
    hdfs.startNodes(killedNodes);
    writes.forEach(write -> assertThat(write).succeedsWithin(TIMEOUT));
    logs.stopWriterTasks();
    logs.assertRecovered(logs.startSeals());
  }

  @Test
  void fencesAWriterThatKeepsSyncing() throws IOException {
    LogPair logs = new LogPair(hdfs, "/zombie");
    List<CompletableFuture<SealedLog>> seals = logs.startSeals();
    while (!seals.stream().allMatch(CompletableFuture::isDone)) {
      logs.submitRecords(100);
      hdfs.environment.sleep(Duration.ofMillis(1));
    }

    logs.submitRecords(1).forEach(write -> assertThat(write).failsWithin(TIMEOUT));
    logs.assertRecovered(seals);
    awaitThreeReplicas(seals);
  }

  @Test
  @Tag("full")
  void keepsAcknowledgedRecordsWhenADataNodeReturnsWithAnOldDisk(@TempDir Path image)
      throws IOException {
    LogPair logs = new LogPair(hdfs, "/rollback");
    List<Node> nodes = logs.nodes;
    Path blocks = nodes.get(0).dataDirectory().resolve("blocks");
    copyDirectory(blocks, image.resolve("blocks"));
    logs.writeRecords(100);
    logs.stopWriterTasks();
    String counter = Files.readString(blocks.resolve("froe-disk-counter"));
    for (int tickCount = 0; tickCount < 2; tickCount++) {
      String oldCounter = counter;
      Polling.waitUntil(
          "the counter advances",
          TIMEOUT,
          () -> !Files.readString(blocks.resolve("froe-disk-counter")).equals(oldCounter));
      counter = Files.readString(blocks.resolve("froe-disk-counter"));
    }
    hdfs.killNodes(nodes);
    MoreFiles.deleteRecursively(blocks, RecursiveDeleteOption.ALLOW_INSECURE);
    Files.move(image.resolve("blocks"), blocks);
    hdfs.startNodes(nodes);

    logs.assertRecovered(logs.startSeals());
    assertThat(hdfs.cluster.getLogFile(nodes.get(0).name())).content().contains("rolled back");
  }

  @Test
  void keepsAcknowledgedRecordsWhenRestartedReplicasAreShortOrCorrupt() throws IOException {
    LogPair logs = new LogPair(hdfs, "/short");
    List<Node> nodes = logs.nodes;
    logs.writeRecords(10_000);
    logs.stopWriterTasks();
    hdfs.killNodes(nodes);
    logs.truncateReplicas(nodes.get(0));
    for (DiskReplica replica : logs.getReplicas(nodes.get(1))) {
      replica.corruptAt(5000);
    }
    hdfs.startNodes(nodes.subList(0, 1));
    for (String path : logs.paths) {
      hdfs.forceLeaseRecovery(path);
    }
    hdfs.environment.sleep(Duration.ofSeconds(1));
    for (String path : logs.paths) {
      assertThat(hdfs.store.isFileClosed(path)).isFalse();
    }
    hdfs.startNodes(nodes);

    logs.assertRecovered(logs.startSeals());
  }

  @Test
  @Tag("full")
  void postponesTheSealWhileOnlyAnEmptiedDataNodeAnswers() throws IOException {
    LogPair logs = new LogPair(hdfs, "/emptied");
    logs.stopWriterTasks();
    List<Node> nodes = logs.nodes;
    hdfs.killNodes(nodes);
    for (DiskReplica replica : logs.getReplicas(nodes.get(0))) {
      MoreFiles.deleteDirectoryContents(
          replica.getPath().getParent(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    hdfs.startNodes(nodes.subList(0, 1));

    for (String path : logs.paths) {
      hdfs.forceLeaseRecovery(path);
    }
    List<CompletableFuture<SealedLog>> seals = logs.startSeals();
    hdfs.environment.sleep(Duration.ofSeconds(3));
    assertThat(seals).noneMatch(CompletableFuture::isDone);
    hdfs.startNodes(nodes);
    logs.assertRecovered(seals);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void sealsFromOneReplicaAndRestoresThree(boolean hasClosedFile) throws IOException {
    LogPair logs = new LogPair(hdfs, "/one-replica-" + hasClosedFile);
    logs.writeRecords(10_000);
    if (hasClosedFile) {
      logs.rollFiles();
    }
    logs.writeRecords(100);
    logs.stopWriterTasks();
    List<Node> nodes = logs.nodes;
    for (Node node : nodes.subList(0, 2)) {
      hdfs.cluster.destroyNode(node.name());
    }
    hdfs.startNodes(nodes);
    List<CompletableFuture<SealedLog>> seals = logs.startSeals();

    logs.assertRecovered(seals);
    awaitThreeReplicas(seals);
  }

  @Test
  @Tag("full")
  void keepsWritingThroughANameNodeRestart() throws IOException {
    LogPair logs = new LogPair(hdfs, "/restart");
    List<Node> nameNodes = hdfs.cluster.getNodes(Role.NAMENODE);
    hdfs.killNodes(nameNodes);
    logs.writeRecords(100);
    CompletableFuture<Boolean> call =
        Environment.submitTask(
            hdfs.environment.createExecutor("call", 1), () -> hdfs.store.exists("/restart"));
    hdfs.startNodes(nameNodes);

    assertThat(call).succeedsWithin(TIMEOUT).isEqualTo(true);
    logs.rollFiles();
    logs.writeRecords(100);
    logs.stopWriterTasks();
    logs.assertRecovered(logs.startSeals());
  }

  /**
   * Copies each closed segment that lacks replicas, as the coordinator does. A writer closes its
   * segment whenever it drops a lagging replica.
   */
  private static void awaitThreeReplicas(List<CompletableFuture<SealedLog>> seals)
      throws IOException {
    PrefixCopier copier = new PrefixCopier(hdfs.environment, hdfs.store);
    for (LogExtent extent :
        seals.stream().flatMap(seal -> seal.join().getExtentsList().stream()).toList()) {
      String path = extent.getPath();
      Polling.waitUntil(
          "file=" + path + " has three replicas",
          TIMEOUT,
          () -> {
            if (!hdfs.store.exists(path)) {
              return false;
            }
            if (isEachReplicaReadable(path)) {
              return true;
            }
            assertThat(copier.replaceSegment(path, () -> true).handle((unused, failure) -> true))
                .succeedsWithin(TIMEOUT);
            return false;
          });
      assertThat(hdfs.store.isFileClosed(path)).isTrue();
    }
  }

  private static void corruptReplica(Node node, String path) throws IOException {
    try (FileChannel block = FileChannel.open(hdfs.findBlockFile(node, path), WRITE)) {
      block.write(ByteBuffer.allocate(100), 5000);
    }
  }

  private static void copyDirectory(Path source, Path destination) throws IOException {
    // The running DataNode replaces its counter file, which can fail one attempt.
    Polling.waitUntil(
        "the directory is copied",
        TIMEOUT,
        () -> {
          try {
            FileUtils.copyDirectory(source.toFile(), destination.toFile());
            return true;
          } catch (IOException | IllegalArgumentException e) {
            return false;
          }
        });
  }

  private static byte[] writeDataFile(String path) throws IOException {
    byte[] bytes = createBytes(100_000);
    WritableFile file = hdfs.store.createDataFile(path);
    file.write(bytes, 0, bytes.length);
    file.close();
    Polling.waitUntil(
        "three replicas are reported", TIMEOUT, () -> hdfs.store.getReplicaHosts(path).size() == 3);
    return bytes;
  }

  private static byte[] readFile(String path) throws IOException {
    try (ReadableFile file = hdfs.store.openFile(path)) {
      byte[] bytes = new byte[(int) file.getLength()];
      file.readFully(0, bytes, 0, bytes.length);
      return bytes;
    }
  }

  private static boolean isEachReplicaReadable(String path) throws IOException {
    try (ReadableFile file = hdfs.store.openFile(path)) {
      byte[] bytes = new byte[(int) file.getLength()];
      for (int replicaIndex = 0; replicaIndex < FileStore.REPLICA_COUNT; replicaIndex++) {
        try {
          file.readFullyFromReplica(replicaIndex, 0, bytes, 0, bytes.length);
        } catch (IOException e) {
          return false;
        }
      }
      return true;
    }
  }
}
