package io.froe.bench.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.api.core.ApiFuture;
import com.google.api.gax.grpc.ChannelPoolSettings;
import com.google.api.gax.grpc.InstantiatingGrpcChannelProvider;
import com.google.api.gax.rpc.ResponseObserver;
import com.google.api.gax.rpc.StreamController;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.BigtableDataSettings;
import com.google.cloud.bigtable.data.v2.models.BulkMutation;
import com.google.cloud.bigtable.data.v2.models.MutateRowsException;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.Query;
import com.google.cloud.bigtable.data.v2.models.Row;
import com.google.cloud.bigtable.data.v2.models.RowCell;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import com.google.cloud.bigtable.data.v2.models.TableId;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import io.froe.bench.driver.CellLayout;
import io.froe.client.FroeClient;
import io.froe.runtime.Failures;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;

/**
 * Sends the measured writes, reads and scans with Google's Java client, and all else with Froe's.
 */
public final class GoogleClientDriver extends FroeDriver {
  /** Emulator mode would use one connection; this is the client's initial count otherwise. */
  private static final int CONNECTION_COUNT = 10;

  private final TableId table;

  private final BigtableDataClient googleClient;

  private GoogleClientDriver(
      FroeClient client, BigtableDataClient googleClient, String tableId, CellLayout layout) {
    super(client, tableId, layout);
    table = TableId.of(tableId);
    this.googleClient = googleClient;
  }

  public static void checkEnvironment() {
    checkArgument(
        "true".equals(System.getenv("NO_GCE_CHECK"))
            && "true".equals(System.getenv("CBT_DISABLE_SESSIONS")),
        "Google's client needs the environment variables in examples/client.env");
  }

  public static FroeDriver createDriver(
      FroeClient client, String endpoint, String tableId, CellLayout layout) throws IOException {
    HostAndPort address = HostAndPort.fromString(endpoint);
    BigtableDataSettings.Builder settings =
        BigtableDataSettings.newBuilderForEmulator(address.getHost(), address.getPort())
            .setProjectId("fulcrum")
            .setInstanceId("bench");
    var provider =
        (InstantiatingGrpcChannelProvider) settings.stubSettings().getTransportChannelProvider();
    settings
        .stubSettings()
        .setTransportChannelProvider(
            provider.toBuilder()
                .setChannelPoolSettings(ChannelPoolSettings.staticallySized(CONNECTION_COUNT))
                .build());
    return new GoogleClientDriver(
        client, BigtableDataClient.create(settings.build()), tableId, layout);
  }

  @Override
  public CompletableFuture<BitSet> writeRows(byte[][] keys, byte[][] values) {
    BulkMutation batch = BulkMutation.create(table);
    long timestampMicros = System.currentTimeMillis() * 1000;
    for (int index = 0; index < keys.length; index++) {
      batch.add(unsafeWrap(keys[index]), createMutation(values[index], timestampMicros));
    }
    return convertFuture(googleClient.bulkMutateRowsAsync(batch))
        .handle(
            (unused, failure) -> {
              BitSet failedIndexes = new BitSet();
              if (failure instanceof MutateRowsException partial) {
                partial.getFailedMutations().forEach(entry -> failedIndexes.set(entry.getIndex()));
              } else if (failure != null) {
                failedIndexes.set(0, keys.length);
              }
              return failedIndexes;
            });
  }

  @Override
  public CompletableFuture<?> writeRow(byte[] key, byte[] value) {
    Mutation mutation = createMutation(value, System.currentTimeMillis() * 1000);
    return convertFuture(
        googleClient.mutateRowAsync(RowMutation.create(table, unsafeWrap(key), mutation)));
  }

  @Override
  public CompletableFuture<?> writeEntry(MutateRowRequest request) {
    return convertFuture(googleClient.mutateRowAsync(RowMutation.fromProto(request)));
  }

  @Override
  public CompletableFuture<?> writeEntries(MutateRowsRequest request) {
    return convertFuture(googleClient.bulkMutateRowsAsync(BulkMutation.fromProto(request)));
  }

  @Override
  public CompletableFuture<byte[]> readRow(byte[] key) {
    return convertFuture(googleClient.readRowAsync(table, unsafeWrap(key)))
        .thenApply(row -> row == null ? new byte[0] : getValue(row));
  }

  @Override
  public CompletableFuture<?> scanRows(
      byte[] startKey, byte[] endKey, int rowLimit, BiConsumer<byte[], byte[]> consumer) {
    Query query = Query.create(table).range(unsafeWrap(startKey), unsafeWrap(endKey));
    CompletableFuture<Void> completion = new CompletableFuture<>();
    googleClient.readRowsAsync(
        rowLimit > 0 ? query.limit(rowLimit) : query,
        new ResponseObserver<>() {
          @Override
          public void onStart(StreamController controller) {}

          @Override
          public void onResponse(Row row) {
            consumer.accept(row.getKey().toByteArray(), getValue(row));
          }

          @Override
          public void onError(Throwable failure) {
            completion.completeExceptionally(failure);
          }

          @Override
          public void onComplete() {
            completion.complete(null);
          }
        });
    return completion;
  }

  @Override
  public void close() {
    googleClient.close();
    super.close();
  }

  private Mutation createMutation(byte[] value, long timestampMicros) {
    Mutation mutation = Mutation.create();
    for (int index = 0; index < layout.getCellCount(); index++) {
      mutation.setCell(
          FAMILY,
          unsafeWrap(layout.getQualifier(index)),
          timestampMicros,
          unsafeWrap(layout.sliceValue(value, index)));
    }
    return mutation;
  }

  private static byte[] getValue(Row row) {
    ByteString value = ByteString.EMPTY;
    for (RowCell cell : row.getCells()) {
      value = value.concat(cell.getValue());
    }
    return value.toByteArray();
  }

  private static <T> CompletableFuture<T> convertFuture(ApiFuture<T> source) {
    CompletableFuture<T> result = new CompletableFuture<>();
    source.addListener(
        () -> {
          try {
            result.complete(Futures.getDone(source));
          } catch (ExecutionException e) {
            result.completeExceptionally(Failures.unwrapFailure(e));
          }
        },
        directExecutor());
    return result;
  }
}
