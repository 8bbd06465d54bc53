package io.froe.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaReport;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SimulatedHdfsTest {
  private static final String PATH = "/log";
  private static final int BATCH_BYTES = 1024;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedHdfs hdfs = new SimulatedHdfs(simulation);
  private final SimulatedProcess process = simulation.createProcess("client");
  private final FileStore store = hdfs.connect(process);

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void syncedBytesSurvivePowerLossAndTwoDestroyedDisks() throws IOException {
    createSyncedFile();
    List<StorageNode> pipeline = hdfs.getReplicaNodes(PATH);
    pipeline.get(0).destroyDisk();
    pipeline.get(1).destroyDisk();
    pipeline.get(2).cutPower();
    pipeline.get(2).restart();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(fenceReplica(2).readableLength()).isEqualTo(BATCH_BYTES);
    assertThat(hdfs.countIntactReplicas(PATH, Set.of())).isOne();
  }

  @Test
  void syncFailsWithTwoDataNodes() {
    hdfs.getNodes().subList(0, 4).forEach(StorageNode::kill);
    assertThatIOException().isThrownBy(this::createSyncedFile).withMessageContaining("Length=2");
  }

  @Test
  void pausedDataNodeStallsASyncUntilItsTimeout() throws IOException {
    WritableFile file = createSyncedFile();
    hdfs.getReplicaNodes(PATH).get(1).pause();
    assertThatIOException().isThrownBy(() -> appendBatch(file));
    assertThat(Duration.ofNanos(simulation.getNowNanos())).isGreaterThan(Duration.ofSeconds(7));
  }

  @Test
  void failedCallMayTakeEffectLater() throws IOException {
    hdfs.injectFault(FileOperation.CREATE_DIRECTORIES, "late", FileFault.FAIL_THEN_APPLY);
    assertThatIOException().isThrownBy(() -> store.createDirectories("/late"));
    assertThat(hdfs.connectDirectly().exists("/late")).isFalse();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(store.exists("/late")).isTrue();
  }

  @Test
  void silentCorruptionAffectsOneReplica() throws IOException {
    createSyncedFile().close();
    hdfs.corruptReplica(PATH, 0, 0, true);
    ReadableFile file = store.openFile(PATH);
    byte[] buffer = new byte[2];
    file.readFullyFromReplica(0, 0, buffer, 0, 1);
    file.readFullyFromReplica(1, 0, buffer, 1, 1);
    assertThat(buffer).containsExactly(0x10, 0);
  }

  @Test
  void oneFencedReplicaFailsEveryLaterSync() throws IOException {
    WritableFile file = createSyncedFile();
    assertThat(store.listLogReplicas(PATH).get(1).fenceReplica())
        .isEqualTo(new ReplicaReport(BATCH_BYTES, OptionalLong.of(BATCH_BYTES)));
    assertThatIOException().isThrownBy(() -> appendBatch(file)).withMessageContaining("fenced");
    assertThat(store.isFileClosed(PATH)).isFalse();
  }

  @Test
  void syncSucceedsIfTheFencedReplicaHadFinishedItsFsync() throws IOException {
    WritableFile file = createSyncedFile();
    StorageNode slowNode = hdfs.getReplicaNodes(PATH).get(2);
    slowNode.setDiskStalled(true);
    CompletableFuture<Boolean> sync =
        process.startTask(
            () -> {
              appendBatch(file);
              return true;
            });
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(fenceReplica(0).notedLength()).hasValue(2 * BATCH_BYTES);
    assertThat(sync).isNotDone();
    slowNode.setDiskStalled(false);
    assertThat(simulation.await(sync)).isTrue();
  }

  @Test
  void notedLengthSurvivesARestartButNotAReboot() throws IOException {
    createSyncedFile();
    List<StorageNode> pipeline = hdfs.getReplicaNodes(PATH);
    pipeline.get(0).kill();
    pipeline.get(1).cutPower();
    pipeline.forEach(StorageNode::restart);
    assertThat(fenceReplica(0).notedLength()).hasValue(BATCH_BYTES);
    assertThat(fenceReplica(1))
        .isEqualTo(
            new ReplicaReport(
                BATCH_BYTES,
                OptionalLong.empty(),
                OptionalLong.of(BATCH_BYTES),
                /* isTrusted= */ false));
  }

  @Test
  void restoresNoReplicaOfAnOpenFile() throws IOException {
    createSyncedFile();
    hdfs.getReplicaNodes(PATH).get(0).destroyDisk();
    simulation.runFor(Duration.ofMinutes(5));
    assertThat(hdfs.countIntactReplicas(PATH, Set.of())).isEqualTo(2);
  }

  private ReplicaReport fenceReplica(int index) throws IOException {
    return store.listLogReplicas(PATH).get(index).fenceReplica();
  }

  private WritableFile createSyncedFile() throws IOException {
    WritableFile file = store.createLogFile(PATH, 1 << 20, Set.of());
    appendBatch(file);
    return file;
  }

  private static void appendBatch(WritableFile file) throws IOException {
    file.write(new byte[BATCH_BYTES], 0, BATCH_BYTES);
    file.sync();
  }
}
