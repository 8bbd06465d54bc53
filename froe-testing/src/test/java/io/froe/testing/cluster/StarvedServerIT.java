package io.froe.testing.cluster;

import static io.froe.testing.cluster.TestClusters.TIMEOUT;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.protocol.NodeHealth;
import io.froe.runtime.Environment;
import io.froe.runtime.process.Polling;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The view of health on real processes. */
@Tag("full")
class StarvedServerIT {
  private static final String VICTIM = "server-1";

  @Test
  void evictsStarvedServerAndReadmitsItAfterTheRepair() throws IOException {
    ClusterSpec spec =
        ClusterSpec.createBuilder(TestClusters.createDirectory(StarvedServerIT.class))
            .setServerCount(3)
            .setDataNodeCount(3)
            .setCoordinatorCount(1)
            .putSettings(TestClusters.SMALL_MACHINE_SETTINGS)
            .build();
    try (LocalCluster cluster = LocalCluster.startCluster(spec);
        Scenario scenario = new Scenario(cluster, "starved-server")) {
      scenario.getBacklog().writeEdits(1000);

      AtomicBoolean isRepaired = new AtomicBoolean();
      CompletableFuture<Boolean> starvation =
          Environment.submitTask(
              task -> new Thread(task).start(), () -> starveVictim(cluster, isRepaired));
      try {
        Polling.waitUntil(
            VICTIM + " has no ranges",
            TIMEOUT,
            () ->
                scenario.listRanges().stream()
                    .noneMatch(range -> range.getServer().equals(VICTIM)));
        assertThat(findHealth(cluster).getState()).isEqualTo(NodeHealth.State.EVICTED);
        assertThat(findHealth(cluster).getEvidence()).isNotEmpty();
        scenario.verifyService();
      } finally {
        isRepaired.set(true);
        starvation.exceptionally(exitDuringSignal -> false).join();
      }

      cluster.killNode(VICTIM);
      cluster.startNode(VICTIM);
      Polling.waitUntil(
          "the restarted server is not ready",
          TIMEOUT,
          () ->
              scenario.listLiveServers().size() == 3
                  && fetchReadyStatus(cluster) == HTTP_UNAVAILABLE);
      Polling.waitUntil(
          "the server is readmitted",
          TIMEOUT,
          () ->
              findHealth(cluster).getState() == NodeHealth.State.HEALTHY
                  && fetchReadyStatus(cluster) == HTTP_OK);
      scenario.verifyHistory();
    }
    TestClusters.deleteDirectory(spec.directory().resolve("data"));
  }

  /** Returns whether the process still runs. */
  private static boolean starveVictim(LocalCluster cluster, AtomicBoolean isRepaired)
      throws IOException {
    while (!isRepaired.get() && cluster.isRunning(VICTIM)) {
      cluster.pauseNode(VICTIM);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(630));
      cluster.resumeNode(VICTIM);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(70));
    }
    return cluster.isRunning(VICTIM);
  }

  private static NodeHealth findHealth(LocalCluster cluster) {
    return cluster.getAdminClient().listServers().stream()
        .filter(server -> server.getAddress().getName().equals(VICTIM))
        .max(Comparator.comparingLong(server -> server.getAddress().getIncarnation()))
        .orElseThrow()
        .getHealth();
  }

  /** Returns 0 while the port is closed. */
  private static int fetchReadyStatus(LocalCluster cluster) throws IOException {
    URI uri = URI.create("http://" + cluster.getNode(VICTIM).getHttpEndpoint() + "/ready");
    try {
      return ((HttpURLConnection) uri.toURL().openConnection()).getResponseCode();
    } catch (ConnectException e) {
      return 0;
    }
  }
}
