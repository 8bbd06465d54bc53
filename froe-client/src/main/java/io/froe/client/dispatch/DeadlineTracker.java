package io.froe.client.dispatch;

import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aborts calls at their deadlines. A call costs two updates of an unordered list instead of a
 * timer: one timer runs at the earliest deadline and scans the list. Thread-safe.
 */
final class DeadlineTracker {
  private static final long MIN_SWEEP_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  private final Environment environment;

  // Guarded by this.
  private @Nullable Call head;
  private boolean isSweepScheduled;
  private long sweepNanos;
  private boolean isClosed;
  private @Nullable Runnable closeListener;

  DeadlineTracker(Environment environment) {
    this.environment = environment;
  }

  /** Returns false, without tracking the call, after {@link #close}. */
  synchronized boolean addCall(Call call) {
    if (isClosed) {
      return false;
    }
    call.next = head;
    if (head != null) {
      head.previous = call;
    }
    head = call;
    if (!isSweepScheduled || sweepNanos - call.deadlineNanos > MIN_SWEEP_INTERVAL_NANOS) {
      scheduleSweep(call.deadlineNanos);
    }
    return true;
  }

  @SuppressWarnings("ReferenceEquality")
  synchronized void removeCall(Call call) {
    if (call.next != null) {
      call.next.previous = call.previous;
    }
    if (call.previous != null) {
      call.previous.next = call.next;
    } else if (head == call) {
      head = call.next;
    }
    call.previous = null;
    call.next = null;
    if (head == null && closeListener != null) {
      environment.schedule(Duration.ZERO, closeListener);
      closeListener = null;
    }
  }

  /** Runs {@code task} at the monotonic time {@code nanos}, or at once if that has passed. */
  void runAt(long nanos, Runnable task) {
    long delayNanos = nanos - environment.getMonotonicNanos();
    if (delayNanos > 0) {
      environment.schedule(Duration.ofNanos(delayNanos), task);
    } else {
      task.run();
    }
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  /** Aborts all calls, and runs {@code listener} once none of them needs a timer. */
  void close(String cause, Runnable listener) {
    List<Call> calls = new ArrayList<>();
    synchronized (this) {
      isClosed = true;
      for (Call call = head; call != null; call = call.next) {
        calls.add(call);
      }
    }
    calls.forEach(call -> call.abortOperations(cause));
    synchronized (this) {
      if (head != null) {
        closeListener = listener;
        return;
      }
    }
    listener.run();
  }

  private void scheduleSweep(long nanos) {
    isSweepScheduled = true;
    sweepNanos = nanos;
    long delayNanos = Math.max(MIN_SWEEP_INTERVAL_NANOS, nanos - environment.getMonotonicNanos());
    environment.schedule(Duration.ofNanos(delayNanos), () -> sweepCalls(nanos));
  }

  private void sweepCalls(long scheduledNanos) {
    List<Call> expiredCalls = new ArrayList<>();
    synchronized (this) {
      if (!isSweepScheduled || scheduledNanos != sweepNanos) {
        return; // An earlier sweep superseded this one.
      }
      isSweepScheduled = false;
      long now = environment.getMonotonicNanos();
      long minRemainingNanos = Long.MAX_VALUE;
      for (Call call = head; call != null; call = call.next) {
        long remainingNanos = call.deadlineNanos - now;
        if (remainingNanos <= 0) {
          expiredCalls.add(call);
        } else {
          minRemainingNanos = Math.min(minRemainingNanos, remainingNanos);
        }
      }
      if (minRemainingNanos != Long.MAX_VALUE) {
        scheduleSweep(now + minRemainingNanos);
      }
    }
    expiredCalls.forEach(call -> call.abortOperations("the deadline passed"));
  }
}
