package io.froe.testing.compatibility;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.froe.runtime.Failures.joinFuture;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.froe.client.FroeClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The table that the programs in {@code scan-programs} print. The responses of its scan end between
 * rows, between cells and inside values, whose characters have 2 or 3 bytes.
 */
final class ScanTable {
  private final Random random = new Random(1);
  private final MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder();
  private final List<String> expectedLines = new ArrayList<>();

  private ScanTable() {}

  /** Writes the table, and returns the lines that each program must print. */
  static List<String> createTable(List<String> endpoints) throws IOException {
    ScanTable table = new ScanTable();
    table.addRows(/* rowCount= */ 1000, /* cellCount= */ 10, /* characterCount= */ 9);
    table.addRows(/* rowCount= */ 2, /* cellCount= */ 3000, /* characterCount= */ 200);
    table.addRows(/* rowCount= */ 3, /* cellCount= */ 4, /* characterCount= */ 40_000);
    // gRPC's default limit for a response is 4 MiB.
    table.addRows(/* rowCount= */ 1, /* cellCount= */ 1, /* characterCount= */ 2 << 20);
    table.addRows(/* rowCount= */ 10, /* cellCount= */ 2, /* characterCount= */ 9);
    CreateTableRequest.Builder creation =
        CreateTableRequest.newBuilder()
            .setParent("projects/froe/instances/examples")
            .setTableId("scan");
    creation.getTableBuilder().putColumnFamilies("m", ColumnFamily.getDefaultInstance());
    creation.addInitialSplitsBuilder().setKey(copyFromUtf8("device-00700"));
    try (FroeClient client = FroeClient.create(endpoints)) {
      String name = joinFuture(client.createTable(creation.build())).getName();
      assertThat(joinFuture(client.mutateRows(table.batch.setTableName(name).build())))
          .allMatch(status -> status.getCode() == 0);
    }
    return table.expectedLines;
  }

  /** Adds rows in which each column has up to two versions. */
  private void addRows(int rowCount, int cellCount, int characterCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      String key = "device-%05d".formatted(batch.getEntriesCount());
      MutateRowsRequest.Entry.Builder entry =
          batch.addEntriesBuilder().setRowKey(copyFromUtf8(key));
      for (int cellIndex = 0; cellIndex < cellCount; cellIndex++) {
        String qualifier = "metric%05d".formatted(cellIndex / 2);
        long timestampMicros = cellIndex % 2 == 0 ? 2000 : 1000;
        int[] codePoints = random.ints(characterCount, 0x400, 0x1000).toArray();
        byte[] value = new String(codePoints, 0, characterCount).getBytes(UTF_8);
        entry
            .addMutationsBuilder()
            .getSetCellBuilder()
            .setFamilyName("m")
            .setColumnQualifier(copyFromUtf8(qualifier))
            .setTimestampMicros(timestampMicros)
            .setValue(ByteString.copyFrom(value));
        expectedLines.add(
            "%s m %s %d %s"
                .formatted(key, qualifier, timestampMicros, Hashing.sha256().hashBytes(value)));
      }
    }
  }
}
