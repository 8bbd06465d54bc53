package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.RecoveryEvent.Phase;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Faults of a {@link FullSizeCluster}. While each response of the NameNode is delayed, the virtual
 * time of a phase counts its successive calls.
 */
@Tag("full")
final class FullSizeRecoveryTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(500);
  private static final Duration FAILOVER_TIME = Duration.ofMillis(1500);
  private static final Duration MAX_HEALTHY_LATENCY = Duration.ofMillis(300);

  /** A few messages of each server may wait, whatever the length of the fault. */
  private static final int MAX_EVENT_QUEUE_LENGTH = 5 * FullSizeCluster.SERVER_COUNT;

  @Test
  void healsACrashedRackWithASlowNameNode() throws IOException {
    try (FullSizeCluster loaded = new FullSizeCluster(1, /* hasCoordinatorInRack= */ false)) {
      loaded.awaitStandbys();
      loaded.setResponseDelay(ROUND_TRIP);

      loaded.crashRack();

      loaded.awaitHeal(ROUND_TRIP.multipliedBy(4));
      assertThat(loaded.getPhaseTime(Phase.SEALED).dividedBy(ROUND_TRIP))
          .as("successive NameNode calls of the seal")
          .isLessThanOrEqualTo(2);
      assertOnlyTheRackIsAffected(loaded);
    }
  }

  @Test
  void healsASilentRackWithTheControlRolesAndASlowNameNode() throws IOException {
    try (FullSizeCluster loaded = new FullSizeCluster(2, /* hasCoordinatorInRack= */ true)) {
      loaded.awaitStandbys();
      loaded.setResponseDelay(ROUND_TRIP);

      loaded.isolateRack();
      loaded.cluster.getHdfs().startNameNodeFailover(FAILOVER_TIME);

      loaded.awaitHeal(ROUND_TRIP.multipliedBy(26));
      assertThat(loaded.getPhaseTime(Phase.SUSPECTED).minus(FAILOVER_TIME).dividedBy(ROUND_TRIP))
          .as("successive NameNode calls of the takeover")
          .isLessThanOrEqualTo(13);
      assertOnlyTheRackIsAffected(loaded);
    }
  }

  @Test
  void healsACrashedRackWhileTheMirrorIsStalled() throws IOException {
    try (FullSizeCluster loaded = new FullSizeCluster(3, /* hasCoordinatorInRack= */ false)) {
      loaded.awaitStandbys();
      loaded.cluster.stallMirror();

      loaded.crashRack();

      loaded.awaitHeal(Duration.ofSeconds(1));
      assertOnlyTheRackIsAffected(loaded);
    }
  }

  @Test
  void returnsFromAPowerLoss() throws IOException {
    try (FullSizeCluster loaded = new FullSizeCluster(4, /* hasCoordinatorInRack= */ false)) {
      loaded.restartAfterPowerLoss();

      loaded.awaitHeal(Duration.ofSeconds(10));
      assertThat(loaded.listRecoveredServers())
          .containsExactlyInAnyOrderElementsOf(loaded.cluster.getServerNames());
      assertThat(loaded.getMaxEventQueueLength()).isLessThan(MAX_EVENT_QUEUE_LENGTH);
    }
  }

  private static void assertOnlyTheRackIsAffected(FullSizeCluster loaded) {
    assertThat(loaded.listRecoveredServers()).containsExactlyInAnyOrderElementsOf(loaded.victims);
    assertThat(loaded.listColdRecoveries()).isEmpty();
    assertThat(loaded.simulation.getProbeCount("wal.abandon-unused-file"))
        .as("new log files that were abandoned")
        .isLessThan(FullSizeCluster.SERVER_COUNT / 4);
    assertThat(loaded.getMaxHealthyLatency()).isLessThan(MAX_HEALTHY_LATENCY);
    assertThat(loaded.getMaxEventQueueLength()).isLessThan(MAX_EVENT_QUEUE_LENGTH);
  }
}
