package io.froe.client.dispatch.attempt;

import io.froe.protocol.Deferral;
import io.froe.transport.CallerLease;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the sender keeps of an owner's deferrals of one write.
 *
 * @param times has the arrival time of the first deferred attempt, and the last rejection time
 * @param receiptNanos when this process received the last rejection
 */
public record DeferredWrite(long ownerIncarnation, Deferral times, long receiptNanos) {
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
  public boolean isConfirmedBy(@Nullable CallerLease lease) {
    return lease == null || lease.getConfirmedNanos() - receiptNanos >= 0;
  }

  /** Returns the delay before the write is sent again, which grows with its wait. */
  public long computeResendDelayNanos() {
    return Math.min(
        (times.getRejectionNanos() - times.getArrivalNanos()) / DELAY_DIVISOR, MAX_DELAY_NANOS);
  }
}
