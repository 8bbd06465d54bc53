package io.froe.testing.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import io.froe.metrics.MetricStore;
import io.froe.metrics.SampleBatch;
import io.froe.metrics.WriteResult;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.metrics.MetricTables;
import io.froe.server.TableServer;
import io.froe.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CollectorOverloadTest {
  private static final String PARENT = "projects/p/instances/i";
  private static final byte[] NAME = "device".getBytes(UTF_8);
  private static final int SERIES_PER_BATCH = 3000;

  @Test
  void reservedBatchesBeyondTheForwardingBufferAreWrittenWhole() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1)
            .putSetting("server.memory", "1GB")
            .putSetting("api.forward-memory-fraction", "0.001")
            .startCluster()) {
      CreateTableRequest table =
          CreateTableRequest.newBuilder().setParent(PARENT).setTableId("t").build();
      cluster
          .getAdmin()
          .call(
              AdminServiceGrpc.getCreateTableWithOptionsMethod(),
              MetricTables.describeCreation(table, ColumnFamily.getDefaultInstance()).build());
      cluster.getAdmin().awaitServing();
      String name = cluster.getServerNames().get(0);
      SimulatedProcess process = cluster.getProcess(name);
      TableServer.DataAccess access = cluster.getServer(name).getDataAccess().join();
      MetricStore store =
          new MetricStore(
              process,
              access.dispatcher(),
              access.memory(),
              access.clock(),
              access.isTableSuspended());

      List<CompletableFuture<WriteResult>> writes =
          IntStream.range(0, 6)
              .mapToObj(index -> process.startTask(() -> writeBatch(process, store, index)))
              .toList();

      for (CompletableFuture<WriteResult> write : writes) {
        assertThat(cluster.getSimulation().await(write).writtenCount()).isEqualTo(SERIES_PER_BATCH);
      }
    }
  }

  private static WriteResult writeBatch(SimulatedProcess process, MetricStore store, int batchIndex)
      throws IOException {
    long deadlineNanos = process.getMonotonicNanos() + Duration.ofSeconds(25).toNanos();
    SampleBatch batch = process.await(store.createBatch(PARENT + "/tables/t", deadlineNanos));
    for (int index = 0; index < SERIES_PER_BATCH; index++) {
      byte[] device = (batchIndex + "-" + index).getBytes(UTF_8);
      batch.startLabels(index);
      batch.addLabel(NAME, 0, NAME.length, device, 0, device.length);
      batch.setMetricName(NAME, 0, NAME.length);
      batch.addInteger(/* timestampMicros= */ 1000, index);
    }
    return process.await(
        store.writeBatch(batch, /* heldBytes= */ 0, deadlineNanos, /* caller= */ null));
  }
}
