package io.froe.log.write;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Futures that each wait for a growing counter to reach a threshold. Not thread-safe. */
final class WaiterQueue {
  private final NavigableMap<Long, Queue<CompletableFuture<Void>>> waitersByThreshold =
      new TreeMap<>();

  CompletableFuture<Void> addWaiter(long threshold) {
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    waitersByThreshold.computeIfAbsent(threshold, unused -> new ArrayDeque<>(1)).add(waiter);
    return waiter;
  }

  boolean hasWaiters() {
    return !waitersByThreshold.isEmpty();
  }

  /** Moves the waiters that {@code value} satisfies to {@code output}, in threshold order. */
  void removeWaitersThrough(long value, Collection<CompletableFuture<Void>> output) {
    while (hasWaiters() && waitersByThreshold.firstKey() <= value) {
      output.addAll(waitersByThreshold.pollFirstEntry().getValue());
    }
  }
}
