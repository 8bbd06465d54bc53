package io.froe.client.dispatch;

import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.client.dispatch.attempt.OperationStateMachine;
import io.froe.client.dispatch.attempt.OperationStateMachine.Action;
import io.froe.client.dispatch.attempt.OperationStateMachine.Failure;
import io.froe.client.routing.TableRoutes;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.Rejection;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The unit of routing and retry: one entry of a write, or one request to a range.
 *
 * <p>After an attempt with an unknown outcome it keeps its token; before one, each attempt gets a
 * fresh token with the current epoch, which a recovering range accepts before its replay ends.
 *
 * <p>One queue, RPC or thread owns an operation at a time. Only {@link #abort} and {@link
 * #withdraw} may race with it.
 */
abstract class Operation {
  static final String CANCELLED_MESSAGE = "the call was cancelled";

  /** The approximate heap size of a gRPC call. */
  private static final int CALL_BYTES = 2000;

  final OperationStateMachine state;
  final int payloadBytes;

  @Nullable Long tableMissingSinceNanos;
  TokenSession.@Nullable Block tokenBlock;
  int tokenIndex;
  long tokenEpoch;

  /** The heap size of the entries that wait behind this one in its {@link RowSequence}. */
  long followerMemoryBytes;

  private final long memoryBytes;
  private @Nullable String lastDelayCause;

  /** {@code operationCount} is the number of operations in the call. */
  Operation(boolean isWrite, int payloadBytes, long heapBytes, int operationCount) {
    state = new OperationStateMachine(isWrite);
    memoryBytes = heapBytes + CALL_BYTES / operationCount;
    this.payloadBytes = payloadBytes;
  }

  abstract Call getCall();

  abstract @Nullable RangeRoute findRoute(TableRoutes table);

  abstract boolean exceedsDepthLimit();

  /** Returns whether the write depends on the content of its row. */
  boolean isConditional() {
    return false;
  }

  /** Returns whether the owner applies repeated attempts at most once. */
  boolean canResend() {
    return !state.isWrite() || tokenBlock != null;
  }

  /** Returns whether this is a caller's retry without a token, which its owner must compare. */
  boolean isMarkedRetry() {
    return false;
  }

  /** Returns null unless the call has other entries for the row, which must keep their order. */
  RowSequence.@Nullable Member findSequenceMember() {
    return null;
  }

  /** Reports a failure to the caller. */
  abstract void deliverFailure(Status status);

  final long getMemoryBytes() {
    return memoryBytes + followerMemoryBytes;
  }

  /** Returns false if another table of the same name may have applied a part of the call. */
  final boolean mayReachTable(long tableId) {
    long requiredId = state.getRequiredTableId(getCall().tableId);
    return requiredId == 0 || requiredId == tableId;
  }

  /** Returns false if the operation was aborted, and must not be sent. */
  final boolean startAttempt() {
    if (state.startAttempt()) {
      return true;
    }
    releaseToken();
    return false;
  }

  /** Ends an attempt that was not applied, and is sent again at once. */
  final void endAttempt() {
    state.endAttempt();
    prepareNextAttempt();
  }

  /** Ends the current attempt, and returns what must follow. */
  final Action handleRejection(Rejection rejection, long nowNanos) {
    Action action =
        state.handleRejection(rejection, canResend(), findSequenceMember() != null, nowNanos);
    prepareNextAttempt();
    return action;
  }

  /** Sets the explanation that a later failure includes. */
  final void setDelayCause(String cause) {
    lastDelayCause = cause;
  }

  final String getDelayCause() {
    return Objects.requireNonNullElse(lastDelayCause, "the range's owner has not answered");
  }

  /** Returns whether the caller still waits, and must be given the result. */
  final boolean markSucceeded() {
    if (getCall().tableId == 0) {
      getCall().tableId = state.getRoute().getTableId();
    }
    releaseToken();
    return state.markSucceeded();
  }

  /** Fails the operation once no attempt can be applied, so that none follows a later write. */
  final void fail(int code, String message) {
    releaseToken();
    runAfterExpiry(
        state.findUnknownExpiryNanos(),
        () -> {
          reportFailure(state.markFailed(code, message));
          RowSequence.Member member = findSequenceMember();
          if (member != null) {
            member.leaveAfterFailure(code, message);
          }
        });
  }

  /** Fails the operation from any thread. Its owner discards it later. */
  final void abort(String cause) {
    if (!state.isCompleted()) {
      reportFailure(state.markFailed(Code.UNAVAILABLE_VALUE, cause + ": " + getDelayCause()));
    }
  }

  /** Fails the operation from any thread, unless it is sent: the answer to that attempt ends it. */
  final void withdraw() {
    reportFailure(state.markFailedIfIdle(Code.CANCELLED_VALUE, CANCELLED_MESSAGE));
  }

  /** Ends the ownership of an operation that another thread has completed. */
  final void discard() {
    releaseToken();
    RowSequence.Member member = findSequenceMember();
    if (member != null) {
      member.leaveSequence(/* hasSucceeded= */ false);
    }
  }

  final void releaseToken() {
    if (tokenBlock != null) {
      tokenBlock.releaseToken();
      tokenBlock = null;
    }
  }

  private void prepareNextAttempt() {
    if (!state.hasUnknownAttempt()) {
      releaseToken();
    }
    if (getCall().isCancelled) {
      withdraw();
    }
  }

  private void reportFailure(@Nullable Failure failure) {
    if (failure == null) {
      return;
    }
    Call call = getCall();
    // Unlike a deadline, a close or a cancellation does not make the attempts expire.
    boolean awaitsExpiry =
        failure.expiryNanos().isPresent()
            && (call.deadlineTracker.isClosed() || (call.isCancelled && call.awaitsAttempts()));
    runAfterExpiry(
        awaitsExpiry ? failure.expiryNanos() : OptionalLong.empty(),
        () -> deliverFailure(failure.status()));
  }

  /** Without an expiry, runs {@code completion} at once, and leaves the flush to the caller. */
  private void runAfterExpiry(OptionalLong expiryNanos, Runnable completion) {
    if (expiryNanos.isEmpty()) {
      completion.run();
      return;
    }
    getCall()
        .deadlineTracker
        .runAt(
            expiryNanos.getAsLong(),
            () -> {
              completion.run();
              getCall().flushResults();
            });
  }
}
