package io.froe.testing.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.froe.cli.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills servers together with the active coordinator, so that each release recovers the other. */
@Tag("full")
final class MixedVersionCrashIT {
  private static final ImmutableList<String> UPGRADED_NODES =
      ImmutableList.of(
          "server-0",
          "server-3",
          "coordinator-0",
          "datanode-0",
          "datanode-3",
          "namenode-0",
          "zookeeper-0",
          "journalnode-0");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesNoWrite(boolean usesSegments) throws IOException {
    try (MixedCluster cluster = new MixedCluster(MixedVersionCrashIT.class, usesSegments);
        MixedLoad load = new MixedLoad(cluster)) {
      // As after a failed step, which the next run must resume.
      cluster.getLauncher().killNode("zookeeper-0");
      cluster.upgradeNodes(String.join(" ", UPGRADED_NODES));

      // Only the previous release remains to seal, split and replay these logs.
      killAndRestart(cluster, load, "coordinator-0", List.of("server-0", "server-3"));
      killAndRestart(cluster, load, "coordinator-1", List.of("server-1"));

      assertThat(cluster.listUpgradedNodes()).containsExactlyInAnyOrderElementsOf(UPGRADED_NODES);
      var unused = load.verifyHistory();
    }
  }

  private static void killAndRestart(
      MixedCluster cluster, MixedLoad load, String coordinator, List<String> servers)
      throws IOException {
    LocalCluster launcher = cluster.getLauncher();
    String activeCoordinator = launcher.findActiveCoordinator().orElseThrow().name();
    if (!activeCoordinator.equals(coordinator)) {
      restartNodes(cluster, List.of(activeCoordinator));
    }
    for (int index = 0; index < servers.size(); index++) {
      cluster.runCommand(
          "admin move --table %s --key %s --server %s"
              .formatted(MixedLoad.TABLE_ID, MixedLoad.getRangeKey(index), servers.get(index)));
    }
    load.awaitProgress();

    List<String> victims = new ArrayList<>(servers);
    victims.add(coordinator);
    assertThat(launcher.findActiveCoordinator().orElseThrow().name()).isEqualTo(coordinator);
    launcher.killNodes(victims);
    load.awaitProgress();
    restartNodes(cluster, victims);
  }

  private static void restartNodes(MixedCluster cluster, List<String> names) throws IOException {
    for (String name : names) {
      cluster
          .getLauncher()
          .restartNodes(
              List.of(name),
              UPGRADED_NODES.contains(name)
                  ? Optional.empty()
                  : Optional.of(cluster.getPreviousRelease()));
    }
    cluster.awaitReadiness();
  }
}
