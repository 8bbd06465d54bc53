package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HungWorkerTest extends StandbyTestBase {
  /** No hung server is fenced within liveness.grace-period (10 s) of its start. */
  @ParameterizedTest
  @CsvSource({"0,10100", "10,5000"})
  void fetchEndsWhenItsWorkerIsFencedAndNotAtItsTimeout(int uptimeSeconds, int maxRecoveryMillis)
      throws IOException {
    startCluster(
        createBuilder()
            .putSetting("standby.group-size", "0")
            .putSetting("split.fetch-timeout", "40s"));
    simulation.runFor(Duration.ofSeconds(uptimeSeconds));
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
        .isLessThan(Duration.ofMillis(maxRecoveryMillis));
  }
}
