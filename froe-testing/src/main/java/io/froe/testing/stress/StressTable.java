package io.froe.testing.stress;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.froe.client.FroeClient;
import io.froe.runtime.Failures;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** A temporary table with one family, which keeps one version. Closing it deletes it. */
public record StressTable(FroeClient client, String name) implements Closeable {
  static final String FAMILY = "f";

  private static final String PARENT = "projects/froe/instances/stress";
  private static final int RANGE_COUNT = 24;

  public static StressTable createTable(FroeClient client, String prefix) throws IOException {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder()
            .setParent(PARENT)
            .setTableId(prefix + "-" + System.currentTimeMillis());
    request
        .getTableBuilder()
        .putColumnFamilies(
            FAMILY,
            ColumnFamily.newBuilder().setGcRule(GcRule.newBuilder().setMaxNumVersions(1)).build());
    for (int index = 1; index < RANGE_COUNT; index++) {
      request.addInitialSplitsBuilder().setKey(createKey("", index).substring(0, 1));
    }
    return new StressTable(
        client, Failures.joinFuture(client.createTable(request.build())).getName());
  }

  /** Returns a key. Those of consecutive indexes lie in different ranges. */
  public static ByteString createKey(String label, long index) {
    return ByteString.copyFromUtf8((char) ('a' + index % RANGE_COUNT) + label + index);
  }

  /** Returns the value of {@code seed}, which compresses to a sixteenth to save disk space. */
  public static ByteString createValue(long seed, int byteCount) {
    byte[] prefix = new byte[Long.BYTES + byteCount / 16];
    new SplittableRandom(seed).nextBytes(prefix);
    return UnsafeByteOperations.unsafeWrap(Arrays.copyOf(prefix, byteCount));
  }

  public static Mutation createSetCell(String qualifier, ByteString value) {
    return Mutation.newBuilder()
        .setSetCell(
            Mutation.SetCell.newBuilder()
                .setFamilyName(FAMILY)
                .setColumnQualifier(ByteString.copyFromUtf8(qualifier))
                .setValue(value))
        .build();
  }

  MutateRowRequest.Builder createWrite(ByteString rowKey) {
    return MutateRowRequest.newBuilder().setTableName(name).setRowKey(rowKey);
  }

  /** Returns the first value of a row, or an empty one if the row is absent. */
  public CompletableFuture<ByteString> readValue(ByteString rowKey) {
    return client
        .readRow(name, rowKey)
        .thenApply(
            result ->
                result
                    .map(row -> row.getFamilies(0).getColumns(0).getCells(0).getValue())
                    .orElse(ByteString.EMPTY));
  }

  @Override
  public void close() throws IOException {
    Failures.joinFuture(client.deleteTable(name));
  }
}
