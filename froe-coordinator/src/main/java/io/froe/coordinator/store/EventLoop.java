package io.froe.coordinator.store;

import io.froe.runtime.Environment;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The event thread as one term sees it. All state of the term is confined to it. When the term
 * ends, its events and timers are dropped and its open calls fail.
 *
 * <p>Thread-safe.
 */
public final class EventLoop implements Executor {
  private static final int MAX_OPEN_CALL_COUNT = 100_000;

  private final Environment environment;
  private final Executor eventThread;
  private final Map<Long, CompletableFuture<?>> openCalls = new LinkedHashMap<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final Queue<Runnable> urgentEvents = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainQueued = new AtomicBoolean();
  private long nextCallId;

  public EventLoop(Environment environment, Executor eventThread) {
    this.environment = environment;
    this.eventThread = eventThread;
  }

  /** Returns the error for a call that another coordinator has to answer. */
  public static StatusRuntimeException createInactiveError() {
    return Status.UNAVAILABLE
        .withDescription("this coordinator is not the active one")
        .asRuntimeException();
  }

  @Override
  public void execute(Runnable event) {
    eventThread.execute(
        () -> {
          runUrgentEvents();
          if (!isStopped()) {
            event.run();
          }
        });
  }

  /**
   * Runs {@code event} after the earlier urgent events, and before all other queued ones. It is for
   * the steps of a recovery, which after a takeover would each wait for a report of every server.
   */
  public void executeUrgently(Runnable event) {
    urgentEvents.add(event);
    // One queued task suffices, and matters only if no other event is queued.
    if (isDrainQueued.compareAndSet(false, true)) {
      eventThread.execute(
          () -> {
            isDrainQueued.set(false);
            runUrgentEvents();
          });
    }
  }

  /** Like {@link #executeUrgently}, after {@code delay}. */
  public void scheduleUrgently(Duration delay, Runnable event) {
    environment.schedule(delay, () -> executeUrgently(event));
  }

  private void runUrgentEvents() {
    for (Runnable event = urgentEvents.poll(); event != null; event = urgentEvents.poll()) {
      if (!isStopped()) {
        event.run();
      }
    }
  }

  public void schedule(Duration delay, Runnable event) {
    environment.schedule(delay, () -> execute(event));
  }

  /** Runs {@code event} until the term ends, with {@code delay} before each run. */
  public void scheduleRepeatedly(Duration delay, Runnable event) {
    schedule(
        delay,
        () -> {
          event.run();
          scheduleRepeatedly(delay, event);
        });
  }

  /** Returns a future that fails when the term ends, or at once if too many calls are open. */
  public <T> CompletableFuture<T> openCall() {
    CompletableFuture<T> call = new CompletableFuture<>();
    long callId;
    synchronized (openCalls) {
      if (isStopped()) {
        return CompletableFuture.failedFuture(createInactiveError());
      }
      if (openCalls.size() >= MAX_OPEN_CALL_COUNT) {
        return CompletableFuture.failedFuture(
            Status.UNAVAILABLE
                .withDescription("the coordinator has " + MAX_OPEN_CALL_COUNT + " open calls")
                .asRuntimeException());
      }
      callId = nextCallId++;
      openCalls.put(callId, call);
    }
    call.whenComplete(
        (response, failure) -> {
          synchronized (openCalls) {
            openCalls.remove(callId);
          }
        });
    return call;
  }

  public boolean isStopped() {
    return stopped.isDone();
  }

  /** Runs {@code listener} on the event thread once the term has ended. */
  public void addStopListener(Runnable listener) {
    stopped.thenRunAsync(listener, eventThread);
  }

  /** Ends the term. May be repeated. */
  public void stopTerm() {
    stopped.complete(null);
    List<CompletableFuture<?>> calls;
    synchronized (openCalls) {
      calls = List.copyOf(openCalls.values());
    }
    calls.forEach(call -> call.completeExceptionally(createInactiveError()));
  }
}
