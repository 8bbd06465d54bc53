package io.froe.client.dispatch.attempt;

import com.google.common.collect.ImmutableSet;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.Rejection;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the events of one operation whether it is sent, held or completed.
 *
 * <p>Invariants: an operation completes once. A write fails with a code other than UNKNOWN only if
 * every attempt is known not to be applied and no further one can start.
 *
 * <p>One thread delivers events at a time. Only {@link #markFailed} and {@link #markFailedIfIdle}
 * may race with it. All times are monotonic.
 */
public final class OperationStateMachine {
  private static final long EXTENSION_MARGIN_NANOS = Duration.ofMillis(250).toNanos();
  private static final AtomicReferenceFieldUpdater<OperationStateMachine, State> STATE =
      AtomicReferenceFieldUpdater.newUpdater(OperationStateMachine.class, State.class, "state");

  private enum State {
    IDLE,
    SENT,
    COMPLETED
  }

  /** What follows a rejected attempt. */
  public sealed interface Action {}

  public record Hold(HoldTrigger trigger) implements Action {}

  public record Fail(int code) implements Action {}

  /** {@code expiryNanos} is the time until which an attempt of unknown outcome can be applied. */
  public record Failure(Status status, OptionalLong expiryNanos) {}

  private final boolean isWrite;
  private volatile State state = State.IDLE;

  /** The time from which the owner refuses the current attempt of a write. */
  private volatile long attemptExpiryNanos;

  private volatile @Nullable UnknownAttempts unknownAttempts;
  private RangeRoute route = RangeRoute.getDefaultInstance();

  /** The table's schema version in the routes of the current attempt. The owner's is no older. */
  private long schemaVersion;

  private int retryCount;
  private int timeoutCount;
  private long extensionNanos;
  private @Nullable DeferredWrite deferral;

  public OperationStateMachine(boolean isWrite) {
    this.isWrite = isWrite;
  }

  public boolean isWrite() {
    return isWrite;
  }

  public boolean isCompleted() {
    return state == State.COMPLETED;
  }

  /** Returns the route of the current attempt. */
  public RangeRoute getRoute() {
    return route;
  }

  public int getRetryCount() {
    return retryCount;
  }

  /** Returns the number of attempts that were abandoned for taking too long. */
  public int getTimeoutCount() {
    return timeoutCount;
  }

  /** Returns what is added to each limit of an attempt, because earlier ones have expired. */
  public long getExtensionNanos() {
    return extensionNanos;
  }

  public @Nullable DeferredWrite findDeferral() {
    return deferral;
  }

  public boolean hasUnknownAttempt() {
    return unknownAttempts != null;
  }

  /** Returns the time until which an earlier attempt of unknown outcome can be applied. */
  public OptionalLong findUnknownExpiryNanos() {
    UnknownAttempts unknown = unknownAttempts;
    return unknown == null ? OptionalLong.empty() : OptionalLong.of(unknown.expiryNanos());
  }

  /** Returns the only table that the operation may reach, or 0 for any. */
  public long getRequiredTableId(long callTableId) {
    UnknownAttempts unknown = unknownAttempts;
    return unknown == null ? callTableId : unknown.tableId();
  }

  public void setRoute(RangeRoute newRoute, long newSchemaVersion) {
    if (newRoute.getEpoch() != route.getEpoch()) {
      retryCount = 0; // A new owner may need a moment, and must not get a long backoff.
    }
    route = newRoute;
    schemaVersion = newSchemaVersion;
  }

  /** Takes the route of the entry whose request this one shares. */
  public void followLeader(OperationStateMachine leader) {
    setRoute(leader.route, leader.schemaVersion);
    retryCount = 0;
  }

  public void clearRoute() {
    route = RangeRoute.getDefaultInstance();
  }

  /** Lengthens the next backoff of an operation that is held without an attempt. */
  public void countRetry() {
    retryCount++;
  }

  public void countTimeout() {
    timeoutCount++;
  }

  /** Returns false if the operation has completed, and must not be sent. */
  public boolean startAttempt() {
    return STATE.compareAndSet(this, State.IDLE, State.SENT);
  }

  public void setAttemptExpiry(long nanos) {
    attemptExpiryNanos = nanos;
  }

  /** Records whether the unknown attempts can still be applied. Precedes the next attempt. */
  public void updateUnknownAttempts(LongPredicate isOwnerLive, long nowNanos) {
    UnknownAttempts unknown = unknownAttempts;
    if (unknown != null
        && (nowNanos - unknown.expiryNanos() >= 0
            || unknown.owners().stream().noneMatch(isOwnerLive::test))) {
      unknownAttempts = unknown.withoutOwners();
    }
  }

  /** Ends an attempt that was not applied, and is sent again at once. */
  public void endAttempt() {
    retryCount++;
    STATE.compareAndSet(this, State.SENT, State.IDLE);
  }

  /**
   * Ends the current attempt.
   *
   * @param canResend whether the owner applies repeated attempts at most once
   * @param hasRowSequence whether the call has other entries for the row
   */
  public Action handleRejection(
      Rejection rejection, boolean canResend, boolean hasRowSequence, long nowNanos) {
    if (isWrite && isOutcomeUnknown(rejection)) {
      UnknownAttempts earlier = unknownAttempts;
      UnknownAttempts attempt =
          new UnknownAttempts(
              attemptExpiryNanos,
              route.getTableId(),
              schemaVersion,
              ImmutableSet.of(route.getOwner()));
      unknownAttempts = earlier == null ? attempt : earlier.mergeWith(attempt);
    }
    if (rejection.hasDeferral()) {
      deferral =
          DeferredWrite.addDeferral(deferral, route.getOwner(), rejection.getDeferral(), nowNanos);
    }
    if (rejection.getReason() == Rejection.Reason.EXPIRED) {
      // The next attempt gets the time that this one lacked, so that it passes a slow link.
      long lateNanos = Math.max(0, nowNanos - attemptExpiryNanos);
      extensionNanos += lateNanos + lateNanos / 2 + EXTENSION_MARGIN_NANOS;
    }
    endAttempt();
    // The owner may have applied later entries of a sequence, which no attempt must follow.
    if (rejection.getReason() == Rejection.Reason.PERMANENT
        && (resolveUnknownAttempts(rejection.getRefusingSchemaVersion()) || hasRowSequence)) {
      return new Fail(rejection.getCode());
    }
    // The write would keep its token, which an owner that has forgotten it never accepts.
    if (hasUnknownAttempt() && (!canResend || rejection.getMinTokenTimeMillis() > 0)) {
      return new Fail(Code.UNKNOWN_VALUE);
    }
    return new Hold(chooseTrigger(rejection));
  }

  /** Returns whether the caller still waits, and must be given the result. */
  public boolean markSucceeded() {
    return STATE.getAndSet(this, State.COMPLETED) != State.COMPLETED;
  }

  /** Returns null if the operation had completed. */
  public @Nullable Failure markFailed(int code, String message) {
    State previousState = STATE.getAndSet(this, State.COMPLETED);
    return previousState == State.COMPLETED ? null : createFailure(code, message, previousState);
  }

  /** Returns null if the operation had completed, or awaits the answer to an attempt. */
  public @Nullable Failure markFailedIfIdle(int code, String message) {
    return STATE.compareAndSet(this, State.IDLE, State.COMPLETED)
        ? createFailure(code, message, State.IDLE)
        : null;
  }

  public static boolean isOutcomeUnknown(Rejection rejection) {
    return rejection.getReason() == Rejection.Reason.OUTCOME_UNKNOWN
        || rejection.getReason() == Rejection.Reason.UNRECOGNIZED;
  }

  private static HoldTrigger chooseTrigger(Rejection rejection) {
    return switch (rejection.getReason()) {
      case AWAITING_REPLAY ->
          rejection.getIsWritePaused() ? HoldTrigger.PAUSE_END : HoldTrigger.REPLAY_END;
      case WRONG_OWNER -> HoldTrigger.ASSIGNMENT;
      default -> rejection.hasDeferral() ? HoldTrigger.DEFERRAL : HoldTrigger.SERVER_BACKOFF;
    };
  }

  /**
   * Concludes that no unknown attempt was applied, if all of them had ended before the current one
   * and the schema has had {@code refusingSchemaVersion} since the first.
   *
   * @return false if the rejection of a later attempt could lead to that conclusion instead
   */
  private boolean resolveUnknownAttempts(long refusingSchemaVersion) {
    UnknownAttempts unknown = unknownAttempts;
    if (unknown == null
        || refusingSchemaVersion == 0
        || refusingSchemaVersion != unknown.schemaVersion()) {
      return true;
    }
    if (unknown.owners().isEmpty()) {
      unknownAttempts = null;
    }
    return unknown.owners().isEmpty();
  }

  private Failure createFailure(int code, String message, State previousState) {
    OptionalLong unknownExpiry = findUnknownExpiryNanos();
    if (unknownExpiry.isEmpty() && !(isWrite && previousState == State.SENT)) {
      return new Failure(
          Status.newBuilder().setCode(code).setMessage(message).build(), OptionalLong.empty());
    }
    long expiryNanos = attemptExpiryNanos;
    return new Failure(
        Status.newBuilder()
            .setCode(Code.UNKNOWN_VALUE)
            .setMessage("the write may have been applied; " + message)
            .build(),
        OptionalLong.of(
            expiryNanos + Math.max(0, unknownExpiry.orElse(expiryNanos) - expiryNanos)));
  }
}
