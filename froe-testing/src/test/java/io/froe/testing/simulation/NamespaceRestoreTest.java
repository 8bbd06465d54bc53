package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.froe.coordinator.store.CatalogRestorer;
import io.froe.coordinator.store.CatalogStore;
import io.froe.coordinator.store.LocalMirror;
import io.froe.runtime.filestore.FileStore;
import io.froe.simulation.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes that keep running while the NameNode accepts an old disk. */
final class NamespaceRestoreTest {
  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster();
  private SimulatedTable table;
  private Runnable diskRestorer;

  @BeforeEach
  void startTermsAfterTheCopy() throws IOException {
    table = cluster.createTable();
    diskRestorer =
        cluster.getHdfs().copyNameNodeDisk(cluster.getClientProcess().getWallMicros() / 1000);
    for (int index = 0; index < 3; index++) {
      cluster.awaitActiveCoordinator().crash();
      cluster.startStoppedNodes();
      cluster.getSimulation().runFor(Duration.ofSeconds(15));
    }
    cluster.createTable().putRows("lost", 1);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void standbyForgetsTheLostRecords() throws IOException {
    SimulatedProcess process = cluster.getSimulation().createProcess("standby");
    CatalogStore store =
        new CatalogStore(
            process, cluster.getSettings(), cluster.getHdfs().connect(process), Optional::empty);
    // The first call loads only the snapshot.
    var unused =
        cluster.getSimulation().await(process.startTask(() -> store.followCatalog(() -> false)));
    long lostIndex =
        cluster.getSimulation().await(process.startTask(() -> store.followCatalog(() -> false)));

    restoreDisk();

    assertThat(
            cluster
                .getSimulation()
                .await(process.startTask(() -> store.followCatalog(() -> false))))
        .isLessThan(lostIndex);
  }

  @Test
  void clientFollowsTheNewRoutes() throws IOException {
    long lostTerm = cluster.getClient().getRoutingTable().getVersion().getTerm();

    restoreDisk();
    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(60));

    assertThat(cluster.getClient().getRoutingTable().getVersion().getTerm())
        .isGreaterThan(lostTerm);
    table.putRows("row", 5);
    table.verifyRows();
  }

  @Test
  void clientFollowsACatalogRestoreFromBeforeTheOldDisk(@TempDir Path directory)
      throws IOException {
    FileStore store = cluster.getHdfs().connectDirectly();
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    restoreDisk();
    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(60));
    long lostTerm = cluster.getClient().getRoutingTable().getVersion().getTerm();
    cluster.getNodeNames().forEach(name -> cluster.getProcess(name).crash());
    store.delete("/mirror");
    store.delete("/mirror-log");
    SimulatedProcess tool = cluster.getSimulation().createProcess("tool");

    new CatalogRestorer(tool, cluster.getHdfs().connect(tool), List.of(copy))
        .restoreCatalog("/evidence");
    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(60));

    assertThat(cluster.getClient().getRoutingTable().getVersion().getTerm())
        .isGreaterThan(lostTerm);
    SimulatedProcess reader = cluster.getSimulation().createProcess("reader");
    assertThat(
            new CatalogRestorer(reader, cluster.getHdfs().connect(reader), List.of())
                .planRestore()
                .mirror()
                .tables())
        .as("tables with ids for further families")
        .isNotEmpty()
        .allMatch(descriptor -> descriptor.getLastFamilyId() < 3000);
  }

  @Test
  void localCopyReplacesTheLostRecords(@TempDir Path directory) throws IOException {
    FileStore store = cluster.getHdfs().connectDirectly();
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);

    restoreDisk();
    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(60));
    copy.updateFrom(store);
    cluster.createTable().putRows("row", 1);
    copy.updateFrom(store);

    assertThat(copy.listNames())
        .isNotEmpty()
        .allSatisfy(
            name ->
                assertThat(directory.resolve(name))
                    .hasBinaryContent(cluster.getHdfs().getFileBytes("/mirror/" + name)));
  }

  @Test
  void clientReachesTheServersThatReuseIncarnations() throws IOException {
    for (int index = 0; index < 2; index++) {
      var unused = cluster.addServer();
      cluster.getSimulation().runFor(Duration.ofSeconds(5));
    }
    String[] splitKeys =
        IntStream.range(1, 9).mapToObj(index -> "row-" + index).toArray(String[]::new);
    cluster.createTable(splitKeys).putRows("row", 9);

    restoreDisk();
    cluster.getCoordinatorNames().forEach(cluster::startNode);
    cluster.getSimulation().runFor(Duration.ofSeconds(30));
    for (String name : Lists.reverse(cluster.getServerNames())) {
      cluster.startNode(name);
      cluster.getSimulation().runFor(Duration.ofSeconds(5));
    }

    SimulatedTable newTable = cluster.createTable(splitKeys);
    newTable.putRows("row", 9);
    newTable.verifyRows();
  }

  private void restoreDisk() {
    cluster.getNodeNames().forEach(name -> cluster.getProcess(name).crash());
    diskRestorer.run();
  }
}
