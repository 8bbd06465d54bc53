package io.froe.testing.history;

import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.CheckAndMutateRowResponse;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import io.froe.client.FroeClient;
import io.froe.client.status.EntryListener;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reaches each row's owner through Froe's client. */
public record DirectAccess(FroeClient client, boolean scansWithSql) implements TableAccess {
  public DirectAccess(FroeClient client) {
    this(client, false);
  }

  @Override
  public String getEndpoint() {
    return "";
  }

  @Override
  public CompletableFuture<Void> mutateRow(MutateRowRequest request) {
    return client.mutateRow(request);
  }

  @Override
  public CompletableFuture<Void> mutateRows(MutateRowsRequest request, EntryListener listener) {
    return client.mutateRows(request, listener);
  }

  @Override
  public CompletableFuture<CheckAndMutateRowResponse> checkAndMutateRow(
      CheckAndMutateRowRequest request) {
    return client.checkAndMutateRow(request);
  }

  @Override
  public CompletableFuture<Row> readModifyWriteRow(ReadModifyWriteRowRequest request) {
    return client.readModifyWriteRow(request);
  }

  @Override
  public CompletableFuture<Void> dropRowRange(DropRowRangeRequest request) {
    return client.dropRowRange(request);
  }

  @Override
  public CompletableFuture<List<Row>> readRows(ReadRowsRequest request) {
    if (request.getRows().getRowKeysCount() == 1) {
      return client
          .readRow(request.getTableName(), request.getRows().getRowKeys(0))
          .thenApply(row -> row.stream().toList());
    }
    return scansWithSql ? SqlScans.readRows(client, request) : client.readRows(request);
  }
}
