package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.testing.history.CheckReport;
import io.froe.testing.history.Violation;
import io.froe.testing.history.Workload;
import io.froe.testing.history.WorkloadOptions;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The check that no request is unanswered at the end of a workload. */
final class WorkloadStopTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1).setServerCount(2).startCluster();

  /** A batch has up to four calls of three times the request timeout. */
  private final Workload workload =
      cluster.createWorkload(
          new WorkloadOptions(
              "projects/froe/instances/simulation/tables/history",
              /* seed= */ 1,
              /* slotCount= */ 2000,
              /* rangeCount= */ 2,
              /* requestsPerSecond= */ 100,
              /* maxBatchRows= */ 6,
              /* maxPaddingBytes= */ 4,
              /* requestTimeout= */ Duration.ofSeconds(8),
              /* probeInterval= */ Duration.ofSeconds(1),
              /* usesIdempotencyField= */ true,
              /* hasWideRows= */ false));

  @BeforeEach
  void createTable() throws IOException {
    workload.createTable();
  }

  @AfterEach
  void closeCluster() {
    workload.close();
    cluster.close();
  }

  @Test
  void acceptsBatchesThatAreRetriedWhileTheClusterHasNoTime() {
    cluster.setClockOffset("server-0", Duration.ofSeconds(-74));
    cluster.restartAfterPowerLoss();
    cluster.getAdmin().awaitServing();
    workload.start();
    cluster.getSimulation().runFor(Duration.ofSeconds(3));
    long startNanos = workload.getNowNanos();
    workload.stop(CheckReport.HEAL_LIMIT);

    assertThat(workload.getHistory().getViolations()).isEmpty();
    assertThat(Duration.ofNanos(workload.getNowNanos() - startNanos))
        .isGreaterThan(CheckReport.HEAL_LIMIT);
  }

  @Test
  void reportsRequestsThatNoServerAnswers() {
    workload.start();
    cluster.getProcess("server-0").crash();
    cluster.getProcess("server-1").crash();
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    workload.stop(CheckReport.HEAL_LIMIT);

    assertThat(workload.getHistory().getViolations())
        .extracting(Violation::kind)
        .contains(Violation.Kind.HEAL_TIME);
  }
}
