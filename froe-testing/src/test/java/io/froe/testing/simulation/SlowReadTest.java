package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowReadTest {
  @Test
  void readsThatTakeSeveralAttemptTimeoutsCompleteSideBySide() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(41)
            .putSetting("client.attempt-timeout", "1s")
            .putSetting("sstable.cache-fraction", "0")
            .startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRow("row", "value");
      table.flushRanges("row");
      cluster.getHdfs().getNodes().forEach(node -> node.setDiskDelay(Duration.ofMillis(1500)));

      CompletableFuture<Optional<String>> firstRead = table.startGet("row");
      // Each later read exceeds the attempt timeout too, which ends the stream that carries it.
      for (int readCount = 0; readCount < 40 && !firstRead.isDone(); readCount++) {
        cluster.getSimulation().runFor(Duration.ofSeconds(1));
        table.startGet("row");
      }

      assertThat(firstRead).isCompletedWithValue(Optional.of("value"));
      assertThat(cluster.getSimulation().getProbeCount("client.attempt-timeout")).isPositive();
    }
  }
}
