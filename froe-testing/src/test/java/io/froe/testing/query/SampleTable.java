package io.froe.testing.query;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.protocol.keys.RowKeySchema;
import java.util.List;

/** The requests for a table with the key fields site and device, and the family m. */
public final class SampleTable {
  public static final String INSTANCE = "projects/froe/instances/examples";
  public static final String NAME = INSTANCE + "/tables/samples";
  static final int SITE_COUNT = 4;

  private SampleTable() {}

  public static CreateTableRequest.Builder createTableRequest() {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setParent(INSTANCE).setTableId("samples");
    request
        .getTableBuilder()
        .putColumnFamilies("m", ColumnFamily.getDefaultInstance())
        .setRowKeySchema(
            RowKeySchema.describeDelimitedKey(
                List.of("site", "device"), ByteString.copyFromUtf8("#")));
    for (int index = 1; index < SITE_COUNT; index++) {
      request.addInitialSplitsBuilder().setKey(ByteString.copyFromUtf8("s" + index));
    }
    return request;
  }

  static ByteString formatKey(int deviceIndex) {
    return ByteString.copyFromUtf8("s%d#d%04d".formatted(deviceIndex % SITE_COUNT, deviceIndex));
  }

  /** Returns a write of the column m:v, whose values number the samples of all devices from 0. */
  public static MutateRowsRequest createWrite(int deviceIndex, int sampleCount) {
    MutateRowsRequest.Builder request = MutateRowsRequest.newBuilder().setTableName(NAME);
    MutateRowsRequest.Entry.Builder entry =
        request.addEntriesBuilder().setRowKey(formatKey(deviceIndex));
    for (int index = 0; index < sampleCount; index++) {
      entry.addMutations(
          createSetCell(
              "m",
              "v",
              index * 1_000_000L,
              Longs.toByteArray((long) deviceIndex * sampleCount + index)));
    }
    return request.build();
  }

  static Mutation createSetCell(String family, String qualifier, long micros, byte[] value) {
    return Mutation.newBuilder()
        .setSetCell(
            Mutation.SetCell.newBuilder()
                .setFamilyName(family)
                .setColumnQualifier(ByteString.copyFromUtf8(qualifier))
                .setTimestampMicros(micros)
                .setValue(ByteString.copyFrom(value)))
        .build();
  }
}
