package io.froe.log.seal;

import static io.froe.log.LogFixture.DIRECTORY;
import static io.froe.log.LogFixture.SEALED_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.log.LogSettings;
import io.froe.protocol.LogExtent;
import io.froe.protocol.SealedLog;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The duration of a seal, in round trips to a slow NameNode: the rename and the listing. {@code
 * SealCallsIT} has the real client's calls. Times are virtual.
 */
final class SealDurationTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(400);
  private static final Set<FileOperation> DATA_NODE_OPERATIONS =
      EnumSet.of(
          FileOperation.SYNC,
          FileOperation.READ,
          FileOperation.FENCE_REPLICA,
          FileOperation.SEGMENT_REQUEST);

  private final LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1);

  @AfterEach
  void closeSimulation() {
    log.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 500})
  void doesNotGrowWithTheClosedFiles(int closedFileCount) throws IOException {
    writeLog(closedFileCount);

    assertThat(measureSeal().dividedBy(ROUND_TRIP)).isEqualTo(2);
  }

  @Test
  void readsNoClosedSegment() throws IOException {
    writeLog(20);
    Set<String> requestedPaths = new TreeSet<>();
    log.hdfs.addFaultInjector(
        (process, operation, path) -> {
          if (DATA_NODE_OPERATIONS.contains(operation) && process != log.writerProcess) {
            requestedPaths.add(path);
          }
          return null;
        });

    log.assertRecovered(log.crashAndSeal());

    assertThat(requestedPaths)
        .containsExactly(LogFixture.getSealedPath(21), LogFixture.getSealedPath(22));
  }

  @Test
  void keepsTheTailOfAClosedSegment() throws IOException {
    writeLog(1);
    log.writeRecords(1, 100);
    log.writer.close();
    log.simulation.runFor(Duration.ofSeconds(1));

    assertThat(measureSeal().dividedBy(ROUND_TRIP)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void needsNoCopyBesideAReplicaThatFallsSilentAfterItsFence(int replicaIndex) throws IOException {
    writeLog(1);
    log.writeRecords(1, 100);
    StorageNode node = log.getCurrentFileNodes().get(replicaIndex);
    var unused = log.simulation.triggerOnProbe("wal.seal-keeps-tail", process -> node.pause());

    assertThat(measureSeal().dividedBy(ROUND_TRIP)).isEqualTo(2);
    assertThat(log.simulation.getProbeCount("wal.seal-copy")).isZero();
  }

  @Test
  void abandonsTheCopyWhenAThirdReplicaRespondsLate() throws IOException {
    writeLog(1);
    log.writeRecords(1, 100);
    List<StorageNode> nodes = log.getCurrentFileNodes();
    log.writerProcess.crash();
    nodes.get(0).kill();
    nodes.get(1).pause();
    var unused = log.simulation.triggerOnProbe("wal.seal-copy", process -> nodes.get(1).restart());

    assertThat(measureSeal().dividedBy(ROUND_TRIP)).isEqualTo(2);
    assertThat(log.simulation.getProbeCount("wal.seal-copy")).isOne();
  }

  @Test
  void doesNotGrowWithTheConcurrentSealsBesideASilentNode() throws IOException {
    writeLog(5);
    log.writerProcess.crash();
    log.getCurrentFileNodes().get(0).pause();
    log.directStore.rename(DIRECTORY, SEALED_DIRECTORY);
    delayNameNode();
    SimulatedProcess process = log.simulation.createProcess("sealer");
    LogSealer sealer = new LogSealer(process, log.hdfs.connect(process), log.settings);
    long startNanos = log.simulation.getNowNanos();

    List<CompletableFuture<SealedLog>> seals = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      seals.add(process.startTask(() -> sealer.sealRenamed(SEALED_DIRECTORY, 1, extent -> {})));
    }
    log.simulation.await(CompletableFuture.allOf(seals.toArray(CompletableFuture<?>[]::new)));

    assertThat((log.simulation.getNowNanos() - startNanos) / ROUND_TRIP.toNanos()).isOne();
    log.assertRecovered(seals.get(0).join());
  }

  @Test
  void countsTheReadLeaseFromTheResponsesToTheFence() throws IOException {
    writeLog(1);
    Duration fenceDelay = Duration.ofSeconds(1);
    log.hdfs.addBreakpoint(FileOperation.EXISTS, DIRECTORY);
    log.hdfs.addFaultInjector(
        (process, operation, path) -> {
          if (operation == FileOperation.FENCE_REPLICA
              || operation == FileOperation.SEGMENT_REQUEST) {
            process.sleep(fenceDelay);
          }
          return null;
        });
    SimulatedProcess process = log.simulation.createProcess("sealer");
    LogSealer sealer = new LogSealer(process, log.hdfs.connect(process), log.settings);
    CompletableFuture<Long> fenceNanos = new CompletableFuture<>();
    SealListener listener =
        new SealListener() {
          @Override
          public void acceptExtent(LogExtent extent) {}

          @Override
          public void markFenced(long nanos) {
            fenceNanos.complete(nanos);
          }
        };
    long startNanos = process.getMonotonicNanos();

    CompletableFuture<SealedLog> seal =
        process.startTask(() -> sealer.seal(DIRECTORY, SEALED_DIRECTORY, 1, listener));
    long lastLeaseNanos = startNanos;
    while (!seal.isDone()) {
      log.submitRecords(1, 100);
      log.simulation.runFor(Duration.ofMillis(5));
      lastLeaseNanos = log.writer.hasReadLease() ? process.getMonotonicNanos() : lastLeaseNanos;
    }

    assertThat(Duration.ofNanos(fenceNanos.join() - startNanos))
        .isBetween(fenceDelay, fenceDelay.plusMillis(50));
    assertThat(Duration.ofNanos(lastLeaseNanos - fenceNanos.join()))
        .isBetween(Duration.ZERO, log.settings.get(LogSettings.READ_LEASE));
    log.assertRecovered(seal.join());
  }

  private void writeLog(int closedFileCount) throws IOException {
    log.startWriter();
    while (log.writer.getCurrentFileNumber() <= closedFileCount) {
      log.writeRecords(1, 100);
      log.writer.roll();
      log.simulation.runFor(Duration.ofMillis(50));
    }
    log.writeRecords(1, 100);
    log.simulation.runFor(Duration.ofSeconds(1));
  }

  private void delayNameNode() {
    log.hdfs.addFaultInjector(
        (process, operation, path) -> {
          if (!DATA_NODE_OPERATIONS.contains(operation)) {
            process.sleep(ROUND_TRIP);
          }
          return null;
        });
  }

  private Duration measureSeal() throws IOException {
    delayNameNode();
    long startNanos = log.simulation.getNowNanos();
    SealedLog sealedLog = log.crashAndSeal();
    Duration duration = Duration.ofNanos(log.simulation.getNowNanos() - startNanos);
    log.assertRecovered(sealedLog);
    return duration;
  }
}
