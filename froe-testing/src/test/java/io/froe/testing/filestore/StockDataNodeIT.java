package io.froe.testing.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.hdfs.datanode.GuardedDatasetFactory;
import io.froe.runtime.filestore.WritableFile;
import io.froe.testing.filestore.HdfsFixture.CountingLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.FsDatasetFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs on DataNodes without Froe's extensions. */
@Tag("full")
class StockDataNodeIT {
  private static final String FACTORY_KEY = "hdfs.dfs.datanode.fsdataset.factory";

  private static HdfsFixture hdfs;

  @BeforeAll
  static void startHdfs(@TempDir Path directory) throws IOException {
    hdfs =
        new HdfsFixture(
            directory,
            3,
            /* isHighlyAvailable= */ false,
            Map.of(FACTORY_KEY, FsDatasetFactory.class.getName()));
  }

  @AfterAll
  static void stopHdfs() throws IOException {
    hdfs.close();
  }

  @Test
  void refusesALogUntilFroesDataNodesRunOnTheSameDisks() throws IOException {
    hdfs.store.createDirectories("/");
    WritableFile file = hdfs.store.createLogFile("/refused", 1024, Set.of());
    file.write(new byte[512], 0, 512);

    assertThatThrownBy(file::sync).hasMessageContaining("bin/froe datanode");
    file.abort();
    assertThat(hdfs.store.getStockDaemonDetector().getRefusal()).isCompleted();

    List<Node> nodes = hdfs.cluster.getNodes(Role.DATANODE);
    hdfs.killNodes(nodes);
    for (Node node : nodes) {
      hdfs.cluster.startNode(
          node.name(), Map.of(FACTORY_KEY, GuardedDatasetFactory.class.getName()));
    }
    CountingLog log = hdfs.startLog("/accepted");
    log.writeRecords(100);
    log.assertRecovered(log.startSeal());
  }
}
