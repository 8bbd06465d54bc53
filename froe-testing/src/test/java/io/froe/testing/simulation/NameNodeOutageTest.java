package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NameNodeOutageTest {
  enum LastStep {
    FLUSH,
    COMPACTION,
    MOVE
  }

  @ParameterizedTest
  @EnumSource
  void readsAFileForTheFirstTimeDuringAnOutage(LastStep step) throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1).putSetting("standby.group-size", "0").startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.moveAllRanges("server-0");
      table.putRow("key", "value");
      table.flushRanges("");
      switch (step) {
        case FLUSH -> {}
        case COMPACTION -> table.compactRanges("");
        case MOVE -> {
          table.moveAllRanges("server-1");
          cluster.getSimulation().runFor(Duration.ofSeconds(1));
        }
      }

      cluster.getHdfs().setNameNodeAvailable(false);

      assertThat(table.getRow("key")).hasValue("value");
    }
  }
}
