package io.froe.server.api.bigtable;

import io.froe.protocol.RangeResponse;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** The requests to ranges that one call has started, and that end with it. Thread-safe. */
final class RequestGroup {
  private final Queue<CompletableFuture<?>> pendingRequests = new ConcurrentLinkedQueue<>();
  private volatile boolean isCancelled;

  boolean isCancelled() {
    return isCancelled;
  }

  void cancelRequests() {
    isCancelled = true;
    pendingRequests.forEach(request -> request.cancel(false));
  }

  /** Calls {@code starter} unless the group is cancelled. */
  CompletableFuture<RangeResponse> startRequest(
      Supplier<CompletableFuture<RangeResponse>> starter) {
    if (isCancelled) {
      return CompletableFuture.failedFuture(new CancellationException());
    }
    CompletableFuture<RangeResponse> request = starter.get();
    pendingRequests.add(request);
    if (isCancelled) {
      request.cancel(false);
    }
    return request.whenComplete(
        (response, failure) -> pendingRequests.removeIf(CompletableFuture::isDone));
  }
}
