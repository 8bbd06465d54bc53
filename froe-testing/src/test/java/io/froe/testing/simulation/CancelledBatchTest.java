package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CancelledBatchTest {
  /** An entry without a status can still be sent, and replace a write of that stage. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsEveryEntryBeforeADependentStageRuns(boolean isSent) throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster()) {
      // The client holds the entries of a table that it does not know yet.
      String tableName = cluster.createTable().getName() + (isSent ? "" : "-unknown");
      MutateRowsRequest.Builder request = MutateRowsRequest.newBuilder().setTableName(tableName);
      for (String key : List.of("a", "b", "c")) {
        request
            .addEntriesBuilder()
            .setRowKey(ByteString.copyFromUtf8(key))
            .addMutationsBuilder()
            .setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance());
      }
      List<Integer> endedIndexes = new ArrayList<>();
      CompletableFuture<Void> batch =
          cluster
              .getClient()
              .mutateRows(request.build(), (index, status) -> endedIndexes.add(index));
      CompletableFuture<Integer> endedCount = batch.handle((value, failure) -> endedIndexes.size());

      assertThat(batch.cancel(false)).isEqualTo(!isSent);
      cluster.runUntil(batch::isDone);

      assertThat(batch.isCancelled()).isEqualTo(!isSent);
      assertThat(endedCount).isCompletedWithValue(3);
    }
  }
}
