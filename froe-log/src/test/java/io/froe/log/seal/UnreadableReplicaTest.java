package io.froe.log.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.log.format.Chunks;
import io.froe.protocol.LogExtent;
import io.froe.protocol.SealedLog;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All DataNodes return from a power loss, and some of a segment's four have a disk fault. */
final class UnreadableReplicaTest {
  @Test
  void sealsBesideAnEmptyDisk() throws IOException {
    assertSealsAfterPowerLoss(StorageNode::destroyDisk);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/failed-volume-blocks-seal.md",
      withExceptions = AssertionError.class)
  void sealsBesideAnUnreadableDisk() throws IOException {
    assertSealsAfterPowerLoss(node -> node.getSegmentDisk().failExistingFileReads());
  }

  @Test
  void waitsForARepairIfOnlyOneReplicaIsReadable() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      CompletableFuture<SealedLog> seal =
          startSealAfterPowerLoss(log, 3, node -> node.getSegmentDisk().failExistingFileReads());

      assertThat(seal).isNotDone();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void sealsOnceTheUnreadableNodesAreDeclaredLost(int unreadableCount) throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      List<StorageNode> unreadableNodes = new ArrayList<>();
      CompletableFuture<SealedLog> seal =
          startSealAfterPowerLoss(
              log,
              unreadableCount,
              node -> {
                node.getSegmentDisk().failExistingFileReads();
                unreadableNodes.add(node);
              });
      assertThat(seal).isNotDone();

      unreadableNodes.forEach(StorageNode::kill);
      unreadableNodes.forEach(StorageNode::declareLost);
      log.simulation.runUntil(seal::isDone, Duration.ofSeconds(60));

      log.assertRecovered(log.simulation.await(seal));
    }
  }

  /** Each readable replica is an old image or has lagged, and shows no damage. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsWritesThatOnlyUnreadableReplicasHold(int unreadableCount) throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      log.startWriter();
      log.writeRecords(50, 100);
      List<StorageNode> nodes = log.getCurrentFileNodes();
      List<StorageNode> unreadableNodes = nodes.subList(0, unreadableCount);
      log.writerProcess.crash();
      for (int index = unreadableCount; index < nodes.size(); index++) {
        log.hdfs.truncateReplica(LogFixture.getPath(1), index, 2 * Chunks.LENGTH);
      }
      log.hdfs.getNodes().forEach(StorageNode::cutPower);
      unreadableNodes.forEach(node -> node.getSegmentDisk().failExistingFileReads());
      log.hdfs.getNodes().forEach(StorageNode::restart);
      CompletableFuture<SealedLog> seal = log.startSeal(1);
      log.simulation.runFor(Duration.ofSeconds(60));

      for (StorageNode node : unreadableNodes) {
        node.kill();
        node.getSegmentDisk().restoreFileReads();
        node.restart();
      }
      log.simulation.runUntil(seal::isDone, Duration.ofSeconds(60));

      log.assertRecovered(log.simulation.await(seal));
    }
  }

  /** The verdict shortens the message, and the responses at its end can be cut off. */
  @Test
  void namesTheUnreadableNodeBeforeTheResponses() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      List<String> names = new ArrayList<>();
      var unused =
          startSealAfterPowerLoss(
              log,
              1,
              node -> {
                node.getSegmentDisk().failExistingFileReads();
                names.add(node.toString());
              });
      CompletableFuture<IOException> failure = new CompletableFuture<>();
      SealListener listener =
          new SealListener() {
            @Override
            public void acceptExtent(LogExtent extent) {}

            @Override
            public void reportUnreadableFile(IOException cause) {
              failure.complete(cause);
            }
          };
      SimulatedProcess process = log.simulation.createProcess("second-sealer");
      LogSealer sealer = new LogSealer(process, log.hdfs.connect(process), log.settings);
      unused =
          process.startTask(() -> sealer.sealRenamed(LogFixture.SEALED_DIRECTORY, 1, listener));

      assertThat(log.simulation.await(failure).getMessage())
          .containsSubsequence("failed volume or read errors: " + names.get(0), "The responses");
    }
  }

  @Test
  void endsAWaitingSealAtItsCancellation() throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      assertThat(
              startSealAfterPowerLoss(
                  log, 3, node -> node.getSegmentDisk().failExistingFileReads()))
          .isNotDone();
      AtomicBoolean isCancelled = new AtomicBoolean();
      SealListener listener =
          new SealListener() {
            @Override
            public void acceptExtent(LogExtent extent) {}

            @Override
            public boolean isCancelled() {
              return isCancelled.get();
            }
          };
      SimulatedProcess process = log.simulation.createProcess("cancelled-sealer");
      LogSealer sealer = new LogSealer(process, log.hdfs.connect(process), log.settings);
      CompletableFuture<SealedLog> seal =
          process.startTask(() -> sealer.sealRenamed(LogFixture.SEALED_DIRECTORY, 1, listener));
      log.simulation.runFor(Duration.ofSeconds(20));
      assertThat(seal).isNotDone();

      isCancelled.set(true);
      log.simulation.runFor(Duration.ofSeconds(10));

      assertThat(seal).isCompletedExceptionally();
    }
  }

  /** Returns the seal after it has run for a minute. */
  private static CompletableFuture<SealedLog> startSealAfterPowerLoss(
      LogFixture log, int damagedCount, Consumer<StorageNode> diskFault) throws IOException {
    log.startWriter();
    log.writeRecords(50, 100);
    List<StorageNode> damagedNodes = log.getCurrentFileNodes().subList(0, damagedCount);
    log.writerProcess.crash();
    log.hdfs.getNodes().forEach(StorageNode::cutPower);
    damagedNodes.forEach(diskFault);
    log.hdfs.getNodes().forEach(StorageNode::restart);

    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runFor(Duration.ofSeconds(60));
    return seal;
  }

  private static void assertSealsAfterPowerLoss(Consumer<StorageNode> diskFault)
      throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      CompletableFuture<SealedLog> seal = startSealAfterPowerLoss(log, 1, diskFault);

      assertThat(seal).as("the seal with three intact replicas").isDone();
      log.assertRecovered(log.simulation.await(seal));
    }
  }
}
