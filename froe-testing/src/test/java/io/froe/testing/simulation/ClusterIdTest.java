package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.coordinator.Coordinator;
import io.froe.coordinator.version.MemberProber;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.server.TableServer;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.SimulatedScratchStore;
import io.froe.simulation.Simulation;
import io.froe.testing.history.RowCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Nodes and clients that meet another cluster's file store, coordinator or servers. */
final class ClusterIdTest {
  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedHdfs otherHdfs = new SimulatedHdfs(simulation);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void serverWithAnotherFileStoreExitsBeforeItCreatesALog() {
    SimulatedProcess server = startServerOnOtherHdfs();

    assertThat(server.getHaltReason()).contains("clusterId=", "store.root");
    assertThat(otherHdfs.listFiles("/logs")).isEmpty();
  }

  @Test
  void serverOnACopyOfTheFileStoreDoesNotJoin() throws IOException {
    for (FileEntry entry : cluster.getHdfs().connectDirectly().listIfPresent("/cluster-id")) {
      otherHdfs.connectDirectly().createDirectories("/cluster-id/" + entry.name());
    }

    startServerOnOtherHdfs();

    assertThat(cluster.getAdmin().listServers()).hasSameSizeAs(cluster.getServerNames());
    assertThat(otherHdfs.listFiles("/logs")).isEmpty();
  }

  @Test
  void coordinatorWithAnEmptyFileStoreYieldsToTheRunningCluster() throws IOException {
    SimulatedTable table = cluster.createTable();
    table.putRows("row", 5);
    SimulatedProcess process = simulation.createProcess("coordinator-9");
    Coordinator.start(
        process,
        createSettings(process),
        otherHdfs.connect(process),
        cluster.getLockService().connect(process),
        cluster.getNetwork().connect(process),
        MemberProber.NONE);

    cluster.getCoordinatorNames().forEach(name -> cluster.getProcess(name).crash());
    simulation.runFor(Duration.ofSeconds(15));
    cluster.startStoppedNodes();

    assertThat(otherHdfs.listFiles("/catalog")).isEmpty();
    cluster.getProcess(table.findOwner("row")).crash();
    table.verifyRows();
  }

  @Test
  void clientOfAReplacedClusterReportsThatAndNoMissingTable() throws IOException {
    SimulatedTable table = cluster.createTable();
    table.putRows("row", 5);
    table.verifyRowsAcrossPowerLoss();
    cluster.getNodeNames().forEach(name -> cluster.getProcess(name).crash());
    FileStore store = cluster.getHdfs().connectDirectly();
    for (FileEntry entry : store.listDirectory("/")) {
      store.delete("/" + entry.name());
    }
    cluster.startStoppedNodes();
    cluster.getAdmin().awaitServing();
    SimulatedTable newTable = table.copyModel(table.getName() + "-new");
    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getCreateTableMethod(),
            RowCodec.createTableRequest(newTable.getName(), List.of()));

    assertThatThrownBy(() -> newTable.getRow("row-0"))
        .hasMessageContainingAll("UNAVAILABLE", "belongs to clusterId=");
    assertThatThrownBy(() -> table.getRow("row-0")).hasMessageContaining("UNAVAILABLE");
  }

  @CanIgnoreReturnValue
  private SimulatedProcess startServerOnOtherHdfs() {
    SimulatedProcess process = simulation.createProcess("server-9");
    TableServer.start(
        process,
        createSettings(process),
        otherHdfs.connect(process),
        new SimulatedScratchStore(process),
        cluster.getLockService().connect(process),
        cluster.getNetwork().connect(process));
    simulation.runFor(Duration.ofSeconds(10));
    return process;
  }

  private Settings createSettings(SimulatedProcess process) {
    return cluster
        .getSettings()
        .withValue(RuntimeSettings.NODE_NAME, process.getName())
        .withValue(RuntimeSettings.NODE_HOST, process.getName());
  }
}
