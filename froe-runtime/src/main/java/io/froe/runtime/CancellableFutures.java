package io.froe.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives futures whose cancellation reaches the work behind them, unlike that of a plain stage.
 */
public final class CancellableFutures {
  private CancellableFutures() {}

  /** Returns the converted result of {@code source}. Cancelling it cancels {@code source}. */
  public static <T extends @Nullable Object, R extends @Nullable Object>
      CompletableFuture<R> convertResult(CompletableFuture<T> source, Function<T, R> converter) {
    CompletableFuture<R> result = source.thenApply(converter);
    propagateCancellation(result, source);
    return result;
  }

  /** Cancels {@code target} when {@code source} is cancelled. */
  public static void propagateCancellation(
      CompletableFuture<?> source, CompletableFuture<?> target) {
    source.whenComplete(
        (unused, failure) -> {
          if (source.isCancelled()) {
            target.cancel(false);
          }
        });
  }

  /**
   * Starts a call after {@code prerequisite}. Failing or cancelling the returned future prevents
   * the call, or fails its future.
   */
  public static <R> CompletableFuture<R> startAfter(
      CompletableFuture<?> prerequisite, Supplier<CompletableFuture<R>> starter) {
    CompletableFuture<R> result = new CompletableFuture<>();
    prerequisite
        .thenCompose(
            unused -> {
              if (result.isDone()) {
                return result;
              }
              CompletableFuture<R> call = starter.get();
              propagateFailure(result, call);
              return call;
            })
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                result.complete(response);
              } else {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  /** Fails {@code target} when {@code source} fails or is cancelled. */
  public static void propagateFailure(CompletableFuture<?> source, CompletableFuture<?> target) {
    source.whenComplete(
        (unused, failure) -> {
          if (failure != null) {
            target.completeExceptionally(failure);
          }
        });
  }
}
