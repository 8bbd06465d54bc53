package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A cluster that starts at the previous version. */
final class FinalizationTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1).usePreviousVersion().startCluster();
  private final SimulatedAdmin admin = cluster.getAdmin();
  private final FileStore store = cluster.getHdfs().connectDirectly();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void everyNodeActsOnTheVersionOnlyAfterFinalization() throws IOException {
    SimulatedTable table = cluster.createTable("m");
    table.putRows("row", 5);
    cluster.restartAfterPowerLoss();
    admin.awaitServing();
    assertThat(listFinalizedNodes()).isEmpty();
    assertThat(store.listDirectory("/catalog")).hasSize(1);

    admin.finalizeVersion();

    assertThat(listFinalizedNodes()).containsAll(cluster.getServerNames());
    assertThat(store.exists("/catalog/version-5")).isTrue();
    cluster.restartAfterPowerLoss();
    cluster.runUntil(() -> listFinalizedNodes().equals(cluster.getNodeNames()));
    table.verifyRows();
  }

  private List<String> listFinalizedNodes() {
    return cluster.getNodeNames().stream()
        .filter(name -> cluster.getProcess(name).getClusterVersion().isFinalized())
        .toList();
  }
}
