package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;

import io.froe.cli.cluster.Node;
import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.process.Polling;
import io.froe.testing.filestore.HdfsFixture.CountingLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class ReplicationIT {
  /** Each block takes a tenth of the free space, and a dozen are never completed. */
  @Test
  void keepsPlacingReplicasAfterManyUnfinishedBlocks(@TempDir Path directory) throws IOException {
    try (HdfsFixture hdfs = new HdfsFixture(directory, 3, /* isHighlyAvailable= */ false)) {
      long blockSize = Files.getFileStore(directory).getUsableSpace() / 10 / 512 * 512;
      for (int index = 0; index < 12; index++) {
        String prefix = "/unfinished-" + index + "-";
        Polling.waitUntil(
            "file=" + prefix + " has three replicas",
            TIMEOUT,
            () -> hdfs.tryAbandonBlock(prefix + UUID.randomUUID(), blockSize));
      }
    }
  }

  /** HDFS's own timeouts are set beyond the test's, so only Froe's handling can pass it. */
  @Test
  void restoresThreeReplicasWhileTwoDataNodesStayDown(@TempDir Path directory) throws IOException {
    Map<String, String> settings =
        Map.of(
            "hdfs.dfs.namenode.heartbeat.recheck-interval", "600000",
            "hdfs.dfs.namenode.reconstruction.pending.timeout-sec", "600");
    try (HdfsFixture hdfs =
        new HdfsFixture(directory, 6, /* isHighlyAvailable= */ false, settings)) {
      CountingLog log = hdfs.startLog("/log");
      log.writeRecords(100);
      String logPath = log.getCurrentPath();
      List<Node> killedNodes = hdfs.findReplicaNodes(logPath).subList(0, 2);
      List<String> paths = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        String path = "/data-" + index;
        WritableFile file = hdfs.store.createDataFile(path);
        file.write(new byte[512], 0, 512);
        file.close();
        paths.add(path);
      }

      hdfs.killNodes(killedNodes);
      log.writeRecords(100);
      Polling.waitUntil(
          "the open log file is copied",
          TIMEOUT,
          () ->
              paths.addAll(
                  hdfs.store.listClosedFiles("/log").stream()
                      .map(name -> "/log/" + name)
                      .filter(path -> path.startsWith(logPath + ".prefix-"))
                      .toList()));

      for (String path : paths) {
        Polling.waitUntil(
            "file=" + path + " has three replicas on running nodes",
            TIMEOUT,
            () -> {
              List<Node> nodes = hdfs.findReplicaNodes(path);
              return nodes.size() >= 3 && Collections.disjoint(nodes, killedNodes);
            });
      }
      log.stopWriterTasks();
      log.assertRecovered(log.startSeal());
    }
  }
}
