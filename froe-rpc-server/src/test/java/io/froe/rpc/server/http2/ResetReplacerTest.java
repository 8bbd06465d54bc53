package io.froe.rpc.server.http2;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.protobuf.ByteString;
import io.froe.rpc.server.GrpcTransport;
import io.froe.rpc.server.TestEndpoints;
import io.froe.runtime.Settings;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.internal.GrpcUtil;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ResetReplacerTest {
  /** Exceeds the client's window, so the rest of it and the service's status stay unsent. */
  private static final ReadRowsResponse LARGE_RESPONSE =
      ReadRowsResponse.newBuilder()
          .setLastScannedRowKey(ByteString.copyFrom(new byte[1 << 20]))
          .build();

  private final GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS, 1);
  private Duration serverTimeout = Duration.ofMinutes(10);
  private String endpoint;
  private ManagedChannel channel;

  @BeforeEach
  void createChannel() throws IOException {
    endpoint = TestEndpoints.reserveEndpoint();
    channel =
        NettyChannelBuilder.forTarget(endpoint).usePlaintext().flowControlWindow(65_535).build();
  }

  @AfterEach
  void closeConnection() {
    channel.shutdownNow();
    transport.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsTheDeadlineToAClientWhoseTimerIsLate(boolean hasResponse) throws Exception {
    serverTimeout = Duration.ofMillis(300);

    Status.Code code =
        receiveCode(
            "ReadRows",
            responses -> {
              if (hasResponse) {
                responses.onNext(LARGE_RESPONSE);
                responses.onCompleted();
              }
            });

    assertThat(code).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"ReadRows, UNAVAILABLE", "MutateRows, UNKNOWN", "ReadModifyWriteRow, UNKNOWN"})
  void reportsADiscardedResponse(String methodName, Status.Code expectedCode) throws Exception {
    Status.Code code =
        receiveCode(
            methodName,
            responses -> {
              responses.onNext(LARGE_RESPONSE);
              // gRPC resets a unary call at its second response.
              responses.onNext(LARGE_RESPONSE);
            });

    assertThat(code).isEqualTo(expectedCode);
  }

  @ParameterizedTest
  @CsvSource({"ReadRows, UNAVAILABLE", "MutateRows, UNKNOWN"})
  void replacesTheCancellationOfAnInnerCall(String methodName, Status.Code expectedCode)
      throws Exception {
    assertThat(
            receiveCode(methodName, responses -> responses.onError(Status.CANCELLED.asException())))
        .isEqualTo(expectedCode);
  }

  /** Makes one call, and reads its responses only after it has ended on the server. */
  private Status.Code receiveCode(
      String methodName, Consumer<StreamObserver<ReadRowsResponse>> handler) throws Exception {
    var method =
        BigtableGrpc.getReadRowsMethod().toBuilder()
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(
                MethodDescriptor.generateFullMethodName(BigtableGrpc.SERVICE_NAME, methodName))
            .build();
    CompletableFuture<Void> serverEnd = new CompletableFuture<>();
    var service =
        ServerCalls.<ReadRowsRequest, ReadRowsResponse>asyncServerStreamingCall(
            (request, responses) -> handler.accept(responses));
    transport.listen(
        endpoint,
        List.of(
            ServerServiceDefinition.builder(BigtableGrpc.SERVICE_NAME)
                .addMethod(
                    method,
                    (serverCall, headers) -> {
                      Context.current()
                          .addListener(unused -> serverEnd.complete(null), Runnable::run);
                      return service.startCall(serverCall, headers);
                    })
                .build()));
    CompletableFuture<Status.Code> code = new CompletableFuture<>();
    var call =
        channel.newCall(method, CallOptions.DEFAULT.withStreamTracerFactory(new TimeoutSender()));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            code.complete(status.getCode());
          }
        },
        new Metadata());
    call.sendMessage(ReadRowsRequest.getDefaultInstance());
    call.halfClose();
    serverEnd.get(30, SECONDS);
    call.request(2);
    return code.get(30, SECONDS);
  }

  /** Sends the timeout without starting a timer in the client. */
  private final class TimeoutSender extends ClientStreamTracer.Factory {
    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata unused) {
      return new ClientStreamTracer() {
        @Override
        public void streamCreated(Attributes attributes, Metadata headers) {
          headers.put(GrpcUtil.TIMEOUT_KEY, serverTimeout.toNanos());
        }
      };
    }
  }
}
