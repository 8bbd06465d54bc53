package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.coordinator.store.CatalogStore;
import io.froe.log.CorruptLogException;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CoordinatorQuery;
import io.froe.runtime.filestore.ForwardingFileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.simulation.SimulatedProcess;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A standby coordinator that can list the catalog's log files, but cannot read or write them. */
final class StandbyReadFailureTest {
  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void followFailsIfNoLogFileIsReadable() throws IOException {
    assertThat(followWithReadFailure(new IOException("no DataNode is reachable"))).isFalse();
  }

  @Test
  void followIgnoresADeletedLogFile() throws IOException {
    assertThat(followWithReadFailure(new FileNotFoundException("the log is trimmed"))).isTrue();
  }

  @Test
  void followIgnoresAnIncompleteLastBatch() throws IOException {
    assertThat(followWithReadFailure(new CorruptLogException("log", 0, "batchEnd exceeds length")))
        .isTrue();
  }

  @Test
  void standbyIsNotReadyWhileItReachesOnlyTwoDataNodes() throws IOException {
    String activeName = cluster.awaitActiveCoordinator().getName();
    String standbyName =
        cluster.getCoordinatorNames().stream()
            .filter(name -> !name.equals(activeName))
            .findFirst()
            .orElseThrow();
    assertThat(awaitReadinessReport(standbyName)).isTrue();

    setOtherLogServicesReachable(standbyName, /* isReachable= */ false);
    assertThat(awaitReadinessReport(standbyName)).isFalse();

    setOtherLogServicesReachable(standbyName, /* isReachable= */ true);
    assertThat(awaitReadinessReport(standbyName)).isTrue();
  }

  /** Leaves the first two DataNodes reachable. */
  private void setOtherLogServicesReachable(String host, boolean isReachable) {
    cluster.getHdfs().getNodes().stream()
        .skip(2)
        .forEach(node -> cluster.getHdfs().setLogServiceReachable(host, node, isReachable));
  }

  /** Returns what {@code rolling} reads from the standby, after its next checks. */
  private boolean awaitReadinessReport(String standbyName) throws IOException {
    cluster.getSimulation().runFor(Duration.ofSeconds(20));
    Transport transport = cluster.getClientTransport();
    return cluster
        .getSimulation()
        .await(
            UnaryCalls.startCall(
                transport.getChannel(SimulatedCluster.getEndpoint(standbyName)),
                AdminServiceGrpc.getGetCoordinatorStatusMethod(),
                CoordinatorQuery.getDefaultInstance(),
                transport.createDeadline(Duration.ofSeconds(5))))
        .getFollowsCatalog();
  }

  /** Returns whether a follow succeeds while the opening of each file throws {@code failure}. */
  private boolean followWithReadFailure(IOException failure) throws IOException {
    var unusedTable = cluster.createTable();
    SimulatedProcess process = cluster.getSimulation().createProcess("standby");
    AtomicBoolean areReadsFailing = new AtomicBoolean();
    ForwardingFileStore fileStore =
        new ForwardingFileStore(cluster.getHdfs().connect(process)) {
          @Override
          public ReadableFile openFile(String path) throws IOException {
            if (areReadsFailing.get()) {
              throw failure;
            }
            return super.openFile(path);
          }
        };
    CatalogStore store =
        new CatalogStore(process, cluster.getSettings(), fileStore, Optional::empty);
    // The first call loads only the snapshot.
    var unusedIndex =
        cluster.getSimulation().await(process.startTask(() -> store.followCatalog(() -> false)));

    areReadsFailing.set(true);
    return cluster.getSimulation().await(process.startTask(() -> tryFollow(store)));
  }

  private static boolean tryFollow(CatalogStore store) {
    try {
      var unused = store.followCatalog(() -> false);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
