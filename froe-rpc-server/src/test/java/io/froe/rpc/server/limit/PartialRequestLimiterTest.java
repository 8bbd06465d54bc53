package io.froe.rpc.server.limit;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowResponse;
import com.google.common.base.Ticker;
import io.grpc.Context;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartialRequestLimiterTest {
  private final List<String> refusedCalls = new ArrayList<>();
  private final List<String> executedCalls = new ArrayList<>();
  private boolean isMemoryShort;
  private long nowNanos;
  private Status.Code expectedCode = Status.Code.UNAVAILABLE;
  private final PartialRequestLimiter limiter =
      new PartialRequestLimiter(
          /* limitBytes= */ 100,
          /* maxRequestBytes= */ 2000,
          /* maxCallCount= */ 4,
          () -> isMemoryShort,
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  private record Call(ServerStreamTracer tracer, ServerCall.Listener<MutateRowRequest> listener) {
    void finishRequest() {
      listener.onMessage(MutateRowRequest.getDefaultInstance());
    }
  }

  @Test
  void refusesTheNewestCallAndExemptsTheOldest() throws Exception {
    List<Call> calls = List.of(startCall("a", 1000), startCall("b", 50), startCall("c", 50));
    calls.get(1).tracer.inboundWireSize(1);
    calls.forEach(Call::finishRequest);

    assertThat(refusedCalls).containsExactly("c");
    assertThat(executedCalls).containsExactly("a", "b");
  }

  @Test
  void refusesStalledCallsFirst() throws Exception {
    startCall("a", 100);
    startCall("b", 100);
    nowNanos += SECONDS.toNanos(6);
    startCall("c", 50).tracer.inboundWireSize(60);

    assertThat(refusedCalls).containsExactly("a", "b");
  }

  @Test
  void acceptsOnlyTheOldestCallAndSingleFramesWhileMemoryIsShort() throws Exception {
    List<Call> calls = List.of(startCall("a", 1), startCall("b", 1), startCall("c", 1));
    isMemoryShort = true;
    startCall("d", 1).finishRequest();
    calls.forEach(Call::finishRequest);

    assertThat(refusedCalls).containsExactly("c", "b");
    assertThat(executedCalls).containsExactly("d", "a");
  }

  @Test
  void refusesOversizedRequestOnceBeforeItIsComplete() throws Exception {
    expectedCode = Status.Code.INVALID_ARGUMENT;
    Call call = startCall("a", 2000);

    call.tracer.inboundWireSize(1);
    call.tracer.inboundWireSize(1);
    call.finishRequest();

    assertThat(refusedCalls).containsExactly("a");
    assertThat(executedCalls).isEmpty();
  }

  @Test
  void refusesCallsWhileTooManyAreOpen() throws Exception {
    List<Call> calls = new ArrayList<>();
    for (String name : List.of("a", "b", "c", "d", "e")) {
      calls.add(startCall(name, 1));
    }
    calls.forEach(call -> call.tracer.streamClosed(Status.OK));
    startCall("f", 1).finishRequest();

    assertThat(refusedCalls).containsExactly("e");
    assertThat(executedCalls).containsExactly("f");
  }

  private Call startCall(String name, int firstFrameBytes) throws Exception {
    ServerCall<MutateRowRequest, MutateRowResponse> call =
        new SimpleForwardingServerCall<>(null) {
          @Override
          public MethodDescriptor<MutateRowRequest, MutateRowResponse> getMethodDescriptor() {
            return BigtableGrpc.getMutateRowMethod();
          }

          @Override
          public void close(Status status, Metadata trailers) {
            assertThat(status.getCode()).isEqualTo(expectedCode);
            refusedCalls.add(name);
          }
        };
    ServerCall.Listener<MutateRowRequest> service =
        new ServerCall.Listener<>() {
          @Override
          public void onMessage(MutateRowRequest message) {
            executedCalls.add(name);
          }
        };
    ServerStreamTracer tracer = limiter.newServerStreamTracer("", new Metadata());
    ServerCall.Listener<MutateRowRequest> listener =
        tracer
            .filterContext(Context.ROOT)
            .call(() -> limiter.interceptCall(call, new Metadata(), (unused, headers) -> service));
    tracer.inboundWireSize(firstFrameBytes);
    return new Call(tracer, listener);
  }
}
