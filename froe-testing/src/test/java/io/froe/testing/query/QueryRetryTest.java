package io.froe.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.ExecuteQueryRequest;
import io.froe.client.QueryResult;
import io.froe.client.QueryScanner;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.storage.range.context.WorkTracker;
import io.froe.testing.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits of froe-client on the servers to which it takes a query. */
final class QueryRetryTest {
  private static final String COUNT_SQL = "SELECT COUNT(*) FROM samples";
  private static final String COSTLY_SQL =
      "SELECT LENGTH(REPLACE(REPLACE('%1$s', 'x', '%1$s'), 'x', '%1$s'))".formatted("x".repeat(60));

  private final SimulatedCluster cluster;
  private final Simulation simulation;

  /** The receiving server of each attempt. */
  private final List<SimulatedProcess> mergers = new ArrayList<>();

  QueryRetryTest() throws IOException {
    cluster = QueryCluster.startCluster(SimulatedCluster.createBuilder(1).setServerCount(5));
    simulation = cluster.getSimulation();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fatalQueryStopsAtItsSecondServer(boolean restartsServers) {
    injectFaults(Integer.MAX_VALUE, SimulatedProcess::crash);

    CompletableFuture<QueryResult> result = QueryCluster.startQuery(cluster, COUNT_SQL);
    for (int second = 0; second < 30; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      if (restartsServers) {
        cluster.startStoppedNodes();
      }
    }

    assertThat(mergers).hasSize(2);
    assertThat(result).isDone();
    assertThatThrownBy(() -> simulation.await(result)).hasMessageContaining("may be the cause");
  }

  /** Google's clients repeat a query on any number of servers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serversRefuseAQueryThatEndedTwoOfThem(boolean hasTakeovers) throws IOException {
    ExecuteQueryRequest.Builder request = QueryCluster.prepareQuery(cluster, COSTLY_SQL);
    simulation.addProbeListener(
        (process, probe) -> {
          if (probe.equals("query.merge-tracked") && mergers.size() < 3) {
            mergers.add(process);
            if (mergers.size() < 3) {
              process.crash();
            }
          }
        });
    for (int index = 0; index < 2; index++) {
      int serverIndex = index;
      assertThatThrownBy(() -> QueryCluster.callServer(cluster, serverIndex, request))
          .hasMessageContaining("UNAVAILABLE");
      simulation.runFor(Duration.ofSeconds(5));
      if (hasTakeovers) {
        SimulatedProcess coordinator = cluster.awaitActiveCoordinator();
        coordinator.crash();
        cluster.awaitActiveCoordinator();
        cluster.startNode(coordinator.getName());
        simulation.runFor(Duration.ofSeconds(5));
      }
    }

    assertThatThrownBy(() -> QueryCluster.callServer(cluster, 2, request))
        .hasMessageContainingAll("FAILED_PRECONDITION", "is isolated");
    assertThat(QueryCluster.executeQuery(cluster, COUNT_SQL)).hasSize(1);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(QueryCluster.callServer(cluster, 3, request)).isNotEmpty();
  }

  @Test
  void countsOneFaultOfSeveralServersOnce() throws IOException {
    List<SimulatedProcess> servers = new ArrayList<>();
    for (String name : cluster.getServerNames().subList(0, 2)) {
      WorkTracker tracker = cluster.getServer(name).getDataAccess().join().workTracker();
      servers.add(cluster.getProcess(name));
      simulation.await(
          cluster
              .getProcess(name)
              .startTask(() -> tracker.startMerge(WorkTracker.createQueryWork(COSTLY_SQL))));
      simulation.runFor(Duration.ofSeconds(3));
    }

    servers.forEach(SimulatedProcess::crash);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(QueryCluster.callServer(cluster, 2, QueryCluster.prepareQuery(cluster, COSTLY_SQL)))
        .isNotEmpty();
  }

  @Test
  void querySurvivesBrokenConnectionsToLiveServers() throws IOException {
    injectFaults(8, merger -> cluster.getNetwork().resetConnections(merger.getHost()));

    assertCountSucceeds();

    assertThat(mergers)
        .hasSize(9)
        .extracting(SimulatedProcess::getName)
        .satisfies(names -> assertThat(names.stream().distinct()).hasSizeGreaterThan(1));
  }

  @Test
  void querySurvivesServersThatFailTogether() throws IOException {
    injectFaults(
        1,
        merger -> {
          merger.crash();
          cluster.getServerNames().stream()
              .map(cluster::getProcess)
              .filter(SimulatedProcess::isAlive)
              .limit(2)
              .forEach(SimulatedProcess::pause);
        });

    assertCountSucceeds();
  }

  @Test
  void querySurvivesFurtherDeathsAfterProgress() throws IOException {
    injectFaults(0, merger -> {});
    String sql = "SELECT v FROM " + QueryCluster.SAMPLES;
    int rowCount = 0;
    int deathCount = 0;

    try (QueryScanner scanner =
        cluster.getClient().scanQuery(SampleTable.INSTANCE, sql, Map.of())) {
      for (int batchSize = -1; batchSize != 0; rowCount += batchSize) {
        batchSize = simulation.await(scanner.readNextRows()).rows().size();
        if (deathCount < 3 && deathCount < mergers.size()) {
          mergers.get(deathCount++).crash();
        }
      }
    }

    assertThat(mergers).hasSizeGreaterThan(3);
    assertThat(rowCount).isEqualTo(QueryCluster.DEVICE_COUNT * QueryCluster.SAMPLES_PER_DEVICE);
  }

  private void assertCountSucceeds() throws IOException {
    assertThat(QueryCluster.executeQuery(cluster, COUNT_SQL))
        .containsExactly(List.of((long) QueryCluster.DEVICE_COUNT));
  }

  /** Applies {@code fault} to the servers of the first {@code attemptCount} attempts. */
  private void injectFaults(int attemptCount, Consumer<SimulatedProcess> fault) {
    simulation.addProbeListener(
        (process, probe) -> {
          if (probe.equals("query.planned")
              && mergers.add(process)
              && mergers.size() <= attemptCount) {
            simulation.schedule(Duration.ZERO, () -> fault.accept(process));
          }
        });
  }
}
