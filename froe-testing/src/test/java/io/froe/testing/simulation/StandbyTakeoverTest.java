package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.RecoveryEvent.Phase;
import io.froe.simulation.SimulatedNameNode.Costs;
import io.froe.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A new coordinator finds a sealed log whose ranges have standbys. */
final class StandbyTakeoverTest extends StandbyTestBase {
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
