package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first flush of a recovered range is slow until something waits for it. */
class RecoveredFlushTest {
  private static final String VICTIM = "server-0";
  private static final long PART_COUNT_AT_START = 3;

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(14)
          .putSetting("flush.recovered-bytes-per-second", "1KB")
          .putSetting("sstable.block-size", "64B")
          .startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private SimulatedTable table;

  @BeforeEach
  void startRecoveredFlush() throws IOException {
    table = cluster.createTable();
    table.moveAllRanges(VICTIM);
    table.putRows("row", 100);
    cluster.getProcess(VICTIM).crash();
    cluster.runUntil(() -> simulation.getProbeCount("flush.paced") == PART_COUNT_AT_START);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void servesWhileTheFlushKeepsItsRate() throws IOException {
    simulation.runFor(Duration.ofSeconds(5));
    table.verifyRows();
    assertThat(simulation.getProbeCount("recovery.log-retired")).isZero();

    cluster.getAdmin().awaitRecoveriesRetired();

    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void requestedFlushEndsTheLimit() throws IOException {
    table.flushRanges("row");

    assertThat(simulation.getProbeCount("flush.paced")).isEqualTo(PART_COUNT_AT_START);
    table.verifyRowsAcrossPowerLoss();
  }
}
