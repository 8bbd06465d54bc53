package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.froe.cli.cluster.Node;
import io.froe.log.format.Chunks;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.PipelinedFile;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReplicaLostException;
import io.froe.runtime.process.Polling;
import io.froe.testing.chaos.SegmentReplicaFile;
import io.froe.testing.cluster.StalledDiskPlugin;
import io.froe.testing.cluster.TestClusters;
import io.froe.testing.filestore.HdfsFixture.CountingLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** A log whose current segment has a replica on each of four real DataNodes. */
@Tag("full")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LogServiceIT {
  private static HdfsFixture hdfs;

  private CountingLog log;
  private String path;
  private List<SegmentReplicaFile> files;
  private List<Node> nodes;

  @BeforeAll
  static void startHdfs(@TempDir Path directory) throws IOException {
    hdfs =
        new HdfsFixture(
            directory,
            4,
            /* isHighlyAvailable= */ false,
            Map.of("hdfs.dfs.datanode.plugins", StalledDiskPlugin.class.getName()));
  }

  @AfterAll
  static void stopHdfs() throws IOException {
    hdfs.close();
  }

  @BeforeEach
  void writeLog(TestInfo test) throws IOException {
    hdfs.startNodes(hdfs.cluster.getNodes());
    log = hdfs.startLog("/" + test.getTestMethod().orElseThrow().getName());
    Polling.waitUntil(
        "a segment has four replicas",
        TIMEOUT,
        () -> {
          assertThat(log.writer.roll()).succeedsWithin(TIMEOUT);
          log.writeRecords(10_000);
          path = log.getCurrentPath();
          return hdfs.store.listLogReplicas(path).size() == 4;
        });
    files = hdfs.findSegmentReplicas(path);
    nodes = files.stream().map(SegmentReplicaFile::node).toList();
  }

  @Test
  void fencesARunningWriterBesideTwoStalledDisks() throws IOException {
    List<Path> markerFiles =
        nodes.subList(0, 2).stream().map(StalledDiskPlugin::getMarkerFile).toList();
    CompletableFuture<Void> write;
    CompletableFuture<SealedLog> seal;
    try {
      Files.createFile(markerFiles.get(0));
      log.writeRecords(10);
      Files.createFile(markerFiles.get(1));
      write = log.submitRecords(10);
      seal = log.startSeal();
      Polling.waitUntil("the writer stops", TIMEOUT, write::isDone);
    } finally {
      for (Path file : markerFiles) {
        Files.deleteIfExists(file);
      }
    }

    assertThat(write).isCompletedExceptionally();
    log.assertRecovered(seal);
  }

  /** Small syncs run on the caller's and the network's thread, and large ones on a pool. */
  @Test
  void keepsTheOrderOfOverlappingSyncsWhileItsSegmentsLoseReplicas() throws IOException {
    CompletableFuture<Boolean> faults =
        Environment.submitTask(
            hdfs.environment.createExecutor("faults", 1),
            () -> {
              for (int index = 0; index < 20; index++) {
                String currentPath = log.getCurrentPath();
                for (LogReplica replica :
                    hdfs.store.listLogReplicas(currentPath).subList(0, 1 + index % 2)) {
                  replica.fenceReplica();
                }
                Polling.waitUntil(
                    "the writer leaves its segment",
                    TIMEOUT,
                    () -> !log.getCurrentPath().equals(currentPath));
              }
              return true;
            });
    Random random = new Random(1);
    while (!faults.isDone()) {
      for (int index = 0; index < 20; index++) {
        log.submitRecords(1 << random.nextInt(9));
        hdfs.environment.sleep(Duration.ofNanos(random.nextInt(1_000_000)));
      }
      log.writeRecords(1);
    }

    assertThat(faults).isCompleted();
    log.assertRecovered(log.startSeal());
  }

  @Test
  void waitsForAllReplicasBesideARolledBackAndATruncatedRebootedOne() throws IOException {
    rebootDataNodes();
    files.get(0).rollBackTo(1024);
    files.get(1).truncateTo(1024);
    hdfs.startNodes(nodes.subList(0, 3));

    CompletableFuture<SealedLog> seal = log.startSeal();
    hdfs.environment.sleep(Duration.ofSeconds(8));
    assertThat(seal).isNotDone();
    hdfs.startNodes(nodes);

    log.assertRecovered(seal);
  }

  @Test
  void sealsFromTwoRebootedReplicasOnceTheOtherNodesReturnEmpty() throws IOException {
    rebootDataNodes();
    hdfs.cluster.destroyNode(nodes.get(0).name());
    hdfs.cluster.destroyNode(nodes.get(1).name());
    hdfs.startNodes(nodes);

    log.assertRecovered(log.startSeal());
  }

  @Test
  void reportsTheLossOfARolledBackReplicaAndStillServesItsBytes() throws IOException {
    log.stopWriterTasks();
    LogReplica replica = findReplica(nodes.get(3));
    hdfs.killNodes(nodes.subList(3, 4));
    Files.writeString(
        nodes.get(3).dataDirectory().resolve("blocks/froe-disk-counter"),
        "counter=0\n",
        StandardOpenOption.APPEND);
    hdfs.startNodes(nodes);

    awaitFenceFailure(replica, failure -> failure instanceof ReplicaLostException);

    byte[] bytes = new byte[512];
    byte[] expected = new byte[512];
    replica.openReplica(512).readFully(0, bytes, 0, 512);
    findReplica(nodes.get(0)).openReplica(512).readFully(0, expected, 0, 512);
    assertThat(bytes).isEqualTo(expected);
  }

  @Test
  void deletesOnlyTheReplicasOfDeletedMarkers() throws IOException {
    assertThat(log.writer.roll()).succeedsWithin(TIMEOUT);
    log.stopWriterTasks();
    List<SegmentReplicaFile> keptFiles = hdfs.findSegmentReplicas(log.getCurrentPath());

    hdfs.store.delete(path);

    Polling.waitUntil(
        "the replicas are deleted",
        TIMEOUT,
        () -> files.stream().noneMatch(file -> Files.exists(file.path())));
    assertThat(keptFiles).isNotEmpty().allMatch(file -> Files.exists(file.path()));
  }

  @Test
  void publishesANewSegmentWithoutOneOfTheNodesOfItsMarker() throws IOException {
    log.stopWriterTasks();
    AtomicReference<PipelinedFile> segment = new AtomicReference<>();
    Polling.waitUntil(
        "a new segment has four nodes",
        TIMEOUT,
        () -> {
          Optional.ofNullable(segment.get()).ifPresent(PipelinedFile::abort);
          hdfs.store.delete("/segment");
          segment.set(hdfs.store.createSegment("/segment", 1024, new Quorum(3, 4), Set.of()));
          return segment.get().getPipelineNodes().size() == 4;
        });
    String firstEndpoint = segment.get().getPipelineNodes().iterator().next();
    Node firstNode =
        nodes.stream()
            .filter(node -> node.getEndpoint().equals(firstEndpoint))
            .findAny()
            .orElseThrow();
    Path stallFile = Files.createFile(StalledDiskPlugin.getMarkerFile(firstNode));

    try {
      segment.get().write(Chunks.addChecksums(new byte[512], 0), 0, 512);
      segment.get().sync();
    } finally {
      segment.get().abort();
      Files.delete(stallFile);
    }

    assertThat(hdfs.store.listLogReplicas("/segment"))
        .hasSize(3)
        .extracting(LogReplica::getNodeName)
        .doesNotContain(firstEndpoint);
  }

  @Test
  void countsNoReplicaOfARetiringNode() throws IOException {
    log.stopWriterTasks();
    String directory = path.substring(0, path.lastIndexOf('/'));
    assertThat(hdfs.countReplicas(directory)).containsEntry(path, 3);

    try {
      TestClusters.setExcludedNodes(hdfs.cluster, nodes.subList(0, 1));
      assertThat(hdfs.countReplicas(directory)).containsEntry(path, 2);
    } finally {
      TestClusters.setExcludedNodes(hdfs.cluster, List.of());
    }
    assertThat(hdfs.countReplicas(directory)).containsEntry(path, 3);
  }

  /** Runs last, because a node that has moved never again reports the loss of another's replica. */
  @Test
  @Order(Integer.MAX_VALUE)
  void findsAMovedNodeWhichReportsNoLossForTheFormerOwnerOfItsAddress() throws IOException {
    log.stopWriterTasks();
    LogReplica absentReplica = findReplica(nodes.get(0));
    hdfs.killNodes(nodes.subList(0, 3));
    files.get(2).truncateTo(0);
    hdfs.startNodes(nodes.subList(2, 3));

    hdfs.cluster.startNode(
        nodes.get(1).name(), Map.of("node.port", Integer.toString(nodes.get(0).port())));

    awaitFenceFailure(absentReplica, failure -> String.valueOf(failure).contains("has moved here"));
    Polling.waitUntil(
        "no replica is listed at the former address",
        TIMEOUT,
        () -> catchThrowable(() -> findReplica(nodes.get(1))) != null);
    log.assertRecovered(log.startSeal());
  }

  private void rebootDataNodes() throws IOException {
    log.stopWriterTasks();
    hdfs.killNodesSimultaneously(nodes);
    FileUtils.deleteDirectory(hdfs.cluster.getSyncedLengthDirectory().toFile());
  }

  private LogReplica findReplica(Node node) throws IOException {
    return hdfs.store.listLogReplicas(path).stream()
        .filter(replica -> replica.getNodeName().equals(node.getEndpoint()))
        .findAny()
        .orElseThrow();
  }

  private static void awaitFenceFailure(LogReplica replica, Predicate<Throwable> isExpected)
      throws IOException {
    Polling.waitUntil(
        "the DataNode responds",
        TIMEOUT,
        () -> isExpected.test(catchThrowable(replica::fenceReplica)));
  }
}
