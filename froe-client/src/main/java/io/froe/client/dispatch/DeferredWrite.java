package io.froe.client.dispatch;

import io.froe.protocol.Deferral;
import io.froe.runtime.Environment;
import io.froe.transport.CallerLease;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the sender keeps of an owner's deferrals of one write.
 *
 * @param times has the arrival time of the first deferred attempt, and the last rejection time
 * @param receiptNanos when this process received the last rejection
 */
record DeferredWrite(long ownerIncarnation, Deferral times, long receiptNanos) {
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  /** Other writes wait for this one, so a delay near the whole wait would grow without end. */
  private static final int DELAY_DIVISOR = 8;

  static DeferredWrite addDeferral(
      @Nullable DeferredWrite previous, long ownerIncarnation, Deferral deferral, long nowNanos) {
    Deferral.Builder times = deferral.toBuilder();
    if (previous != null && previous.ownerIncarnation == ownerIncarnation) {
      times.setArrivalNanos(previous.times.getArrivalNanos());
    }
    return new DeferredWrite(ownerIncarnation, times.build(), nowNanos);
  }

  /** Returns whether the caller is known to have waited after the last rejection. */
  boolean isConfirmedBy(@Nullable CallerLease lease) {
    return lease == null || lease.getConfirmedNanos() - receiptNanos >= 0;
  }

  /**
   * Returns a future that completes when the write may be sent again; never if its caller is gone.
   */
  CompletableFuture<Void> awaitResend(Environment environment, @Nullable CallerLease lease) {
    long waitNanos = times.getRejectionNanos() - times.getArrivalNanos();
    long delayNanos = Math.min(waitNanos / DELAY_DIVISOR, MAX_DELAY_NANOS);
    if (lease == null) {
      return environment.createDelay(Duration.ofNanos(Math.max(delayNanos, MIN_DELAY_NANOS)));
    }
    return delayNanos < MIN_DELAY_NANOS
        ? lease.awaitConfirmation(receiptNanos)
        : environment
            .createDelay(Duration.ofNanos(delayNanos))
            .thenCompose(unused -> lease.awaitConfirmation(receiptNanos));
  }
}
