package io.froe.testing.controlplane;

import static io.froe.testing.controlplane.ControlPlane.getProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.coordinator.admin.TermCondition;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.MoveRangeRequest;
import io.froe.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The evidence that a real coordinator contributes to the verdict. */
final class TermConditionTest {
  private final ControlPlane cluster = ControlPlane.startCluster(2, 3, 6, Map.of());

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void hasNoUnavailableDurationUntilAllRangesOfAnEarlierTermServe() {
    assertThat(collectCondition().unavailableDuration()).contains(Duration.ZERO);
    SimulatedProcess server = getProcess(cluster.getServer(0));
    cluster.awaitActiveCoordinator().crash();
    server.pause();
    cluster.awaitStatus(status -> status.getServingRangeCount() == 4);

    TermCondition condition = collectCondition();

    assertThat(condition.status().getConnectedServerCount()).isEqualTo(2);
    assertThat(condition.status().getLiveServerCount()).isEqualTo(3);
    assertThat(condition.unavailableDuration()).isEmpty();

    server.resume();
    cluster.awaitServing();
    assertThat(collectCondition().unavailableDuration()).contains(Duration.ZERO);
  }

  @Test
  void measuresUnavailableDurationFromTheStartOfAMove() {
    cluster.runSeconds(10);
    cluster.behavior.closesRanges = false;
    var unused =
        cluster.startCall(
            AdminServiceGrpc.getMoveRangeMethod(),
            MoveRangeRequest.newBuilder().setTable("t").build());
    cluster.awaitStatus(status -> status.getServingRangeCount() == 5);
    cluster.runSeconds(2);

    assertThat(collectCondition().unavailableDuration().orElseThrow())
        .isBetween(Duration.ofSeconds(2), Duration.ofSeconds(3));
  }

  @Test
  void countsOpenRangesWithoutDeadServersAndUnopenedRanges() {
    assertThat(collectCondition().openRangeCountsByServer())
        .isEqualTo(Map.of("server-0", 2, "server-1", 2, "server-2", 2));
    var pause =
        cluster.simulation.triggerOnProbe(
            "recovery.log-sealed", unused -> getProcess(cluster.getServer(1)).pause());

    getProcess(cluster.getServer(0)).crash();
    cluster.await(pause);
    cluster.awaitStatus(
        status -> status.getLiveServerCount() == 2 && status.getServingRangeCount() == 5);

    assertThat(collectCondition().openRangeCountsByServer())
        .isEqualTo(Map.of("server-1", 2, "server-2", 3));
  }

  @Test
  void hasScannedAllFilesOnlyAfterTheFirstScanOfItsTerm() {
    cluster.waitUntil(() -> collectCondition().hasScannedAllFiles());
    cluster.awaitActiveCoordinator().crash();
    assertThat(collectCondition().hasScannedAllFiles()).isFalse();

    cluster.runSeconds(20);

    assertThat(collectCondition().hasScannedAllFiles()).isTrue();
  }

  private TermCondition collectCondition() {
    return cluster
        .await(cluster.getCoordinator(cluster.awaitActiveCoordinator()).collectCondition())
        .orElseThrow();
  }
}
