package io.froe.bench.cluster;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static io.froe.runtime.Failures.joinFuture;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.bigtable.v2.RowRange;
import com.google.bigtable.v2.RowSet;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.bench.driver.CellLayout;
import io.froe.bench.driver.EntryWriter;
import io.froe.bench.driver.SeriesTable;
import io.froe.bench.driver.TableDriver;
import io.froe.bench.driver.TableDriver.FieldRow;
import io.froe.client.CellVisitor;
import io.froe.client.FroeClient;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.RangeQuery;
import io.froe.protocol.RangeSelection;
import io.froe.protocol.RangeStatus;
import io.froe.protocol.RecoveryQuery;
import io.froe.protocol.RecoveryStatus;
import io.froe.protocol.ServerQuery;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import io.froe.protocol.StandbyStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Drives Froe through {@link FroeClient}. */
public class FroeDriver implements TableDriver, EntryWriter {
  public static final String INSTANCE = "projects/fulcrum/instances/bench";
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);
  private static final String SERVER_PREFIX = "server-";
  private static final long SERVER_TIMESTAMP = -1;

  private final FroeClient client;
  private final String tableId;
  private final String tableName;
  final CellLayout layout;
  private boolean hasChangeStream;

  public FroeDriver(FroeClient client, String tableId, CellLayout layout) {
    this.layout = layout;
    this.tableId = tableId;
    tableName = INSTANCE + "/tables/" + tableId;
    this.client = client;
  }

  /** Sets whether the tables that it creates have a change stream. */
  public void setHasChangeStream(boolean hasChangeStream) {
    this.hasChangeStream = hasChangeStream;
  }

  public String getTableName() {
    return tableName;
  }

  public static String getServerName(int serverIndex) {
    return SERVER_PREFIX + serverIndex;
  }

  public static int parseServerIndex(String serverName) {
    return Integer.parseInt(serverName.substring(SERVER_PREFIX.length()));
  }

  @Override
  public void createTable(List<byte[]> splitKeys) throws IOException {
    // One version, as in an HBase family by default.
    createTable(tableId, GcRule.newBuilder().setMaxNumVersions(1).build(), splitKeys);
  }

  private void createTable(String newTableId, GcRule rule, List<byte[]> splitKeys)
      throws IOException {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setParent(INSTANCE).setTableId(newTableId);
    request
        .getTableBuilder()
        .putColumnFamilies(FAMILY, ColumnFamily.newBuilder().setGcRule(rule).build());
    if (hasChangeStream) {
      request
          .getTableBuilder()
          .getChangeStreamConfigBuilder()
          .getRetentionPeriodBuilder()
          .setSeconds(Duration.ofDays(1).toSeconds());
    }
    splitKeys.forEach(key -> request.addInitialSplitsBuilder().setKey(unsafeWrap(key)));
    joinFuture(client.createTable(request.build()));
  }

  @Override
  public SeriesTable createSeriesTable(String newTableId, List<byte[]> splitKeys, Duration maxAge)
      throws IOException {
    GcRule.Builder rule = GcRule.newBuilder();
    if (!maxAge.isZero()) {
      rule.getMaxAgeBuilder().setSeconds(maxAge.toSeconds());
    }
    createTable(newTableId, rule.build(), splitKeys);
    return new FroeSeriesTable(client, INSTANCE + "/tables/" + newTableId);
  }

  @Override
  public CompletableFuture<BitSet> writeRows(byte[][] keys, byte[][] values) {
    return mutateRows(keys, values, getTimestampMicros(), index -> {}, status -> {});
  }

  @Override
  public CompletableFuture<?> writeEntry(MutateRowRequest request) {
    return client.mutateRow(request);
  }

  @Override
  public CompletableFuture<?> writeEntries(MutateRowsRequest request) {
    return client
        .mutateRows(request)
        .thenAccept(statuses -> statuses.forEach(EntryWriter::checkApplied));
  }

  /** Like {@link #writeRows}, and reports the outcome of each row as soon as it is known. */
  public CompletableFuture<BitSet> writeObservedRows(
      byte[][] keys, byte[][] values, IntConsumer onAcknowledged, Consumer<Status> onFailed) {
    return mutateRows(keys, values, getTimestampMicros(), onAcknowledged, onFailed);
  }

  @Override
  public CompletableFuture<BitSet> replaceRows(byte[][] keys, byte[][] values) {
    return mutateRows(keys, values, /* timestamp= */ 0, index -> {}, status -> {});
  }

  private CompletableFuture<BitSet> mutateRows(
      byte[][] keys,
      byte[][] values,
      long timestamp,
      IntConsumer onAcknowledged,
      Consumer<Status> onFailed) {
    MutateRowsRequest.Builder request = MutateRowsRequest.newBuilder().setTableName(tableName);
    for (int index = 0; index < keys.length; index++) {
      request.addEntries(
          MutateRowsRequest.Entry.newBuilder()
              .setRowKey(unsafeWrap(keys[index]))
              .addAllMutations(createMutations(values[index], timestamp)));
    }
    BitSet failedIndexes = new BitSet();
    return client
        .mutateRows(
            request.build(),
            (index, status) -> {
              if (status.getCode() == Code.OK_VALUE) {
                onAcknowledged.accept(index);
              } else {
                onFailed.accept(status);
                synchronized (failedIndexes) {
                  failedIndexes.set(index);
                }
              }
            })
        .thenApply(result -> failedIndexes);
  }

  @Override
  public CompletableFuture<?> writeRow(byte[] key, byte[] value) {
    return client.mutateRow(
        MutateRowRequest.newBuilder()
            .setTableName(tableName)
            .setRowKey(unsafeWrap(key))
            .addAllMutations(createMutations(value, getTimestampMicros()))
            .build());
  }

  @Override
  public CompletableFuture<byte[]> readRow(byte[] key) {
    return client
        .readRow(tableName, unsafeWrap(key))
        .thenApply(row -> row.isPresent() ? getValue(row.get()) : new byte[0]);
  }

  @Override
  public CompletableFuture<?> scanRows(
      byte[] startKey, byte[] endKey, int rowLimit, BiConsumer<byte[], byte[]> consumer) {
    RowAssembler assembler = new RowAssembler(consumer);
    return visitCells(client, createScanRequest(startKey, endKey, rowLimit), assembler)
        .thenRun(assembler::finishRow);
  }

  @Override
  public CompletableFuture<?> writeRecord(FieldRow record) {
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder().setTableName(tableName).setRowKey(unsafeWrap(record.key()));
    record
        .fields()
        .forEach(
            (name, value) ->
                request.addMutations(
                    createSetCell(ByteString.copyFromUtf8(name), value, SERVER_TIMESTAMP)));
    return client.mutateRow(request.build());
  }

  @Override
  public CompletableFuture<?> readRecord(byte[] key, FieldConsumer consumer) {
    return client
        .readRow(tableName, unsafeWrap(key))
        .thenAccept(result -> result.ifPresent(row -> visitFields(row, consumer)));
  }

  @Override
  public CompletableFuture<?> scanRecords(
      byte[] startKey, int recordLimit, FieldConsumer consumer) {
    return visitCells(
        client,
        createScanRequest(startKey, new byte[0], recordLimit),
        (key, qualifier, timestampMicros, value) ->
            consumer.acceptField(key, qualifier.toStringUtf8(), value.toByteArray()));
  }

  /** Receives the cells of a scan. The cells of one row get the same {@code key} array. */
  interface RawCellConsumer {
    void acceptCell(byte[] key, ByteString qualifier, long timestampMicros, ByteString value);
  }

  /** Joins the values of each row's cells. */
  private static final class RowAssembler implements RawCellConsumer {
    private final BiConsumer<byte[], byte[]> consumer;
    private byte[] rowKey = {};
    private byte[] rowValue = {};

    RowAssembler(BiConsumer<byte[], byte[]> consumer) {
      this.consumer = consumer;
    }

    @Override
    public void acceptCell(
        byte[] key, ByteString qualifier, long timestampMicros, ByteString value) {
      if (key == rowKey) {
        rowValue = Bytes.concat(rowValue, value.toByteArray());
      } else {
        finishRow();
        rowKey = key;
        rowValue = value.toByteArray();
      }
    }

    void finishRow() {
      if (rowKey.length > 0) {
        consumer.accept(rowKey, rowValue);
      }
    }
  }

  static CompletableFuture<Void> visitCells(
      FroeClient client, ReadRowsRequest request, RawCellConsumer consumer) {
    return client
        .scanRows(request)
        .visitRemainingCells(
            new CellVisitor() {
              private byte[] key = {};

              @Override
              public void visitRow(ByteString rowKey) {
                key = rowKey.toByteArray();
              }

              @Override
              public void visitCell(
                  String family,
                  ByteString qualifier,
                  long timestampMicros,
                  ByteString value,
                  List<String> labels) {
                consumer.acceptCell(key, qualifier, timestampMicros, value);
              }
            });
  }

  private static void visitFields(Row row, FieldConsumer consumer) {
    byte[] key = row.getKey().toByteArray();
    for (Column column : row.getFamilies(0).getColumnsList()) {
      consumer.acceptField(
          key, column.getQualifier().toStringUtf8(), column.getCells(0).getValue().toByteArray());
    }
  }

  @Override
  public void flushTable() throws IOException {
    RangeSelection selection = RangeSelection.newBuilder().setTable(tableName).build();
    joinFuture(
        client.callServer(
            AdminServiceGrpc.getFlushRangesMethod(), selection, /* isIdempotent= */ true));
  }

  @Override
  public List<Integer> getRangeOwners() throws IOException {
    RangeQuery query = RangeQuery.newBuilder().setTable(tableName).build();
    return joinFuture(
            client.callServer(
                AdminServiceGrpc.getListRangesMethod(), query, /* isIdempotent= */ true))
        .getRangesList()
        .stream()
        .map(range -> parseServerIndex(range.getServer()))
        .toList();
  }

  @Override
  public Backlog getBacklog(int serverIndex) throws IOException {
    Heartbeat heartbeat =
        joinFuture(
                client.callServer(
                    AdminServiceGrpc.getListServersMethod(),
                    ServerQuery.getDefaultInstance(),
                    /* isIdempotent= */ true))
            .getServersList()
            .stream()
            .filter(server -> server.getAddress().getName().equals(getServerName(serverIndex)))
            .filter(server -> server.getState() == ServerState.LIVE)
            .map(ServerStatus::getHeartbeat)
            .findFirst()
            .orElseThrow(() -> new IOException(getServerName(serverIndex) + " is not live"));
    RangeQuery query = RangeQuery.newBuilder().setServer(getServerName(serverIndex)).build();
    LongSummaryStatistics lags =
        joinFuture(
                client.callServer(
                    AdminServiceGrpc.getListRangesMethod(), query, /* isIdempotent= */ true))
            .getRangesList()
            .stream()
            .map(RangeStatus::getStandby)
            .filter(StandbyStatus::getIsReady)
            .mapToLong(StandbyStatus::getLagBytes)
            .summaryStatistics();
    return new Backlog(
        heartbeat.getUnflushedEdits(),
        heartbeat.getUnflushedBytes(),
        heartbeat.getLogFileCount(),
        lags.getCount(),
        Math.max(0, lags.getMax()));
  }

  public Optional<RecoveryStatus> findRecovery(int serverIndex) {
    List<RecoveryStatus> recoveries =
        client
            .withTimeout(STATUS_TIMEOUT)
            .callServer(
                AdminServiceGrpc.getListRecoveriesMethod(),
                RecoveryQuery.getDefaultInstance(),
                /* isIdempotent= */ true)
            .handle(
                (list, failure) ->
                    failure == null ? list.getRecoveriesList() : List.<RecoveryStatus>of())
            .join();
    return recoveries.stream()
        .filter(recovery -> recovery.getServer().getName().equals(getServerName(serverIndex)))
        .findFirst();
  }

  void deleteTable() throws IOException {
    joinFuture(client.deleteTable(tableName));
  }

  @Override
  public void close() {
    client.close();
  }

  private ReadRowsRequest createScanRequest(byte[] startKey, byte[] endKey, int rowLimit) {
    RowRange.Builder range = RowRange.newBuilder().setStartKeyClosed(unsafeWrap(startKey));
    if (endKey.length > 0) {
      range.setEndKeyOpen(unsafeWrap(endKey));
    }
    return ReadRowsRequest.newBuilder()
        .setTableName(tableName)
        .setRows(RowSet.newBuilder().addRowRanges(range))
        .setRowsLimit(rowLimit)
        .build();
  }

  private static byte[] getValue(Row row) {
    ByteString value = ByteString.EMPTY;
    for (Column column : row.getFamilies(0).getColumnsList()) {
      value = value.concat(column.getCells(0).getValue());
    }
    return value.toByteArray();
  }

  private List<Mutation> createMutations(byte[] value, long timestampMicros) {
    if (value.length == 0) {
      return List.of(
          Mutation.newBuilder()
              .setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance())
              .build());
    }
    List<Mutation> mutations = new ArrayList<>(layout.getCellCount());
    for (int index = 0; index < layout.getCellCount(); index++) {
      mutations.add(
          createSetCell(
              unsafeWrap(layout.getQualifier(index)),
              layout.sliceValue(value, index),
              timestampMicros));
    }
    return mutations;
  }

  static Mutation createSetCell(ByteString qualifier, byte[] value, long timestampMicros) {
    return Mutation.newBuilder()
        .setSetCell(
            Mutation.SetCell.newBuilder()
                .setFamilyName(FAMILY)
                .setColumnQualifier(qualifier)
                .setTimestampMicros(timestampMicros)
                .setValue(unsafeWrap(value)))
        .build();
  }

  private static long getTimestampMicros() {
    return System.currentTimeMillis() * 1000;
  }
}
