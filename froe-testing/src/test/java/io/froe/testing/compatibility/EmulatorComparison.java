package io.froe.testing.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.Type;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.BigtableGrpc.BigtableBlockingStub;
import com.google.bigtable.v2.FeatureFlags;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse.CellChunk;
import com.google.common.collect.Streams;
import com.google.protobuf.TextFormat;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;

/** Sends the same seeded requests to Froe and to Google's emulator, and compares the answers. */
final class EmulatorComparison {
  private static final String PARENT = "projects/froe/instances/comparison";

  private final Channel froe;
  private final Channel emulator;
  private int nonEmptyReadCount;

  /** A cell without its row. The text holds what only duplicates of an interleave differ in. */
  private record Cell(String family, String qualifier, long timestamp, String text) {}

  EmulatorComparison(Channel froe, Channel emulator) {
    this.froe = froe;
    // Google's servers reverse a scan only for a client that declares support for it.
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("bigtable-features", Metadata.ASCII_STRING_MARSHALLER),
        Base64.getUrlEncoder()
            .encodeToString(FeatureFlags.newBuilder().setReverseScans(true).build().toByteArray()));
    this.emulator =
        ClientInterceptors.intercept(emulator, MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  int getNonEmptyReadCount() {
    return nonEmptyReadCount;
  }

  void compareAnswers(long seed, int stepCount) {
    String tableName = createTable("seed-" + seed);
    Random random = new Random(seed);
    RandomRequests requests = new RandomRequests(random, tableName);
    for (int step = 0; step < stepCount; step++) {
      switch (step % 100 == 99 ? 0 : 1 + random.nextInt(12)) {
        case 0 -> dropRows(tableName, step);
        case 1 -> compareCall(requests.drawWrite(), BigtableBlockingStub::mutateRow);
        case 2 -> compareCall(requests.drawBatch(), EmulatorComparison::writeBatch);
        case 3 ->
            compareCall(requests.drawConditionalWrite(), BigtableBlockingStub::checkAndMutateRow);
        case 4 -> {
          MutateRowRequest operandWrite = requests.drawOperandWrite();
          compareCall(operandWrite, BigtableBlockingStub::mutateRow);
          compareCall(
              requests.drawModification(operandWrite), BigtableBlockingStub::readModifyWriteRow);
        }
        default -> {
          if (!compareCall(requests.drawRead(), EmulatorComparison::readRows).isEmpty()) {
            nonEmptyReadCount++;
          }
        }
      }
    }
    compareCall(
        ReadRowsRequest.newBuilder().setTableName(tableName).build(), EmulatorComparison::readRows);
  }

  private String createTable(String tableId) {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setParent(PARENT).setTableId(tableId);
    for (String family : RandomRequests.FAMILIES) {
      request.getTableBuilder().putColumnFamilies(family, ColumnFamily.getDefaultInstance());
    }
    request.getTableBuilder().putColumnFamilies(RandomRequests.SUM_FAMILY, createSumFamily());
    for (String key : RandomRequests.SPLIT_KEYS) {
      request.addInitialSplitsBuilder().setKey(RandomRequests.toBytes(key));
    }
    for (Channel channel : List.of(froe, emulator)) {
      BigtableTableAdminGrpc.newBlockingStub(channel).createTable(request.build());
    }
    return PARENT + "/tables/" + tableId;
  }

  private static ColumnFamily createSumFamily() {
    ColumnFamily.Builder family = ColumnFamily.newBuilder();
    Type.Aggregate.Builder aggregate = family.getValueTypeBuilder().getAggregateTypeBuilder();
    aggregate
        .getInputTypeBuilder()
        .getInt64TypeBuilder()
        .getEncodingBuilder()
        .getBigEndianBytesBuilder();
    aggregate.setSum(Type.Aggregate.Sum.getDefaultInstance());
    return family.build();
  }

  private void dropRows(String tableName, int step) {
    DropRowRangeRequest request =
        DropRowRangeRequest.newBuilder()
            .setName(tableName)
            .setRowKeyPrefix(RandomRequests.toBytes(List.of("a", "b", "\377").get(step % 3)))
            .build();
    for (Channel channel : List.of(froe, emulator)) {
      BigtableTableAdminGrpc.newBlockingStub(channel).dropRowRange(request);
    }
  }

  private <Q, R> R compareCall(Q request, BiFunction<BigtableBlockingStub, Q, R> call) {
    R expected = call.apply(BigtableGrpc.newBlockingStub(emulator), request);
    assertThat(call.apply(BigtableGrpc.newBlockingStub(froe), request))
        .as("answer to request=%s", request)
        .isEqualTo(expected);
    return expected;
  }

  private static List<String> writeBatch(BigtableBlockingStub stub, MutateRowsRequest request) {
    return Streams.stream(stub.mutateRows(request))
        .flatMap(response -> response.getEntriesList().stream())
        .map(entry -> entry.getIndex() + ":" + entry.getStatus().getCode())
        .sorted()
        .toList();
  }

  /** Returns the rows as text, normalized only where the API leaves their order open. */
  private static List<String> readRows(BigtableBlockingStub stub, ReadRowsRequest request) {
    List<CellChunk> chunks = new ArrayList<>();
    stub.readRows(request).forEachRemaining(response -> chunks.addAll(response.getChunksList()));
    List<String> rows = new ArrayList<>();
    List<Cell> cells = new ArrayList<>();
    String rowKey = "";
    String family = "";
    String qualifier = "";
    for (CellChunk chunk : chunks) {
      rowKey = chunk.getRowKey().isEmpty() ? rowKey : TextFormat.escapeBytes(chunk.getRowKey());
      family = chunk.hasFamilyName() ? chunk.getFamilyName().getValue() : family;
      qualifier =
          chunk.hasQualifier()
              ? TextFormat.escapeBytes(chunk.getQualifier().getValue())
              : qualifier;
      cells.add(
          new Cell(
              family,
              qualifier,
              chunk.getTimestampMicros(),
              TextFormat.escapeBytes(chunk.getValue()) + chunk.getLabelsList()));
      if (chunk.getCommitRow()) {
        rows.add(rowKey + normalizeOrder(cells));
        cells.clear();
      }
    }
    assertThat(cells).as("cells of an uncommitted row").isEmpty();
    return rows;
  }

  private static List<Cell> normalizeOrder(List<Cell> cells) {
    List<Cell> result = new ArrayList<>(cells);
    result.sort(Comparator.comparing(Cell::family));
    int start = 0;
    for (int end = 1; end <= result.size(); end++) {
      Cell first = result.get(start);
      if (end == result.size()
          || !result
              .get(end)
              .equals(
                  new Cell(first.family, first.qualifier, first.timestamp, result.get(end).text))) {
        result.subList(start, end).sort(Comparator.comparing(Cell::text));
        start = end;
      }
    }
    return result;
  }
}
