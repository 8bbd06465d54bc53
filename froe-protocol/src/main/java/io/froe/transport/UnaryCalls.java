package io.froe.transport;

import io.froe.runtime.CancellableFutures;
import io.froe.runtime.Failures;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;

/** Converts between unary gRPC calls and futures. */
public final class UnaryCalls {
  private UnaryCalls() {}

  /** Starts a call that is cancelled with the returned future, and not with the current context. */
  public static <Q, R> CompletableFuture<R> startCall(
      Channel channel, MethodDescriptor<Q, R> method, Q request, Deadline deadline) {
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    CompletableFuture<R> future = startCall(channel, method, request, deadline, cancellation);
    CancellableFutures.propagateCancellation(future, cancellation);
    return future;
  }

  /**
   * Starts a call that is cancelled with {@code cancellation}. The future gets its final status.
   */
  public static <Q, R> CompletableFuture<R> startCall(
      Channel channel,
      MethodDescriptor<Q, R> method,
      Q request,
      Deadline deadline,
      CompletableFuture<?> cancellation) {
    CompletableFuture<R> future = new CompletableFuture<>();
    StreamObserver<R> observer =
        new StreamObserver<>() {
          @Override
          public void onNext(R response) {
            future.complete(response);
          }

          @Override
          public void onError(Throwable failure) {
            future.completeExceptionally(failure);
          }

          @Override
          public void onCompleted() {}
        };
    CallOptions options = CallOptions.DEFAULT.withDeadline(deadline);
    Context.CancellableContext context = Context.ROOT.withCancellation();
    cancellation.whenComplete(
        (unused, failure) -> {
          if (cancellation.isCancelled()) {
            context.cancel(failure);
          }
        });
    context.run(
        () -> ClientCalls.asyncUnaryCall(channel.newCall(method, options), request, observer));
    return future;
  }

  /** Answers a call with the result or the failure of {@code future}. */
  public static <R> void sendResponse(CompletableFuture<R> future, StreamObserver<R> observer) {
    future.whenComplete(
        (response, failure) -> {
          if (failure == null) {
            observer.onNext(response);
            observer.onCompleted();
          } else {
            observer.onError(Failures.unwrapFailure(failure));
          }
        });
  }
}
