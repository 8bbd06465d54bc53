package io.froe.testing.simulation;

import static io.froe.testing.simulation.AgedTable.FAMILY;
import static io.froe.testing.simulation.AgedTable.NAME;
import static io.froe.testing.simulation.AgedTable.TIMEOUT;
import static io.froe.testing.simulation.SimulatedCluster.CLIENT_HOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.protobuf.ByteString;
import io.froe.client.FroeClient;
import io.froe.client.RowScanner;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.grpc.Status.Code;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table is deleted, and its name reused, during one call. Server-0 owns row "a". */
final class RecreatedTableTest {
  private static final Duration MAX_AGE = Duration.ofHours(1);

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1).putSetting("api.page-size", "1").startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final AgedTable table = new AgedTable(cluster);

  @BeforeEach
  void createTable() throws IOException {
    table.createWithRows(MAX_AGE);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void resendsNoWriteOfUnknownOutcomeToTheSuccessor() throws IOException {
    simulation.await(writeRow("b"));
    cluster.getNetwork().blockLink("server-0", CLIENT_HOST);
    CompletableFuture<Void> write = writeRow("c");
    simulation.runFor(Duration.ofMillis(100));
    assertThat(table.readPresence("server-1", "c")).contains(true);
    recreateTable();
    cluster.getNetwork().resetConnections(CLIENT_HOST);
    cluster.getNetwork().healAllLinks();

    assertThatThrownBy(() -> simulation.await(write)).hasMessageStartingWith("UNKNOWN");
    assertThat(table.readPresence("server-1", "c")).contains(false);
  }

  @Test
  void sendsWriteWithOutdatedRoutesToTheSuccessor() throws IOException {
    SimulatedProcess process = simulation.createProcess("writer");
    FroeClient client =
        FroeClient.create(
            process,
            cluster.getSettings(),
            cluster.getNetwork().connect(process),
            cluster.getServerEndpoints());
    simulation.await(client.mutateRow(createWrite("b")));
    cluster.getNetwork().setHostIsolated("writer", true);
    recreateTable();
    CompletableFuture<Void> write = client.mutateRow(createWrite("c"));
    cluster.getNetwork().healAllLinks();

    simulation.await(write);
    assertThat(table.readPresence("server-1", "c")).contains(true);
  }

  @Test
  void continuesNoScanInTheSuccessor() throws IOException {
    for (String key : List.of("b", "c", "d")) {
      simulation.await(writeRow(key));
    }
    RowScanner scanner =
        cluster
            .getClient()
            .scanRows(ReadRowsRequest.newBuilder().setTableName(NAME).setRowsLimit(10).build());
    assertThat(simulation.await(scanner.readNextRows())).hasSize(1);
    recreateTable();
    assertThat(table.writeCell("server-1", "y", FAMILY)).isEqualTo(Code.OK);

    assertThatThrownBy(() -> simulation.await(scanner.readRemainingRows()))
        .hasMessageStartingWith("NOT_FOUND");
  }

  @Test
  void reportsUnknownOutcomeOfDropWhoseTableIsDeletedMidway() throws IOException {
    cluster.getNetwork().blockLink("server-1", "server-0");
    CompletableFuture<?> drop =
        table.startCall(
            "server-1",
            BigtableTableAdminGrpc.getDropRowRangeMethod(),
            DropRowRangeRequest.newBuilder().setName(NAME).setDeleteAllDataFromTable(true).build(),
            Duration.ofMinutes(1));
    simulation.runFor(Duration.ofMillis(300));
    assertThat(table.readPresence("server-1", "z")).contains(false);
    simulation.await(table.startDeletion(TIMEOUT));
    cluster.getNetwork().healAllLinks();

    assertThat(table.awaitCode(drop)).isEqualTo(Code.UNKNOWN);
  }

  private void recreateTable() throws IOException {
    simulation.await(table.startDeletion(TIMEOUT));
    simulation.await(table.startCreation(MAX_AGE, TIMEOUT));
  }

  private CompletableFuture<Void> writeRow(String key) {
    return cluster.getClient().mutateRow(createWrite(key));
  }

  private static MutateRowRequest createWrite(String key) {
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder().setTableName(NAME).setRowKey(ByteString.copyFromUtf8(key));
    request.addMutationsBuilder().getSetCellBuilder().setFamilyName(FAMILY).setTimestampMicros(-1);
    return request.build();
  }
}
