package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.RecoveryEvent.Phase;
import io.froe.simulation.SimulatedNameNode.Costs;
import io.froe.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new coordinator finds a sealed log whose ranges have standbys. */
final class StandbyTakeoverTest extends StandbyTestBase {
  /** The steps of a recovery pass the servers' first heartbeats, which name the standbys. */
  @ParameterizedTest
  @CsvSource({"100, 1000", "300, 2000"})
  void slowSuccessorAwaitsQueuedHeartbeats(int eventMillis, int nameNodeMillis) throws IOException {
    String[] keys =
        IntStream.range(10, 40).mapToObj(index -> "row-" + index).toArray(String[]::new);
    startCluster(createBuilder().setServerCount(24).putSetting("balancer.enabled", "false"), keys);
    writeBacklog();
    List<String> standbys = Arrays.stream(keys).map(this::findStandby).toList();
    SimulatedProcess coordinator = cluster.awaitActiveCoordinator();
    var successorThread =
        cluster
            .getProcess(
                coordinator.getName().equals("coordinator-0") ? "coordinator-1" : "coordinator-0")
            .getExecutor(SimulatedCluster.EVENT_THREAD);
    long activationCount = countProbe("coordinator.activated");
    var unused = simulation.triggerOnProbe("recovery.log-sealed", process -> coordinator.crash());
    cluster.getProcess(OWNER).crash();
    cluster.runUntil(() -> countProbe("coordinator.activated") > activationCount);

    cluster
        .getHdfs()
        .getNameNode()
        .setCosts(Costs.TYPICAL.withResponseDelay(Duration.ofMillis(nameNodeMillis)));
    successorThread.setTaskDuration(Duration.ofMillis(eventMillis));
    simulation.runFor(Duration.ofSeconds(7));
    cluster.getHdfs().getNameNode().setCosts(Costs.TYPICAL);
    successorThread.setTaskDuration(Duration.ZERO);
    table.verifyRows();

    assertThat(Arrays.stream(keys).map(key -> table.findRange(key).getServer()))
        .isEqualTo(standbys);
  }

  @Test
  void awaitsNoArrivalsIfTheSurvivorsOwnNoRange() throws IOException {
    startCluster(createBuilder().setServerCount(8), "row-2", "row-4", "row-6", "row-8");
    writeBacklog();
    cluster
        .getHdfs()
        .getNameNode()
        .setCosts(Costs.TYPICAL.withResponseDelay(Duration.ofMillis(200)));
    SimulatedProcess coordinator = cluster.awaitActiveCoordinator();
    long activationCount = countProbe("coordinator.activated");
    var unused = simulation.triggerOnProbe("recovery.log-sealed", process -> coordinator.crash());
    cluster.getProcess(OWNER).crash();
    cluster.runUntil(() -> countProbe("coordinator.activated") > activationCount);

    long activationMicros = simulation.getWallMicros();
    table.verifyRows();

    assertThat(cluster.getAdmin().listRecoveries().get(0).getEventsList())
        .filteredOn(event -> event.getPhase() == Phase.REASSIGNED)
        .singleElement()
        .matches(event -> event.getTimeMicros() - activationMicros < 1_500_000);
  }
}
