package io.froe.testing.history;

import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.CheckAndMutateRowResponse;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import io.froe.client.status.EntryListener;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One way to reach a table. No method blocks. Futures fail with a {@link
 * io.froe.client.status.FroeException}, whose code is UNKNOWN unless the request was not applied.
 */
public interface TableAccess {
  /** Returns the server that answers, or an empty string if that varies. */
  String getEndpoint();

  CompletableFuture<Void> mutateRow(MutateRowRequest request);

  /** Completes after {@code listener} has had one status for each entry. */
  CompletableFuture<Void> mutateRows(MutateRowsRequest request, EntryListener listener);

  CompletableFuture<CheckAndMutateRowResponse> checkAndMutateRow(CheckAndMutateRowRequest request);

  CompletableFuture<Row> readModifyWriteRow(ReadModifyWriteRowRequest request);

  CompletableFuture<Void> dropRowRange(DropRowRangeRequest request);

  CompletableFuture<List<Row>> readRows(ReadRowsRequest request);
}
