package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.simulation.LinkQuality;
import io.froe.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The active coordinator's host delays its packets for 2 s, and loses none. */
final class LeaderDelayTest {
  @Test
  void keepsALeaderWhoseDelayIsBelowTheProbeInterval() {
    assertThat(countTakeovers(Duration.ofMillis(150))).isZero();
  }

  @Test
  void keepsALeaderWhoseDelayIsAboveTheProbeInterval() {
    assertThat(countTakeovers(Duration.ofMillis(250))).as("takeovers").isZero();
  }

  @Test
  void keepsALeaderWhoseDelayIsJustBelowTheSilenceTimeout() {
    assertThat(countTakeovers(Duration.ofMillis(900))).as("takeovers").isZero();
  }

  @Test
  void replacesALeaderWhoseDelayExceedsTheSilenceTimeout() {
    assertThat(countTakeovers(Duration.ofMillis(1100))).as("takeovers").isOne();
  }

  private static long countTakeovers(Duration delay) {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1).setHasFailover(true).startCluster()) {
      Simulation simulation = cluster.getSimulation();
      simulation.runFor(Duration.ofSeconds(5));
      String host = cluster.awaitActiveCoordinator().getHost();
      long earlierCount = simulation.getProbeCount("coordinator.activated");

      cluster.getNetwork().setLinkQuality(host, LinkQuality.createDelayed(delay));
      simulation.runFor(Duration.ofSeconds(2));
      cluster.getNetwork().setLinkQuality(host, LinkQuality.HEALTHY);
      simulation.runFor(Duration.ofSeconds(5));

      return simulation.getProbeCount("coordinator.activated") - earlierCount;
    }
  }
}
