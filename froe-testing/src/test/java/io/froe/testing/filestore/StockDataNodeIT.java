package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.daemon.config.Role;
import io.froe.protocol.SealedLog;
import io.froe.testing.filestore.HdfsFixture.CountingLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.FsDatasetFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs on DataNodes without Froe's extensions. */
@Tag("full")
class StockDataNodeIT {
  private static HdfsFixture hdfs;

  @BeforeAll
  static void startHdfs(@TempDir Path directory) throws IOException {
    hdfs =
        new HdfsFixture(
            directory,
            3,
            /* isHighlyAvailable= */ false,
            Map.of(
                "hdfs.dfs.datanode.fsdataset.factory",
                FsDatasetFactory.class.getName(),
                "log.directory-check-validity",
                "3s"));
  }

  @AfterAll
  static void stopHdfs() throws IOException {
    hdfs.close();
  }

  @Test
  void sealsARunningWriterAfterItsDirectoryCheckHasExpired() throws IOException {
    CountingLog log = hdfs.startLog("/running");
    log.writeRecords(100);
    String path = log.getCurrentPath();
    assertThat(hdfs.store.listLogReplicas(path).get(0).fenceReplica().isFenced()).isFalse();
    assertThat(hdfs.countReplicas("/running")).containsEntry(path, 3);
    log.writeRecords(100);

    CompletableFuture<SealedLog> seal = log.startSeal();
    assertThat(seal).succeedsWithin(TIMEOUT);
    assertThat(log.submitRecords(1)).failsWithin(TIMEOUT);
    log.assertRecovered(seal);
  }

  @Test
  void recoversTheLeaseAfterAllDataNodesHaveRestarted() throws IOException {
    CountingLog log = hdfs.startLog("/restarted");
    log.writeRecords(100);
    log.stopWriterTasks();
    hdfs.killNodes(hdfs.cluster.getNodes(Role.DATANODE));
    hdfs.startNodes(hdfs.cluster.getNodes());

    log.assertRecovered(log.startSeal());
    assertThat(hdfs.store.listClosedFiles("/restarted-sealed")).contains("0000000001.log");
  }
}
