package io.froe.testing.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.daemon.config.Role;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import io.froe.testing.filestore.HdfsFixture.CountingLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The file store on an HDFS that requires block tokens, and encrypts data transfers. */
@Tag("full")
class BlockTokenIT {
  private static HdfsFixture hdfs;

  @BeforeAll
  static void startHdfs(@TempDir Path directory) throws IOException {
    hdfs =
        new HdfsFixture(
            directory,
            3,
            /* isHighlyAvailable= */ false,
            Map.of(
                "hdfs.dfs.block.access.token.enable", "true",
                "hdfs.dfs.encrypt.data.transfer", "true"));
    hdfs.store.createDirectories("/");
  }

  @AfterAll
  static void stopHdfs() throws IOException {
    hdfs.close();
  }

  @Test
  void readsTheLengthOfAnOpenFile() throws IOException {
    WritableFile output = hdfs.store.createLogFile("/open", 1024, Set.of());
    for (int syncCount = 0; syncCount < 2; syncCount++) {
      output.write(new byte[512], 0, 512);
      output.sync();
    }

    try (ReadableFile file = hdfs.store.openFile("/open")) {
      assertThat(file.getLength()).isEqualTo(1024);
      assertThat(file.findLongestReplicaLength()).isEqualTo(1024);
    }
    output.close();
  }

  @Test
  void refusesAFenceFromAReaderWithABlockToken() throws IOException {
    WritableFile output = hdfs.store.createLogFile("/guarded", 1024, Set.of());
    output.write(new byte[512], 0, 512);
    output.sync();

    assertThatThrownBy(() -> hdfs.fenceWithBlockToken("/guarded"))
        .hasMessageContaining("is not a node of Froe");
    output.write(new byte[512], 0, 512);
    output.sync();
    assertThat(hdfs.store.listLogReplicas("/guarded").get(0).fenceReplica().notedLength())
        .isPresent();
    assertThatThrownBy(output::sync).isInstanceOf(IOException.class);
    output.abort();
  }

  /** Without its synced length, a replica counts only if a second one responds. */
  @Test
  void sealsALogAfterARebootOfAllDataNodes() throws IOException {
    CountingLog log = hdfs.startLog("/log");
    log.writeRecords(100);
    log.stopWriterTasks();
    hdfs.killNodes(hdfs.cluster.getNodes(Role.DATANODE));
    FileUtils.deleteDirectory(hdfs.cluster.getSyncedLengthDirectory().toFile());
    hdfs.startNodes(hdfs.cluster.getNodes());

    log.assertRecovered(log.startSeal());
  }

  @ParameterizedTest
  @CsvSource({"/data-, false", "/data-, true", "/data/, false", "/data/, true"})
  void readsAnOpenedFileAfterItsCredentialsHaveBecomeInvalid(
      String pathPrefix, boolean choosesReplica) throws IOException {
    hdfs.store.createDirectories(StorePaths.DATA_ROOT);
    String path = pathPrefix + choosesReplica;
    byte[] expected = new byte[4096];
    new Random(1).nextBytes(expected);
    WritableFile output = hdfs.store.createDataFile(path);
    output.write(expected, 0, expected.length);
    output.close();

    try (ReadableFile file = hdfs.store.openFile(path)) {
      file.readFully(0, new byte[1], 0, 1);
      // Block keys exist only in the memory of these processes.
      hdfs.killNodes(hdfs.cluster.getNodes(Role.NAMENODE));
      hdfs.killNodes(hdfs.cluster.getNodes(Role.DATANODE));
      hdfs.startNodes(hdfs.cluster.getNodes());

      byte[] actual = new byte[expected.length];
      if (choosesReplica) {
        file.readFullyFromReplica(0, 0, actual, 0, actual.length);
      } else {
        file.readFully(0, actual, 0, actual.length);
      }
      assertThat(actual).isEqualTo(expected);
    }
  }
}
