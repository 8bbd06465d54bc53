package io.froe.log;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.SealedLog;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seals a crashed, paused or running writer under random faults. The properties {@code log.seeds},
 * {@code log.first-seed} and {@code log.trace} extend or reproduce a run.
 */
@ParameterizedClass
@MethodSource("io.froe.log.LogKind#listTestedKinds")
class RandomFaultLogTest {
  private final LogKind kind;

  RandomFaultLogTest(LogKind kind) {
    this.kind = kind;
  }

  static LongStream createSeeds() {
    return LongStream.iterate(Long.getLong("log.first-seed", 0), seed -> seed + 1)
        .limit(Long.getLong("log.seeds", 80));
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void recoversEveryAcknowledgedRecordOnce(long seed) throws IOException {
    try (LogFixture log = new LogFixture(kind, seed, 4 + (int) (seed % 3))) {
      SplittableRandom random = log.simulation.getRandom();
      log.setValue(LogSettings.FILE_SIZE, log.simulation.drawLogUniform(500, 100_000) + "B");
      log.setValue(LogSettings.BATCH_SIZE, log.simulation.drawLogUniform(10, 5000) + "B");
      log.setValue(LogSettings.MAX_SYNC_SIZE, log.simulation.drawLogUniform(2000, 50_000) + "B");
      log.setValue(LogSettings.DIRECTORY_CHECK_VALIDITY, "3s");
      log.setValue(LogSettings.MIN_SYNC_INTERVAL, seed % 4 == 0 ? "10ms" : "0");
      log.setValue(LogSettings.IDLE_SYNC_INTERVAL, log.simulation.drawLogUniform(200, 5000) + "ms");
      if (Boolean.getBoolean("log.trace")) {
        log.simulation.enableTrace(System.out::println);
      }
      log.hdfs.setReportsSlowDisks(seed % 80 < 60);
      log.startWriter();
      log.hdfs.setFaultProbability(random.nextDouble(0.1));
      log.simulation.setTaskStallProbability(random.nextDouble(0.02));
      for (int step = random.nextInt(40); step >= 0; step--) {
        runStep(log);
      }
      switch (random.nextInt(3)) {
        case 0 -> log.writerProcess.crash();
        case 1 -> log.writerProcess.pause();
        default -> log.writer.roll();
      }

      SealedLog sealed = sealUnderFaults(log);
      log.writerProcess.resume();
      log.simulation.runFor(ofMillis(200));
      assertThat(log.writer.hasReadLease()).isFalse();
      runStep(log);
      log.simulation.runFor(ofSeconds(10));

      log.hdfs.getNodes().forEach(StorageNode::restart);
      log.assertRecovered(sealed);
      List<ByteBuffer> records = log.readRecords(sealed);
      log.hdfs.getNodes().forEach(StorageNode::cutPower);
      log.hdfs.getNodes().forEach(StorageNode::restart);
      assertThat(log.readRecords(sealed)).isEqualTo(records);
      SealedLog sealedAgain = sealUnderFaults(log);
      log.hdfs.getNodes().forEach(StorageNode::restart);
      log.assertRecovered(sealedAgain);
    }
  }

  private static SealedLog sealUnderFaults(LogFixture log) throws IOException {
    for (int attemptCount = 0; attemptCount < 20; attemptCount++) {
      CompletableFuture<SealedLog> seal = log.startSeal(1);
      for (int step = 0; step < 10 && !seal.isDone(); step++) {
        runStep(log);
      }
      log.simulation.runUntil(seal::isDone, ofSeconds(150));
      try {
        return log.simulation.await(seal);
      } catch (CorruptLogException e) {
        throw e;
      } catch (IOException e) {
        log.simulation.countProbe("test.seal-repeated");
      }
    }
    throw new AssertionError("sealing failed 20 times");
  }

  private static void runStep(LogFixture log) {
    SplittableRandom random = log.simulation.getRandom();
    if (log.writerProcess.isAlive() && !log.writerProcess.isPaused()) {
      log.submitRecords(random.nextInt(1, 10), (int) log.simulation.drawLogUniform(1, 3000));
    }
    if (log.simulation.drawBoolean(0.1)) {
      StorageNode node = log.hdfs.getNodes().get(random.nextInt(log.hdfs.getNodes().size()));
      switch (random.nextInt(3)) {
        case 0 -> node.kill();
        case 1 -> node.cutPower();
        default -> node.pause();
      }
      log.simulation.schedule(ofMillis(random.nextInt(3000)), node::restart);
    }
    log.simulation.runFor(ofMillis(log.simulation.drawLogUniform(1, 300)));
  }
}
