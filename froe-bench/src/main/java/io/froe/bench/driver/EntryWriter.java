package io.froe.bench.driver;

import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.client.status.FroeException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A client that sends writes of any mutations. A future fails unless all entries are applied. */
public interface EntryWriter extends AutoCloseable {
  CompletableFuture<?> writeEntry(MutateRowRequest request);

  CompletableFuture<?> writeEntries(MutateRowsRequest request);

  @Override
  void close();

  static void checkApplied(Status status) {
    if (status.getCode() != Code.OK_VALUE) {
      throw new CompletionException(new FroeException(status));
    }
  }
}
