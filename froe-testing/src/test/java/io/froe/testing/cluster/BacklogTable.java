package io.froe.testing.cluster;

import static io.froe.runtime.Failures.joinFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.froe.client.FroeClient;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * A table, and the content that its acknowledged writes imply. Each row is overwritten and deleted
 * many times at one timestamp, so that only the order of the edits determines the result.
 */
final class BacklogTable {
  static final String FAMILY = "f";
  private static final int ROW_COUNT = 1200;
  private static final int RANGE_COUNT = 12;
  private static final int BATCH_ROW_COUNT = 300;
  private static final int VALUE_BYTES = 1200;
  private static final long TIMESTAMP_MICROS = 1000;

  private final FroeClient client;
  private final String name;
  private final Random random = new Random(1);
  private final TreeMap<String, ByteString> expectedValuesByCell = new TreeMap<>();

  private BacklogTable(FroeClient client, String name) {
    this.client = client;
    this.name = name;
  }

  static BacklogTable createTable(FroeClient client, String parent, String tableId)
      throws IOException {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setParent(parent).setTableId(tableId);
    request.getTableBuilder().putColumnFamilies(FAMILY, ColumnFamily.getDefaultInstance());
    for (int index = 1; index < RANGE_COUNT; index++) {
      request
          .addInitialSplitsBuilder()
          .setKey(ByteString.copyFromUtf8(formatKey(index * ROW_COUNT / RANGE_COUNT)));
    }
    return new BacklogTable(client, joinFuture(client.createTable(request.build())).getName());
  }

  /** Returns the key of one of the table's rows, which are spread evenly over its ranges. */
  static ByteString drawKey(Random random) {
    return ByteString.copyFromUtf8(formatKey(random.nextInt(ROW_COUNT)));
  }

  static Mutation createPut(String qualifier, ByteString value) {
    Mutation.Builder mutation = Mutation.newBuilder();
    mutation
        .getSetCellBuilder()
        .setFamilyName(FAMILY)
        .setColumnQualifier(ByteString.copyFromUtf8(qualifier))
        .setTimestampMicros(TIMESTAMP_MICROS)
        .setValue(value);
    return mutation.build();
  }

  String getName() {
    return name;
  }

  /** Writes about 1 KB for each edit: 80% puts, 10% column deletes and 10% row deletes. */
  void writeEdits(int editCount) throws IOException {
    for (int sentCount = 0; sentCount < editCount; sentCount += BATCH_ROW_COUNT) {
      MutateRowsRequest.Builder request = MutateRowsRequest.newBuilder().setTableName(name);
      Set<String> keys = new HashSet<>();
      while (keys.size() < BATCH_ROW_COUNT) {
        String key = formatKey(random.nextInt(ROW_COUNT));
        if (keys.add(key)) {
          request
              .addEntriesBuilder()
              .setRowKey(ByteString.copyFromUtf8(key))
              .addMutations(createEdit(key));
        }
      }
      assertThat(joinFuture(client.mutateRows(request.build())))
          .filteredOn(status -> status.getCode() != 0)
          .isEmpty();
    }
  }

  /** Compares every cell that {@link #writeEdits} could have touched with the expected one. */
  void verifyContent() throws IOException {
    List<Row> rows =
        joinFuture(client.readRows(ReadRowsRequest.newBuilder().setTableName(name).build()));
    Map<String, ByteString> actualValuesByCell = new TreeMap<>();
    for (Row row : rows) {
      String key = row.getKey().toStringUtf8();
      if (key.length() == formatKey(0).length()) {
        for (var column : row.getFamilies(0).getColumnsList()) {
          assertThat(column.getCellsList()).hasSize(1);
          actualValuesByCell.put(
              key + "/" + column.getQualifier().toStringUtf8(), column.getCells(0).getValue());
        }
      }
    }
    var difference = Maps.difference(expectedValuesByCell, actualValuesByCell);
    assertThat(difference.entriesOnlyOnLeft().keySet()).as("lost cells").isEmpty();
    assertThat(difference.entriesOnlyOnRight().keySet()).as("returned deleted cells").isEmpty();
    assertThat(difference.entriesDiffering().keySet()).as("cells with other values").isEmpty();
    assertThat(actualValuesByCell).isNotEmpty();
  }

  private Mutation createEdit(String key) {
    String qualifier = "q" + random.nextInt(2);
    Mutation.Builder delete = Mutation.newBuilder();
    switch (random.nextInt(10)) {
      case 0 -> {
        expectedValuesByCell.subMap(key + "/", key + "0").clear();
        return delete.setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance()).build();
      }
      case 1 -> {
        expectedValuesByCell.remove(key + "/" + qualifier);
        delete
            .getDeleteFromColumnBuilder()
            .setFamilyName(FAMILY)
            .setColumnQualifier(ByteString.copyFromUtf8(qualifier));
        return delete.build();
      }
      default -> {
        byte[] value = new byte[VALUE_BYTES];
        random.nextBytes(value);
        expectedValuesByCell.put(key + "/" + qualifier, ByteString.copyFrom(value));
        return createPut(qualifier, ByteString.copyFrom(value));
      }
    }
  }

  private static String formatKey(int rowIndex) {
    return String.format("%04d", rowIndex);
  }
}
