package io.froe.client.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.client.routing.TableRoutes;
import io.froe.client.status.FroeException;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.RangeRoute;
import io.froe.runtime.CancellableFutures;
import io.froe.transport.RemoteCaller;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A read, a conditional write or a drop of rows, which has an RPC of its own. */
final class RangeCall extends Call {
  final Request operation;

  /** Null after a success: a list of retried operations must not retain their pages. */
  private volatile @Nullable CompletableFuture<RangeResponse> result;

  private volatile @Nullable CompletableFuture<RangeResponse> activeRpc;

  RangeCall(
      DeadlineTracker deadlineTracker,
      RangeRequest request,
      long deadlineNanos,
      @Nullable RemoteCaller caller) {
    super(deadlineTracker, request.getTableName(), deadlineNanos, caller);
    operation = new Request(request);
    result = createFuture();
    memoryBytes = operation.getMemoryBytes();
    tableId = request.getTableId();
  }

  /** Must be called before the call succeeds. */
  CompletableFuture<RangeResponse> getResult() {
    return requireNonNull(result);
  }

  @Override
  void abortOperations(String cause) {
    operation.abort(cause);
    CompletableFuture<RangeResponse> rpc = activeRpc;
    if (rpc != null && isCancelled) {
      rpc.cancel(false);
    }
  }

  @Override
  void withdrawOperations() {
    operation.withdraw();
  }

  @Override
  boolean awaitsAttempts() {
    return super.awaitsAttempts() && operation.state.isWrite();
  }

  /** The only operation of the call. */
  final class Request extends Operation {
    private final RangeRequest message;

    private Request(RangeRequest message) {
      super(
          /* isWrite= */ !message.hasScan(),
          message.getSerializedSize(),
          HeapSizes.estimateBytes(message),
          /* operationCount= */ 1);
      this.message = message;
    }

    boolean acceptsToken() {
      return message.hasCheckAndMutate() || message.hasReadModifyWrite();
    }

    @Override
    boolean isConditional() {
      return acceptsToken();
    }

    /** Returns the message of the current attempt. */
    RangeRequest createMessage(long nowNanos, AttemptValidities validities) {
      RangeRequest.Builder attempt =
          message.toBuilder()
              .setTableId(state.getRoute().getTableId())
              .setTimeoutMillis(1 + Math.max(0, deadlineNanos - nowNanos) / 1_000_000);
      if (state.isWrite()) {
        attempt.setValidity(validities.startRequest(this, nowNanos));
      }
      if (tokenBlock != null) {
        attempt.setToken(
            tokenBlock
                .startRun(tokenIndex)
                .addEpochs(tokenEpoch)
                .setIsFirstAttempt(!state.hasUnknownAttempt()));
      }
      if (message.getScan().getIsReversed()) {
        attempt.setRangeKey(state.getRoute().getStartKey());
      }
      return attempt.build();
    }

    /** Records the RPC of the current attempt, which is cancelled with the call. */
    CompletableFuture<RangeResponse> setActiveRpc(CompletableFuture<RangeResponse> rpc) {
      activeRpc = rpc;
      if (isCancelled && !awaitsAttempts()) {
        rpc.cancel(false);
      }
      return rpc;
    }

    @Override
    Call getCall() {
      return RangeCall.this;
    }

    @Override
    @Nullable RangeRoute findRoute(TableRoutes table) {
      if (message.hasCheckAndMutate()) {
        return table.findRoute(message.getCheckAndMutate().getRowKey());
      }
      if (message.hasDropRows()) {
        return table.findRoute(message.getDropRows().getStartKey());
      }
      if (message.hasReadModifyWrite()) {
        return table.findRoute(message.getReadModifyWrite().getRowKey());
      }
      return table.findFirstRoute(
          message.getScan().getIntervals(0), message.getScan().getIsReversed());
    }

    @Override
    boolean exceedsDepthLimit() {
      return MessageDepth.exceedsLimit(message);
    }

    @Override
    void deliverFailure(Status status) {
      deadlineTracker.removeCall(RangeCall.this);
      if (isCancelled && awaitsAttempts() && status.getCode() != Code.UNKNOWN_VALUE) {
        CancellableFutures.completeAsCancelled(getResult());
      } else {
        getResult().completeExceptionally(new FroeException(status));
      }
    }

    void succeed(RangeResponse response) {
      activeRpc = null;
      if (markSucceeded()) {
        deadlineTracker.removeCall(RangeCall.this);
        CompletableFuture<RangeResponse> future = getResult();
        result = null;
        future.complete(response);
      }
    }
  }
}
