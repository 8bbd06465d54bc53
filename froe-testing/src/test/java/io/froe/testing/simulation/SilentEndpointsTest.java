package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.client.FroeClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SilentEndpointsTest {
  @Test
  void newClientFindsARunningServerAmongManySilentOnes() {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster()) {
      List<String> endpoints = new ArrayList<>(cluster.getServerEndpoints());
      for (int index = 0; index < 133; index++) {
        cluster.getNetwork().setHostIsolated("silent-" + index, true);
        endpoints.add(SimulatedCluster.getEndpoint("silent-" + index));
      }
      FroeClient client =
          FroeClient.create(
              cluster.getClientProcess(),
              cluster.getSettings(),
              cluster.getClientTransport(),
              endpoints);

      cluster.getSimulation().runFor(Duration.ofSeconds(3));

      assertThat(client.getRoutingTable().getVersion()).isNotNull();
    }
  }
}
