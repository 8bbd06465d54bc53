package io.froe.log.segment;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.log.LogSettings;
import io.froe.protocol.SealedLog;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** I11: all nodes stop while some lag, and then any two replicas of the last file are damaged. */
@Tag("full")
@ParameterizedClass
@MethodSource("io.froe.log.LogKind#listTestedKinds")
class RandomDamageTest {
  private final LogKind kind;

  RandomDamageTest(LogKind kind) {
    this.kind = kind;
  }

  @ParameterizedTest
  @MethodSource("io.froe.log.RandomFaultLogTest#createSeeds")
  void recoversEveryAcknowledgedRecord(long seed) throws IOException {
    try (LogFixture log = new LogFixture(kind, seed, 4 + (int) (seed % 3))) {
      SplittableRandom random = log.simulation.getRandom();
      writeToUnequalDisks(log);
      log.writerProcess.crash();
      double rebootProbability = random.nextInt(3) / 2.0;
      for (StorageNode node : log.hdfs.getNodes()) {
        if (random.nextDouble() < rebootProbability) {
          node.cutPower();
        } else {
          node.kill();
        }
        node.setDiskDelay(Duration.ZERO);
        log.simulation.schedule(ofMillis(random.nextInt(4000)), node::restart);
      }

      damageTwoReplicas(log);

      CompletableFuture<SealedLog> seal = log.startSeal(1);
      log.simulation.runFor(ofSeconds(5));
      // An attempt may fail while only the damaged replicas respond.
      log.assertRecovered(
          seal.isCompletedExceptionally() ? log.sealLog() : log.simulation.await(seal));
    }
  }

  private static void writeToUnequalDisks(LogFixture log) throws IOException {
    SplittableRandom random = log.simulation.getRandom();
    log.setValue(LogSettings.FILE_SIZE, log.simulation.drawLogUniform(5000, 500_000) + "B");
    log.startWriter();
    log.writeRecords(3, 100);
    for (StorageNode node : log.hdfs.getNodes()) {
      node.setDiskDelay(ofMillis(log.simulation.drawLogUniform(1, 200) - 1));
    }
    for (int step = random.nextInt(60); step >= 0; step--) {
      log.submitRecords(random.nextInt(1, 5), (int) log.simulation.drawLogUniform(1, 20_000));
      log.simulation.runFor(ofMillis(log.simulation.drawLogUniform(1, 60)));
    }
  }

  private static void damageTwoReplicas(LogFixture log) throws IOException {
    SplittableRandom random = log.simulation.getRandom();
    String path = LogFixture.getPath(log.writer.getCurrentFileNumber());
    List<StorageNode> nodes = log.hdfs.getReplicaNodes(path);
    int length = log.hdfs.getFileBytes(path).length;
    List<StorageNode> lostNodes = new ArrayList<>();
    for (int index : random.ints(0, nodes.size()).distinct().limit(2).toArray()) {
      int offset = random.nextInt(length);
      switch (random.nextInt(3)) {
        case 0 -> lostNodes.add(nodes.get(index));
        case 1 -> log.hdfs.truncateReplica(path, index, offset);
        default -> log.hdfs.corruptReplica(path, index, offset, /* isSilent= */ true);
      }
    }
    lostNodes.forEach(StorageNode::destroyDisk);
  }
}
