package io.froe.server.write;

import io.froe.protocol.Rejection;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.runtime.memory.MemoryUse;
import io.froe.server.hosting.RangeHost;
import io.froe.server.scheduling.Rejections;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Lets writes wait while the server is overloaded, within bounds of memory and time. The wait fills
 * the clients' limits of unanswered RPCs, which slows them without any resending.
 *
 * <p>Thread-safe. All waiters share one callback, so an expired request leaves nothing behind.
 */
final class BackPressure {

  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  private final Environment environment;
  private final Executor executor;
  private final RangeHost host;
  private final MemoryBudget budget;
  private final Duration timeout;

  // Guarded by this. Whoever removes a waiter completes it.
  private final Map<Long, Waiter> waitersById = new LinkedHashMap<>();
  private long nextWaiterId;

  private boolean isSubscribed;

  private record Waiter(
      CompletableFuture<Boolean> result, MemoryReservation memory, Cancellable timer) {}

  BackPressure(Environment environment, RangeHost host, Duration timeout) {
    this.environment = environment;
    executor = environment.createExecutor("back-pressure", environment.getProcessorCount());
    this.host = host;
    budget = host.getRangeContext().getMemoryPool().getBudget(MemoryUse.WAITING_WRITES);
    this.timeout = timeout;
  }

  /**
   * Completes with true when the write may proceed, after a wait on a pool; with false at a limit.
   */
  CompletableFuture<Boolean> awaitCapacity(long heapBytes) {
    if (host.tryBypassThrottle(heapBytes)) {
      return CompletableFuture.completedFuture(true);
    }
    environment.reachProbe("api.back-pressure");
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    synchronized (this) {
      if (budget.isExceeded() && !waitersById.isEmpty()) {
        return CompletableFuture.completedFuture(false);
      }
      long id = nextWaiterId++;
      MemoryReservation memory = budget.chargeBytes(heapBytes + REQUEST_OVERHEAD_BYTES);
      waitersById.put(
          id, new Waiter(result, memory, environment.schedule(timeout, () -> expireWaiter(id))));
      if (isSubscribed) {
        return result;
      }
      isSubscribed = true;
    }
    host.awaitCapacity().whenComplete((unused, failure) -> releaseWaiters(failure == null));
    return result;
  }

  Rejection createRejection() {
    return Rejections.createUnavailable("the server is overloaded: " + host.describeOverload());
  }

  private void expireWaiter(long id) {
    Waiter waiter;
    synchronized (this) {
      waiter = waitersById.remove(id);
    }
    if (waiter != null) {
      completeWaiter(waiter, false);
    }
  }

  private void releaseWaiters(boolean hasCapacity) {
    List<Waiter> waiters;
    synchronized (this) {
      waiters = new ArrayList<>(waitersById.values());
      waitersById.clear();
      isSubscribed = false;
    }
    for (Waiter waiter : waiters) {
      waiter.timer.cancel();
      executor.execute(() -> completeWaiter(waiter, hasCapacity));
    }
  }

  private void completeWaiter(Waiter waiter, boolean hasCapacity) {
    waiter.memory.close();
    if (!hasCapacity) {
      environment.reachProbe("api.back-pressure-timeout");
    }
    waiter.result.complete(hasCapacity);
  }
}
