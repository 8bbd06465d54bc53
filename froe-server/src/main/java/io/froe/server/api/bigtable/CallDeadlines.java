package io.froe.server.api.bigtable;

import io.froe.rpc.server.lease.CallerConfirmer;
import io.froe.runtime.Environment;
import io.froe.transport.CallerLease;
import io.froe.transport.RemoteCaller;
import io.grpc.Context;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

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
    long usableNanos = timeoutNanos - computeMargin(timeoutNanos, CallerConfirmer.findLease());
    long startNanos = environment.getMonotonicNanos();
    return () -> {
      long now = environment.getMonotonicNanos();
      return now + Math.min(maxWaitNanos, usableNanos - (now - startNanos));
    };
  }

  /**
   * Returns the caller of the current write. Its attempts expire as if the request had been in
   * transit for the longest time that the pings allow, but its status waits for the deadline.
   */
  static @Nullable RemoteCaller findCaller() {
    RemoteCaller caller = CallerConfirmer.findCaller();
    Deadline deadline = Context.current().getDeadline();
    if (caller == null || deadline == null) {
      return caller;
    }
    long timeoutNanos = deadline.timeRemaining(TimeUnit.NANOSECONDS);
    CallerLease lease = caller.lease();
    return new RemoteCaller(
        lease,
        caller.hasEnded(),
        Math.max(0, lease.estimateTransitNanos(timeoutNanos) - computeMargin(timeoutNanos, lease)));
  }

  /** The margin lets the status reach the client, whose own timeout would hide the outcome. */
  private static long computeMargin(long timeoutNanos, @Nullable CallerLease lease) {
    return Math.max(
        Math.min(timeoutNanos / 10, MAX_MARGIN_NANOS),
        lease == null ? 0 : lease.estimateNetworkTransitNanos(timeoutNanos));
  }
}
