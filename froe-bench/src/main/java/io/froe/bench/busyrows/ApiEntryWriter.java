package io.froe.bench.busyrows;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import io.froe.bench.driver.EntryWriter;
import io.froe.rpc.client.GrpcClientTransport;
import io.froe.runtime.Settings;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Sends a light load to the Bigtable API over one connection, without Google's library. */
final class ApiEntryWriter implements EntryWriter {
  private final GrpcClientTransport transport = new GrpcClientTransport(Settings.DEFAULTS);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final String endpoint;

  ApiEntryWriter(String endpoint) {
    this.endpoint = endpoint;
  }

  @Override
  public CompletableFuture<?> writeEntry(MutateRowRequest request) {
    return CompletableFuture.supplyAsync(() -> createStub().mutateRow(request), executor);
  }

  @Override
  public CompletableFuture<?> writeEntries(MutateRowsRequest request) {
    return CompletableFuture.runAsync(
        () ->
            createStub()
                .mutateRows(request)
                .forEachRemaining(
                    response ->
                        response
                            .getEntriesList()
                            .forEach(entry -> EntryWriter.checkApplied(entry.getStatus()))),
        executor);
  }

  @Override
  public void close() {
    transport.close();
    executor.shutdown();
  }

  private BigtableGrpc.BigtableBlockingStub createStub() {
    return BigtableGrpc.newBlockingStub(transport.getChannel(endpoint));
  }
}
