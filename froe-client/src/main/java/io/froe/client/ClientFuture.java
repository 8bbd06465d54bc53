package io.froe.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.froe.runtime.CancellableFutures;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Every future that the client gives to a program, and every stage that depends on one.
 *
 * <p>Each way in which the program can complete it, including {@code orTimeout} and {@code
 * completeOnTimeout}, cancels the operations that it waits for, and takes effect only when they
 * have stopped. The outcome of an operation that refuses the cancellation, and a page that a
 * scanner has delivered, take precedence, also through asynchronous stages.
 */
final class ClientFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  private volatile PendingWork work;

  private ClientFuture(PendingWork work) {
    this.work = work;
  }

  /**
   * Returns the program's view of {@code operation}, which must complete only when it can have no
   * further effect, and as cancelled only if it had none.
   */
  static <T extends @Nullable Object> CompletableFuture<T> wrapOperation(
      CompletableFuture<T> operation) {
    return createView(operation, /* advancesScanner= */ false);
  }

  static <T extends @Nullable Object, R extends @Nullable Object>
      CompletableFuture<R> wrapOperation(CompletableFuture<T> operation, Function<T, R> converter) {
    return wrapOperation(CancellableFutures.convertResult(operation, converter));
  }

  /** Returns the view of a read whose result no later read repeats, so no stage may discard it. */
  static <T> CompletableFuture<T> wrapScannerRead(CompletableFuture<T> read) {
    return createView(read, /* advancesScanner= */ true);
  }

  private static <T extends @Nullable Object> CompletableFuture<T> createView(
      CompletableFuture<T> operation, boolean advancesScanner) {
    ClientFuture<T> future = new ClientFuture<>(PendingWork.NONE);
    future.work =
        PendingWork.createForOperation(operation, advancesScanner, future::deliverOutcome);
    return future;
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    completeAfterWork(() -> super.cancel(mayInterruptIfRunning));
    return isCancelled();
  }

  @Override
  public boolean complete(T value) {
    return completeAfterWork(() -> super.complete(value));
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    requireNonNull(failure);
    return completeAfterWork(() -> super.completeExceptionally(failure));
  }

  @Override
  public CompletableFuture<T> completeAsync(Supplier<? extends T> supplier, Executor executor) {
    CancellableFutures.copyOutcome(
        new CompletableFuture<T>().completeAsync(supplier, executor), this);
    return this;
  }

  @Override
  public void obtrudeValue(T value) {
    runAfterWork(() -> super.obtrudeValue(value));
  }

  @Override
  public void obtrudeException(Throwable failure) {
    requireNonNull(failure);
    runAfterWork(() -> super.obtrudeException(failure));
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
    return new ClientFuture<>(getPendingWork(this));
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> thenCompose(
      Function<? super T, ? extends CompletionStage<U>> function) {
    return this.<T, U>composeStage(function, guarded -> super.thenCompose(guarded));
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> function) {
    return this.<T, U>composeStage(function, guarded -> super.thenComposeAsync(guarded));
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> thenComposeAsync(
      Function<? super T, ? extends CompletionStage<U>> function, Executor executor) {
    return this.<T, U>composeStage(function, guarded -> super.thenComposeAsync(guarded, executor));
  }

  @Override
  public CompletableFuture<T> exceptionallyCompose(
      Function<Throwable, ? extends CompletionStage<T>> function) {
    return this.<Throwable, T>composeStage(
        function, guarded -> super.exceptionallyCompose(guarded));
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> function) {
    return this.<Throwable, T>composeStage(
        function, guarded -> super.exceptionallyComposeAsync(guarded));
  }

  @Override
  public CompletableFuture<T> exceptionallyComposeAsync(
      Function<Throwable, ? extends CompletionStage<T>> function, Executor executor) {
    return this.<Throwable, T>composeStage(
        function, guarded -> super.exceptionallyComposeAsync(guarded, executor));
  }

  @Override
  public <U extends @Nullable Object, V extends @Nullable Object> CompletableFuture<V> thenCombine(
      CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> action) {
    return addSource(super.thenCombine(other, action), other);
  }

  @Override
  public <U extends @Nullable Object, V extends @Nullable Object>
      CompletableFuture<V> thenCombineAsync(
          CompletionStage<? extends U> other,
          BiFunction<? super T, ? super U, ? extends V> action) {
    return addSource(super.thenCombineAsync(other, action), other);
  }

  @Override
  public <U extends @Nullable Object, V extends @Nullable Object>
      CompletableFuture<V> thenCombineAsync(
          CompletionStage<? extends U> other,
          BiFunction<? super T, ? super U, ? extends V> action,
          Executor executor) {
    return addSource(super.thenCombineAsync(other, action, executor), other);
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<Void> thenAcceptBoth(
      CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
    return addSource(super.thenAcceptBoth(other, action), other);
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<Void> thenAcceptBothAsync(
      CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
    return addSource(super.thenAcceptBothAsync(other, action), other);
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<Void> thenAcceptBothAsync(
      CompletionStage<? extends U> other,
      BiConsumer<? super T, ? super U> action,
      Executor executor) {
    return addSource(super.thenAcceptBothAsync(other, action, executor), other);
  }

  @Override
  public CompletableFuture<Void> runAfterBoth(CompletionStage<?> other, Runnable action) {
    return addSource(super.runAfterBoth(other, action), other);
  }

  @Override
  public CompletableFuture<Void> runAfterBothAsync(CompletionStage<?> other, Runnable action) {
    return addSource(super.runAfterBothAsync(other, action), other);
  }

  @Override
  public CompletableFuture<Void> runAfterBothAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return addSource(super.runAfterBothAsync(other, action, executor), other);
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> applyToEither(
      CompletionStage<? extends T> other, Function<? super T, U> function) {
    return ClientFuture.<T>selectFirst(this, other).thenApply(function);
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> function) {
    return ClientFuture.<T>selectFirst(this, other).thenApplyAsync(function);
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> applyToEitherAsync(
      CompletionStage<? extends T> other, Function<? super T, U> function, Executor executor) {
    return ClientFuture.<T>selectFirst(this, other).thenApplyAsync(function, executor);
  }

  @Override
  public CompletableFuture<Void> acceptEither(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return ClientFuture.<T>selectFirst(this, other).thenAccept(action);
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action) {
    return ClientFuture.<T>selectFirst(this, other).thenAcceptAsync(action);
  }

  @Override
  public CompletableFuture<Void> acceptEitherAsync(
      CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
    return ClientFuture.<T>selectFirst(this, other).thenAcceptAsync(action, executor);
  }

  @Override
  public CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable action) {
    return ClientFuture.<@Nullable Object>selectFirst(this, other).thenRun(action);
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action) {
    return ClientFuture.<@Nullable Object>selectFirst(this, other).thenRunAsync(action);
  }

  @Override
  public CompletableFuture<Void> runAfterEitherAsync(
      CompletionStage<?> other, Runnable action, Executor executor) {
    return ClientFuture.<@Nullable Object>selectFirst(this, other).thenRunAsync(action, executor);
  }

  /** A side that a withdrawal has cancelled does not count, since the other may still run. */
  private static <V extends @Nullable Object> CompletableFuture<V> selectFirst(
      CompletionStage<? extends V> left, CompletionStage<? extends V> right) {
    List<CompletionStage<? extends V>> sides = List.of(left, right);
    List<PendingWork> sideWorks = List.of(getPendingWork(left), getPendingWork(right));
    PendingWork pairWork = new PendingWork(sideWorks);
    ClientFuture<V> first = new ClientFuture<>(pairWork);
    AtomicBoolean isSelected = new AtomicBoolean();
    for (int index = 0; index < sides.size(); index++) {
      PendingWork sideWork = sideWorks.get(index);
      sides
          .get(index)
          .whenComplete(
              (value, failure) ->
                  pairWork.runAfterWithdrawalIf(
                      failure != null
                          && Throwables.getRootCause(failure) instanceof CancellationException,
                      () -> {
                        if (isSelected.compareAndSet(false, true)) {
                          pairWork.replaceSource(sideWork);
                          first.deliverOutcome(value, failure);
                        }
                      }));
    }
    return first;
  }

  private void deliverOutcome(T value, @Nullable Throwable failure) {
    if (failure == null) {
      super.complete(value);
    } else {
      super.completeExceptionally(failure);
    }
  }

  /** Returns whether {@code completion} has already run and returned true. */
  private boolean completeAfterWork(BooleanSupplier completion) {
    AtomicBoolean hasCompleted = new AtomicBoolean();
    runAfterWork(() -> hasCompleted.set(completion.getAsBoolean()));
    return hasCompleted.get();
  }

  private void runAfterWork(Runnable completion) {
    if (isDone()) {
      completion.run();
    } else {
      work.withdrawWork(completion);
    }
  }

  private <A extends @Nullable Object, U extends @Nullable Object>
      CompletableFuture<U> composeStage(
          Function<? super A, ? extends CompletionStage<U>> function,
          Function<Function<A, CompletionStage<U>>, CompletableFuture<U>> stageFactory) {
    requireNonNull(function);
    PendingWork stageWork = PendingWork.createForFunction(getPendingWork(this));
    return setWork(
        stageFactory.apply(
            argument ->
                stageWork.composeWork(
                    () -> function.apply(argument), ClientFuture::getPendingWork)),
        stageWork);
  }

  private <U extends @Nullable Object> CompletableFuture<U> addSource(
      CompletableFuture<U> stage, CompletionStage<?> other) {
    return setWork(stage, new PendingWork(List.of(getPendingWork(this), getPendingWork(other))));
  }

  private static <U extends @Nullable Object> CompletableFuture<U> setWork(
      CompletableFuture<U> stage, PendingWork work) {
    ((ClientFuture<U>) stage).work = work;
    return stage;
  }

  private static PendingWork getPendingWork(CompletionStage<?> stage) {
    if (stage instanceof ClientFuture<?> future) {
      return future.isDone() ? future.work.getCompletedWork() : future.work;
    }
    return PendingWork.createForExternalStage(stage);
  }
}
