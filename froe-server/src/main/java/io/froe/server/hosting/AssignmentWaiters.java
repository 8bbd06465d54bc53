package io.froe.server.hosting;

import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.RangeAssignment;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Holds the polls of clients that have a range's route before this server has its assignment.
 * Epochs grow across all ranges, and a server receives its assignments in order. Thread-safe.
 */
final class AssignmentWaiters {
  private record Waiter(long epoch, CompletableFuture<Void> arrival) {}

  private final Environment environment;

  // Guarded by this.
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private long lastEpoch;

  AssignmentWaiters(Environment environment) {
    this.environment = environment;
  }

  CompletableFuture<Void> awaitEpoch(long epoch, Duration timeout) {
    Waiter waiter = new Waiter(epoch, new CompletableFuture<>());
    synchronized (this) {
      if (epoch <= lastEpoch) {
        return CompletableFuture.completedFuture(null);
      }
      waiters.add(waiter);
    }
    environment.reachProbe("api.await-assignment");
    Cancellable timer = environment.schedule(timeout, () -> releaseWaiter(waiter));
    return waiter.arrival.thenRun(timer::cancel);
  }

  /** Call it after the ranges of {@code message} have become visible to requests. */
  void applyMessage(CoordinatorMessage message) {
    // A snapshot omits the assignments that were revoked while the server was disconnected.
    long epoch = message.getIsSnapshot() ? message.getLastEpoch() : 0;
    for (RangeAssignment assignment : message.getAssignmentsList()) {
      epoch = Math.max(epoch, assignment.getRange().getEpoch());
    }
    List<Waiter> satisfiedWaiters;
    synchronized (this) {
      lastEpoch = Math.max(lastEpoch, epoch);
      satisfiedWaiters = waiters.stream().filter(waiter -> waiter.epoch <= lastEpoch).toList();
    }
    satisfiedWaiters.forEach(this::releaseWaiter);
  }

  private void releaseWaiter(Waiter waiter) {
    synchronized (this) {
      waiters.remove(waiter);
    }
    waiter.arrival.complete(null);
  }
}
