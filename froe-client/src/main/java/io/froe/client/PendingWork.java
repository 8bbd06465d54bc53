package io.froe.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node in the graph of what a {@link ClientFuture} waits for: an operation, a function that may
 * start one, another library's stage, or a pair of other nodes. Thread-safe.
 */
final class PendingWork {
  private enum State {
    /** Has nothing that a withdrawal could discard. */
    NEUTRAL,
    /** Gives the stage no result, or none in a bounded time. */
    BLOCKED,
    /** An operation that ended with its own outcome despite a withdrawal. */
    HAS_OUTCOME,
    /** A read that has advanced its scanner, so that its result exists only in its future. */
    HAS_PAGE
  }

  private static final CompletableFuture<Void> STOPPED = CompletableFuture.completedFuture(null);

  static final PendingWork NONE = new PendingWork(List.of());
  private static final PendingWork DELIVERED_PAGE = new PendingWork(List.of(), State.HAS_PAGE);

  // Guarded by this.
  private List<PendingWork> sources;
  private State state;
  private @Nullable CompletableFuture<?> operation;

  /** Completes when this node's operation or running function can have no further effect. */
  private CompletableFuture<Void> stop = STOPPED;

  /** Completes when this node's function was skipped, or has returned and {@link #stop}ped. */
  private CompletableFuture<Void> functionEnd = STOPPED;

  /** Null before a withdrawal. Completes when the withdrawal has completed its future. */
  private @Nullable CompletableFuture<Void> withdrawal;

  PendingWork(List<PendingWork> sources) {
    this(sources, State.NEUTRAL);
  }

  private PendingWork(List<PendingWork> sources, State state) {
    this.sources = sources;
    this.state = state;
  }

  /**
   * Creates the node of {@code operation}, whose outcome {@code delivery} passes on. A withdrawal's
   * outcome precedes the delivery only if the operation was cancelled.
   *
   * @param advancesScanner whether a later read continues after the operation's result
   */
  static <T extends @Nullable Object> PendingWork createForOperation(
      CompletableFuture<T> operation,
      boolean advancesScanner,
      BiConsumer<T, @Nullable Throwable> delivery) {
    PendingWork work = new PendingWork(List.of());
    CompletableFuture<Void> stop = new CompletableFuture<>();
    work.operation = operation;
    work.stop = stop;
    operation.whenComplete(
        (value, failure) -> {
          work.endOperation(operation.isCancelled(), advancesScanner && failure == null);
          if (operation.isCancelled()) {
            stop.complete(null);
          }
          delivery.accept(value, failure);
          stop.complete(null);
        });
    return work;
  }

  /** Creates the node of a function that follows {@code source}; see {@link #composeWork}. */
  static PendingWork createForFunction(PendingWork source) {
    PendingWork work = new PendingWork(List.of(source));
    work.functionEnd = new CompletableFuture<>();
    return work;
  }

  /** Creates the node of a stage that is not a {@link ClientFuture}. */
  static PendingWork createForExternalStage(CompletionStage<?> stage) {
    PendingWork work = new PendingWork(List.of(), State.BLOCKED);
    stage.whenComplete((unused, failure) -> work.setState(State.NEUTRAL));
    return work.hasState(State.BLOCKED) ? work : NONE;
  }

  /** Returns the node that replaces this graph once its future has completed. */
  PendingWork getCompletedWork() {
    return hasState(State.HAS_PAGE) ? DELIVERED_PAGE : NONE;
  }

  /**
   * Cancels all operations of this graph, and runs {@code completion} once they have stopped. It
   * does not run if it would discard a page or an outcome with which the stage completes by itself.
   */
  void withdrawWork(Runnable completion) {
    CompletableFuture<Void> newWithdrawal = new CompletableFuture<>();
    stopWork(
        newWithdrawal,
        () ->
            runUnlessDelivering(
                () -> {
                  completion.run();
                  newWithdrawal.complete(null);
                }));
  }

  /**
   * Calls {@code function}, and makes the work of its result the node's only source. After a
   * withdrawal, only a function that receives a page is called.
   */
  <R extends @Nullable Object> CompletionStage<R> composeWork(
      Supplier<? extends CompletionStage<R>> function,
      Function<CompletionStage<?>, PendingWork> workLookup) {
    PendingWork completedWork = getCompletedWork();
    CompletableFuture<Void> skippingWithdrawal = startFunction(completedWork == DELIVERED_PAGE);
    if (skippingWithdrawal != null) {
      functionEnd.complete(null);
      return skippingWithdrawal.thenCompose(
          unused -> CompletableFuture.failedFuture(new CancellationException()));
    }
    PendingWork startedWork = NONE;
    try {
      CompletionStage<R> result = function.get();
      startedWork = workLookup.apply(result);
      return result;
    } finally {
      CompletableFuture<Void> missedWithdrawal =
          replaceSource(startedWork == NONE ? completedWork : startedWork);
      if (missedWithdrawal == null) {
        functionEnd.complete(null);
      } else {
        startedWork.stopWork(missedWithdrawal, () -> functionEnd.complete(null));
      }
    }
  }

