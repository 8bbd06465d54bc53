package io.froe.testing.compatibility;

import com.google.api.core.ApiFuture;
import com.google.api.core.ApiFutures;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.ReadModifyWriteRow;
import com.google.cloud.bigtable.data.v2.models.Row;
import com.google.cloud.bigtable.data.v2.models.TableId;
import java.util.ArrayList;
import java.util.List;

/**
 * Increments the rows in the arguments with Google's Java client, which never retries that call,
 * until standard input has a byte. It prints the number of each finished round, and exits with an
 * exception at the first failed call.
 */
final class IncrementProgram {
  static final String TABLE_ID = "counters";

  private IncrementProgram() {}

  /** The first argument is the pause between two rounds in milliseconds. */
  public static void main(String[] arguments) throws Exception {
    List<String> rowKeys = List.of(arguments).subList(1, arguments.length);
    try (BigtableDataClient client = BigtableDataClient.create("froe", "examples")) {
      for (int round = 1; System.in.available() == 0; round++) {
        List<ApiFuture<Row>> calls = new ArrayList<>();
        for (String rowKey : rowKeys) {
          calls.add(
              client.readModifyWriteRowAsync(
                  ReadModifyWriteRow.create(TableId.of(TABLE_ID), rowKey).increment("f", "q", 1)));
        }
        ApiFutures.allAsList(calls).get();
        System.out.println(round);
        Thread.sleep(Long.parseLong(arguments[0]));
      }
    }
  }
}
