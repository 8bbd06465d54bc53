package io.froe.rpc.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.PingAndWarmRequest;
import com.google.bigtable.v2.PingAndWarmResponse;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.froe.rpc.client.EventLoops;
import io.froe.rpc.client.GrpcClientTransport;
import io.froe.runtime.Settings;
import io.froe.runtime.process.Polling;
import io.froe.transport.UnaryCalls;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.SingleThreadEventLoop;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class GrpcTransportTest {
  private final GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS);

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "%", "€", "😀"})
  void deliversStatusWhoseDescriptionExceedsTheMetadataLimit(String character) throws IOException {
    Status status = receiveStatus("table=" + character.repeat(9000) + " does not exist");

    assertThat(status.getCode()).as("%s", status).isEqualTo(Status.Code.NOT_FOUND);
    assertThat(status.getDescription())
        .startsWith("table=" + character)
        .endsWith(character + " does not exist");
  }

  @Test
  void keepsDescriptionThatFits() throws IOException {
    String description = "a".repeat(5000) + "\n€";

    assertThat(receiveStatus(description).getDescription()).isEqualTo(description);
  }

  @Test
  void refusesToListenAtHostThatNoChannelAccepts() {
    // Like a name with an underscore, this resolves and is not the host of a URI.
    assertThatIOException()
        .isThrownBy(() -> transport.listen("127.1:0", List.of()))
        .withMessageContaining("host=127.1");
  }

  /** A load balancer has already passed on the client's bytes, so it cannot retry elsewhere. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/port-close-resets-connection.md",
      withExceptions = SocketException.class)
  void servesAConnectionThatIsInTheAcceptQueueWhenThePortCloses() throws Exception {
    HostAndPort address = HostAndPort.fromString(TestEndpoints.reserveEndpoint());
    transport.listen(address.toString(), List.of());
    Method getter = GrpcClientTransport.class.getDeclaredMethod("getControlLoop");
    getter.setAccessible(true);
    var acceptLoop = (SingleThreadEventLoop) ((EventLoops) getter.invoke(transport)).next();
    CompletableFuture<Void> pause = new CompletableFuture<>();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    acceptLoop.execute(
        () -> {
          pause.complete(null);
          resumption.join();
        });
    pause.join();

    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket.setSoTimeout(60_000);
      FutureTask<Void> shutdown =
          new FutureTask<>(
              () -> {
                transport.finishIncomingCalls(Duration.ZERO);
                return null;
              });
      new Thread(shutdown).start();
      Polling.waitUntil(
          "the close is queued", Duration.ofMinutes(1), () -> acceptLoop.pendingTasks() > 0);
      resumption.complete(null);
      shutdown.get();

      assertThat(socket.getInputStream().read()).as("the first byte of SETTINGS").isNotNegative();
    } finally {
      resumption.complete(null);
    }
  }

  /** Pings, and the responses of the connection's other calls, wait behind these bytes. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void queuesFewBytesOfAScanInTheSocketOfASlowClient() throws Exception {
    ReadRowsResponse response =
        ReadRowsResponse.newBuilder()
            .setLastScannedRowKey(ByteString.copyFrom(new byte[64 << 10]))
            .build();
    Semaphore sentBytes = new Semaphore(0);
    BigtableGrpc.BigtableImplBase service =
        new BigtableGrpc.BigtableImplBase() {
          @Override
          public void readRows(ReadRowsRequest request, StreamObserver<ReadRowsResponse> observer) {
            var stream = (ServerCallStreamObserver<ReadRowsResponse>) observer;
            stream.setOnCancelHandler(() -> {});
            stream.setOnReadyHandler(
                () -> {
                  while (stream.isReady()) {
                    stream.onNext(response);
                    sentBytes.release(response.getSerializedSize());
                  }
                });
          }
        };
    String endpoint = TestEndpoints.reserveEndpoint();
    transport.listen(endpoint, List.of(service.bindService()));
    Semaphore clientResumption = new Semaphore(0);
    try (GrpcTransport client = GrpcTransport.create(Settings.DEFAULTS)) {
      var call =
          client
              .getChannel(endpoint)
              .newCall(BigtableGrpc.getReadRowsMethod(), CallOptions.DEFAULT);
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onHeaders(Metadata headers) {
              clientResumption.acquireUninterruptibly(); // Blocks the client's network thread.
            }
          },
          new Metadata());
      call.sendMessage(ReadRowsRequest.getDefaultInstance());
      call.halfClose();

      assertThat(sentBytes.tryAcquire(60, TimeUnit.SECONDS)).isTrue();
      assertThat(sentBytes.tryAcquire(1 << 20, 1, TimeUnit.SECONDS))
          .as("1 MiB is queued")
          .isFalse();
    } finally {
      clientResumption.release();
    }
  }

  private Status receiveStatus(String description) throws IOException {
    String endpoint = TestEndpoints.reserveEndpoint();
    BigtableGrpc.BigtableImplBase service =
        new BigtableGrpc.BigtableImplBase() {
          @Override
          public void pingAndWarm(
              PingAndWarmRequest request, StreamObserver<PingAndWarmResponse> observer) {
            observer.onError(Status.NOT_FOUND.withDescription(description).asException());
          }
        };
    transport.listen(endpoint, List.of(service.bindService()));
    return UnaryCalls.startCall(
            transport.getChannel(endpoint),
            BigtableGrpc.getPingAndWarmMethod(),
            PingAndWarmRequest.getDefaultInstance(),
            transport.createDeadline(Duration.ofSeconds(30)))
        .handle((response, failure) -> Status.fromThrowable(failure))
        .join();
  }
}
