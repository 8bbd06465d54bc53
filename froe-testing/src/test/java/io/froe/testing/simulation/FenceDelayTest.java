package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.DeleteTableRequest;
import io.froe.daemon.config.SettingsCatalog;
import io.froe.log.write.LogWriter;
import io.froe.protocol.AcceptLossRequest;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.LossReport;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server cannot be fenced, and its directory checks last longer than the coordinators'. */
final class FenceDelayTest {
  private static final String ZOMBIE = "server-0";
  private static final String VALIDITY_KEY = "log.directory-check-validity";

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(7)
          .usePreviousVersion()
          .putSetting("log.file-size", "10MB")
          .putSetting(VALIDITY_KEY, "2s")
          .build();
  private final FileStore store = cluster.getHdfs().connectDirectly();
  private SimulatedTable table;
  private long incarnation;

  @BeforeEach
  void startCluster() throws IOException {
    cluster.setNodeSettings(ZOMBIE, Map.of(VALIDITY_KEY, "29s"));
    cluster.startStoppedNodes();
    cluster.getAdmin().awaitServing();
    table = cluster.createTable();
    table.moveAllRanges(ZOMBIE);
    table.putRows("row", 5);
    incarnation = cluster.getAdmin().findIncarnation(ZOMBIE);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void acknowledgesNoWriteAfterTheDeletionOfItsTable(boolean hasTakeover) {
    startFailingSeal(hasTakeover);

    deleteTable();

    assertThatIOException().isThrownBy(() -> table.routeThrough(ZOMBIE).putRow("late", "value"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void acknowledgesNoWriteAfterAnAcceptedLoss(boolean hasTakeover) throws IOException {
    startFailingSeal(hasTakeover);
    SimulatedTable viaZombie = table.routeThrough(ZOMBIE);
    viaZombie.putRow("early", "acknowledged after the rename");

    LossReport report =
        cluster
            .getAdmin()
            .call(
                AdminServiceGrpc.getAcceptLossMethod(),
                AcceptLossRequest.newBuilder()
                    .setIncarnation(incarnation)
                    .setIsConfirmed(true)
                    .addAllLostDatanodes(
                        cluster.getHdfs().getNodes().stream().map(StorageNode::getHost).toList())
                    .addLostDatanodes("unlisted")
                    .build());

    assertThat(report.getIsAccepted()).isTrue();
    assertThatIOException().isThrownBy(() -> viaZombie.putRow("late", "value"));
  }

  @Test
  void refusesAWriterAboveTheLimit() {
    Settings settings =
        cluster.getSettings().withValues(Map.of(VALIDITY_KEY, "655s", "log.read-lease", "6s"));

    assertThatThrownBy(
            () ->
                LogWriter.create(
                    cluster.getClientProcess(), store, settings, "/logs/9", cause -> {}))
        .hasMessageContainingAll(VALIDITY_KEY, "log.read-lease", "661000ms", "660s");
    assertThatThrownBy(() -> SettingsCatalog.validateSettings(settings))
        .hasMessageContaining("660s");
    assertThatThrownBy(
            () ->
                SettingsCatalog.validateSettings(
                    settings.withValues(Map.of(VALIDITY_KEY, "25s", "log.read-lease", "11s"))))
        .hasMessageContainingAll("31000ms", "30s");
  }

  private void deleteTable() {
    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getDeleteTableMethod(),
            DeleteTableRequest.newBuilder().setName(table.getName()).build());
  }

  private void startFailingSeal(boolean hasTakeover) {
    cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) ->
                operation == FileOperation.FENCE_REPLICA
                        && path.startsWith(StorePaths.getLogDirectory(incarnation))
                    ? FileFault.FAIL_BEFORE
                    : null);
    cluster.getHdfs().setNameNodeReachable(ZOMBIE, false);
    cluster.setControlPlaneReachable(ZOMBIE, false);
    cluster.runUntilProbe("wal.fence-file");
    if (hasTakeover) {
      cluster.awaitActiveCoordinator().crash();
      cluster.awaitActiveCoordinator();
    }
  }
}
