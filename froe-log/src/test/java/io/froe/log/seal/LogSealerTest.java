package io.froe.log.seal;

import static io.froe.log.LogFixture.DIRECTORY;
import static io.froe.log.LogFixture.SEALED_DIRECTORY;
import static io.froe.log.LogFixture.getPath;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.log.CorruptLogException;
import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.log.LogSettings;
import io.froe.log.format.BatchReader;
import io.froe.protocol.SealedLog;
import io.froe.runtime.filestore.WritableFile;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.StorageNode;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are virtual. */
@ParameterizedClass
@MethodSource("io.froe.log.LogKind#listTestedKinds")
class LogSealerTest {
  private final LogKind kind;

  private final LogFixture log;

  LogSealerTest(LogKind kind) {
    this.kind = kind;
    log = new LogFixture(kind, 2);
  }

  @AfterEach
  void closeSimulation() {
    log.close();
  }

  @Test
  void sealsADirectoryWithoutFilesAsEmpty() throws IOException {
    log.directStore.createDirectories(DIRECTORY);

    assertThat(log.sealLog().getExtentsList()).isEmpty();
  }

  @Test
  void keepsWritesThatAreAcknowledgedBeforeADelayedFence() throws IOException {
    log.startWriter();
    log.hdfs.addBreakpoint(FileOperation.EXISTS, DIRECTORY);
    log.hdfs.addFaultInjector(
        (process, operation, path) ->
            operation == FileOperation.FENCE_REPLICA
                    && log.simulation.getNowNanos() < ofSeconds(3).toNanos()
                ? FileFault.FAIL_BEFORE
                : null);
    CompletableFuture<SealedLog> seal = log.startSeal(1);
    writeUntilDone(seal);

    assertThat(log.acknowledgedCount).isGreaterThan(50);
    assertFenced(log.simulation.await(seal));
  }

  @Test
  void sealsInTimeWhenAReplicaIsSilent() throws IOException {
    log.startWriter();
    log.writeRecords(5, 100);
    log.getCurrentFileNodes().get(0).pause();
    log.writerProcess.pause();
    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runUntil(seal::isDone, ofSeconds(30));

    log.assertRecovered(log.simulation.await(seal));
  }

  @ParameterizedTest
  @CsvSource({
    "SYNC, 1",
    "SYNC, 2",
    "CLOSE, 1",
    "CREATE_FILE, 3",
    "SYNC, 3",
  })
  void fencesAWriterThatIsHeldAtAStepOfARoll(FileOperation operation, int fileNumber)
      throws IOException {
    log.startWriter();
    log.writeRecords(5, 100);
    log.hdfs.addBreakpoint(FileOperation.EXISTS, DIRECTORY);
    Breakpoint step = log.hdfs.addBreakpoint(operation, getPath(fileNumber));
    log.submitRecords(5, 100);
    log.writer.roll();
    log.simulation.runUntil(step::isReached, ofSeconds(1));
    log.writerProcess.pause();
    SealedLog sealed = log.sealLog();
    step.resume();
    log.writerProcess.resume();

    assertFenced(sealed);
  }

  @Test
  void neverProceedsWhileAFileIsNeitherClosedNorReadable() throws IOException {
    log.startWriter();
    log.writeRecords(5, 100);
    List<StorageNode> nodes = log.getCurrentFileNodes();
    log.writerProcess.crash();
    nodes.forEach(StorageNode::kill);
    CompletableFuture<SealedLog> seal = log.startSeal(1);
    log.simulation.runFor(ofSeconds(1000));
    assertThat(seal).isNotDone();
    nodes.subList(1, kind.getFenceCount()).forEach(StorageNode::restart);
    log.simulation.runFor(ofSeconds(30));
    assertThat(seal).isNotDone();

    nodes.get(0).restart();
    log.simulation.runUntil(seal::isDone, ofSeconds(15));
    log.assertRecovered(log.simulation.await(seal));
  }

  @Test
  void waitsForTheLongerReadLeaseOfTheWriter() throws IOException {
    log.setValue(LogSettings.READ_LEASE, "5s");
    log.startWriter();
    log.writeRecords(1, 100);
    log.hdfs.addBreakpoint(FileOperation.EXISTS, DIRECTORY);
    log.setValue(LogSettings.READ_LEASE, "0");
    log.sealLog();

    assertThat(log.writer.hasReadLease()).isFalse();
  }

