package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.protocol.AllocateIncarnationRequest;
import io.froe.protocol.AllocateIncarnationResponse;
import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.runtime.filestore.FileStore;
import io.froe.simulation.SimulatedProcess;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Peers and a catalog as release 0.1.0 presents them: without a version. */
final class MixedReleaseTest {
  /** Release 0.1.0 takes over only a directory with such a name. */
  private static final String OLD_DIRECTORY_NAME = "term-[0-9]+-[0-9a-f]+";

  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(1).build();
  private final FileStore store = cluster.getHdfs().connectDirectly();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void coordinatorGivesAnOldServerNoIncarnation() {
    cluster.startStoppedNodes();

    assertThatThrownBy(
            () ->
                cluster
                    .getAdmin()
                    .call(
                        CoordinatorServiceGrpc.getAllocateIncarnationMethod(),
                        AllocateIncarnationRequest.getDefaultInstance()))
        .hasMessageContainingAll("FAILED_PRECONDITION", "supportedVersions=4", "CHANGELOG.md");
  }

  @Test
  void serverExitsAtAnOldCoordinator() throws IOException {
    SimulatedProcess old = cluster.getSimulation().createProcess("coordinator-9");
    String endpoint = SimulatedCluster.getEndpoint(old.getName());
    CoordinatorServiceGrpc.CoordinatorServiceImplBase service =
        new CoordinatorServiceGrpc.CoordinatorServiceImplBase() {
          @Override
          public void allocateIncarnation(
              AllocateIncarnationRequest request,
              StreamObserver<AllocateIncarnationResponse> observer) {
            observer.onNext(AllocateIncarnationResponse.newBuilder().setIncarnation(1).build());
            observer.onCompleted();
          }
        };
    cluster.getNetwork().connect(old).listen(endpoint, List.of(service.bindService()));
    cluster.getLockService().connect(old).joinElection(endpoint, isElected -> {});

    SimulatedProcess server = cluster.startNode("server-0");
    cluster.runUntil(() -> !server.isAlive());

    assertThat(server.getHaltReason()).contains("clusterVersion=0", "CHANGELOG.md");
    assertThat(cluster.getHdfs().listFiles("/logs")).isEmpty();
  }

  @Test
  void takesOverAnOldCatalogOnlyAfterItsServersHaveStopped() throws IOException {
    cluster.startStoppedNodes();
    cluster.getAdmin().awaitServing();
    SimulatedTable table = cluster.createTable("m");
    table.putRows("row", 5);
    cluster.getCoordinatorNames().forEach(name -> cluster.getProcess(name).crash());
    String path = "/catalog/" + readDirectoryName();
    store.rename(path, path.substring(0, path.indexOf('.')));

    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(30));
    assertThat(cluster.findActiveCoordinator()).isEmpty();
    assertThat(readDirectoryName()).matches(OLD_DIRECTORY_NAME);

    cluster.getServerNames().forEach(name -> cluster.getProcess(name).crash());
    cluster.startStoppedNodes();
    table.verifyRows();
    assertThat(readDirectoryName()).doesNotMatch(OLD_DIRECTORY_NAME);
  }

  private String readDirectoryName() throws IOException {
    return store.listDirectory("/catalog").get(0).name();
  }
}
