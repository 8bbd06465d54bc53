package io.froe.testing.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.froe.simulation.FileOperation;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Counts the work of real servers, with their standbys and witnesses, at two sizes. A count that
 * grows with the square of the servers would grow for each server too.
 */
@Tag("full")
class ClusterGrowthTest {
  private static final int RACK_SIZE = 20;
  private static final int RANGES_PER_SERVER = Integer.getInteger("froe.growth.ranges", 4);

  private interface Phase {
    void runPhase() throws IOException;
  }

  @Test
  void keepsTheWorkOfEachServerConstant() throws IOException {
    Map<String, Double> small = measureCluster(100);
    Map<String, Double> large = measureCluster(Integer.getInteger("froe.growth.servers", 400));

    assertThat(large).containsOnlyKeys(small.keySet());
    large.forEach((name, count) -> assertThat(count).as(name).isLessThan(1.5 * small.get(name)));
  }

  private static Map<String, Double> measureCluster(int serverCount) throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(18)
            .setServerCount(serverCount)
            .setDataNodeCount(serverCount)
            .setRackCount(serverCount / RACK_SIZE)
            .putSetting("standby.group-size", "4") // Otherwise it grows up to 20 racks.
            .startCluster()) {
      List<String> keys =
          IntStream.range(0, serverCount * RANGES_PER_SERVER).mapToObj("%06d"::formatted).toList();
      SimulatedTable table = cluster.createTable(keys.stream().skip(1).toArray(String[]::new));
      writeRows(cluster, table, keys);
      Counters counters = new Counters(cluster);

      counters.measurePhase("idle", () -> cluster.getSimulation().runFor(ofSeconds(5)));
      counters.measurePhase("writes", () -> writeRows(cluster, table, keys));
      counters.measurePhase(
          "rackLoss",
          () -> {
            cluster.getServerNames().stream()
                .filter(name -> cluster.getRackIndex(name) == 0)
                .forEach(name -> cluster.getProcess(name).crash());
            cluster.getSimulation().runFor(ofSeconds(5));
          });

      assertThat(cluster.getAdmin().listRecoveries()).hasSize(RACK_SIZE);
      assertThat(cluster.getSimulation().getProbeCount("range.replay-completed"))
          .isGreaterThanOrEqualTo(RACK_SIZE);
      System.out.printf("growth: servers=%d %s%n", serverCount, counters.countsPerServer);
      return counters.countsPerServer;
    }
  }

  private static void writeRows(SimulatedCluster cluster, SimulatedTable table, List<String> keys)
      throws IOException {
    for (int second = 0; second < 5; second++) {
      CompletableFuture<?>[] puts =
          keys.stream().map(key -> table.startPut(key, "value")).toArray(CompletableFuture[]::new);
      cluster.getSimulation().runFor(ofSeconds(1));
      cluster.getSimulation().await(CompletableFuture.allOf(puts));
    }
  }

  private static final class Counters {
    final Map<String, Double> countsPerServer = new TreeMap<>();
    private final SimulatedCluster cluster;
    private final SetMultimap<String, String> endpointsByServer = HashMultimap.create();
    private long coordinatorCallCount;
    private long peerCallCount;

    Counters(SimulatedCluster cluster) {
      this.cluster = cluster;
      cluster
          .getNetwork()
          .addFaultInjector(
              (source, endpoint, method) -> {
                if (source.getHost().startsWith("server")) {
                  endpointsByServer.put(source.getHost(), endpoint);
                  coordinatorCallCount += endpoint.startsWith("coordinator") ? 1 : 0;
                  peerCallCount += endpoint.startsWith("server") ? 1 : 0;
                }
                return null;
              });
    }

    void measurePhase(String phaseName, Phase phase) throws IOException {
      Map<String, Long> before = readCounts();
      phase.runPhase();
      double serverCount = cluster.getServerNames().size();
      readCounts()
          .forEach(
              (name, count) ->
                  countsPerServer.put(
                      phaseName + "." + name, (count - before.get(name)) / serverCount));
      countsPerServer.put(phaseName + ".calledEndpoints", endpointsByServer.size() / serverCount);
    }

    private Map<String, Long> readCounts() {
      return Map.of(
          "coordinatorCalls",
          coordinatorCallCount,
          "peerCalls",
          peerCallCount,
          "nameNodeCalls",
          EnumSet.complementOf(
                  EnumSet.of(FileOperation.SYNC, FileOperation.READ, FileOperation.FENCE_REPLICA))
              .stream()
              .mapToLong(cluster.getHdfs()::getOperationCount)
              .sum(),
          // Each timer, task, packet and ZooKeeper notification is one event.
          "events",
          cluster.getSimulation().getEventCount());
    }
  }
}
