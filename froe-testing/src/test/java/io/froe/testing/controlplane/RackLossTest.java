package io.froe.testing.controlplane;

import static io.froe.testing.controlplane.ControlPlane.getProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.RecoveryStatus;
import io.froe.simulation.FileOperation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Counts the operations of a rack loss and of a takeover, in simulation. The bounds have no term
 * for tasks times workers or tasks times ranges (F48), and are the same at every size.
 */
final class RackLossTest {
  private static final int RACK_SIZE = 20;
  private static final int RANGES_PER_SERVER = Integer.getInteger("froe.scale.server-ranges", 200);
  private static final int FILES_PER_RANGE = Integer.getInteger("froe.scale.files", 10);
  private static final int LOG_FILES_PER_SERVER = 30;

  /** A change of a range's owner, which has no keys. */
  private static final int ROUTE_BYTES = 6;

  @Test
  @Tag("full")
  void losesRackOfFourHundredServers() {
    checkRackLoss(400);
  }

  @Test
  @Tag("full")
  void losesRackOfConfiguredCluster() {
    checkRackLoss(Integer.getInteger("froe.scale.servers", 800));
  }

  private static void checkRackLoss(int serverCount) {
    try (ControlPlane cluster =
        new ControlPlane(
            6, Map.of("log.directory-check-interval", "1s", "coordinator.memory", "8GB"))) {
      loadCluster(cluster, serverCount);
      List<StubServer> rack = cluster.getRunningServers().subList(0, RACK_SIZE);
      rack.stream()
          .map(server -> cluster.startLog(server, LOG_FILES_PER_SERVER))
          .toList()
          .forEach(cluster::await);
      Map<String, Long> before = readCounters(cluster, serverCount);

      rack.forEach(server -> getProcess(server).crash());
      double healSeconds = cluster.awaitServing();
      cluster.waitUntil(() -> cluster.hdfs.listFiles("/logs").isEmpty());
      // Routes that are still in transit belong to these counts, and not to the takeover's.
      cluster.runSeconds(1);

      Map<String, Long> counts = subtractCounters(readCounters(cluster, serverCount), before);
      long taskCount =
          cluster.listRecoveries().stream().mapToLong(RecoveryStatus::getTaskCount).sum();
      long rangeCount = (long) RACK_SIZE * RANGES_PER_SERVER;
      System.out.printf(
          "rack loss: servers=%d tasks=%d simulatedSeconds=%.2f %s%n",
          serverCount, taskCount, healSeconds, counts);
      assertThat(cluster.listRecoveries()).hasSize(RACK_SIZE);
      assertThat(taskCount).isGreaterThanOrEqualTo((LOG_FILES_PER_SERVER - 1) * RACK_SIZE);
      assertThat(counts.get("catalogRecords")).isLessThan(rangeCount + 20 * RACK_SIZE);
      assertThat(counts.get("commits")).isEqualTo(rangeCount);
      // A retired log ends the long polls of its own workers, which then delete their outputs.
      assertThat(counts.get("claims")).isLessThan(2 * taskCount + serverCount);
      assertThat(counts.get("reports")).isLessThanOrEqualTo(taskCount);
      assertThat(counts.get("watches")).isLessThan(8 * taskCount);
      assertThat(counts.get("nameNodeCalls")).isLessThan(12 * taskCount);
      assertThat(counts.get("sessionMessages")).isLessThanOrEqualTo(8L * serverCount);
      assertThat(counts.get("sessionBytes") / serverCount).isLessThan(3 * rangeCount * ROUTE_BYTES);

      checkTakeover(cluster, serverCount);
      if (Boolean.getBoolean("froe.scale.cold-start")) {
        restartCluster(cluster, serverCount);
      }
    }
  }

  /** A takeover sends each server the epochs of its ranges, and no files or routes. */
  private static void checkTakeover(ControlPlane cluster, int serverCount) {
    Map<String, Long> before = readCounters(cluster, serverCount);

    cluster.awaitActiveCoordinator().crash();
    double startSeconds = cluster.getNowSeconds();
    cluster.awaitActiveCoordinator();
    cluster.awaitServing();

    Map<String, Long> counts = subtractCounters(readCounters(cluster, serverCount), before);
    System.out.printf(
        "takeover: servers=%d simulatedSeconds=%.2f %s%n",
        serverCount, cluster.getNowSeconds() - startSeconds, counts);
    assertThat(counts.get("catalogRecords")).isOne();
    assertThat(counts.get("sessionMessages")).isEqualTo(serverCount - RACK_SIZE);
    assertThat(counts.get("sessionBytes") / serverCount).isLessThan(RANGES_PER_SERVER * 8L);
    assertThat(counts.get("nameNodeCalls")).isLessThan(500);
  }

  private static void restartCluster(ControlPlane cluster, int serverCount) {
    cluster.awaitActiveCoordinator().crash();
    cluster.getRunningServers().forEach(server -> getProcess(server).crash());
    double startSeconds = cluster.getNowSeconds();

    cluster.startCoordinator("coordinator-2");
    List<StubServer> servers = cluster.startServers(0, serverCount);
    cluster.awaitServing();

    System.out.printf(
        "cold start: servers=%d simulatedSeconds=%.2f sessionBytes=%d%n",
        serverCount,
        cluster.getNowSeconds() - startSeconds,
        servers.stream().mapToLong(server -> server.session.byteCount.get()).sum());
  }

  private static void loadCluster(ControlPlane cluster, int serverCount) {
    cluster.behavior.parsesRoutes = false;
    cluster.startCoordinator("coordinator-0");
    cluster.startCoordinator("coordinator-1");
    cluster.startServers(0, serverCount);
    cluster.createTable(serverCount * RANGES_PER_SERVER);
    cluster.awaitServing();
    if (FILES_PER_RANGE > 0) {
      cluster.getRunningServers().stream()
          .map(server -> server.flushAllRanges(FILES_PER_RANGE))
          .toList()
          .forEach(cluster::await);
    }
    cluster.runSeconds(1);
  }

  private static Map<String, Long> readCounters(ControlPlane cluster, int serverCount) {
    Map<String, Long> counters = new LinkedHashMap<>();
    counters.put("catalogRecords", cluster.getStatus().getVersion().getIndex());
    counters.put("commits", cluster.network.getCallCount("/Commit"));
    counters.put("claims", cluster.network.getCallCount("/ClaimTasks"));
    counters.put("reports", cluster.network.getCallCount("/ReportAttempts"));
    counters.put("watches", cluster.network.getCallCount("/WatchOutputs"));
    for (FileOperation operation : FileOperation.values()) {
      boolean isDataNodeCall = operation == FileOperation.SYNC || operation == FileOperation.READ;
      counters.merge(
          isDataNodeCall ? "dataNodeCalls" : "nameNodeCalls",
          cluster.hdfs.getOperationCount(operation),
          Long::sum);
    }
    for (int i = 0; i < serverCount; i++) {
      StubSession session = cluster.getServer(i).session;
      counters.merge("sessionMessages", session.messageCount.get(), Long::sum);
      counters.merge("sessionBytes", session.byteCount.get(), Long::sum);
    }
    return counters;
  }

  private static Map<String, Long> subtractCounters(
      Map<String, Long> after, Map<String, Long> before) {
    after.replaceAll((name, count) -> count - before.get(name));
    return after;
  }
}
