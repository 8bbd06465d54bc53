package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.client.FroeClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SilentEndpointsTest {
  @Test
  void newClientFindsARunningServerAmongManySilentOnes() {
    assertRoutesArrive(/* stoppedCount= */ 133, /* isSilent= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/new-client-waits-for-silent-endpoints.md",
      withExceptions = AssertionError.class)
  void newClientFindsARunningServerAmongManyThatRefuse() {
    assertRoutesArrive(/* stoppedCount= */ 5000, /* isSilent= */ false);
  }

  private static void assertRoutesArrive(int stoppedCount, boolean isSilent) {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster()) {
      List<String> endpoints = new ArrayList<>(cluster.getServerEndpoints());
      for (int index = 0; index < stoppedCount; index++) {
        cluster.getNetwork().setHostIsolated("silent-" + index, isSilent);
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
