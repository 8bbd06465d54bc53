package io.froe.server.api.bigtable;

import io.froe.rpc.server.lease.CallerConfirmer;
import io.froe.runtime.Environment;
import io.froe.transport.CallerLease;
import io.grpc.Context;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Derives the monotonic deadlines of forwarded work from the deadline of the current call. */
public final class CallDeadlines {
  private static final long MAX_MARGIN_NANOS = Duration.ofMillis(500).toNanos();

  private final Environment environment;
  private final long maxWaitNanos;

  /** {@code maxWait} bounds each write or page, whatever the call's deadline is. */
  public CallDeadlines(Environment environment, Duration maxWait) {
    this.environment = environment;
    maxWaitNanos = maxWait.toNanos();
  }

  long computeDeadline() {
    return createSupplier().getAsLong();
  }

  /** Returns a supplier, for any thread, of the deadline of work that starts when it is asked. */
  LongSupplier createSupplier() {
    Deadline deadline = Context.current().getDeadline();
    if (deadline == null) {
      return () -> environment.getMonotonicNanos() + maxWaitNanos;
    }
    long timeoutNanos = deadline.timeRemaining(TimeUnit.NANOSECONDS);
    // The margin lets the status reach the client, whose own timeout would hide the outcome.
    long marginNanos = Math.min(timeoutNanos / 10, MAX_MARGIN_NANOS);
    CallerLease lease = CallerConfirmer.findLease();
    long transitNanos = lease == null ? 0 : lease.estimateTransitNanos(timeoutNanos);
    long usableNanos = timeoutNanos - Math.max(marginNanos, transitNanos);
    long startNanos = environment.getMonotonicNanos();
    return () -> {
      long now = environment.getMonotonicNanos();
      return now + Math.min(maxWaitNanos, usableNanos - (now - startNanos));
    };
  }
}
