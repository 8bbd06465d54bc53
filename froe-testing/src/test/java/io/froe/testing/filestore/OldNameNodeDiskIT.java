package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.cli.cluster.Node;
import io.froe.runtime.process.Polling;
import io.froe.testing.filestore.HdfsFixture.CountingLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class OldNameNodeDiskIT {
  @Test
  void exitsBeforeItDeletesLaterBlocks(@TempDir Path directory) throws IOException {
    try (HdfsFixture hdfs = new HdfsFixture(directory, 3, /* isHighlyAvailable= */ false)) {
      Node nameNode = hdfs.cluster.getNode("namenode-0");
      Path disk = nameNode.dataDirectory();
      hdfs.cluster.pauseNode(nameNode.name());
      FileUtils.copyDirectory(disk.toFile(), directory.resolve("old").toFile());
      hdfs.cluster.resumeNode(nameNode.name());
      CountingLog log = hdfs.startLog("/log");
      log.writeRecords(100);
      log.stopWriterTasks();
      Path blockFile = hdfs.findBlockFile(hdfs.cluster.getNode("datanode-0"), log.getCurrentPath());
      hdfs.killNodes(List.of(nameNode));
      Files.move(disk, directory.resolve("current"));
      Files.move(directory.resolve("old"), disk);

      hdfs.cluster.startNode(nameNode.name());

      Polling.waitUntil(
          "the NameNode exits", TIMEOUT, () -> !hdfs.cluster.isRunning(nameNode.name()));
      assertThat(blockFile).exists();
      assertThat(hdfs.cluster.getLogFile(nameNode.name())).content().contains("has an old disk");
      FileUtils.deleteDirectory(disk.toFile());
      Files.move(directory.resolve("current"), disk);
      hdfs.startNodes(List.of(nameNode));
      log.assertRecovered(log.startSeal());
    }
  }
}
