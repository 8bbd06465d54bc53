package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.froe.client.FroeClient;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dropped and collected data never returns, and its files are deleted without an operator. */
class RemovedDataTest {
  private static final String TABLE = "projects/p/instances/i/tables/t";

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1)
          .putSetting("compaction.min-interval", "1s")
          .putSetting("compaction.idle-delay", "5s")
          .putSetting("gc.delete-delay", "100ms")
          .startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final FroeClient client = cluster.getClient();

  RemovedDataTest() throws IOException {
    simulation.await(
        client.createTable(
            TextFormat.parse(
                """
                parent: 'projects/p/instances/i' table_id: 't' initial_splits { key: 'bm' }
                table { column_families { key: 'f' value { gc_rule { max_num_versions: 1 } } } }
                """,
                CreateTableRequest.class)));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void dropsPrefixInTwoRangesThroughCrashOfOwner() throws IOException {
    for (String key : List.of("a", "ba", "bz", "c")) {
      putCell(key, 1000, "old");
    }
    cluster.getProcess(findLastOwner()).crash();
    simulation.await(
        client.dropRowRange(
            DropRowRangeRequest.newBuilder()
                .setName(TABLE)
                .setRowKeyPrefix(ByteString.copyFromUtf8("b"))
                .build()));
    putCell("bz", 0, "new");

    assertCellsThroughRecoveryAndCompaction("a=old", "bz=new", "c=old");
  }

  @Test
  void startsRecreatedFamilyEmpty() throws IOException {
    putCell("a", 1000, "old");
    putCell("z", 1000, "old");
    simulation.await(modifyFamily("drop: true"));
    simulation.await(modifyFamily("create {}"));
    putCell("z", 0, "new");

    assertCellsThroughRecoveryAndCompaction("z=new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCollectedVersionGoneAfterRuleIsRelaxed(boolean isOwnerSilent) throws IOException {
    putCell("z", 1000, "1");
    putCell("z", 2000, "2");
    if (isOwnerSilent) {
      cluster.getProcess(findLastOwner()).pause();
    }
    simulation.await(modifyFamily("update { gc_rule { max_num_versions: 5 } }"));
    putCell("z", 3000, "3");

    assertCellsThroughRecoveryAndCompaction("z=3", "z=2");
  }

  @Test
  void deletesFilesOfExpiredCellsOnIdleRanges() throws IOException {
    simulation.await(modifyFamily("update { gc_rule { max_age { seconds: 15 } } }"));
    for (int index = 0; index < 40; index++) {
      StringBuilder value = new StringBuilder();
      simulation.getRandom().ints(500, 'a', 'z').forEach(value::appendCodePoint);
      putCell((index % 2 == 0 ? "a" : "z") + index, -1, value.toString());
    }
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getDataBytes()).isGreaterThan(15_000);
    simulation.runFor(Duration.ofSeconds(12));

    assertThat(readCells()).isEmpty();
    assertThat(getDataBytes()).isLessThan(1000);
  }

  private void assertCellsThroughRecoveryAndCompaction(String... expected) throws IOException {
    assertThat(readCells()).containsExactly(expected);
    cluster.restartAfterPowerLoss();
    assertThat(readCells()).containsExactly(expected);
    cluster.runUntilProbe("compaction.committed");
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(readCells()).containsExactly(expected);
  }

  private CompletableFuture<?> modifyFamily(String modification) throws IOException {
    return client.modifyColumnFamilies(
        TextFormat.parse(
            "name: '" + TABLE + "' modifications { id: 'f' " + modification + " }",
            ModifyColumnFamiliesRequest.class));
  }

  private void putCell(String key, long timestampMicros, String value) throws IOException {
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder().setTableName(TABLE).setRowKey(ByteString.copyFromUtf8(key));
    request
        .addMutationsBuilder()
        .getSetCellBuilder()
        .setFamilyName("f")
        .setTimestampMicros(timestampMicros)
        .setValue(ByteString.copyFromUtf8(value));
    simulation.await(client.mutateRow(request.build()));
  }

  private List<String> readCells() throws IOException {
    ReadRowsRequest request = ReadRowsRequest.newBuilder().setTableName(TABLE).build();
    List<String> cells = new ArrayList<>();
    for (Row row : simulation.await(client.readRows(request))) {
      for (var cell : row.getFamilies(0).getColumns(0).getCellsList()) {
        cells.add(row.getKey().toStringUtf8() + "=" + cell.getValue().toStringUtf8());
      }
    }
    return cells;
  }

  private String findLastOwner() {
    return cluster.getAdmin().listRanges(TABLE).get(1).getServer();
  }

  private long getDataBytes() throws IOException {
    long bytes = 0;
    for (String path : cluster.getHdfs().listFiles("/data/")) {
      bytes += cluster.getHdfs().getFileBytes(path).length;
    }
    return bytes;
  }
}
