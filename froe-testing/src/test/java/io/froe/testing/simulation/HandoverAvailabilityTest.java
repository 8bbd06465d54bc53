package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.froe.client.ClientSettings;
import io.froe.client.FroeClient;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.runtime.Settings;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A range that is being moved keeps serving when a process other than its owner fails. */
class HandoverAvailabilityTest {
  private SimulatedCluster cluster;
  private Simulation simulation;
  private SimulatedTable table;
  private String owner;
  private String destination;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = SimulatedCluster.createBuilder(31).startCluster();
    simulation = cluster.getSimulation();
    table = cluster.createTable();
    table.putRows("row", 10);
    owner = table.findOwner("row");
    destination =
        cluster.getServerNames().stream().filter(name -> !name.equals(owner)).findFirst().get();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void writesResumeWhileTheLastFlushCannotCommit() throws IOException {
    Breakpoint firstFlush = simulation.addBreakpoint("flush.before-commit");
    startMove();
    cluster.runUntil(firstFlush::isReached);
    table.putRow("during-first-flush", "value");
    CompletableFuture<SimulatedProcess> suspension =
        simulation.triggerOnProbe(
            "range.writes-suspended",
            unused ->
                cluster.getCoordinatorNames().forEach(name -> cluster.getProcess(name).pause()));
    firstFlush.resume();
    simulation.await(suspension);

    assertThat(measureProbe()).isLessThan(Duration.ofSeconds(1));

    cluster.getCoordinatorNames().forEach(name -> cluster.getProcess(name).resume());
    cluster.getAdmin().waitUntil("the move", () -> table.findOwner("row").equals(destination));
    assertThat(simulation.getProbeCount("range.writes-resumed")).isOne();
    table.verifyRowsAcrossPowerLoss();
  }

  @Test
  void closedRangeReopensSoonAlthoughTheCoordinatorPauses() throws IOException {
    SimulatedProcess coordinator = cluster.awaitActiveCoordinator();
    CompletableFuture<SimulatedProcess> close =
        simulation.triggerOnProbe("range.before-close-commit", unused -> coordinator.pause());
    startMove();
    simulation.await(close);

    assertThat(measureProbe()).isLessThan(Duration.ofSeconds(8));

    table.verifyRows();
  }

  @Test
  void moveToAPausedServerIsAbandonedBeforeTheClose() throws IOException {
    cluster.getProcess(destination).pause();
    simulation.runFor(Duration.ofMillis(10));
    CompletableFuture<?> move = startMove();

    assertThatThrownBy(() -> simulation.await(move)).hasMessageContaining("sends no heartbeats");

    assertThat(simulation.getProbeCount("assignment.close-requested")).isZero();
    table.verifyRows();
  }

  @Test
  void clientFindsTheNewOwnerWhileItsSourceOfRoutesIsPaused() throws IOException {
    String unaffectedServer = cluster.addServer();
    cluster.getAdmin().awaitServing();
    List<String> endpoints = List.of(SimulatedCluster.getEndpoint(unaffectedServer));
    // The client's periodic checks of other servers come too late to pass this test.
    Settings settings = Settings.DEFAULTS.withValue(ClientSettings.ROUTING_POLL_INTERVAL, "10s");
    try (FroeClient client =
        FroeClient.create(
            cluster.getClientProcess(), settings, cluster.getClientTransport(), endpoints)) {
      ByteString key = ByteString.copyFromUtf8("row-0");
      simulation.await(client.readRow(table.getName(), key));
      cluster.getProcess(unaffectedServer).pause();
      simulation.await(startMove());

      CompletableFuture<?> read = client.readRow(table.getName(), key);
      simulation.runFor(Duration.ofMillis(300));

      assertThat(read).isCompleted();
    }
  }

  private CompletableFuture<?> startMove() {
    return cluster
        .getAdmin()
        .startCall(AdminServiceGrpc.getMoveRangeMethod(), table.createMove("row", destination));
  }

  /** Returns the virtual time of one write and one read. */
  private Duration measureProbe() throws IOException {
    long startNanos = simulation.getNowNanos();
    table.putRow("probe", "value");
    assertThat(table.getRow("probe")).contains("value");
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }
}