  @Test
  void keepsAnUnsyncedTailThroughAPowerLossAfterSealing() throws IOException {
    for (int seed = 0; seed < 10; seed++) {
      try (LogFixture other = new LogFixture(kind, seed)) {
        other.startWriter();
        other.writeRecords(5, 100);
        List<StorageNode> nodes = other.getCurrentFileNodes();
        nodes.subList(1, 3).forEach(node -> node.setDiskStalled(true));
        other.submitRecords(500, 100);
        other.simulation.runFor(ofMillis(20));
        nodes.subList(1, 3).forEach(StorageNode::pause);

        SealedLog sealed = other.crashAndSeal();
        List<ByteBuffer> records = other.readRecords(sealed);
        other.hdfs.getNodes().forEach(StorageNode::cutPower);
        nodes.get(0).destroyDisk();
        nodes.forEach(node -> node.setDiskStalled(false));
        other.hdfs.getNodes().forEach(StorageNode::restart);

        other.assertRecovered(sealed);
        assertThat(other.readRecords(sealed)).hasSizeGreaterThan(5).isEqualTo(records);
        // A coordinator that died before it recorded the first result seals again.
        other.assertRecovered(other.sealLog());
      }
    }
  }

  @Test
  void dropsOnlyTheIncompleteBatchOfAFileThatIsTornAtAnyByte() throws IOException {
    log.startWriter();
    log.writeRecords(2, 100);
    int firstEnd = log.hdfs.getFileBytes(getPath(1)).length;
    log.writeRecords(1, 1200);
    byte[] bytes = log.hdfs.getFileBytes(getPath(1));
    log.writerProcess.crash();
    SimulatedProcess process = log.simulation.createProcess("sealer");
    LogSealer sealer = new LogSealer(process, log.directStore, log.settings);

    for (int length = 0; length <= bytes.length; length++) {
      log.directStore.delete(SEALED_DIRECTORY);
      log.directStore.createDirectories(SEALED_DIRECTORY);
      writeFile(LogFixture.getSealedPath(1), bytes, length);
      SealedLog sealed = sealer.sealRenamed(SEALED_DIRECTORY, 1, extent -> {});

      int expectedCount = length == bytes.length ? 3 : length >= firstEnd ? 2 : 0;
      assertThat(log.readRecords(sealed))
          .as("length=%d", length)
          .isEqualTo(log.appendedRecords.subList(0, expectedCount));
    }
  }

