package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.UndeleteTableRequest;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.SavedTable;
import io.froe.protocol.TableQuery;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.testing.history.RowCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UndeleteTableTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1)
          .putSetting("gc.deleted-table-retention", "2m")
          .startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private SimulatedTable table;

  @BeforeEach
  void writeTable() throws IOException {
    table = cluster.createTable("m");
    table.putRows("a", 20);
    table.flushRanges("");
    table.putRows("a", 10);
    table.putRows("z", 10);
    table.deleteRow("a-15");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void restoresFlushedAndUnflushedEditsAfterAPowerLoss() throws IOException {
    deleteTable();
    assertThat(cluster.getAdmin().listRanges("")).isEmpty();
    assertThatThrownBy(() -> table.putRow("a", "late")).hasMessageContaining("does not exist");
    cluster.restartAfterPowerLoss();
    simulation.runFor(Duration.ofSeconds(40));

    undeleteTable();

    table.putRows("a", 5);
    table.verifyRowsAcrossPowerLoss();
    assertThat(listDeletedTables()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEditsWhoseOwnerCrashesInTheLastFlush(boolean crashesCoordinator) throws IOException {
    SimulatedProcess coordinator = cluster.awaitActiveCoordinator();
    CompletableFuture<?> crash =
        simulation.triggerOnProbe(
            "flush.before-commit",
            owner -> {
              if (crashesCoordinator) {
                coordinator.crash();
              }
              owner.crash();
            });
    cluster.getClient().deleteTable(table.getName());
    cluster.runUntil(crash::isDone);

    cluster.getAdmin().call(AdminServiceGrpc.getUndeleteTableMethod(), selectTable().build());

    table.verifyRows();
  }

  @Test
  void restoresATableUnderANewNameIfItsOwnIsTaken() throws IOException {
    deleteTable();
    simulation.await(
        cluster.getClient().createTable(RowCodec.createTableRequest(table.getName(), List.of())));
    assertThatThrownBy(this::undeleteTable).hasMessageContaining("ALREADY_EXISTS");
    deleteTable();

    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getUndeleteTableMethod(),
            selectTable()
                .setTableId(listDeletedTables().get(0).getTable().getId())
                .setNewTableId("t0-old")
                .build());
    undeleteTable();

    table.copyModel(table.getName() + "-old").verifyRows();
    assertThat(table.getRow("a-1")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesTheFilesAfterAPurgeOrTheRetention(boolean isPurged) throws IOException {
    deleteTable();
    simulation.runFor(Duration.ofSeconds(isPurged ? 10 : 115));
    assertThat(cluster.getHdfs().listFiles("/data")).isNotEmpty();

    if (isPurged) {
      cluster.getAdmin().call(AdminServiceGrpc.getPurgeTablesMethod(), selectTable().build());
    }
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getHdfs().listFiles("/data")).isEmpty();
    assertThatThrownBy(this::undeleteTable).hasMessageContaining("NOT_FOUND");
  }

  @Test
  void keepsADeletedTableThroughAJumpOfAllClocks() throws IOException {
    deleteTable();
    for (Duration offset : List.of(Duration.ofDays(365), Duration.ZERO)) {
      cluster.getNodeNames().forEach(name -> cluster.setClockOffset(name, offset));
      simulation.runFor(Duration.ofSeconds(15));
    }

    undeleteTable();

    table.verifyRows();
  }

  private void deleteTable() throws IOException {
    simulation.await(cluster.getClient().deleteTable(table.getName()));
  }

  private void undeleteTable() throws IOException {
    simulation.await(
        cluster
            .getClient()
            .callServer(
                BigtableTableAdminGrpc.getUndeleteTableMethod(),
                UndeleteTableRequest.newBuilder().setName(table.getName()).build(),
                /* isIdempotent= */ true));
  }

  private DeletedTableSelection.Builder selectTable() {
    return DeletedTableSelection.newBuilder().setTable(table.getName());
  }

  private List<SavedTable> listDeletedTables() {
    return cluster
        .getAdmin()
        .call(AdminServiceGrpc.getListSavedTablesMethod(), TableQuery.getDefaultInstance())
        .getTablesList();
  }
}
