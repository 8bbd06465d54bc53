package io.froe.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.protocol.RecoveryEvent;
import io.froe.protocol.ServerAddress;
import io.froe.runtime.process.Polling;
import io.froe.testing.history.CheckReport;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Recovery from standbys on real processes, under load. */
@Tag("full")
class StandbyIT {
  @Test
  void standbysTakeOverTwiceAndKeepEveryAcknowledgedWrite() throws IOException {
    Path directory = TestClusters.createDirectory(StandbyIT.class);
    try (LocalCluster cluster =
            LocalCluster.startCluster(
                ClusterSpec.createBuilder(directory)
                    .setServerCount(4)
                    .setDataNodeCount(3)
                    .putSettings(TestClusters.SMALL_MACHINE_SETTINGS)
                    .putSetting("log.file-size", "256KB")
                    .putSetting("log.max-files", "1000")
                    .putSetting("standby.sort-size", "128KB")
                    .putSetting("balancer.enabled", "false")
                    .build());
        Scenario scenario = new Scenario(cluster, "standbys")) {
      for (int round = 0; round < 2; round++) {
        scenario.getBacklog().writeEdits(6000);
        Polling.waitUntil(
            "every range is flushed after its recovery, and has a current standby",
            CheckReport.HEAL_LIMIT,
            () ->
                scenario.listRanges().stream()
                    .allMatch(
                        range ->
                            range.getPendingLogsCount() == 0
                                && range.getStandby().getIsReady()
                                && range.getStandby().getLagBytes() < 100_000));
        String standby = scenario.listRanges().get(0).getStandby().getServer();
        ServerAddress victim = scenario.findFirstOwner();

        cluster.killNode(victim.getName());

        scenario.verifyService();
        scenario.awaitPhase(victim, RecoveryEvent.Phase.RETIRED);
        assertThat(scenario.findFirstOwner().getName()).isEqualTo(standby);
      }
      scenario.verifyHistory();
    }
    TestClusters.deleteDirectory(directory.resolve("data"));
  }
}
