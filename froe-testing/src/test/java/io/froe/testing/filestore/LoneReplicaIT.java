package io.froe.testing.filestore;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.cli.cluster.Node;
import io.froe.hdfs.config.HdfsDaemonSettings;
import io.froe.hdfs.datanode.LengthRecordFile;
import io.froe.hdfs.datanode.LengthRecordFile.LengthRecord;
import io.froe.protocol.SealedLog;
import io.froe.runtime.process.Polling;
import io.froe.testing.filestore.HdfsFixture.CountingLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The seal of a log file while only some of its replicas answer. */
@Tag("full")
class LoneReplicaIT {
  private HdfsFixture hdfs;
  private CountingLog log;
  private String path;
  private List<Node> nodes;
  private long oldLength;

  @BeforeEach
  void writeLog(@TempDir Path directory) throws IOException {
    hdfs = new HdfsFixture(directory, 4, /* isHighlyAvailable= */ false);
    log = hdfs.startLog("/log");
    log.writeRecords(100);
    path = log.getCurrentPath();
    nodes = hdfs.findReplicaNodes(path);
    oldLength = Files.size(hdfs.findBlockFile(nodes.get(0), path));
    log.writeRecords(10_000);
    log.stopWriterTasks();
  }

  @AfterEach
  void stopHdfs() throws IOException {
    hdfs.close();
  }

  @Test
  void waitsForTheIntactReplicaWhileTwoTruncatedOnesAnswer() throws IOException {
    hdfs.killNodes(nodes);
    truncateReplica(nodes.get(0));
    truncateReplica(nodes.get(1));
    hdfs.startNodes(nodes.subList(0, 2));

    CompletableFuture<SealedLog> seal = log.startSeal();
    hdfs.environment.sleep(Duration.ofSeconds(10));
    assertThat(seal).isNotDone();
    hdfs.startNodes(nodes);
    log.assertRecovered(seal);
  }

  @Test
  void waitsForTheIntactReplicasWhileARunningCorruptOneAnswers() throws IOException {
    hdfs.killNodes(nodes.subList(1, 3));
    try (FileChannel block = FileChannel.open(hdfs.findBlockFile(nodes.get(0), path), WRITE)) {
      block.write(ByteBuffer.allocate(100), oldLength);
    }

    CompletableFuture<SealedLog> seal = log.startSeal();
    hdfs.environment.sleep(Duration.ofSeconds(10));
    assertThat(seal).isNotDone();
    hdfs.startNodes(nodes);
    log.assertRecovered(seal);
  }

  @Test
  void waitsForTheIntactReplicaBesideTwoRolledBackRebootedOnes() throws IOException {
    rebootDataNodes();
    for (Node node : nodes.subList(0, 2)) {
      truncateReplica(node);
      hdfs.getRecordFile(node, path)
          .overwriteRecord(new LengthRecord(oldLength, /* isFinal= */ false));
    }
    hdfs.startNodes(nodes.subList(0, 2));

    CompletableFuture<SealedLog> seal = log.startSeal();
    hdfs.environment.sleep(Duration.ofSeconds(10));
    assertThat(seal).isNotDone();
    hdfs.startNodes(nodes);
    log.assertRecovered(seal);
  }

  @Test
  void sealsFromOneRestartedReplicaThatHasItsSyncedLength() throws IOException {
    hdfs.killNodesSimultaneously(nodes);
    hdfs.cluster.destroyNode(nodes.get(1).name());
    hdfs.cluster.destroyNode(nodes.get(2).name());
    hdfs.startNodes(nodes.subList(0, 2));

    log.assertRecovered(log.startSeal());
  }

  @Test
  void sealsFromOneRebootedReplicaWhosePipelineHadEnded() throws IOException {
    hdfs.killNodesSimultaneously(nodes.subList(0, 2));
    LengthRecordFile recordFile = hdfs.getRecordFile(nodes.get(2), path);
    Polling.waitUntil(
        "the record is final",
        HdfsFixture.TIMEOUT,
        () -> recordFile.findRecord().filter(LengthRecord::isFinal).isPresent());
    rebootDataNodes();
    hdfs.cluster.destroyNode(nodes.get(1).name());
    hdfs.startNodes(nodes.subList(1, 3));

    log.assertRecovered(log.startSeal());
  }

  @Test
  void sealsFromOneRebootedReplicaThatTheOperatorTrusts() throws IOException {
    rebootDataNodes();
    hdfs.cluster.destroyNode(nodes.get(1).name());
    hdfs.cluster.destroyNode(nodes.get(2).name());
    hdfs.cluster.startNode(
        nodes.get(0).name(), Map.of(HdfsDaemonSettings.TRUST_UNVERIFIED_REPLICAS.key(), "true"));
    hdfs.startNodes(nodes.subList(0, 2));

    log.assertRecovered(log.startSeal());
  }

  @Test
  void sealsFromOneRebootedReplicaOnceTheOtherNodesReturnEmpty() throws IOException {
    hdfs.killNodesSimultaneously(hdfs.cluster.getNodes());
    rebootDataNodes();
    hdfs.cluster.destroyNode(nodes.get(1).name());
    hdfs.cluster.destroyNode(nodes.get(2).name());
    hdfs.startNodes(hdfs.cluster.getNodes());

    log.assertRecovered(log.startSeal());
  }

  @Test
  void keepsTheReplicasOfStoppedNodesThroughLeaseRecoveryRequests() throws IOException {
    hdfs.killNodes(nodes.subList(2, 3));

    assertFileStaysOpen();
    hdfs.cluster.destroyNode(nodes.get(0).name());
    hdfs.cluster.destroyNode(nodes.get(1).name());
    hdfs.startNodes(nodes);
    log.assertRecovered(log.startSeal());
  }

  private void rebootDataNodes() throws IOException {
    hdfs.killNodesSimultaneously(nodes);
    try (Stream<Path> files = Files.walk(hdfs.cluster.getSyncedLengthDirectory())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.delete(file);
      }
    }
  }

  private void truncateReplica(Node node) throws IOException {
    try (FileChannel block = FileChannel.open(hdfs.findBlockFile(node, path), WRITE)) {
      block.truncate(oldLength);
    }
  }

  private void assertFileStaysOpen() throws IOException {
    for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
      hdfs.forceLeaseRecovery(path);
      hdfs.environment.sleep(Duration.ofSeconds(3));
      assertThat(hdfs.store.isFileClosed(path)).isFalse();
    }
  }
}
