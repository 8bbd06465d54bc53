package io.froe.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final String ENDPOINT = "server:1";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final MethodDescriptor<StringValue, StringValue> ECHO =
      defineMethod("test/Echo", MethodDescriptor.MethodType.UNARY);
  private static final MethodDescriptor<StringValue, StringValue> STREAM =
      defineMethod("test/Stream", MethodDescriptor.MethodType.SERVER_STREAMING);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulation);
  private final SimulatedProcess server = simulation.createProcess("server");
  private final Transport client = network.connect(simulation.createProcess("client"));
  private int executionCount;
  private boolean isStreamCancelled;

  @BeforeEach
  void startServer() throws IOException {
    ServerServiceDefinition service =
        ServerServiceDefinition.builder("test")
            .addMethod(ECHO, ServerCalls.asyncUnaryCall(this::echoRequest))
            .addMethod(STREAM, ServerCalls.asyncServerStreamingCall(this::streamWhileReady))
            .build();
    network.connect(server).listen(ENDPOINT, List.of(service));
  }

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void oneWayPartitionExecutesTheCallAndExceedsItsDeadline() throws IOException {
    network.blockLink("server", "client");
    assertThatThrownBy(() -> simulation.await(startEcho())).hasMessageContaining("DEADLINE");
    assertThat(executionCount).isEqualTo(1);
    CompletableFuture<StringValue> held = startEcho();
    simulation.runFor(Duration.ofSeconds(1));
    network.healAllLinks();
    assertThat(simulation.await(held).getValue()).isEqualTo("text");
  }

  @Test
  void injectedFaultsLoseOrRepeatTheCall() throws IOException {
    network.injectFault("Echo", NetworkFault.DROP_REQUEST);
    assertThatThrownBy(() -> simulation.await(startEcho())).hasMessageContaining("UNAVAILABLE");
    assertThat(executionCount).isZero();
    network.injectFault("Echo", NetworkFault.DROP_RESPONSE);
    assertThatThrownBy(() -> simulation.await(startEcho())).hasMessageContaining("UNAVAILABLE");
    assertThat(executionCount).isEqualTo(1);
    network.injectFault("Echo", NetworkFault.REPEAT_REQUEST);
    simulation.await(startEcho());
    simulation.runFor(TIMEOUT);
    assertThat(executionCount).isEqualTo(3);
  }

  @Test
  void onlyAReachableHostRefusesConnections() throws IOException {
    assertThat(simulation.await(client.checkConnectionRefused(ENDPOINT, TIMEOUT))).isFalse();
    CompletableFuture<StringValue> pending = startEcho();
    server.crash();
    assertThatThrownBy(() -> simulation.await(pending)).hasMessageContaining("UNAVAILABLE");
    assertThatThrownBy(() -> simulation.await(startEcho())).hasMessageContaining("UNAVAILABLE");
    assertThat(simulation.await(client.checkConnectionRefused(ENDPOINT, TIMEOUT))).isTrue();
    network.setHostIsolated("server", true);
    assertThat(simulation.await(client.checkConnectionRefused(ENDPOINT, TIMEOUT))).isFalse();
  }

  @Test
  void streamStopsAtItsWindowUntilTheClientReads() {
    ClientCall<StringValue, StringValue> call =
        client.getChannel(ENDPOINT).newCall(STREAM, CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    call.sendMessage(StringValue.of("x".repeat(1024)));
    call.halfClose();
    simulation.runFor(TIMEOUT);
    assertThat(executionCount).isEqualTo(16);
    call.request(10);
    simulation.runFor(TIMEOUT);
    assertThat(executionCount).isEqualTo(26);
    call.cancel("done", null);
    simulation.runFor(TIMEOUT);
    assertThat(isStreamCancelled).isTrue();
  }

  private CompletableFuture<StringValue> startEcho() {
    return UnaryCalls.startCall(
        client.getChannel(ENDPOINT), ECHO, StringValue.of("text"), client.createDeadline(TIMEOUT));
  }

  private void echoRequest(StringValue request, StreamObserver<StringValue> observer) {
    executionCount++;
    UnaryCalls.sendResponse(CompletableFuture.completedFuture(request), observer);
  }

  private void streamWhileReady(StringValue request, StreamObserver<StringValue> observer) {
    var stream = (ServerCallStreamObserver<StringValue>) observer;
    stream.setOnCancelHandler(() -> isStreamCancelled = true);
    stream.setOnReadyHandler(
        () -> {
          while (stream.isReady()) {
            executionCount++;
            stream.onNext(request);
          }
        });
  }

  private static MethodDescriptor<StringValue, StringValue> defineMethod(
      String name, MethodDescriptor.MethodType type) {
    var marshaller = ProtoUtils.marshaller(StringValue.getDefaultInstance());
    return MethodDescriptor.newBuilder(marshaller, marshaller)
        .setFullMethodName(name)
        .setType(type)
        .build();
  }
}
