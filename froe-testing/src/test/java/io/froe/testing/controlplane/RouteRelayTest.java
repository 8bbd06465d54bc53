package io.froe.testing.controlplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.RoutePage;
import io.froe.simulation.SimulatedProcess;
import io.froe.testing.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Counts what the coordinator sends when 40 servers load the 100 route pages of a table. */
final class RouteRelayTest {
  private static final int SERVER_COUNT = 40;
  private static final int PAGE_COUNT = 100;
  private static final int PAGE_SIZE = 16;

  private final ControlPlane cluster =
      ControlPlane.startCluster(
          2,
          SERVER_COUNT,
          PAGE_COUNT * PAGE_SIZE,
          Map.of("catalog.route-page-size", "" + PAGE_SIZE));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void coordinatorSendsEachPageToTheRootsOnly() {
    cluster.assertConverged();

    assertThat(cluster.network.getCallCount("CoordinatorService/GetRoutePage"))
        .isBetween(2L * PAGE_COUNT, 3L * PAGE_COUNT);
  }

  /**
   * The slow event thread makes every relay's page late, so all servers turn to the coordinator.
   */
  @Test
  void slowCoordinatorDoesNotSendEachPageToAllServers() {
    assertThat(cluster.getServer(0).session.routing.isComplete()).isFalse();
    SimulatedProcess coordinator = cluster.awaitActiveCoordinator();
    AtomicInteger sentPageCount = new AtomicInteger();
    cluster.network.setMessageObserver(
        (sender, method, message) -> {
          if (sender.equals(coordinator) && message instanceof RoutePage) {
            sentPageCount.incrementAndGet();
          }
        });
    coordinator.getExecutor(SimulatedCluster.EVENT_THREAD).setTaskDuration(Duration.ofMillis(20));
    cluster.runSeconds(3);
    coordinator.getExecutor(SimulatedCluster.EVENT_THREAD).setTaskDuration(Duration.ofMillis(1));

    cluster.assertConverged();

    assertThat(sentPageCount).hasValueBetween(PAGE_COUNT, 5 * PAGE_COUNT);
  }

  @Test
  @Tag("full")
  void serversLoadAllPagesAfterTheRootsFailDuringATakeover() {
    assertThat(cluster.getServer(0).session.routing.isComplete()).isFalse();
    List<StubServer> newestFirst =
        cluster.getRunningServers().stream()
            .sorted(Comparator.comparingLong(StubServer::getIncarnation).reversed())
            .toList();

    newestFirst.subList(0, 3).forEach(server -> ControlPlane.getProcess(server).crash());
    cluster.awaitActiveCoordinator().crash();

    cluster.assertConverged();
  }
}
