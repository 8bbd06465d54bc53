package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.ServerQuery;
import io.froe.runtime.filestore.FileStore;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LostCatalogFileTest {
  @Test
  void adminCallsNameTheFileWhileRangesKeepServing() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(42).startCluster()) {
      SimulatedTable table = cluster.createTable("m");
      table.putRows("row", 10);
      String path = cluster.getHdfs().listFiles("/catalog").get(0);
      for (int replicaIndex = 0; replicaIndex < FileStore.REPLICA_COUNT; replicaIndex++) {
        cluster.getHdfs().corruptReplica(path, replicaIndex, 20, /* isSilent= */ false);
      }

      cluster.awaitActiveCoordinator().crash();
      cluster.getSimulation().runFor(Duration.ofSeconds(15));

      assertThat(cluster.findActiveCoordinator()).isEmpty();
      Transport transport = cluster.getClientTransport();
      assertThatThrownBy(
              () ->
                  cluster
                      .getSimulation()
                      .await(
                          UnaryCalls.startCall(
                              transport.getChannel(cluster.getServerEndpoints().get(0)),
                              AdminServiceGrpc.getListServersMethod(),
                              ServerQuery.getDefaultInstance(),
                              transport.createDeadline(Duration.ofSeconds(5)))))
          .hasMessageContainingAll("A lost catalog file", path.substring(path.indexOf("/log-")));
      table.verifyRows();
    }
  }
}
