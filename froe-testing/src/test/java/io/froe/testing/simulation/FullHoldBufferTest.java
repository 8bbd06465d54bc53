package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import io.froe.client.FroeClient;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Writes to a dead server fill a client's hold buffer. Server-0 owns row "a", and server-1 "z". */
final class FullHoldBufferTest {
  @Test
  void failsNoWriteToAHealthyRangeThatMoves() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1)
            .putSetting("balancer.enabled", "false")
            .putSetting("client.hold-buffer-size", "256KB")
            .startCluster()) {
      AgedTable table = new AgedTable(cluster);
      table.createWithRows(Duration.ofHours(1));
      FroeClient client = cluster.getClient();
      cluster.getSimulation().await(writeRow(client, "z"));
      cluster
          .getHdfs()
          .addFaultInjector(
              (process, operation, path) ->
                  operation == FileOperation.RENAME && path.contains(StorePaths.LOG_ROOT)
                      ? FileFault.FAIL_BEFORE
                      : null);
      cluster.getProcess("server-1").crash();
      cluster.getSimulation().runFor(Duration.ofSeconds(5));
      List<CompletableFuture<?>> heldWrites = new ArrayList<>();
      for (int index = 0; index < 200; index++) {
        heldWrites.add(writeRow(client, "z" + index));
      }
      cluster.getSimulation().runFor(Duration.ofMillis(100));
      assertThat(heldWrites).anyMatch(CompletableFuture::isCompletedExceptionally);

      CompletableFuture<?> writer = writeUntilFailure(client);
      table.moveRange("a", "server-2");
      cluster.getSimulation().runFor(Duration.ofMillis(100));

      assertThat(heldWrites.get(0)).isNotDone();
      assertThat(writer).isNotDone();
    }
  }

  private static CompletableFuture<Void> writeUntilFailure(FroeClient client) {
    return writeRow(client, "a").thenCompose(unused -> writeUntilFailure(client));
  }

  private static CompletableFuture<Void> writeRow(FroeClient client, String key) {
    MutateRowRequest.Builder write =
        MutateRowRequest.newBuilder()
            .setTableName(AgedTable.NAME)
            .setRowKey(ByteString.copyFromUtf8(key));
    write.addMutationsBuilder().getSetCellBuilder().setFamilyName(AgedTable.FAMILY);
    return client.mutateRow(write.build());
  }
}
