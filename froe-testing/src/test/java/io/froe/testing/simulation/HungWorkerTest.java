package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.coordinator.health.LivenessSettings;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HungWorkerTest extends StandbyTestBase {
  @Test
  void fetchEndsWhenItsWorkerIsFencedAndNotAtItsTimeout() throws IOException {
    startCluster(
        createBuilder()
            .putSetting("standby.group-size", "0")
            .putSetting("split.fetch-timeout", "40s"));
    // No hung server is fenced within this period after its start.
    simulation.runFor(cluster.getSettings().get(LivenessSettings.GRACE_PERIOD));
    table.putRows("row", 200);
    var unused =
        simulation.triggerOnProbe(
            "hosting.opened-with-pending-log",
            owner ->
                cluster
                    .getProcess(owner.getName().equals("server-1") ? "server-2" : "server-1")
                    .pause());
    long startNanos = simulation.getNowNanos();

    cluster.getProcess(OWNER).crash();
    table.verifyRows();

    assertThat(countProbe("replay.fetch-failed")).isPositive();
    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }
}