  @Test
  void reportsAChecksumFailureInTheLastBatchAsCorruption() throws IOException {
    log.startWriter();
    log.writeRecords(1, 3000);
    int length = log.hdfs.getFileBytes(getPath(1)).length;
    for (int replicaIndex = 0; replicaIndex < kind.replicaCount; replicaIndex++) {
      log.hdfs.corruptReplica(getPath(1), replicaIndex, length - 600, /* isSilent= */ true);
    }

    assertThatThrownBy(log::crashAndSeal)
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining(LogFixture.getSealedPath(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void reportsAMissingFile(int fileNumber) throws IOException {
    writeThreeFiles();
    log.directStore.delete(getPath(fileNumber));

    assertThatThrownBy(log::sealLog)
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining(LogFixture.getSealedPath(fileNumber));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 512, 1024, 1536})
  void reportsAFileThatIsShorterThanItsSuccessorRecords(int length) throws IOException {
    writeThreeFiles();
    byte[] bytes = log.hdfs.getFileBytes(getPath(2));
    log.directStore.delete(getPath(2));
    writeFile(getPath(2), bytes, length);

    assertThatThrownBy(() -> log.readRecords(log.sealLog()))
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining(LogFixture.getSealedPath(2));
  }

  @Test
  void reportsAReadPastTheLastChunkAsCorruption() throws IOException {
    writeFile("/short", new byte[100], 100);
    BatchReader reader = new BatchReader(log.directStore.openFile("/short"), "/short", 100);

    assertThatThrownBy(() -> reader.readHeader(0)).isInstanceOf(CorruptLogException.class);
  }

  @Test
  void announcesClosedFilesBeforeTheFenceEnds() throws IOException {
    writeThreeFiles();
    log.hdfs.addFaultInjector(
        (process, operation, path) ->
            operation == FileOperation.FENCE_REPLICA ? FileFault.FAIL_BEFORE : null);
    SimulatedProcess process = log.simulation.createProcess("sealer");
    LogSealer sealer = new LogSealer(process, log.hdfs.connect(process), log.settings);
    List<String> paths = new ArrayList<>();
    process.startTask(
        () -> sealer.seal(DIRECTORY, SEALED_DIRECTORY, 1, extent -> paths.add(extent.getPath())));
    log.simulation.runFor(ofMillis(200));

    assertThat(paths).containsExactly(LogFixture.getSealedPath(1));
  }

  @ParameterizedTest
  @EnumSource(FileFault.class)
  void settlesTheOutcomeOfARename(FileFault fault) throws IOException {
    log.directStore.createDirectories(DIRECTORY);
    SimulatedProcess process = log.simulation.createProcess("sealer");
    LogSealer sealer = new LogSealer(process, log.hdfs.connect(process), log.settings);
    log.hdfs.injectFault(FileOperation.RENAME, DIRECTORY, fault);
    sealer.renameDirectory(DIRECTORY, SEALED_DIRECTORY);
    sealer.renameDirectory(DIRECTORY, SEALED_DIRECTORY);

    assertThat(log.directStore.exists(DIRECTORY)).isFalse();
    log.hdfs.injectFault(FileOperation.RENAME, DIRECTORY, fault);
    assertThatThrownBy(() -> sealer.renameDirectory(DIRECTORY, "/other"))
        .isInstanceOf(FileNotFoundException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"wal.seal-renamed", "wal.seal-listed", "wal.fence-file", "wal.seal-copy"})
  void sealsEverythingAfterANameNodeOutageAtAStep(String probe) throws IOException {
    writeThreeFiles();
    log.hdfs
        .getReplicaNodes(getPath(3))
        .subList(0, kind.getFenceCount())
        .forEach(StorageNode::kill);
    log.simulation.triggerOnProbe(
        probe,
        process -> {
          log.hdfs.setNameNodeAvailable(false);
          log.simulation.schedule(ofSeconds(90), () -> log.hdfs.setNameNodeAvailable(true));
        });
    CompletableFuture<SealedLog> first = log.startSeal(1);
    log.simulation.runUntil(first::isDone, ofSeconds(150));

    log.assertRecovered(
        first.isCompletedExceptionally() ? log.sealLog() : log.simulation.await(first));
    assertThat(log.simulation.getNowNanos()).isGreaterThan(ofSeconds(90).toNanos());
  }

  @Test
  void warmsUpWithoutLeavingFiles() {
    SimulatedProcess process = log.simulation.createProcess("coordinator");
    SealWarmUp.scheduleWarmUp(process, log.hdfs.connect(process), log.settings, "host:9000");
    log.simulation.runFor(ofSeconds(30));

    assertThat(log.simulation.getProbeCount("wal.seal-keeps-tail")).isPositive();
    assertThat(log.hdfs.listFiles("/")).isEmpty();
  }

  @Test
  void warmsUpOnceHdfsHasStarted() {
    SimulatedProcess process = log.simulation.createProcess("coordinator");
    log.hdfs.setNameNodeAvailable(false);
    SealWarmUp.scheduleWarmUp(process, log.hdfs.connect(process), log.settings, "host:9000");
    log.simulation.runFor(ofSeconds(100));

    log.hdfs.setNameNodeAvailable(true);
    log.simulation.runFor(ofSeconds(200));

    assertThat(log.simulation.getProbeCount("wal.seal-finished")).isPositive();
    assertThat(log.hdfs.listFiles("/")).isEmpty();
  }

  @Test
  void deletesTheFilesOfAWarmUpAfterANameNodeOutage() {
    SimulatedProcess process = log.simulation.createProcess("coordinator");
    log.simulation.triggerOnProbe(
        "wal.seal-finished", unused -> log.hdfs.setNameNodeAvailable(false));
    SealWarmUp.scheduleWarmUp(process, log.hdfs.connect(process), log.settings, "host:9000");
    log.simulation.runFor(ofSeconds(100));
    assertThat(log.hdfs.listFiles("/")).isNotEmpty();

    log.hdfs.setNameNodeAvailable(true);
    log.simulation.runFor(ofSeconds(30));

    assertThat(log.hdfs.listFiles("/")).isEmpty();
  }

  /** Leaves two closed files, the current file and a standby file of a crashed writer. */
  private void writeThreeFiles() throws IOException {
    log.startWriter();
    for (int index = 0; index < 2; index++) {
      log.writeRecords(20, 100);
      log.simulation.await(log.writer.roll());
    }
    log.writeRecords(20, 100);
    log.simulation.runFor(ofSeconds(1));
    log.writerProcess.crash();
  }

  private void writeFile(String path, byte[] bytes, int length) throws IOException {
    WritableFile file = log.directStore.createDataFile(path);
    file.write(bytes, 0, length);
    file.close();
  }

  private void writeUntilDone(CompletableFuture<?> future) {
    while (!future.isDone()) {
      log.submitRecords(1, 100);
      log.simulation.runFor(ofMillis(20));
    }
  }

  /** Checks that the writer, which has not noticed the rename, acknowledges nothing more. */
  private void assertFenced(SealedLog sealed) throws IOException {
    CompletableFuture<Void> write = log.submitRecords(1, 100);
    log.simulation.runFor(ofMillis(200));
    CompletableFuture<Void> lease = log.writer.awaitReadLease();
    log.simulation.runFor(ofSeconds(30));

    assertThat(write).isNotCompleted();
    assertThat(lease).isNotCompleted();
    log.assertRecovered(sealed);
  }
}
