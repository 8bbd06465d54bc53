package io.froe.client.dispatch;

import com.google.common.collect.ImmutableSet;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.client.routing.RoutingTable;
import io.froe.client.routing.TableRoutes;
import io.froe.protocol.RangeRoute;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * The unit of routing and retry: one entry of a write, or one request to a range.
 *
 * <p>Invariants: an operation completes once. A write fails with a code other than UNKNOWN only if
 * every attempt is known not to be applied and no further one can start. After an attempt with an
 * unknown outcome it keeps its token; before one, each attempt gets a fresh token with the current
 * epoch, which a recovering range accepts before its replay ends.
 *
 * <p>One queue, RPC or thread owns an operation at a time. Only {@link #abort} and {@link
 * #withdraw} may race with it.
 */
abstract class Operation {
  static final String CANCELLED_MESSAGE = "the call was cancelled";

  /** The approximate heap size of a gRPC call. */
  private static final int CALL_BYTES = 2000;

  private static final int IDLE = 0;
  private static final int SENT = 1;
  private static final int COMPLETED = 2;
  private static final AtomicIntegerFieldUpdater<Operation> STATE =
      AtomicIntegerFieldUpdater.newUpdater(Operation.class, "state");

  final int payloadBytes;

  /** The route of the current attempt. */
  RangeRoute route = RangeRoute.getDefaultInstance();

  /** The table's schema version in the routes of the current attempt. The owner's is no older. */
  long schemaVersion;

  int retryCount;

  /** The attempts that were abandoned for taking too long. */
  int timeoutCount;

  /** What is added to each limit of an attempt, because earlier ones have expired. */
  long extensionNanos;

  /** The monotonic time from which the owner refuses the current attempt of a write. */
  volatile long attemptExpiryNanos;

  @Nullable DeferredWrite deferral;
  @Nullable Long tableMissingSinceNanos;
  TokenSession.@Nullable Block tokenBlock;
  int tokenIndex;
  long tokenEpoch;

  /** The heap size of the entries that wait behind this one in its {@link RowSequence}. */
  long followerMemoryBytes;

  private final long memoryBytes;
  private volatile int state;
  private boolean hasUnknownAttempt;
  private long unknownAttemptsExpiryNanos;
  private long unknownAttemptsTableId;
  private long unknownAttemptsSchemaVersion;

  /** The owners of the unknown attempts; empty once none of those can be applied any more. */
  private ImmutableSet<Long> unknownAttemptsOwners = ImmutableSet.of();

  private @Nullable String lastDelayCause;

  /** {@code operationCount} is the number of operations in the call. */
  Operation(int payloadBytes, long heapBytes, int operationCount) {
    memoryBytes = heapBytes + CALL_BYTES / operationCount;
    this.payloadBytes = payloadBytes;
  }

  abstract Call getCall();

  abstract @Nullable RangeRoute findRoute(TableRoutes table);

  abstract boolean isWrite();

  abstract boolean exceedsDepthLimit();

  /** Returns whether the write depends on the content of its row. */
  boolean isConditional() {
    return false;
  }

  /** Returns whether the owner applies repeated attempts at most once. */
  boolean canResend() {
    return !isWrite() || tokenBlock != null;
  }

  /** Returns whether the call has other entries for the row, which must keep their order. */
  boolean hasRowSequence() {
    return false;
  }

  /** Reports a failure to the caller. */
  abstract void deliverFailure(Status status);

  /** Called once by the last owner of a completed operation. */
  void releaseOwnership() {}

  /** Like {@link #releaseOwnership}, after {@link #fail} with these arguments. */
  void releaseAfterFailure(int code, String message) {}

  /** Runs {@code hold}, which passes the operation to the hold queue, when its turn has come. */
  void scheduleHold(Runnable hold) {
    hold.run();
  }

  final long getMemoryBytes() {
    return memoryBytes + followerMemoryBytes;
  }

  final boolean isCompleted() {
    return state == COMPLETED;
  }

  final boolean hasUnknownAttempt() {
    return hasUnknownAttempt;
  }

  /** Returns false if another table of the same name may have applied a part of the call. */
  final boolean mayReachTable(long tableId) {
    long requiredId = hasUnknownAttempt ? unknownAttemptsTableId : getCall().tableId;
    return requiredId == 0 || requiredId == tableId;
  }

  /** Returns false if the operation was aborted, and must not be sent. */
  final boolean startAttempt() {
    if (STATE.compareAndSet(this, IDLE, SENT)) {
      return true;
    }
    releaseToken();
    return false;
  }

  /** Records the end of an attempt that did not succeed. */
  final void endAttempt(boolean isOutcomeUnknown) {
    if (isOutcomeUnknown && isWrite()) {
      if (!hasUnknownAttempt || attemptExpiryNanos - unknownAttemptsExpiryNanos > 0) {
        unknownAttemptsExpiryNanos = attemptExpiryNanos;
      }
      unknownAttemptsSchemaVersion =
          hasUnknownAttempt ? Math.min(unknownAttemptsSchemaVersion, schemaVersion) : schemaVersion;
      unknownAttemptsOwners =
          ImmutableSet.<Long>builder().addAll(unknownAttemptsOwners).add(route.getOwner()).build();
      hasUnknownAttempt = true;
      unknownAttemptsTableId = route.getTableId();
    }
    retryCount++;
    if (!hasUnknownAttempt) {
      releaseToken();
    }
    if (STATE.compareAndSet(this, SENT, IDLE) && getCall().isCancelled) {
      withdraw();
    }
  }

  /** Records whether the unknown attempts can still be applied. Precedes the next attempt. */
  final void updateUnknownAttempts(RoutingTable routingTable, long nowNanos) {
    if (!unknownAttemptsOwners.isEmpty()
        && (nowNanos - unknownAttemptsExpiryNanos >= 0
            || unknownAttemptsOwners.stream()
                .allMatch(owner -> routingTable.findServer(owner) == null))) {
      unknownAttemptsOwners = ImmutableSet.of();
    }
  }

  /**
   * Concludes that no unknown attempt was applied, if all of them had ended before the current one
   * and the schema has had {@code refusingSchemaVersion} since the first.
   *
   * @return false if the rejection of a later attempt could lead to that conclusion instead
   */
  final boolean resolveUnknownAttempts(long refusingSchemaVersion) {
    if (!hasUnknownAttempt
        || refusingSchemaVersion == 0
        || refusingSchemaVersion != unknownAttemptsSchemaVersion) {
      return true;
    }
    hasUnknownAttempt = !unknownAttemptsOwners.isEmpty();
    return !hasUnknownAttempt;
  }

  /** Sets the explanation that a later failure includes. */
  final void setDelayCause(String cause) {
    lastDelayCause = cause;
  }

  /** Returns whether the caller still waits, and must be given the result. */
  final boolean markSucceeded() {
    if (getCall().tableId == 0) {
      getCall().tableId = route.getTableId();
    }
    releaseToken();
    return STATE.getAndSet(this, COMPLETED) != COMPLETED;
  }

  /** Fails the operation once no attempt can be applied, so that none follows a later write. */
  final void fail(int code, String message) {
    releaseToken();
    if (hasUnknownAttempt) {
      getCall()
          .deadlineTracker
          .runAt(
              unknownAttemptsExpiryNanos,
              () -> {
                completeWithFailure(code, message);
                releaseAfterFailure(code, message);
                getCall().flushResults();
              });
    } else {
      completeWithFailure(code, message);
      releaseAfterFailure(code, message);
    }
  }

  /** Fails the operation from any thread. Its owner releases the token later. */
  final void abort(String cause) {
    if (!isCompleted()) {
      String delayCause = lastDelayCause;
      completeWithFailure(
          Code.UNAVAILABLE_VALUE,
          cause + ": " + (delayCause == null ? "the range's owner has not answered" : delayCause));
    }
  }

  /** Fails the operation from any thread, unless it is sent: the answer to that attempt ends it. */
  final void withdraw() {
    if (STATE.compareAndSet(this, IDLE, COMPLETED)) {
      reportFailure(Code.CANCELLED_VALUE, CANCELLED_MESSAGE, hasUnknownAttempt);
    }
  }

  final void releaseToken() {
    if (tokenBlock != null) {
      tokenBlock.releaseToken();
      tokenBlock = null;
    }
  }

  private void completeWithFailure(int code, String message) {
    int previousState = STATE.getAndSet(this, COMPLETED);
    if (previousState != COMPLETED) {
      reportFailure(code, message, hasUnknownAttempt || (previousState == SENT && isWrite()));
    }
  }

  private void reportFailure(int code, String message, boolean isUnknown) {
    Status status =
        Status.newBuilder()
            .setCode(isUnknown ? Code.UNKNOWN_VALUE : code)
            .setMessage(isUnknown ? "the write may have been applied; " + message : message)
            .build();
    DeadlineTracker tracker = getCall().deadlineTracker;
    if (isUnknown
        && (tracker.isClosed() || (getCall().isCancelled && getCall().awaitsAttempts()))) {
      // Unlike a deadline, a close or a cancellation does not make the attempts expire.
      boolean isLatest = !hasUnknownAttempt || attemptExpiryNanos - unknownAttemptsExpiryNanos > 0;
      tracker.runAt(
          isLatest ? attemptExpiryNanos : unknownAttemptsExpiryNanos,
          () -> {
            deliverFailure(status);
            getCall().flushResults();
          });
    } else {
      deliverFailure(status);
    }
  }
}
