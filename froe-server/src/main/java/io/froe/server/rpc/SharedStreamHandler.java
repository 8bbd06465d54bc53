package io.froe.server.rpc;

import io.froe.client.dispatch.connection.SharedStream;
import io.grpc.SynchronizationContext;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves one call of a {@link SharedStream}.
 *
 * <p>It takes a further request only when a response has left for a client that keeps up, so a
 * stream holds a bounded number of requests and responses. Thread-safe: {@code callContext}
 * serializes all state and all use of the call.
 */
final class SharedStreamHandler<Q, R> implements StreamObserver<Q> {
  /** Messages are requested from gRPC in groups, since each such request has a cost. */
  private static final int REQUEST_GROUP_SIZE = 16;

  private final Function<Q, CompletableFuture<R>> requestHandler;
  private final ServerCallStreamObserver<R> responses;
  private final SynchronizationContext callContext =
      new SynchronizationContext((thread, failure) -> failCall(failure));

  private int runningCount;
  private int unreplacedCount;
  private boolean isHalfClosed;
  private boolean hasEnded;

  private SharedStreamHandler(
      Function<Q, CompletableFuture<R>> requestHandler, ServerCallStreamObserver<R> responses) {
    this.requestHandler = requestHandler;
    this.responses = responses;
  }

  /** Starts to receive requests. A failure of {@code requestHandler}'s future ends the call. */
  static <Q, R> StreamObserver<Q> start(
      Function<Q, CompletableFuture<R>> requestHandler,
      int maxUnansweredCount,
      StreamObserver<R> observer) {
    ServerCallStreamObserver<R> responses = (ServerCallStreamObserver<R>) observer;
    SharedStreamHandler<Q, R> handler = new SharedStreamHandler<>(requestHandler, responses);
    responses.disableAutoRequest();
    responses.setOnReadyHandler(() -> handler.callContext.execute(handler::requestMessages));
    // With a handler, a response to a cancelled call is dropped instead of throwing.
    responses.setOnCancelHandler(handler::markEnded);
    responses.request(maxUnansweredCount + REQUEST_GROUP_SIZE);
    return handler;
  }

  @Override
  public void onNext(Q request) {
    callContext.execute(() -> runningCount++);
    requestHandler
        .apply(request)
        .whenComplete(
            (response, failure) -> callContext.execute(() -> sendResponse(response, failure)));
  }

  @Override
  public void onError(Throwable failure) {
    markEnded();
  }

  @Override
  public void onCompleted() {
    callContext.execute(
        () -> {
          isHalfClosed = true;
          completeIfIdle();
        });
  }

  private void markEnded() {
    callContext.execute(() -> hasEnded = true);
  }

  private void sendResponse(R response, @Nullable Throwable failure) {
    if (failure != null) {
      failCall(failure);
    }
    if (hasEnded) {
      return;
    }
    responses.onNext(response);
    runningCount--;
    unreplacedCount++;
    requestMessages();
    completeIfIdle();
  }

  private void requestMessages() {
    if (unreplacedCount >= REQUEST_GROUP_SIZE && !hasEnded && responses.isReady()) {
      int count = unreplacedCount;
      unreplacedCount = 0;
      responses.request(count);
    }
  }

  private void completeIfIdle() {
    if (isHalfClosed && runningCount == 0 && !hasEnded) {
      hasEnded = true;
      responses.onCompleted();
    }
  }

  private void failCall(Throwable failure) {
    if (!hasEnded) {
      hasEnded = true;
      responses.onError(failure);
    }
  }
}
