package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A new coordinator finds a recovery that is half done. */
class FailoverDuringRecoveryTest {
  private static final String VICTIM = "server-0";

  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(12).startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedProcess coordinator = cluster.awaitActiveCoordinator();
  private SimulatedTable table;

  static Stream<String> listRecoverySteps() {
    return Stream.of(
        "recovery.fencing-durable",
        "wal.seal-renamed",
        "wal.fence-file",
        "wal.seal-copy",
        "recovery.log-sealed",
        "recovery.death-appended",
        "recovery.death-durable",
        "split.task-claimed",
        "split.attempt-written",
        "replay.fetch-started",
        "range.replay-completed",
        "flush.before-commit",
        "recovery.log-retired");
  }

  @BeforeEach
  void writeBacklog() throws IOException {
    table = cluster.createTable("row-2", "row-4");
    table.moveAllRanges(VICTIM);
    table.putRows("row", 60);
    table.putRows("row", 40);
    table.deleteRow("row-3");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listRecoverySteps")
  void successorFinishesTheRecoveryOfACrashedCoordinator(String probe) throws IOException {
    var reached = simulation.triggerOnProbe(probe, process -> coordinator.crash());
    cluster.getProcess(VICTIM).crash();
    cluster.runUntil(reached::isDone);

    table.verifyRows();
    table.deleteRow("row-5");
    cluster.getAdmin().awaitRecoveriesRetired();

    table.verifyRowsAcrossPowerLoss();
  }

  @ParameterizedTest
  @MethodSource("listRecoverySteps")
  void pausedCoordinatorResumesAfterItsSuccessorHasFinished(String probe) throws IOException {
    var reached = simulation.triggerOnProbe(probe, process -> coordinator.pause());
    cluster.getProcess(VICTIM).crash();
    cluster.runUntil(reached::isDone);
    cluster.getAdmin().awaitRecoveriesRetired();
    table.deleteRow("row-5");
    table.putRow("row-6", "after the recovery");

    coordinator.resume();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(cluster.awaitActiveCoordinator()).isNotSameAs(coordinator);
    assertThat(cluster.getAdmin().findCatalogProblems()).isEmpty();
    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void successorReusesTheFinishedTasks() throws IOException {
    simulation.addProbeListener(
        (process, probe) -> {
          if (simulation.getProbeCount("split.attempt-written") == 3) {
            coordinator.crash();
          }
        });
    cluster.getProcess(VICTIM).crash();

    table.verifyRows();

    assertThat(coordinator.isAlive()).isFalse();
    assertThat(simulation.getProbeCount("split.output-relearned")).isGreaterThanOrEqualTo(3);
  }
}
