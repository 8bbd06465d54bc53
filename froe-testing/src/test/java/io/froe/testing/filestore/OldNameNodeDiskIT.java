package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.cli.cluster.Node;
import io.froe.log.write.LogFencedException;
import io.froe.protocol.SealedLog;
import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.process.Polling;
import io.froe.testing.filestore.HdfsFixture.CountingLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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

  @Test
  void servesTheEarlierFilesOfADiskThatTheOperatorAccepts(@TempDir Path directory)
      throws IOException {
    try (HdfsFixture hdfs = new HdfsFixture(directory, 3, /* isHighlyAvailable= */ false)) {
      Node nameNode = hdfs.cluster.getNode("namenode-0");
      CountingLog earlierLog = hdfs.startLog("/earlier");
      earlierLog.writeRecords(100);
      CompletableFuture<SealedLog> seal = earlierLog.startSeal();
      earlierLog.assertRecovered(seal);
      writeFile(hdfs, "/closed");
      Path image = directory.resolve("old");
      hdfs.cluster.pauseNode(nameNode.name());
      FileUtils.copyDirectory(nameNode.dataDirectory().toFile(), image.toFile());
      hdfs.cluster.resumeNode(nameNode.name());
      for (int index = 0; index < 10; index++) {
        writeFile(hdfs, "/later-" + index);
      }
      long lostFileId = hdfs.getFileId("/later-9");
      hdfs.killNodes(List.of(nameNode));
      FileUtils.deleteDirectory(nameNode.dataDirectory().toFile());
      Files.move(image, nameNode.dataDirectory());

      // Safe mode then outlasts the first block report, which has the later replicas.
      hdfs.cluster.startNode(
          nameNode.name(),
          Map.of(
              "namenode.accept-old-disk",
              "true",
              "namenode.old-disk-delay",
              "33s",
              "hdfs.dfs.namenode.safemode.replication.min",
              "2"));
      hdfs.cluster.awaitServing(TIMEOUT);

      earlierLog.assertRecovered(seal);
      assertThat(hdfs.store.exists("/later-0")).isFalse();
      CountingLog newLog = hdfs.startLog("/new");
      assertThat(hdfs.getFileId("/new")).isGreaterThan(lostFileId);
      newLog.writeRecords(100);
      newLog.stopWriterTasks();
      hdfs.killNodes(List.of(nameNode));
      hdfs.cluster.startNode(nameNode.name(), Map.of("namenode.accept-old-disk", "false"));
      hdfs.cluster.awaitServing(TIMEOUT);
      newLog.assertRecovered(newLog.startSeal());
    }
  }

  @Test
  void fencesEarlierWritersAtEachRestoreButNotAtARestart(@TempDir Path directory)
      throws IOException {
    try (HdfsFixture hdfs = new HdfsFixture(directory, 3, /* isHighlyAvailable= */ false)) {
      Node nameNode = hdfs.cluster.getNode("namenode-0");
      // The second image has the marker of the first restore.
      for (int index = 0; index < 2; index++) {
        CountingLog log = hdfs.startLog("/log-" + index);
        log.writeRecords(100);
        Path image = directory.resolve("old");
        hdfs.cluster.pauseNode(nameNode.name());
        FileUtils.copyDirectory(nameNode.dataDirectory().toFile(), image.toFile());
        hdfs.cluster.resumeNode(nameNode.name());
        assertThat(log.writer.roll()).succeedsWithin(TIMEOUT);
        assertThat(log.writer.roll()).succeedsWithin(TIMEOUT);
        hdfs.killNodes(List.of(nameNode));
        FileUtils.deleteDirectory(nameNode.dataDirectory().toFile());
        Files.move(image, nameNode.dataDirectory());

        hdfs.cluster.startNode(
            nameNode.name(),
            Map.of("namenode.accept-old-disk", "true", "namenode.old-disk-delay", "33s"));
        hdfs.cluster.awaitServing(TIMEOUT);

        assertThat(log.submitRecords(1))
            .failsWithin(TIMEOUT)
            .withThrowableThat()
            .withCauseInstanceOf(LogFencedException.class);
      }
      CountingLog newLog = hdfs.startLog("/new");
      newLog.writeRecords(100);
      long restoreId = hdfs.store.getRestoreId();
      hdfs.killNodes(List.of(nameNode));
      hdfs.cluster.startNode(nameNode.name(), Map.of("namenode.accept-old-disk", "false"));
      hdfs.cluster.awaitServing(TIMEOUT);
      assertThat(hdfs.store.getRestoreId()).isEqualTo(restoreId);
      newLog.writeRecords(100);
      newLog.assertRecovered(newLog.startSeal());
    }
  }

  private static void writeFile(HdfsFixture hdfs, String path) throws IOException {
    WritableFile file = hdfs.store.createLogFile(path, 512, Set.of());
    file.write(new byte[512], 0, 512);
    file.close();
  }
}
