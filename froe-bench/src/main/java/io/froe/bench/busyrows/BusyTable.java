package io.froe.bench.busyrows;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.Type;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Value;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.bench.cluster.FroeDriver;
import io.froe.bench.driver.EntryWriter;
import io.froe.bench.load.DeviceSampler;
import io.froe.client.CellVisitor;
import io.froe.client.FroeClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/** A table with one row of ten metrics for each device, and the writes sent to it. Thread-safe. */
final class BusyTable {
  private static final String FAMILY = "m";
  private static final int METRIC_COUNT = 10;
  private static final int MAX_RANGE_COUNT = 12;
  private static final long SAMPLE_INTERVAL_MICROS = 1_000_000;
  private static final List<ByteString> QUALIFIERS =
      IntStream.range(0, METRIC_COUNT).mapToObj(BusyTable::encodeNumber).toList();

  /** How devices write their rows. */
  enum Workload {
    /** Batches that add to the sums of 50 rows. */
    ROLLUPS(/* deviceCount= */ 50, /* batchSize= */ 100),
    /** Single calls that add to the sums of one row. */
    COUNTER(/* deviceCount= */ 1, /* batchSize= */ 1),
    /** Batches of samples with a Zipf distribution, for a row of each device and day. */
    DAY_ROWS(/* deviceCount= */ 100_000, /* batchSize= */ 100);

    final int deviceCount;
    final int batchSize;

    Workload(int deviceCount, int batchSize) {
      this.deviceCount = deviceCount;
      this.batchSize = batchSize;
    }
  }

  private final FroeClient client;
  private final Workload workload;
  private final boolean hasSums;
  private final String tableName;
  private final DeviceSampler sampler;
  private final AtomicIntegerArray sentCounts;
  private final AtomicIntegerArray acknowledgedCounts;

  /** Blocks to create the table. */
  BusyTable(FroeClient client, Workload workload) {
    this.client = client;
    this.workload = workload;
    hasSums = workload != Workload.DAY_ROWS;
    sampler =
        new DeviceSampler(
            IntStream.range(0, workload.deviceCount).toArray(),
            hasSums ? DeviceSampler.Skew.UNIFORM : DeviceSampler.Skew.ZIPF);
    sentCounts = new AtomicIntegerArray(workload.deviceCount);
    acknowledgedCounts = new AtomicIntegerArray(workload.deviceCount);
    tableName = client.createTable(describeTable()).join().getName();
  }

  /** Sends one call, and returns its row count. */
  CompletableFuture<Integer> writeRows(EntryWriter writer) {
    int[] devices = sampler.drawDevices(workload.batchSize);
    return sendRows(writer, devices)
        .thenApply(
            unused -> {
              for (int device : devices) {
                acknowledgedCounts.incrementAndGet(device);
              }
              return devices.length;
            });
  }

  /** Blocks to count the columns that lack an acknowledged write, or have one that was not sent. */
  long countWrongColumns() {
    WriteCounter counter = new WriteCounter();
    client
        .scanRows(ReadRowsRequest.newBuilder().setTableName(tableName).build())
        .visitRemainingCells(counter)
        .join();
    return counter.wrongValueCount
        + IntStream.range(0, counter.storedCounts.length)
            .filter(
                column ->
                    counter.storedCounts[column] < acknowledgedCounts.get(column / METRIC_COUNT)
                        || counter.storedCounts[column] > sentCounts.get(column / METRIC_COUNT))
            .count();
  }

  private CreateTableRequest describeTable() {
    ColumnFamily.Builder family = ColumnFamily.newBuilder();
    if (hasSums) {
      Type.Aggregate.Builder type = family.getValueTypeBuilder().getAggregateTypeBuilder();
      type.getSumBuilder();
      type.getInputTypeBuilder()
          .getInt64TypeBuilder()
          .getEncodingBuilder()
          .getBigEndianBytesBuilder();
    }
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setParent(FroeDriver.INSTANCE).setTableId(workload.name());
    request.getTableBuilder().putColumnFamilies(FAMILY, family.build());
    int rangeCount = Math.min(workload.deviceCount, MAX_RANGE_COUNT);
    for (int index = 1; index < rangeCount; index++) {
      request
          .addInitialSplitsBuilder()
          .setKey(encodeNumber(index * workload.deviceCount / rangeCount));
    }
    return request.build();
  }

  private CompletableFuture<?> sendRows(EntryWriter writer, int[] devices) {
    if (devices.length == 1) {
      return writer.writeEntry(
          MutateRowRequest.newBuilder()
              .setTableName(tableName)
              .setRowKey(encodeNumber(devices[0]))
              .addAllMutations(createMutations(devices[0]))
              .build());
    }
    MutateRowsRequest.Builder request = MutateRowsRequest.newBuilder().setTableName(tableName);
    for (int device : devices) {
      request.addEntries(
          MutateRowsRequest.Entry.newBuilder()
              .setRowKey(encodeNumber(device))
              .addAllMutations(createMutations(device)));
    }
    return writer.writeEntries(request.build());
  }

  private List<Mutation> createMutations(int device) {
    long timestampMicros = sentCounts.incrementAndGet(device) * SAMPLE_INTERVAL_MICROS;
    List<Mutation> mutations = new ArrayList<>(METRIC_COUNT);
    for (int metric = 0; metric < METRIC_COUNT; metric++) {
      Mutation.Builder mutation = Mutation.newBuilder();
      if (hasSums) {
        mutation.setAddToCell(
            Mutation.AddToCell.newBuilder()
                .setFamilyName(FAMILY)
                .setColumnQualifier(Value.newBuilder().setRawValue(QUALIFIERS.get(metric)))
                .setTimestamp(Value.newBuilder().setRawTimestampMicros(0))
                .setInput(Value.newBuilder().setIntValue(1)));
      } else {
        long value = computeValue(device * METRIC_COUNT + metric, timestampMicros);
        mutation.setSetCell(
            Mutation.SetCell.newBuilder()
                .setFamilyName(FAMILY)
                .setColumnQualifier(QUALIFIERS.get(metric))
                .setTimestampMicros(timestampMicros)
                .setValue(ByteString.copyFrom(Longs.toByteArray(value))));
      }
      mutations.add(mutation.build());
    }
    return mutations;
  }

  private static long computeValue(int column, long timestampMicros) {
    return 31L * column + timestampMicros / SAMPLE_INTERVAL_MICROS;
  }

  private static ByteString encodeNumber(int number) {
    return ByteString.copyFrom(Ints.toByteArray(number));
  }

  /** Counts the stored writes of each device's metric. */
  private final class WriteCounter implements CellVisitor {
    private final long[] storedCounts = new long[workload.deviceCount * METRIC_COUNT];
    private long wrongValueCount;
    private int device;

    @Override
    public void visitRow(ByteString rowKey) {
      device = rowKey.asReadOnlyByteBuffer().getInt();
    }

    @Override
    public void visitCell(
        String family,
        ByteString qualifier,
        long timestampMicros,
        ByteString value,
        List<String> labels) {
      int column = device * METRIC_COUNT + qualifier.asReadOnlyByteBuffer().getInt();
      long number = value.asReadOnlyByteBuffer().getLong();
      storedCounts[column] += hasSums ? number : 1;
      wrongValueCount += hasSums || number == computeValue(column, timestampMicros) ? 0 : 1;
    }
  }
}
