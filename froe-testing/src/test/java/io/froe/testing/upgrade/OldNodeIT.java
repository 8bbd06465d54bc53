package io.froe.testing.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import io.froe.cli.admin.VersionClient;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.runtime.process.DirectoryLocks;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.PortRange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The previous release's binaries block a finalization, and cannot take part after it. */
@Tag("full")
final class OldNodeIT {
  private static final String REFUSAL =
      "has supportedVersions=4-5, but the cluster has clusterVersion=6";
  private static final String NAMENODES_KEY = "store.namenodes";
  private static final ImmutableList<String> OLD_NODES =
      ImmutableList.of("journalnode-2", "namenode-1", "datanode-5", "coordinator-1", "server-4");

  @AutoClose private MixedCluster cluster;
  private LocalCluster launcher;

  @Test
  void blocksFinalizationAndIsRefusedAfterIt() throws IOException {
    cluster = new MixedCluster(OldNodeIT.class, /* usesSegments= */ false);
    launcher = cluster.getLauncher();
    VersionClient versions =
        new VersionClient(launcher.getAdminClient(), LocalCluster.START_TIMEOUT);
    assertThatThrownBy(() -> versions.finalizeVersion(List.of()))
        .hasMessageContainingAll("FAILED_PRECONDITION", "can finalize only clusterVersion=5");
    assertThat(printVersions()).contains("\"finalized\":false");
    restartAsUpgraded(
        launcher.getNodes().stream()
            .filter(node -> node.role() != Role.ZOOKEEPER)
            .map(Node::name)
            .filter(name -> !name.equals("journalnode-2"))
            .toList());
    for (String name : List.of("namenode-1", "datanode-5", "coordinator-1", "server-4")) {
      startAsPrevious(name);
    }
    launcher.awaitServing(LocalCluster.START_TIMEOUT);
    Polling.waitUntil(
        "exactly the old nodes block",
        LocalCluster.START_TIMEOUT,
        () -> {
          List<String> blockers = versions.fetchVersions().getBlockersList();
          return blockers.size() == OLD_NODES.size()
              && blockers.stream().allMatch(blocker -> blocker.endsWith("supportedVersions=4-5"));
        });
    restartAsUpgraded(OLD_NODES);
    Polling.waitUntil(
        "no node blocks",
        LocalCluster.START_TIMEOUT,
        () -> versions.fetchVersions().getBlockersCount() == 0);

    assertThat(versions.finalizeVersion(List.of()).getClusterVersion()).isEqualTo(6);

    checkCoordinatorIsReplaced();
    checkCoordinatorIsRefused();
    for (String name : List.of("server-4", "datanode-5")) {
      startAsPrevious(name);
      waitForMessage(name, REFUSAL);
    }
    for (String name : List.of("namenode-1", "journalnode-2")) {
      Node node = launcher.getNode(name);
      Path marker =
          DirectoryLocks.getLockPath(node.dataDirectory(), node.role().toString())
              .resolve("cluster-version-6");
      Polling.waitUntil(marker + " exists", LocalCluster.START_TIMEOUT, () -> Files.exists(marker));
      startAsPrevious(name);
      waitForMessage(name, REFUSAL);
    }
    launcher.destroyNode("journalnode-2");
    startAsPrevious("journalnode-2");
    waitForMessage("journalnode-2", REFUSAL);
    for (String commandLine : List.of("table create t --family f", "set t row f:q=1", "read t")) {
      cluster.runPreviousCommand(
          commandLine + " --endpoint " + launcher.getNode("server-0").getEndpoint());
    }
  }

  private String printVersions() {
    PrintStream standardOutput = System.out;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, /* autoFlush= */ true, UTF_8));
    try {
      cluster.runCommand("admin version --json");
    } finally {
      System.setOut(standardOutput);
    }
    return output.toString(UTF_8);
  }

  /** The old coordinator would exit if it could read the version, so it gets no NameNode. */
  private void checkCoordinatorIsReplaced() throws IOException {
    launcher.killNode("coordinator-1");
    launcher.awaitServing(LocalCluster.START_TIMEOUT);
    launcher.pauseNode("coordinator-0");
    try (PortRange unusedPorts = PortRange.reservePorts(1)) {
      String portSuffix = ":" + unusedPorts.getFirstPort();
      launcher.startNode(
          "coordinator-1",
          Map.of(NAMENODES_KEY, "127.0.0.1" + portSuffix, "store.namenode-retry-timeout", "1s"));
      startAsPrevious("coordinator-1");
      Polling.waitUntil(
          "the old coordinator is elected",
          LocalCluster.START_TIMEOUT,
          () ->
              Files.readAllLines(launcher.getLogFile("coordinator-1")).stream()
                  .anyMatch(line -> line.contains("The takeover") && line.contains(portSuffix)));

      launcher.resumeNode("coordinator-0");

      waitForMessage(
          "coordinator-0",
          "Replacing the coordinator at %s: it %s"
              .formatted(launcher.getNode("coordinator-1").getEndpoint(), REFUSAL));
    }
    launcher.killNode("coordinator-1");
    launcher.startNode(
        "coordinator-1",
        Map.of(
            NAMENODES_KEY,
            requireNonNull(launcher.getSettings().getExplicitValues().get(NAMENODES_KEY))));
  }

  private void checkCoordinatorIsRefused() throws IOException {
    launcher.killNodes(List.of("coordinator-0", "coordinator-1"));
    startAsPrevious("coordinator-1");
    waitForMessage("coordinator-1", REFUSAL);
    launcher.startNode("coordinator-0");
    Polling.waitUntil(
        "a coordinator is active",
        LocalCluster.START_TIMEOUT,
        () -> launcher.findActiveCoordinator().isPresent());
  }

  /** Only the JournalNodes restart one at a time, because a NameNode exits without their quorum. */
  private void restartAsUpgraded(List<String> names) throws IOException {
    List<String> journalNodes =
        names.stream().filter(name -> launcher.getNode(name).role() == Role.JOURNALNODE).toList();
    List<String> others = names.stream().filter(name -> !journalNodes.contains(name)).toList();
    cluster.upgradeNodes(String.join(" ", journalNodes));
    launcher.killNodes(others);
    for (String name : others) {
      launcher.startNode(name);
    }
    launcher.awaitServing(LocalCluster.START_TIMEOUT);
  }

  private void startAsPrevious(String name) throws IOException {
    launcher.killNode(name);
    launcher.restartNodes(List.of(name), Optional.of(cluster.getPreviousRelease()));
  }

  private void waitForMessage(String name, String text) throws IOException {
    Polling.waitUntil(
        name + " logs " + text,
        LocalCluster.START_TIMEOUT,
        () -> Files.readString(launcher.getLogFile(name)).contains(text));
  }
}
