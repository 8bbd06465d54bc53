package io.froe.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.transport.Refusals;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class RelayedCallTest {
  private final SystemEnvironment environment = SystemEnvironment.createEmbedded();
  private final MemoryBudget budget =
      new MemoryPool(environment, MemoryPlan.createFrom(Settings.DEFAULTS), cacheBytes -> {})
          .getBudget(MemoryUse.RELAYED_CALLS);
  private final List<StatusException> outcomes = new ArrayList<>();

  @AfterEach
  void closeEnvironment() {
    environment.close();
  }

  @Test
  void countsALargeResponseUntilTheCallerHasReceivedIt() {
    ServerCall.Listener<RangeRequest> caller = relayResponse(1 << 20);

    assertThat(outcomes.get(0).getStatus().isOk()).isTrue();
    assertThat(budget.getUsedBytes()).isGreaterThan(900 << 10);
    caller.onComplete();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void reportsAnUnknownOutcomeForAResponseBeyondTheBudget() {
    budget.addUsedBytes(budget.getLimitBytes() - (256 << 10));

    relayResponse(1 << 20).onComplete();

    assertThat(outcomes).hasSize(1);
    assertThat(outcomes.get(0).getStatus().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(Refusals.isRefusal(outcomes.get(0))).isFalse();
  }

  private ServerCall.Listener<RangeRequest> relayResponse(int responseBytes) {
    ServerCall.Listener<RangeRequest> caller =
        RelayedCall.startCall(new IncomingCall(), new OutgoingCall(responseBytes), budget);
    caller.onMessage(RangeRequest.getDefaultInstance());
    caller.onHalfClose();
    return caller;
  }

  private final class IncomingCall extends ServerCall<RangeRequest, RangeResponse> {
    @Override
    public void request(int messageCount) {}

    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(RangeResponse response) {}

    @Override
    public void close(Status status, Metadata trailers) {
      outcomes.add(status.asException(trailers));
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public MethodDescriptor<RangeRequest, RangeResponse> getMethodDescriptor() {
      return DirectServiceGrpc.getWriteConditionallyMethod();
    }
  }

  private static final class OutgoingCall extends ClientCall<RangeRequest, RangeResponse> {
    private final int responseBytes;
    private Listener<RangeResponse> listener = new Listener<>() {};

    OutgoingCall(int responseBytes) {
      this.responseBytes = responseBytes;
    }

    @Override
    public void start(Listener<RangeResponse> listener, Metadata headers) {
      this.listener = listener;
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {}

    @Override
    public void halfClose() {
      listener.onMessage(
          RangeResponse.newBuilder()
              .setDroppedRangeEndKey(ByteString.copyFrom(new byte[responseBytes]))
              .build());
      listener.onClose(Status.OK, new Metadata());
    }

    @Override
    public void sendMessage(RangeRequest request) {}
  }
}
