package io.froe.cli.admin;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.net.InetAddresses;
import io.froe.protocol.AdminResponse;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.AdminServiceGrpc.AdminServiceBlockingStub;
import io.froe.protocol.BackupManifest;
import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.CoordinatorQuery;
import io.froe.protocol.CoordinatorStatus;
import io.froe.protocol.DeclareLostRequest;
import io.froe.protocol.ExportBackupRequest;
import io.froe.protocol.FenceServerRequest;
import io.froe.protocol.HostServiceGrpc;
import io.froe.protocol.LostHostReport;
import io.froe.protocol.MoveRangeRequest;
import io.froe.protocol.ServerStatus;
import io.froe.protocol.VerdictServiceGrpc;
import io.froe.rpc.server.ClusterTransport;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.process.PortRange;
import io.froe.simulation.SimulatedHdfs;
import io.froe.transport.Refusals;
import io.froe.transport.UnaryCalls;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first call fails with UNAVAILABLE, and each later one succeeds. */
final class AdminClientTest {
  private static final MoveRangeRequest MOVE = MoveRangeRequest.getDefaultInstance();

  private final List<Object> requests = new CopyOnWriteArrayList<>();

  @Test
  void repeatsNoChangeThatMayHaveBeenApplied() {
    assertThatThrownBy(
            () -> callAdmin(Status.UNAVAILABLE.asException(), stub -> stub.moveRange(MOVE)))
        .hasMessageContaining("may have been applied");
    assertThat(requests).hasSize(1);
  }

  @Test
  void repeatsChangeThatWasRefused() throws IOException {
    callAdmin(Refusals.createRefusal(Status.UNAVAILABLE), stub -> stub.moveRange(MOVE));

    assertThat(requests).hasSize(2);
  }

  @Test
  void repeatsFenceForTheSameIncarnation() throws IOException {
    ServerStatus.Builder server = ServerStatus.newBuilder();
    server.getAddressBuilder().setName("server-0").setIncarnation(7);
    FenceServerRequest fence = AdminClient.createFenceRequest(List.of(server.build()), "server-0");

    callAdmin(Status.UNAVAILABLE.asException(), stub -> stub.fenceServer(fence));

    assertThat(fence.getIncarnation()).isEqualTo(7);
    assertThat(requests).containsExactly(fence, fence);
  }

