package io.froe.client.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.rpc.Code;
import io.froe.client.dispatch.attempt.DeferredWrite;
import io.froe.client.dispatch.attempt.HoldTrigger;
import io.froe.protocol.RangeRoute;
import io.froe.runtime.Backoff;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import io.froe.transport.CallerLease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Holds operations that their range cannot serve yet, within a memory bound. They occupy no part of
 * any destination's queue or RPCs, so they delay nothing else.
 *
 * <p>Operations wait in groups by route. A group is dispatched again as soon as its route changes
 * or its owner reports the end of the replay, and otherwise after a delay. Thread-safe; no callback
 * runs under the lock.
 */
final class HoldQueue {
  private static final Duration MIN_BACKOFF = Duration.ofMillis(4);
  private static final Duration MAX_BACKOFF = Duration.ofMillis(250);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MIN_RESEND_DELAY = Duration.ofMillis(1);
  private static final int RETRY_THREADS = 4;

  /**
   * Reads, writes to a moving range, and small deferred calls each have one part in this many
   * beside a full queue, which the writes to a dead server or one deferred batch can fill.
   */
  private static final int RESERVE_DIVISOR = 8;

  private static final int MAX_OPERATIONS_PER_RETRY_TASK = 8192;

  private record GroupKey(
      String tableName, long epoch, long owner, HoldTrigger trigger, @Nullable CallerLease lease) {
    static GroupKey create(Call call, RangeRoute route, HoldTrigger trigger) {
      boolean isDeferral = trigger == HoldTrigger.DEFERRAL;
      long epoch = isDeferral || trigger == HoldTrigger.SERVER_BACKOFF ? 0 : route.getEpoch();
      return new GroupKey(
          call.tableName, epoch, route.getOwner(), trigger, isDeferral ? call.callerLease : null);
    }
  }

  private record Group(GroupKey key, List<Operation> operations) {}

  private final Dispatcher dispatcher;
  private final Environment environment;
  private final long limitBytes;

  /**
   * In a server a dispatch can execute the request, which the timer and heartbeat threads must not.
   */
  private final Executor retryExecutor;

  // Guarded by this.
  private final Map<GroupKey, Group> groupsByKey = new LinkedHashMap<>();
  private long heldBytes;
  private long heldReadBytes;
  private long heldMovingWriteBytes;
  private long heldDeferredBytes;
  private long heldSmallDeferredBytes;

  HoldQueue(Dispatcher dispatcher, Environment environment, long limitBytes) {
    this.dispatcher = dispatcher;
    this.environment = environment;
    this.limitBytes = limitBytes;
    retryExecutor = environment.createExecutor("retry", RETRY_THREADS);
  }

  synchronized long getHeldBytes() {
    return heldBytes;
  }

  /** Holds {@code operation}, or fails it if the queue is full. The caller flushes its call. */
  void holdOperation(Operation operation, HoldTrigger trigger, String cause) {
    // This server's own back pressure would also delay the reads that took the freed memory.
    if (!isMoving(trigger)
        && operation.getCall().isCallerMemoryLow.getAsBoolean()
        && (trigger != HoldTrigger.SERVER_BACKOFF
            || !dispatcher.hasLocalOwner(operation.state.getRoute()))) {
      operation.fail(
          Code.UNAVAILABLE_VALUE, "open requests leave no memory to hold this read: " + cause);
      return;
    }
    operation.setDelayCause(cause);
    RangeRoute route = operation.state.getRoute();
    int retryCount = operation.state.getRetryCount();
    DeferredWrite deferral = operation.state.findDeferral();
    GroupKey key = GroupKey.create(operation.getCall(), route, trigger);
    Group newGroup = null;
    boolean isFull;
    synchronized (this) {
      // Writes of unknown outcome get more room, because their failure is not retryable.
      isFull =
          heldBytes - (keepsAdmission(operation, trigger) ? 0 : heldDeferredBytes)
                  >= (operation.state.hasUnknownAttempt() ? 2 * limitBytes : limitBytes)
              && !hasReserve(operation, trigger);
      if (!isFull) {
        addBytes(operation, trigger, operation.getMemoryBytes());
        Group group = groupsByKey.get(key);
        if (group == null) {
          group = new Group(key, new ArrayList<>());
          groupsByKey.put(key, group);
          newGroup = group;
        }
        group.operations.add(operation);
      }
    }
    if (isFull) {
      environment.reachProbe("client.hold-buffer-full");
      operation.fail(
          Code.UNAVAILABLE_VALUE, "holdBufferSize=" + limitBytes + " is exhausted: " + cause);
    } else if (newGroup != null) {
      Group group = newGroup;
      startTrigger(key, route, retryCount, deferral, isStale(key, operation))
          .whenComplete((unused, failure) -> releaseGroups(List.of(group)));
    }
  }

  /** Holds or dispatches the next leader of a {@link RowSequence}, without recursion. */
  void startLeader(WriteCall.Entry leader, RowSequence.@Nullable PendingHold hold) {
    retryExecutor.execute(
        () -> {
          if (hold == null) {
            dispatcher.dispatchOperations(leader.getCall().tableName, List.of(leader));
            return;
          }
          holdOperation(leader, hold.trigger(), hold.cause());
          leader.getCall().flushResults();
        });
  }

  /** Takes over its operations off the caller's thread: a silent server's queue is long. */
  void closeDestination(Destination destination) {
    retryExecutor.execute(destination::close);
  }

