package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClockJumpTest {
  @Test
  void drainsNoServerAfterTheCoordinatorsClockJumps() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1).setServerCount(5).startCluster()) {
      // At each phase of the heartbeats and of the balancer's rounds.
      for (int jump = 0; jump < 20; jump++) {
        for (String name : cluster.getNodeNames()) {
          if (name.startsWith("coordinator")) {
            cluster.setClockOffset(name, Duration.ofHours(jump % 2 == 0 ? -3 : 0));
          }
        }
        cluster.getSimulation().runFor(Duration.ofMillis(1130));
      }

      assertThat(cluster.getSimulation().getProbeCount("assignment.wrong-clock")).isZero();
    }
  }

  @Test
  void appliesWriteWithCallerTokenAfterItsOwnersClockJumps() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1).setServerCount(3).startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRow("row", "value");
      String owner = table.findOwner("row");
      cluster.setClockOffset(owner, Duration.ofHours(1));
      CompletableFuture<?> write = startDeleteWithToken(cluster, table, owner);
      cluster.runUntil(write::isDone);

      assertThat(write).isCompleted();
      assertThat(table.findOwner("row")).isNotEqualTo(owner);
      assertThat(table.getRow("row")).isEmpty();
    }
  }

  @Test
  void appliesWriteWithCallerTokenAfterItsOwnerBootsWithAWrongClock() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1).setServerCount(3).startCluster()) {
      SimulatedTable table = cluster.createTable();
      table.putRow("row", "value");
      cluster.getServerNames().forEach(name -> cluster.getProcess(name).crash());
      cluster.startNode("server-0");
      cluster.setClockOffset("server-0", Duration.ofHours(3));
      cluster.getSimulation().runFor(Duration.ofSeconds(30));
      assertThat(table.findOwner("row")).isEqualTo("server-0");

      CompletableFuture<?> write = startDeleteWithToken(cluster, table, "server-0");
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
      cluster.startStoppedNodes();
      cluster.runUntil(write::isDone);

      assertThat(write).isCompleted();
      assertThat(table.getRow("row")).isEmpty();
    }
  }

  private static CompletableFuture<?> startDeleteWithToken(
      SimulatedCluster cluster, SimulatedTable table, String serverName) {
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder()
            .setTableName(table.getName())
            .setRowKey(ByteString.copyFromUtf8("row"));
    request.addMutationsBuilder().getDeleteFromRowBuilder();
    request
        .getIdempotencyBuilder()
        .setToken(ByteString.copyFromUtf8("12345678"))
        .getStartTimeBuilder()
        .setSeconds(cluster.getClientProcess().getWallMicros() / 1_000_000);

    Transport transport = cluster.getClientTransport();
    return UnaryCalls.startCall(
        transport.getChannel(SimulatedCluster.getEndpoint(serverName)),
        BigtableGrpc.getMutateRowMethod(),
        request.build(),
        transport.createDeadline(Duration.ofSeconds(30)));
  }
}
