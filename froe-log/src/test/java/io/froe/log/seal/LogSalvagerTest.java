package io.froe.log.seal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.log.format.Chunks;
import io.froe.log.seal.LogSalvager.Salvage;
import io.froe.runtime.filestore.WritableFile;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

@ParameterizedClass
@MethodSource("io.froe.log.LogKind#listTestedKinds")
class LogSalvagerTest {

  private static final String PATH = LogFixture.getPath(1);

  private final LogFixture log;

  LogSalvagerTest(LogKind kind) {

    log = new LogFixture(kind, 1);
  }

  @BeforeEach
  void writeLog() throws IOException {
    log.startWriter();
    log.writeRecords(50, 100);
    log.writerProcess.crash();
  }

  @AfterEach
  void closeSimulation() {
    log.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"IS_CLOSED", "GET_REPLICAS", "OPEN", "READ"})
  void failsOnATransientErrorInsteadOfDiscardingTheFile(FileOperation operation)
      throws IOException {
    log.hdfs.injectFault(operation, PATH, FileFault.FAIL_BEFORE);

    assertThatIOException().isThrownBy(() -> salvageLog(Set.of()));

    Salvage salvage = salvageLog(Set.of());
    assertThat(salvage.lostFiles()).isEmpty();
    log.assertRecovered(salvage.log());
  }

  @Test
  void cutsAFileToATruncatedReplicaOnlyIfTheOthersAreLost() throws IOException {
    List<StorageNode> nodes = log.getCurrentFileNodes();
    log.hdfs.truncateBlockFile(PATH, 0, 2 * Chunks.LENGTH);
    nodes.get(1).destroyDisk();
    nodes.get(1).restart();
    nodes.get(2).kill();
    nodes.subList(3, nodes.size()).forEach(StorageNode::destroyDisk);
    nodes.subList(3, nodes.size()).forEach(StorageNode::restart);
    String stoppedHost = nodes.get(2).getHost();

    assertThatIOException()
        .isThrownBy(() -> salvageLog(Set.of()))
        .withMessageEndingWith("--lost-datanodes " + stoppedHost);

    Salvage salvage = salvageLog(Set.of(stoppedHost));
    assertThat(salvage.lostFiles()).hasSize(1);
    assertThat(salvage.lostFiles().get(0).getReadableLength()).isEqualTo(2 * Chunks.LENGTH);
    assertThat(salvage.lostFiles().get(0).getExtent().getLength())
        .isEqualTo(log.hdfs.getFileBytes(PATH).length);
  }

  @Test
  void assumesUnlistedCopiesOfAClosedFileWhoseOriginalReplicasAreLost() throws IOException {
    String path = LogFixture.getPath(3);
    WritableFile file = log.directStore.createLogFile(path, Chunks.LENGTH, Set.of());
    file.write(new byte[Chunks.LENGTH], 0, Chunks.LENGTH);
    file.close();
    List<StorageNode> nodes = log.hdfs.getReplicaNodes(path);
    nodes.forEach(StorageNode::destroyDisk);
    nodes.forEach(StorageNode::restart);

    assertThatIOException()
        .isThrownBy(() -> salvageLog(Set.of()))
        .withMessageEndingWith("--lost-datanodes unlisted");
    assertThat(salvageLog(Set.of("unlisted")).lostFiles())
        .anyMatch(lost -> lost.getExtent().getPath().equals(path));
  }

  private Salvage salvageLog(Set<String> lostNodes) throws IOException {
    SimulatedProcess process = log.simulation.createProcess("coordinator");
    return log.simulation.await(
        process.startTask(
            () ->
                LogSalvager.salvageDirectory(
                    process,
                    log.hdfs.connect(process),
                    LogFixture.DIRECTORY,
                    1,
                    lostNodes,
                    /* shouldCopy= */ true)));
  }
}
