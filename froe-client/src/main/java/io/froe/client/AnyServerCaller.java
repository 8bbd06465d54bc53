package io.froe.client;

import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.rpc.Code;
import io.froe.client.routing.RoutingPoller;
import io.froe.client.status.FroeException;
import io.froe.runtime.CancellableFutures;
import io.froe.runtime.Environment;
import io.froe.transport.ChangeOutcomes;
import io.froe.transport.ClientTransport;
import io.froe.transport.Refusals;
import io.froe.transport.UnaryCalls;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Sends unary calls that any table server can answer to the current source of routes. */
final class AnyServerCaller {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Environment environment;
  private final ClientTransport transport;
  private final RoutingPoller poller;
  private final Queue<CompletableFuture<Void>> retryDelays = new ConcurrentLinkedQueue<>();
  private final Set<CompletableFuture<Void>> pendingCallEnds = ConcurrentHashMap.newKeySet();
  private final ClientInterceptor abandonedWrites;

  AnyServerCaller(Environment environment, ClientTransport transport, RoutingPoller poller) {
    this.environment = environment;
    this.transport = transport;
    this.poller = poller;
    abandonedWrites = new AbandonedWriteInterceptor(environment::createDelay);
  }

  /**
   * Cancelling the returned future cancels the current attempt, and prevents further ones. The
   * future of a change completes only with the status of that attempt.
   */
  @SuppressWarnings("CollectionUndefinedEquality") // Futures are compared by identity.
  <Q, R> CompletableFuture<R> startCall(
      MethodDescriptor<Q, R> method, Q request, boolean isIdempotent, long deadlineNanos) {
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    CompletableFuture<R> result =
        ChangeOutcomes.isChange(method)
            ? CancellableFutures.createConditionallyCancellable(
                () -> {
                  cancellation.cancel(false);
                  return false;
                })
            : CancellableFutures.createFuture(() -> cancellation.cancel(false));
    // Added first, so that a concurrent close either awaits the call or prevents its attempt.
    CompletableFuture<Void> callEnd = new CompletableFuture<>();
    pendingCallEnds.add(callEnd);
    CompletableFuture<R> outcome =
        startAttempt(method, request, isIdempotent, deadlineNanos, cancellation);
    CancellableFutures.copyOutcome(outcome, result);
    outcome.whenComplete(
        (response, failure) -> {
          pendingCallEnds.remove(callEnd);
          callEnd.complete(null);
        });
    return result;
  }

  private <Q, R> CompletableFuture<R> startAttempt(
      MethodDescriptor<Q, R> method,
      Q request,
      boolean isIdempotent,
      long deadlineNanos,
      CompletableFuture<Void> cancellation) {
    if (poller.isClosed() || cancellation.isCancelled()) {
      return CompletableFuture.failedFuture(
          new FroeException(
              Code.CANCELLED,
              poller.isClosed() ? "the client is closed" : "the call was cancelled"));
    }
    String endpoint = poller.getSourceEndpoint();
    CompletableFuture<R> attempt =
        UnaryCalls.startCall(
            ClientInterceptors.intercept(transport.getChannel(endpoint), abandonedWrites),
            method,
            request,
            transport.createDeadline(getRemainingTime(deadlineNanos)),
            cancellation);
    return attempt.exceptionallyCompose(
        failure -> {
          FroeException exception =
              convertFailure(endpoint, failure, isIdempotent && !cancellation.isCancelled());
          if (exception.getCode() != Code.UNAVAILABLE
              || getRemainingTime(deadlineNanos).compareTo(RETRY_DELAY.multipliedBy(2)) < 0) {
            return CompletableFuture.failedFuture(exception);
          }
          return createRetryDelay()
              .thenCompose(
                  unused ->
                      startAttempt(method, request, isIdempotent, deadlineNanos, cancellation));
        });
  }

  QueryScanner createQueryScanner(ExecuteQueryRequest request, long timeoutNanos) {
    return new QueryScanner(
        environment, transport, poller, this::createRetryDelay, request, timeoutNanos);
  }

  /**
   * Ends the retry delays, whose timers a closed environment would never run.
   *
   * @return a future that completes once no call needs a timer
   */
  CompletableFuture<Void> close() {
    retryDelays.forEach(delay -> delay.complete(null));
    return CompletableFuture.allOf(pendingCallEnds.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> createRetryDelay() {
    CompletableFuture<Void> delay = environment.createDelay(RETRY_DELAY);
    retryDelays.add(delay);
    delay.thenRun(() -> retryDelays.removeIf(CompletableFuture::isDone));
    if (poller.isClosed()) {
      delay.complete(null);
    }
    return delay;
  }

  private Duration getRemainingTime(long deadlineNanos) {
    return Duration.ofNanos(deadlineNanos - environment.getMonotonicNanos());
  }

  static FroeException convertFailure(String endpoint, Throwable failure, boolean isIdempotent) {
    if (Refusals.isConnectFailure(failure)) {
      return new FroeException(Code.UNAVAILABLE, "cannot connect to endpoint=" + endpoint);
    }
    Status status = Status.fromThrowable(failure);
    String description = String.valueOf(status.getDescription());
    return switch (status.getCode()) {
      case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED, INTERNAL, UNKNOWN ->
          new FroeException(
              isIdempotent || Refusals.isRefusal(failure) ? Code.UNAVAILABLE : Code.UNKNOWN,
              "endpoint=" + endpoint + " failed with " + status.getCode() + ": " + description);
      default -> new FroeException(Code.forNumber(status.getCode().value()), description);
    };
  }
}
