package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.cli.cluster.Node;
import io.froe.protocol.SealedLog;
import io.froe.testing.filestore.HdfsFixture.CountingLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class NameNodeFailoverIT {
  @Test
  void writesAndSealsThroughAKilledAndAPausedActiveNameNode(@TempDir Path directory)
      throws IOException {
    try (HdfsFixture hdfs = new HdfsFixture(directory, 4, /* isHighlyAvailable= */ true)) {
      CountingLog log = hdfs.startLog("/log");
      log.writeRecords(100);
      assertThat(hdfs.store.confirmExists("/missing")).isFalse();

      Node firstActive = hdfs.cluster.findActiveNameNode().orElseThrow();
      hdfs.killNodes(List.of(firstActive));
      writeThroughTwoRolls(log);
      hdfs.startNodes(List.of(firstActive));

      Node secondActive = hdfs.cluster.findActiveNameNode().orElseThrow();
      hdfs.cluster.pauseNode(secondActive.name());
      writeThroughTwoRolls(log);
      CompletableFuture<SealedLog> seal = log.startSeal();
      assertThat(seal).succeedsWithin(TIMEOUT);
      hdfs.cluster.resumeNode(secondActive.name());

      assertThat(log.submitRecords(1)).failsWithin(TIMEOUT);
      log.assertRecovered(seal);
    }
  }

  /** The second roll needs a file that was created after the fault. */
  private static void writeThroughTwoRolls(CountingLog log) {
    for (int rollCount = 0; rollCount < 2; rollCount++) {
      log.writeRecords(100);
      assertThat(log.writer.roll()).succeedsWithin(TIMEOUT);
    }
  }
}
