package io.froe.testing.simulation;

import static io.froe.testing.simulation.SimulatedCluster.CLIENT_HOST;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import io.froe.client.FroeClient;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.testing.history.RowCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Clients that cannot reach an owner share one relay. Each sends one put and then stays idle. */
final class RelayBudgetTest {
  @Test
  void servesFourClients() throws IOException {
    assertThat(listPutFailures(4)).isEmpty();
  }

  @Test
  void servesTwelveClients() throws IOException {
    assertThat(listPutFailures(12)).isEmpty();
  }

  private static List<String> listPutFailures(int clientCount) throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1).setServerCount(2).startCluster()) {
      Simulation simulation = cluster.getSimulation();
      SimulatedTable table = cluster.createTable();
      table.putRow("row", "value");
      cluster.setLinkOpen(CLIENT_HOST, table.findOwner(""), false);

      List<String> failures = new ArrayList<>();
      for (int index = 0; index < clientCount; index++) {
        SimulatedProcess process = simulation.createProcess("client-" + index, CLIENT_HOST);
        FroeClient client =
            FroeClient.create(
                process,
                cluster.getSettings(),
                cluster.getNetwork().connect(process),
                cluster.getServerEndpoints());
        ByteString key = ByteString.copyFromUtf8(process.getName());
        CompletableFuture<?> put =
            client
                .withTimeout(Duration.ofSeconds(30))
                .mutateRow(
                    MutateRowRequest.newBuilder()
                        .setTableName(table.getName())
                        .setRowKey(key)
                        .addAllMutations(RowCodec.createCountedPut(key))
                        .build());
        cluster.runUntil(put::isDone);
        if (put.isCompletedExceptionally()) {
          failures.add(process.getName() + ": " + put.handle((unused, failure) -> failure).join());
        }
      }
      return failures;
    }
  }
}
