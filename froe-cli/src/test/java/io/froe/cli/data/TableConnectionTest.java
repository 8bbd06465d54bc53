package io.froe.cli.data;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.froe.client.FroeClient;
import io.froe.protocol.GetRoutesRequest;
import io.froe.protocol.GetRoutesResponse;
import io.froe.protocol.RoutingServiceGrpc;
import io.froe.protocol.RoutingUpdate;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Settings;
import io.froe.runtime.process.PortRange;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TableConnectionTest {
  private static final List<HostAndPort> ENDPOINTS =
      Stream.of("stopped:1", "silent:1", "running:1").map(HostAndPort::fromString).toList();

  @Test
  void findsAListeningEndpointWithoutWaitingForASilentOne() {
    CompletableFuture<Boolean> silentResult =
        new CompletableFuture<Boolean>().completeOnTimeout(false, 1, MINUTES);

    assertThat(
            TableConnection.hasListeningEndpoint(
                ENDPOINTS,
                endpoint ->
                    endpoint.getHost().equals("silent")
                        ? silentResult.join()
                        : endpoint.getHost().equals("running")))
        .isTrue();

    assertThat(silentResult).isNotDone();
    silentResult.complete(false);
  }

  @Test
  void findsNoListeningEndpointAmongStoppedOnes() {
    assertThat(TableConnection.hasListeningEndpoint(ENDPOINTS, endpoint -> false)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersion.PREVIOUS, ClusterVersion.NEWEST})
  void learnsTheClusterVersionBeforeTheClientsFirstPollIsAnswered(int version) throws IOException {
    RoutingServiceGrpc.RoutingServiceImplBase service =
        new RoutingServiceGrpc.RoutingServiceImplBase() {
          @Override
          public void getRoutes(
              GetRoutesRequest request, StreamObserver<GetRoutesResponse> observer) {
            boolean isClientPoll = request.getAcceptsPages();
            if (!isClientPoll) {
              observer.onNext(
                  GetRoutesResponse.newBuilder()
                      .setClusterVersion(version)
                      .addUpdates(RoutingUpdate.newBuilder().setIsSnapshot(true))
                      .build());
              observer.onCompleted();
            }
          }
        };
    try (PortRange ports = PortRange.reservePorts(1);
        GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      String endpoint = "127.0.0.1:" + ports.getFirstPort();
      transport.listen(endpoint, List.of(service.bindService()));
      try (FroeClient client = FroeClient.create(List.of(endpoint))) {
        assertThat(TableConnection.findTables(client, "table", /* needsConfirmation= */ false))
            .isEmpty();

        assertThat(client.getRoutingTable().getClusterVersion().getNumber()).isEqualTo(version);
      }
    }
  }
}
