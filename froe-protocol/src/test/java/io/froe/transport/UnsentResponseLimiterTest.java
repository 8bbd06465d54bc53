package io.froe.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.common.base.Ticker;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs on Netty, because the limiter depends on when gRPC frees a stream. */
final class UnsentResponseLimiterTest {
  private static final int RESPONSE_BYTES = 1 << 20;
  private static final int LIMIT_RESPONSE_COUNT = 4;

  private final BlockingQueue<Status.Code> codes = new LinkedBlockingQueue<>();
  private final Semaphore answeredCalls = new Semaphore(0);
  private Server server;
  private ManagedChannel channel;

  @BeforeEach
  void startServer() throws IOException {
    UnsentResponseLimiter limiter =
        new UnsentResponseLimiter(LIMIT_RESPONSE_COUNT * RESPONSE_BYTES, Ticker.systemTicker());
    BigtableGrpc.BigtableImplBase service =
        new BigtableGrpc.BigtableImplBase() {
          @Override
          public void readRows(ReadRowsRequest request, StreamObserver<ReadRowsResponse> observer) {
            ByteString key = ByteString.copyFrom(new byte[RESPONSE_BYTES]);
            observer.onNext(ReadRowsResponse.newBuilder().setLastScannedRowKey(key).build());
            observer.onCompleted();
            answeredCalls.release();
          }
        };
    server =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                ObservedNegotiator.observeConnections(
                    InsecureServerCredentials.create(),
                    (connection, http2) -> ResetReplacer.installHandler(http2)))
            .directExecutor()
            .addStreamTracerFactory(limiter)
            .intercept(limiter)
            .addService(service)
            .build()
            .start();
    channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().get(0))
            .usePlaintext()
            .flowControlWindow(65_535)
            .build();
  }

  @AfterEach
  void stopServer() {
    channel.shutdownNow();
    server.shutdownNow();
  }

  @Test
  void resetsClosedCallsWhoseResponsesExceedTheLimit() throws InterruptedException {
    int callCount = 20;
    List<ClientCall<?, ?>> calls = startStalledCalls(callCount);

    assertThat(answeredCalls.tryAcquire(callCount, 30, SECONDS)).isTrue();

    // A client learns of a reset only after it has asked for the bytes that preceded it.
    calls.forEach(call -> call.request(2));
    List<Status.Code> actualCodes = new ArrayList<>();
    for (int index = 0; index < callCount; index++) {
      actualCodes.add(codes.poll(30, SECONDS));
    }
    assertThat(actualCodes).containsOnly(Status.Code.OK, Status.Code.UNAVAILABLE);
    assertThat(Collections.frequency(actualCodes, Status.Code.OK))
        .isBetween(LIMIT_RESPONSE_COUNT - 1, 2 * LIMIT_RESPONSE_COUNT);
  }

  @Test
  void deliveredResponsesDoNotCountAgainstAStalledCall() throws InterruptedException {
    ClientCall<?, ?> stalledCall = startStalledCalls(1).get(0);

    for (int index = 0; index < 5 * LIMIT_RESPONSE_COUNT; index++) {
      var stub = BigtableGrpc.newBlockingStub(channel);
      assertThat(Iterators.size(stub.readRows(ReadRowsRequest.getDefaultInstance()))).isOne();
    }

    stalledCall.request(2);
    assertThat(codes.poll(30, SECONDS)).isEqualTo(Status.Code.OK);
  }

  private List<ClientCall<?, ?>> startStalledCalls(int callCount) {
    return Stream.<ClientCall<?, ?>>generate(this::startStalledCall).limit(callCount).toList();
  }

  private ClientCall<?, ?> startStalledCall() {
    var call = channel.newCall(BigtableGrpc.getReadRowsMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            codes.add(status.getCode());
          }
        },
        new Metadata());
    call.sendMessage(ReadRowsRequest.getDefaultInstance());
    call.halfClose();
    return call;
  }
}
