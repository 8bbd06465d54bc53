package io.froe.client.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.client.ClientSettings;
import io.froe.client.routing.RoutingSource;
import io.froe.client.routing.RoutingTable;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.RoutingUpdate;
import io.froe.protocol.TableDescriptor;
import io.froe.runtime.Settings;
import io.froe.simulation.SimulatedNetwork;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DispatcherTest {
  @Test
  void findsTableWhoseRoutesArriveBetweenTheLookupAndTheConfirmation() {
    try (Simulation simulation = new Simulation(1)) {
      SimulatedProcess process = simulation.createProcess("server");
      RoutingTable routes = new RoutingTable();
      long arrivalNanos = process.getMonotonicNanos() + Duration.ofSeconds(5).toNanos();
      RoutingSource source =
          new RoutingSource() {
            @Override
            public boolean isRefreshedSince(long nanos) {
              if (process.getMonotonicNanos() - arrivalNanos < 0) {
                return false;
              }
              routes.apply(
                  RoutingUpdate.newBuilder()
                      .setIsSnapshot(true)
                      .addTables(TableDescriptor.newBuilder().setId(1).setName("t"))
                      .addRoutes(RangeRoute.newBuilder().setTableId(1).setRangeId(1))
                      .build());
              return true;
            }

            @Override
            public String describeDelay() {
              return "no routes";
            }
          };
      Dispatcher dispatcher =
          new Dispatcher(
              process,
              ClientSettings.createDispatchOptions(Settings.DEFAULTS, 1 << 20, 1 << 20),
              new SimulatedNetwork(simulation).connect(process),
              routes,
              source,
              (server, connection) -> connection);

      CompletableFuture<?> table =
          dispatcher.awaitTable("t", arrivalNanos + Duration.ofSeconds(5).toNanos());
      simulation.runFor(Duration.ofSeconds(6));

      assertThat(table).isCompleted();
    }
  }
}