  /** Runs {@code task} now, or if {@code condition} holds, after this node's withdrawal. */
  void runAfterWithdrawalIf(boolean condition, Runnable task) {
    CompletableFuture<Void> awaitedWithdrawal;
    synchronized (this) {
      awaitedWithdrawal = condition ? withdrawal : null;
    }
    if (awaitedWithdrawal == null) {
      task.run();
    } else {
      awaitedWithdrawal.thenRun(task);
    }
  }

  private void stopWork(CompletableFuture<Void> newWithdrawal, Runnable stopListener) {
    List<CompletableFuture<?>> operations = new ArrayList<>();
    List<CompletableFuture<?>> stops = new ArrayList<>();
    visitNodes(
        node -> {
          if (node != DELIVERED_PAGE) {
            node.withdrawal = newWithdrawal;
          }
          stops.add(node.stop);
          if (node.operation != null) {
            operations.add(node.operation);
          }
        });
    CompletableFuture.allOf(stops.toArray(CompletableFuture<?>[]::new)).thenRun(stopListener);
    operations.forEach(pendingOperation -> pendingOperation.cancel(false));
  }

  /** A function changes the graph, so the decision is repeated when the next one has ended. */
  private void runUnlessDelivering(Runnable completion) {
    Set<State> states = new HashSet<>();
    List<CompletableFuture<?>> stops = new ArrayList<>();
    List<CompletableFuture<?>> functionEnds = new ArrayList<>();
    visitNodes(
        node -> {
          states.add(node.state);
          if (!node.stop.isDone()) {
            stops.add(node.stop);
          } else if (!node.functionEnd.isDone()) {
            functionEnds.add(node.functionEnd);
          }
        });
    boolean isDelivering =
        (states.contains(State.HAS_PAGE) || states.contains(State.HAS_OUTCOME))
            && !states.contains(State.BLOCKED);
    if (stops.isEmpty() && !isDelivering) {
      completion.run();
      return;
    }
    CompletableFuture.anyOf(
            (stops.isEmpty() ? functionEnds : stops).toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> runUnlessDelivering(completion));
  }

  private boolean hasState(State expectedState) {
    if (this == NONE || this == DELIVERED_PAGE) {
      return state == expectedState; // All threads share these constants, so they take no lock.
    }
    synchronized (this) {
      if (sources.isEmpty()) {
        return state == expectedState;
      }
    }
    Set<State> states = new HashSet<>();
    visitNodes(node -> states.add(node.state));
    return states.contains(expectedState);
  }

  /** Passes each node of this graph to {@code visitor} once, under the node's lock. */
  private void visitNodes(Consumer<PendingWork> visitor) {
    Set<PendingWork> visitedNodes = new HashSet<>();
    Deque<PendingWork> remainingNodes = new ArrayDeque<>(List.of(this));
    while (!remainingNodes.isEmpty()) {
      PendingWork node = remainingNodes.remove();
      if (node != NONE && visitedNodes.add(node)) {
        synchronized (node) {
          visitor.accept(node);
          remainingNodes.addAll(node.sources);
        }
      }
    }
  }

  /** Returns the withdrawal that prevents the call of the function, if there is one. */
  private synchronized @Nullable CompletableFuture<Void> startFunction(boolean receivesPage) {
    if (withdrawal != null && (!receivesPage || withdrawal.isDone())) {
      state = State.BLOCKED;
      return withdrawal;
    }
    stop = functionEnd;
    return null;
  }

  /** Returns the withdrawal that has missed {@code source}, if there is one. */
  synchronized @Nullable CompletableFuture<Void> replaceSource(PendingWork source) {
    sources = List.of(source);
    return withdrawal;
  }

  private synchronized void setState(State newState) {
    state = newState;
  }

  private synchronized void endOperation(boolean isCancelled, boolean hasPage) {
    operation = null; // A dependent stage must not retain the operation's result.
    if (isCancelled) {
      state = State.BLOCKED;
    } else if (hasPage) {
      state = State.HAS_PAGE;
    } else if (withdrawal != null) {
      state = State.HAS_OUTCOME;
    }
  }
}
