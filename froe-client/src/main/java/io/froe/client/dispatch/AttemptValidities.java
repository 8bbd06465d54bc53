package io.froe.client.dispatch;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.froe.client.dispatch.attempt.DeferredWrite;
import io.froe.protocol.AttemptValidity;
import io.froe.runtime.ClockDrift;
import io.froe.transport.CallerLease;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides until when one owner may apply each attempt of a write: not after its call's deadline,
 * nor after the attempt is abandoned, nor after the lease of a remote caller. All times are this
 * process's.
 */
final class AttemptValidities {
  /** A large call extends its lease by the time of its transfer at 10 MB/s. */
  private static final int NANOS_PER_BYTE = 100;

  private static final int MAX_TIMEOUT_DOUBLINGS = 10;

  private final long ownerIncarnation;
  private final long senderId;
  private final long attemptTimeoutNanos;

  AttemptValidities(long ownerIncarnation, long senderId, long attemptTimeoutNanos) {
    this.senderId = senderId;
    this.ownerIncarnation = ownerIncarnation;
    this.attemptTimeoutNanos = attemptTimeoutNanos;
  }

  /** Returns the time from {@code nanos} until the caller may have repeated the call elsewhere. */
  static long getRemainingLeaseNanos(Call call, long nanos) {
    return call.callerLease == null
        ? call.deadlineNanos - nanos
        : call.callerLease.getExpiryNanos() - nanos + NANOS_PER_BYTE * call.memoryBytes;
  }

  /**
   * An operation keeps no progress between attempts, so one that is merely long needs more time.
   */
  long computeAttemptTimeout(Operation operation) {
    int doublingCount = Math.min(operation.state.getTimeoutCount(), MAX_TIMEOUT_DOUBLINGS);
    return LongMath.saturatedAdd(
        LongMath.saturatedMultiply(attemptTimeoutNanos, 1L << doublingCount),
        operation.state.getExtensionNanos());
  }

  AttemptValidity startBatch(List<? extends Operation> entries, long nowNanos) {
    AttemptValidity.Builder validity =
        AttemptValidity.newBuilder()
            .setOwner(ownerIncarnation)
            .setSenderId(senderId)
            .setStartNanos(nowNanos);
    boolean hasRemoteCaller = Iterables.any(entries, entry -> entry.getCall().callerLease != null);
    for (Operation entry : entries) {
      if (hasRemoteCaller) {
        addConfirmation(validity, entry.getCall().callerLease, nowNanos);
      }
      DeferredWrite deferral = entry.state.findDeferral();
      if (deferral != null && deferral.ownerIncarnation() == ownerIncarnation) {
        validity.putDeferrals(validity.getTimeoutsMillisCount(), deferral.times());
      }
      int timeoutMillis = startAttempt(entry, nowNanos);
      // Checked last, because the lease says nothing about a call that is cancelled by now.
      boolean hasEnded = entry.state.isCompleted() || entry.getCall().isAbandoned();
      validity.addTimeoutsMillis(hasEnded ? 0 : timeoutMillis);
    }
    return validity.build();
  }

  AttemptValidity startRequest(Operation request, long nowNanos) {
    return startBatch(List.of(request), nowNanos).toBuilder()
        .setArrivalTimeoutMillis(convertTimeout(computeLeaseTimeout(request, nowNanos)))
        .build();
  }

  /** The age is a positive upper bound on the owner's clock; 0 for a caller in this process. */
  private static void addConfirmation(
      AttemptValidity.Builder validity, @Nullable CallerLease lease, long nowNanos) {
    if (lease == null) {
      validity.addConfirmationAgesMicros(0).addConfirmationDurationsMillis(0);
      return;
    }
    long ageNanos = -ClockDrift.subtractDrift(lease.getConfirmedNanos() - nowNanos);
    validity
        .addConfirmationAgesMicros(Math.max(0, ageNanos) / 1000 + 1)
        .addConfirmationDurationsMillis(
            Ints.saturatedCast(lease.getConfirmationDurationNanos() / 1_000_000));
  }

  /** A conditional write may compute for seconds, so the lease bounds only its arrival. */
  private int startAttempt(Operation operation, long startNanos) {
    long timeoutNanos =
        Math.min(
            computeAttemptTimeout(operation),
            operation.getCall().attemptDeadlineNanos - startNanos);
    if (!operation.isConditional()) {
      timeoutNanos = Math.min(timeoutNanos, computeLeaseTimeout(operation, startNanos));
    }
    operation.state.setAttemptExpiry(startNanos + timeoutNanos);
    return convertTimeout(timeoutNanos);
  }

  private static long computeLeaseTimeout(Operation operation, long startNanos) {

    return LongMath.saturatedAdd(
        getRemainingLeaseNanos(operation.getCall(), startNanos),
        operation.state.getExtensionNanos());
  }

  private static int convertTimeout(long timeoutNanos) {
    return Ints.saturatedCast(Math.max(0, ClockDrift.subtractDrift(timeoutNanos)) / 1_000_000);
  }
}
