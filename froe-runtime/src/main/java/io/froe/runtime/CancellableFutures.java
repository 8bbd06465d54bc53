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

  /**
   * Creates a future whose cancellation runs {@code cancelAction} first, so that the work has
   * stopped when a dependent stage or a waiting thread continues. No other result is accepted from
   * then on. Every {@code cancel} runs {@code cancelAction}, also a re-entrant or concurrent one.
   */
  public static <T extends @Nullable Object> CompletableFuture<T> createFuture(
      Runnable cancelAction) {
    return new CompletableFuture<T>() {
      private volatile boolean isCancelling;

      @Override
      public boolean cancel(boolean mayInterruptIfRunning) {
        isCancelling = true;
        try {
          cancelAction.run();
        } finally {
          super.cancel(mayInterruptIfRunning);
        }
        return isCancelled();
      }

      @Override
      public boolean complete(T value) {
        return !isCancelling && super.complete(value);
      }

      @Override
      public boolean completeExceptionally(Throwable failure) {
        return !isCancelling && super.completeExceptionally(failure);
      }
    };
  }

  /** Returns the result of {@code source}. Cancelling it first cancels {@code work}. */
  public static <T extends @Nullable Object> CompletableFuture<T> copyResult(
      CompletableFuture<T> source, CompletableFuture<?> work) {
    CompletableFuture<T> result = createFuture(() -> work.cancel(false));
    copyOutcome(source, result);
    return result;
  }

  /** Returns the converted result of {@code source}. Cancelling it cancels {@code source}. */
  public static <T extends @Nullable Object, R extends @Nullable Object>
      CompletableFuture<R> convertResult(CompletableFuture<T> source, Function<T, R> converter) {
    return copyResult(source.thenApply(converter), source);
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
    copyOutcome(
        prerequisite.thenCompose(
            unused -> {
              if (result.isDone()) {
                return result;
              }
              CompletableFuture<R> call = starter.get();
              propagateFailure(result, call);
              return call;
            }),
        result);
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

  private static <T extends @Nullable Object> void copyOutcome(
      CompletableFuture<T> source, CompletableFuture<T> target) {
    source.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            target.complete(value);
          } else {
            target.completeExceptionally(failure);
          }
        });
  }
}
