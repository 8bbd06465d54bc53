package io.froe.testing.compatibility;

import com.google.api.core.ApiFuture;
import com.google.api.gax.grpc.GrpcCallContext;
import com.google.cloud.bigtable.admin.v2.BigtableTableAdminClient;
import com.google.cloud.bigtable.admin.v2.models.CreateTableRequest;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.BulkMutation;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import com.google.cloud.bigtable.data.v2.models.TableId;
import io.froe.client.IdempotencyTokenInterceptor;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Cancels a delayed bulk delete of Google's Java client, writes its row, and prints whether the row
 * exists once the delete's call has closed. The arguments are that of {@link Future#cancel},
 * whether another client writes the row, and whether the cancellation meets the start of a retry.
 */
final class CancelledBatchProgram implements ClientInterceptor {
  private static final int MAX_DELAY_SECONDS = 5;

  private final CompletableFuture<Runnable> delayedHalfClose = new CompletableFuture<>();
  private final CompletableFuture<Status> batchStatus = new CompletableFuture<>();

  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
  private final AtomicBoolean failsNextAttempt;
  private final boolean cancelsRetry;

  private CancelledBatchProgram(boolean cancelsRetry) {
    this.cancelsRetry = cancelsRetry;
    failsNextAttempt = new AtomicBoolean(cancelsRetry);
  }

  public static void main(String[] arguments) throws Exception {
    String tableName = "cancel-" + String.join("-", arguments);
    try (BigtableTableAdminClient admin = BigtableTableAdminClient.create("froe", "examples")) {
      admin.createTable(CreateTableRequest.of(tableName).addFamily("f"));
    }
    TableId table = TableId.of(tableName);
    CancelledBatchProgram program = new CancelledBatchProgram(Boolean.parseBoolean(arguments[2]));
    try (BigtableDataClient client =
            LostResponseProgram.createClient(
                List.of(program, new IdempotencyTokenInterceptor(GrpcCallContext.TRACER_KEY)));
        BigtableDataClient otherClient = LostResponseProgram.createClient(List.of())) {
      Future<Void> delete =
          client.bulkMutateRowsAsync(
              BulkMutation.create(table).add("row", Mutation.create().deleteRow()));
      Runnable halfClose = program.delayedHalfClose.join();
      delete.cancel(Boolean.parseBoolean(arguments[0]));
      program.cancellation.complete(null);
      ApiFuture<Void> write =
          (Boolean.parseBoolean(arguments[1]) ? otherClient : client)
              .mutateRowAsync(RowMutation.create(table, "row").setCell("f", "q", 1000, "later"));
      // The delete stays delayed until the write has succeeded, unless the write waits for it.
      CountDownLatch writeEnd = new CountDownLatch(1);
      write.addListener(writeEnd::countDown, Runnable::run);
      if (!writeEnd.await(MAX_DELAY_SECONDS, TimeUnit.SECONDS)) {
        System.out.println("the write waits for the delete");
      }
      if (!program.batchStatus.isDone()) {
        halfClose.run();
      }
      program.batchStatus.join();
      write.get();
      System.out.println("exists=" + client.exists(table, "row"));
    }
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    ClientCall<Q, R> call = next.newCall(method, options);
    if (!method.getFullMethodName().endsWith("/MutateRows")) {
      return call;
    }
    if (failsNextAttempt.getAndSet(false)) {
      return new SimpleForwardingClientCall<>(call) {
        @Override
        public void start(Listener<R> listener, Metadata headers) {
          super.start(
              new SimpleForwardingClientCallListener<>(listener) {
                @Override
                public void onClose(Status status, Metadata trailers) {
                  super.onClose(Status.UNAVAILABLE, trailers);
                }
              },
              headers);
        }

        @Override
        public void halfClose() {
          call.cancel("the first attempt fails", null);
        }
      };
    }
    return new SimpleForwardingClientCall<>(call) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onClose(Status status, Metadata trailers) {
                batchStatus.complete(status);
                super.onClose(status, trailers);
              }
            },
            headers);
      }

      @Override
      public void halfClose() {
        delayedHalfClose.complete(call::halfClose);
        if (cancelsRetry) {
          cancellation.join();
        }
      }
    };
  }
}