  /** Dispatches the groups whose routes have changed. */
  void releaseReroutedGroups() {
    List<Group> rerouted;
    synchronized (this) {
      rerouted =
          groupsByKey.values().stream()
              .filter(group -> isStale(group.key, group.operations.get(0)))
              .toList();
    }
    releaseGroups(rerouted);
  }

  private boolean hasReserve(Operation operation, HoldTrigger trigger) {
    if (keepsAdmission(operation, trigger)) {
      // These writes have just left a destination's buffer, and return to it in a round trip.
      return heldDeferredBytes < limitBytes + operation.getCall().memoryBytes
          || (hasSmallCall(operation) && heldSmallDeferredBytes < limitBytes / RESERVE_DIVISOR);
    }
    return operation.state.isWrite()
        ? isMoving(trigger) && heldMovingWriteBytes < limitBytes / RESERVE_DIVISOR
        : heldReadBytes < limitBytes / RESERVE_DIVISOR;
  }

  /**
   * Without any other load, the comparisons of a large marked retry outlast its attempts, and
   * reserve the rows of the next ones.
   */
  private static boolean keepsAdmission(Operation operation, HoldTrigger trigger) {
    return trigger == HoldTrigger.DEFERRAL
        || ((trigger == HoldTrigger.SERVER_BACKOFF || trigger == HoldTrigger.PAUSE_END)
            && operation.isMarkedRetry());
  }

  private boolean hasSmallCall(Operation operation) {
    return operation.getCall().memoryBytes <= limitBytes / RESERVE_DIVISOR;
  }

  private static boolean isMoving(HoldTrigger trigger) {
    return trigger == HoldTrigger.BACKOFF
        || trigger == HoldTrigger.ASSIGNMENT
        || trigger == HoldTrigger.PAUSE_END;
  }

  private void addBytes(Operation operation, HoldTrigger trigger, long bytes) {
    heldBytes += bytes;
    if (!operation.state.isWrite()) {
      heldReadBytes += bytes;
    } else if (keepsAdmission(operation, trigger)) {
      heldDeferredBytes += bytes;
      heldSmallDeferredBytes += hasSmallCall(operation) ? bytes : 0;
    } else if (isMoving(trigger)) {
      heldMovingWriteBytes += bytes;
    }
  }

  private CompletableFuture<?> startTrigger(
      GroupKey key,
      RangeRoute route,
      int retryCount,
      @Nullable DeferredWrite deferral,
      boolean isRouteStale) {
    if (isRouteStale) {
      return environment.createDelay(Duration.ZERO);
    }
    return switch (key.trigger) {
      case DEFERRAL -> {
        CompletableFuture<Void> resend = awaitResend(requireNonNull(deferral), key.lease);
        Cancellable timer = environment.schedule(POLL_TIMEOUT, () -> resend.complete(null));
        yield resend.thenRun(timer::cancel);
      }
      case ROUTE_CHANGE -> environment.createDelay(POLL_TIMEOUT);
      case BACKOFF, SERVER_BACKOFF -> startBackoff(retryCount);
      case ASSIGNMENT ->
          CompletableFuture.allOf(
              dispatcher.awaitAssignment(route, POLL_TIMEOUT), startBackoff(retryCount));
      // The delay prevents a busy loop with an owner that answers the poll at once.
      case REPLAY_END, PAUSE_END ->
          CompletableFuture.allOf(
              dispatcher.awaitRange(route, POLL_TIMEOUT), environment.createDelay(MIN_BACKOFF));
    };
  }

  private CompletableFuture<?> startBackoff(int retryCount) {
    return environment.createDelay(
        Backoff.computeDelay(environment, MIN_BACKOFF, MAX_BACKOFF, retryCount));
  }

  /** The future completes when the write may be sent again; never if its caller is gone. */
  private CompletableFuture<Void> awaitResend(DeferredWrite deferral, @Nullable CallerLease lease) {
    Duration delay = Duration.ofNanos(deferral.computeResendDelayNanos());
    if (lease == null) {
      return environment.createDelay(Comparators.max(delay, MIN_RESEND_DELAY));
    }
    return delay.compareTo(MIN_RESEND_DELAY) < 0
        ? lease.awaitConfirmation(deferral.receiptNanos())
        : environment
            .createDelay(delay)
            .thenCompose(unused -> lease.awaitConfirmation(deferral.receiptNanos()));
  }

  private boolean isStale(GroupKey key, Operation operation) {
    RangeRoute route = dispatcher.findRoute(operation);
    return !key.equals(
        GroupKey.create(
            operation.getCall(),
            route == null ? RangeRoute.getDefaultInstance() : route,
            key.trigger));
  }

  @SuppressWarnings("ReferenceEquality")
  private void releaseGroups(List<Group> groups) {
    Map<String, List<Operation>> operationsByTable = new LinkedHashMap<>();
    synchronized (this) {
      for (Group group : groups) {
        @Nullable Group current = groupsByKey.get(group.key);
        if (current == group) {
          groupsByKey.remove(group.key);
          group.operations.forEach(
              operation -> addBytes(operation, group.key.trigger, -operation.getMemoryBytes()));
          operationsByTable
              .computeIfAbsent(group.key.tableName, name -> new ArrayList<>())
              .addAll(group.operations);
          group.operations.clear();
        }
      }
    }
    operationsByTable.forEach(
        (tableName, operations) -> {
          for (List<Operation> part : Lists.partition(operations, MAX_OPERATIONS_PER_RETRY_TASK)) {
            retryExecutor.execute(() -> dispatcher.dispatchOperations(tableName, part));
          }
        });
  }
}
