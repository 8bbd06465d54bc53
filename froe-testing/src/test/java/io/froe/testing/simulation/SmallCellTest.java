package io.froe.testing.simulation;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.runtime.Cancellable;
import io.froe.testing.history.DirectAccess;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Rows of several small puts travel as compact cells, and are stored as packed entries. */
class SmallCellTest extends StandbyTestBase {
  private final Table<String, String, String> expectedValues = TreeBasedTable.create();
  private final Random random = new Random(1);

  @Test
  void overwritesAndDeletesApplyInMemtablesStandbyRunsAndFiles() throws IOException {
    startCluster(createBuilder(), "row-3", "row-6");
    for (int batch = 0; batch < 20; batch++) {
      MutateRowsRequest.Builder request = MutateRowsRequest.newBuilder();
      for (int rowIndex = 0; rowIndex < 100; rowIndex += 1 + random.nextInt(12)) {
        request.addEntries(createEntry("row-" + rowIndex));
      }
      assertThat(writeEntries(request)).containsOnly(Code.OK_VALUE);
      simulation.runFor(FEED_TIME.dividedBy(10));
    }
    awaitStandbys();
    verifyValues();

    Cancellable flushFault = failFlushes();
    cluster.getProcess(OWNER).crash();
    verifyValues();
    assertThat(countProbe("replay.standby-used")).isEqualTo(3);
    assertThat(countProbe("standby.sort-finished")).isGreaterThan(5);

    flushFault.cancel();
    cluster.getAdmin().awaitRecoveriesRetired();
    verifyValues();
  }

  @Test
  void refusedEntryDoesNotShiftTheCellsOfLaterOnes() throws IOException {
    startCluster(createBuilder());
    MutateRowsRequest.Entry.Builder refused = createEntry("b");
    refused.addMutationsBuilder().getSetCellBuilder().setFamilyName("missing");
    refused.addAllMutations(createEntry("b").getMutationsList());
    expectedValues.row("b").clear();

    List<Integer> codes =
        writeEntries(
            MutateRowsRequest.newBuilder()
                .addEntries(createEntry("a"))
                .addEntries(refused)
                .addEntries(createEntry("c")));

    assertThat(codes).containsExactly(Code.OK_VALUE, Code.NOT_FOUND_VALUE, Code.OK_VALUE);
    verifyValues();
  }

  private MutateRowsRequest.Entry.Builder createEntry(String key) {
    var entry = MutateRowsRequest.Entry.newBuilder().setRowKey(copyFromUtf8(key));
    if (expectedValues.containsRow(key) && random.nextInt(8) == 0) {
      entry.addMutationsBuilder().getDeleteFromRowBuilder();
      expectedValues.row(key).clear();
      return entry;
    }
    for (int count = 1 + random.nextInt(10); count > 0; count--) {
      String qualifier = "metric-" + random.nextInt(12);
      String value = Long.toString(random.nextLong());
      entry
          .addMutationsBuilder()
          .getSetCellBuilder()
          .setFamilyName("fixed")
          .setColumnQualifier(copyFromUtf8(qualifier))
          .setValue(copyFromUtf8(value));
      expectedValues.put(key, qualifier, value);
    }
    return entry;
  }

  private List<Integer> writeEntries(MutateRowsRequest.Builder request) throws IOException {
    return simulation
        .await(cluster.getClient().mutateRows(request.setTableName(table.getName()).build()))
        .stream()
        .map(Status::getCode)
        .toList();
  }

  private void verifyValues() throws IOException {
    for (boolean isReversed : List.of(false, true)) {
      ReadRowsRequest request =
          ReadRowsRequest.newBuilder()
              .setTableName(table.getName())
              .setReversed(isReversed)
              .build();
      Table<String, String, String> values = TreeBasedTable.create();
      for (Row row : simulation.await(new DirectAccess(cluster.getClient()).readRows(request))) {
        for (Column column : row.getFamilies(0).getColumnsList()) {
          assertThat(column.getCellsCount()).isOne();
          values.put(
              row.getKey().toStringUtf8(),
              column.getQualifier().toStringUtf8(),
              column.getCells(0).getValue().toStringUtf8());
        }
      }
      assertThat(values).isEqualTo(expectedValues);
    }
  }
}