  @Test
  void reachesARunningEndpointAfterManyStoppedOnes() throws IOException {
    callAdmin(
        /* stoppedCount= */ 50,
        Refusals.createRefusal(Status.UNAVAILABLE),
        stub -> stub.moveRange(MOVE));

    assertThat(requests).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"callAdmin", "fetchVerdict", "declareLost"})
  @Tag("full")
  @Timeout(120)
  void reachesARunningEndpointAfterManySilentOnes(String method) throws IOException {
    Duration timeout = Duration.ofSeconds(60);
    try (Closer closer = Closer.create();
        PortRange ports = PortRange.reservePorts(1);
        GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      List<String> endpoints = new ArrayList<>();
      while (endpoints.size() < 50) {
        // Like a paused process, it accepts connections and never responds.
        ServerSocket socket =
            closer.register(new ServerSocket(0, 50, InetAddresses.forString("127.0.0.1")));
        endpoints.add("127.0.0.1:" + socket.getLocalPort());
      }
      endpoints.add("127.0.0.1:" + ports.getFirstPort());
      transport.listen(endpoints.get(50), createRespondingServices());

      try (AdminClient client = AdminClient.create(endpoints, Settings.DEFAULTS)) {
        switch (method) {
          case "callAdmin" ->
              client.callAdmin(
                  timeout,
                  stub -> stub.getCoordinatorStatus(CoordinatorQuery.getDefaultInstance()));
          case "fetchVerdict" ->
              assertThat(client.fetchVerdict(Duration.ofSeconds(10)).hasCoordinator()).isTrue();
          default ->
              assertThat(client.declareLost(DeclareLostRequest.getDefaultInstance(), timeout))
                  .isEqualTo(LostHostReport.getDefaultInstance());
        }
      }
    }
  }

  private static List<ServerServiceDefinition> createRespondingServices() {
    ClusterVerdict verdict =
        ClusterVerdict.newBuilder().setCoordinator(CoordinatorStatus.getDefaultInstance()).build();
    return List.of(
        createService(
            AdminServiceGrpc.getGetCoordinatorStatusMethod(),
            CoordinatorStatus.getDefaultInstance()),
        createService(VerdictServiceGrpc.getGetVerdictMethod(), verdict),
        createService(HostServiceGrpc.getDeclareLostMethod(), LostHostReport.getDefaultInstance()));
  }

  private static <Q, R> ServerServiceDefinition createService(
      MethodDescriptor<Q, R> method, R response) {
    return ServerServiceDefinition.builder(requireNonNull(method.getServiceName()))
        .addMethod(
            method,
            ServerCalls.asyncUnaryCall(
                (request, observer) ->
                    UnaryCalls.sendResponse(CompletableFuture.completedFuture(response), observer)))
        .build();
  }

  @ParameterizedTest
  @ValueSource(strings = {"v1-a", ""})
  @Tag("full")
  void acceptsTheFileStoreOfTheSameCluster(String clusterId) throws IOException {
    queryClusterOfStore(clusterId, clusterId);

    assertThat(requests).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"v1-a,v1-b", "v1-a,''", "'',v1-b"})
  void refusesTheFileStoreOfAnotherCluster(String nodeClusterId, String storeClusterId) {
    assertThatThrownBy(() -> queryClusterOfStore(nodeClusterId, storeClusterId))
        .hasMessageContainingAll(nodeClusterId, storeClusterId, "--config");
  }

  private void queryClusterOfStore(String nodeClusterId, String storeClusterId) throws IOException {
    FileStore store = SimulatedHdfs.createInMemoryStore();
    if (!storeClusterId.isEmpty()) {
      store.createDirectories(StorePaths.CLUSTER_ID_ROOT + "/" + storeClusterId);
    }
    AdminServiceGrpc.AdminServiceImplBase service =
        new AdminServiceGrpc.AdminServiceImplBase() {
          @Override
          public void exportBackup(
              ExportBackupRequest request, StreamObserver<BackupManifest> observer) {
            requests.add(request);
            observer.onNext(BackupManifest.getDefaultInstance());
            observer.onCompleted();
          }
        };
    try (PortRange ports = PortRange.reservePorts(1);
        GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      String endpoint = "127.0.0.1:" + ports.getFirstPort();
      ClusterTransport node = new ClusterTransport(transport);
      node.setClusterId(nodeClusterId);
      node.listen(endpoint, List.of(service.bindService()));
      try (AdminClient client = AdminClient.create(List.of(endpoint), Settings.DEFAULTS)) {
        BackupManifest manifest =
            client.queryClusterOfStore(
                store,
                AdminClient.DEFAULT_TIMEOUT,
                stub -> stub.exportBackup(ExportBackupRequest.getDefaultInstance()));
        assertThat(manifest).isEqualTo(BackupManifest.getDefaultInstance());
      }
    }
  }

  private void callAdmin(Throwable firstFailure, Function<AdminServiceBlockingStub, ?> call)
      throws IOException {
    callAdmin(/* stoppedCount= */ 0, firstFailure, call);
  }

  private void callAdmin(
      int stoppedCount, Throwable firstFailure, Function<AdminServiceBlockingStub, ?> call)
      throws IOException {
    AdminServiceGrpc.AdminServiceImplBase service =
        new AdminServiceGrpc.AdminServiceImplBase() {
          @Override
          public void getCoordinatorStatus(
              CoordinatorQuery request, StreamObserver<CoordinatorStatus> observer) {
            observer.onNext(CoordinatorStatus.getDefaultInstance());
            observer.onCompleted();
          }

          @Override
          public void moveRange(MoveRangeRequest request, StreamObserver<AdminResponse> observer) {
            answerCall(request, observer);
          }

          @Override
          public void fenceServer(
              FenceServerRequest request, StreamObserver<AdminResponse> observer) {
            answerCall(request, observer);
          }

          private void answerCall(Object request, StreamObserver<AdminResponse> observer) {
            requests.add(request);
            UnaryCalls.sendResponse(
                requests.size() == 1
                    ? CompletableFuture.failedFuture(firstFailure)
                    : CompletableFuture.completedFuture(AdminResponse.getDefaultInstance()),
                observer);
          }
        };
    try (PortRange ports = PortRange.reservePorts(stoppedCount + 1);
        GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      List<String> endpoints =
          IntStream.rangeClosed(0, stoppedCount)
              .mapToObj(index -> "127.0.0.1:" + (ports.getFirstPort() + index))
              .toList();
      transport.listen(endpoints.get(stoppedCount), List.of(service.bindService()));
      try (AdminClient client = AdminClient.create(endpoints, Settings.DEFAULTS)) {
        client.callAdmin(call);
      }
    }
  }
}
