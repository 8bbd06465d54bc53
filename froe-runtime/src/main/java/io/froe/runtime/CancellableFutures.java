package io.froe.runtime;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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

  /**
   * Creates a future that {@code cancel} ends only if {@code canceller} returns true. Otherwise its
   * work completes it later, possibly by {@link #completeAsCancelled}.
   */
  public static <T extends @Nullable Object> CompletableFuture<T> createConditionallyCancellable(
      BooleanSupplier canceller) {
    return new CompletableFuture<T>() {
      @Override
      public boolean cancel(boolean mayInterruptIfRunning) {
        return canceller.getAsBoolean() ? super.cancel(mayInterruptIfRunning) : isCancelled();
      }
    };
  }

  /** Shows {@code future} as cancelled, without a call of its {@code cancel}. */
  public static void completeAsCancelled(CompletableFuture<?> future) {
    future.completeExceptionally(new CancellationException());
  }

  /** Returns the converted result of {@code source}, which is cancelled if and when that is. */
  public static <T extends @Nullable Object, R extends @Nullable Object>
      CompletableFuture<R> convertResult(CompletableFuture<T> source, Function<T, R> converter) {
    CompletableFuture<R> result = createConditionallyCancellable(() -> source.cancel(false));
    source
        .thenApply(converter)
        .whenComplete(
            (value, failure) -> {
              if (source.isCancelled()) {
                completeAsCancelled(result);
              } else {
                completeFuture(result, value, failure);
              }
            });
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

  public static <T extends @Nullable Object> void copyOutcome(
      CompletableFuture<T> source, CompletableFuture<T> target) {
    source.whenComplete((value, failure) -> completeFuture(target, value, failure));
  }

  private static <T extends @Nullable Object> void completeFuture(
      CompletableFuture<T> future, T value, @Nullable Throwable failure) {
    if (failure == null) {
      future.complete(value);
    } else {
      future.completeExceptionally(failure);
    }
  }
}
