package io.froe.client;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.rpc.Code;
import io.froe.transport.CallerLease;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.net.ConnectException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a write that ends without a server's answer from following its program's next call.
 *
 * <p>Such a write can be applied until its {@link CallerLease} expires, so its status is delayed
 * until then. A program that cancels a call need not await its status. So later reads wait for that
 * status, and later writes until the connection has sent the cancellation, which gRPC can otherwise
 * queue behind the acknowledgment of a ping.
 *
 * <p>Google's library does not pass on {@code cancel(false)} of a batch. The call's {@link
 * BatchOperation} reports that. Without one, a write waits for the status of each of the call's
 * entries that conflicts with it. Thread-safe.
 */
final class AbandonedWriteInterceptor implements ClientInterceptor {
  static final CallOptions.Key<@Nullable BatchOperation> OPERATION_KEY =
      CallOptions.Key.create("froe-batch-operation");

  /** The margin covers the lease of a connection with a round trip of up to 100 ms. */
  private static final Duration EXPIRY_DELAY = Duration.ofMillis(CallerLease.DURATION_MILLIS + 250);

  private static final Set<String> WRITE_METHODS =
      Set.of("MutateRow", "MutateRows", "CheckAndMutateRow", "ReadModifyWriteRow", "DropRowRange");

  private final Function<Duration, CompletableFuture<Void>> delayFactory;
  private final OpenBatchEntries openEntries = new OpenBatchEntries();

  // Each completes once all calls that were cancelled so far have reached that state.
  private volatile CompletableFuture<Void> cancellationsSent = CompletableFuture.allOf();
  private volatile CompletableFuture<Void> cancelledWritesExpired = CompletableFuture.allOf();

  AbandonedWriteInterceptor(Function<Duration, CompletableFuture<Void>> delayFactory) {
    this.delayFactory = delayFactory;
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new OrderedCall<>(next.newCall(method, options), method, options);
  }

  private synchronized void addCancelledCall(OrderedCall<?, ?> call) {
    cancellationsSent = CompletableFuture.allOf(cancellationsSent, call.streamEnd);
    cancelledWritesExpired = CompletableFuture.allOf(cancelledWritesExpired, call.expiry);
  }

  /** A server's failure before any response has the headers in its trailers. */
  private static boolean isUnanswered(Status status, Metadata trailers) {
    return switch (status.getCode()) {
      case CANCELLED, DEADLINE_EXCEEDED, UNAVAILABLE, INTERNAL, UNKNOWN ->
          trailers.keys().isEmpty() && !(status.getCause() instanceof ConnectException);
      default -> false;
    };
  }

  private final class OrderedCall<Q, R> extends SimpleForwardingClientCall<Q, R> {
    private final boolean isWrite;
    private final @Nullable BatchOperation operation;
    private final BitSet appliedIndexes = new BitSet(0);
    private final Executor listenerExecutor;
    private final CompletableFuture<Void> streamEnd = new CompletableFuture<>();
    private final CompletableFuture<Void> expiry = new CompletableFuture<>();

    /** Serializes a delayed {@link #halfClose} with {@link #cancel}. */
    private final Executor callExecutor = MoreExecutors.newSequentialExecutor(Runnable::run);

    /** The message of a write. It waits here, where it takes no memory of a server. */
    private @Nullable Q request;

    private CompletableFuture<Void> conflictsEnd = CompletableFuture.allOf();
    private volatile List<CompletableFuture<Void>> entryEnds = List.of();
    private boolean isCancelled;
    private volatile boolean isStarted;
    private volatile boolean isHalfClosed;

    OrderedCall(ClientCall<Q, R> call, MethodDescriptor<Q, R> method, CallOptions options) {
      super(call);
      isWrite = WRITE_METHODS.contains(method.getBareMethodName());
      operation = options.getOption(OPERATION_KEY);
      listenerExecutor = Objects.requireNonNullElse(options.getExecutor(), Runnable::run);
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
      super.start(
          new SimpleForwardingClientCallListener<>(listener) {
            @Override
            public void onMessage(R message) {
              if (message instanceof MutateRowsResponse response) {
                response.getEntriesList().forEach(OrderedCall.this::recordStatus);
              }
              super.onMessage(message);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              streamEnd.complete(null);
              Runnable delivery =
                  () -> {
                    expiry.complete(null);
                    super.onClose(status, trailers);
                  };
              if (isHalfClosed && isUnanswered(status, trailers) && isWrite) {
                delayFactory.apply(EXPIRY_DELAY).thenRunAsync(delivery, listenerExecutor);
              } else {
                delivery.run();
              }
            }
          },
          headers);
      isStarted = true;
      if (operation != null) {
        operation.addCancellationListener(
            () -> cancel("the program has cancelled the bulk write", null));
      }
    }

    private void recordStatus(MutateRowsResponse.Entry entry) {
      if (operation == null) {
        entryEnds.get((int) entry.getIndex()).complete(null);
      } else if (entry.getStatus().getCode() == Code.OK_VALUE) {
        appliedIndexes.set((int) entry.getIndex());
      }
    }

    @Override
    public void sendMessage(Q message) {
      if (!isWrite) {
        super.sendMessage(message);
        return;
      }
      request = message;
      if (operation != null && message instanceof MutateRowsRequest batch) {
        conflictsEnd = operation.startAttempt(batch, openEntries);
        streamEnd.thenRun(() -> operation.endAttempt(batch, appliedIndexes, openEntries));
      } else if (message instanceof MutateRowsRequest batch) {
        List<CompletableFuture<Void>> ends =
            Stream.generate(CompletableFuture<Void>::new).limit(batch.getEntriesCount()).toList();
        entryEnds = ends;
        conflictsEnd = openEntries.addBatch(batch, ends);
        streamEnd.thenRun(() -> ends.forEach(end -> end.complete(null)));
      } else {
        conflictsEnd = openEntries.awaitConflicts(message);
      }
    }

    /** A server executes a request only after this. */
    @Override
    public void halfClose() {
      (isWrite ? CompletableFuture.allOf(cancellationsSent, conflictsEnd) : cancelledWritesExpired)
          .thenRunAsync(
              () -> {
                if (!isCancelled) {
                  isHalfClosed = true;
                  if (request != null) {
                    super.sendMessage(request);
                    request = null;
                  }
                  super.halfClose();
                }
              },
              callExecutor);
    }

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {
      if (isStarted && isWrite) {
        addCancelledCall(this);
      }
      callExecutor.execute(
          () -> {
            isCancelled = true;
            super.cancel(message, cause);
          });
    }
  }
}
