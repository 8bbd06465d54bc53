package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The closed log files of a silent server are split before it is fenced. */
class SpeculativeSplitTest {
  private static final String VICTIM = "server-0";

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(13)
          .putSetting("log.file-size", "2KB")
          .putSetting("log.max-files", "100")
          .putSetting("lock.session-timeout", "8s")
          .startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedProcess victim = cluster.getProcess(VICTIM);
  private SimulatedTable table;

  @BeforeEach
  void writeBacklog() throws IOException {
    table = cluster.createTable("row-2", "row-4");
    table.moveAllRanges(VICTIM);
    for (int round = 0; round < 10; round++) {
      table.putRows("row", 60 - round);
    }
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void recoveryReusesTheOutputs() throws IOException {
    victim.pause();
    cluster.runUntilProbe("recovery.fencing-durable");
    long earlyAttemptCount = simulation.getProbeCount("split.attempt-written");

    table.verifyRows();

    assertThat(earlyAttemptCount).isGreaterThan(5);
    assertThat(simulation.getProbeCount("split.attempt-written") - earlyAttemptCount)
        .isLessThan(earlyAttemptCount / 2);
    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void serverThatResumesKeepsItsRangesAndTheOutputsAreDeleted() throws IOException {
    victim.pause();
    cluster.runUntilProbe("split.attempt-written");

    victim.resume();
    cluster.runUntilProbe("split.outputs-deleted");
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getAdmin().listRecoveries()).isEmpty();
    table.deleteRow("row-3");
    victim.crash();
    table.verifyRows();
  }
}
