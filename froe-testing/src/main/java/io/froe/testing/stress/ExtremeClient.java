package io.froe.testing.stress;

import static com.google.common.base.Verify.verify;
import static io.froe.testing.stress.ExtremeFilters.drawFilter;
import static io.froe.testing.stress.Sizes.drawSize;
import static io.froe.testing.stress.StressTable.createKey;
import static io.froe.testing.stress.StressTable.createSetCell;
import static io.froe.testing.stress.StressTable.createValue;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.BigtableGrpc.BigtableBlockingStub;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.protobuf.ByteString;
import io.froe.runtime.Failures;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.storage.edit.ApiLimits;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Sends one extreme request at a time. The seed fixes their sequence. Not thread-safe. */
final class ExtremeClient {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  enum Kind {
    LARGE_VALUE,
    COMPRESSED_VALUE,
    LARGE_BATCH,
    LONG_KEYS,
    MANY_MUTATIONS,
    WIDE_ROW,
    APPEND,
    CONDITIONAL_WRITE,
    FILTERED_READ,
    MANY_KEYS,
    SCAN,
    STALLED_SCANS
  }

  /** The rows of each label that all clients share, and that grow large. */
  private static final int SHARED_ROW_COUNT = 6;

  private static final int MAX_REQUEST_BYTES = 250 << 20;

  private final StressTable table;
  private final List<Channel> channels;
  private final List<Channel> smallWindowChannels;
  private final Random random;

  // Somewhat above the limits of the servers.
  private final long maxValueBytes;
  private final long maxRequestBytes;

  ExtremeClient(
      StressTable table,
      List<Channel> channels,
      List<Channel> smallWindowChannels,
      MemoryPlan plan,
      long seed) {
    this.table = table;
    this.channels = channels;
    this.smallWindowChannels = smallWindowChannels;
    random = new Random(seed);
    maxValueBytes = Math.min(ApiLimits.MAX_VALUE_BYTES, plan.getMaxEditBytes() * 11 / 10);
    maxRequestBytes = Math.min(MAX_REQUEST_BYTES, plan.getMaxRequestBytes() * 11 / 10);
  }

  Kind drawKind() {
    return drawElement(List.of(Kind.values()));
  }

  /** Throws the request's failure, or a {@code VerifyException} for a wrong answer. */
  void sendRequest(Kind kind) throws IOException {
    switch (kind) {
      case LARGE_VALUE -> writeAndReadValue();
      case COMPRESSED_VALUE ->
          createStub()
              .withCompression("gzip")
              .mutateRow(
                  table
                      .createWrite(drawKey("large"))
                      .addMutations(
                          createSetCell("q" + random.nextInt(4), drawValue(maxValueBytes)))
                      .build());
      case LARGE_BATCH -> writeLargeBatch();
      case LONG_KEYS -> writeLongKeys();
      case MANY_MUTATIONS ->
          createStub()
              .mutateRow(
                  table
                      .createWrite(drawKey("repeated"))
                      .addAllMutations(repeatMutation(drawSize(random, maxRequestBytes / 16)))
                      .build());
      case WIDE_ROW -> widenRow();
      case APPEND -> appendValue();
      case CONDITIONAL_WRITE ->
          createStub()
              .checkAndMutateRow(
                  CheckAndMutateRowRequest.newBuilder()
                      .setTableName(table.name())
                      .setRowKey(drawSharedKey())
                      .setPredicateFilter(drawFilter(random))
                      .addTrueMutations(createSetCell("matched", drawValue(maxValueBytes / 8)))
                      .build());
      case FILTERED_READ -> {
        ReadRowsRequest.Builder read = createScan().setFilter(drawFilter(random));
        read.getRowsBuilder().addRowKeys(drawSharedKey());
        readRows(read, TIMEOUT.toMillis());
      }
      case MANY_KEYS -> readManyKeys();
      case SCAN -> readRows(createScan(), drawSize(random, TIMEOUT.toMillis() / 2));
      case STALLED_SCANS -> startStalledScans();
    }
  }

  private void writeAndReadValue() throws IOException {
    ByteString key = createKey("value", random.nextLong(Long.MAX_VALUE));
    ByteString value = drawValue(maxValueBytes);
    MutateRowRequest write = table.createWrite(key).addMutations(createSetCell("q", value)).build();
    Failures.joinFuture(table.client().mutateRow(write));
    verify(
        Failures.joinFuture(table.readValue(key)).equals(value),
        "rowKey=%s lacks its acknowledged value of valueBytes=%s",
        key.toStringUtf8(),
        value.size());
  }

  private void writeLargeBatch() {
    int rowCount = drawSize(random, ApiLimits.MAX_MUTATION_COUNT);
    Mutation mutation = createSetCell("q", drawValue(maxRequestBytes / rowCount));
    MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder();
    for (int index = 0; index < rowCount; index++) {
      batch.addEntriesBuilder().setRowKey(createKey("row", index)).addMutations(mutation);
    }
    writeBatch(batch);
  }

  private void writeLongKeys() {
    int rowCount = drawSize(random, 100);
    List<Mutation> mutations =
        repeatMutation(drawSize(random, ApiLimits.MAX_MUTATION_COUNT / rowCount));
    MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder();
    for (int index = 0; index < rowCount; index++) {
      ByteString key = createKey("k".repeat(ApiLimits.MAX_ROW_KEY_BYTES - 3), index);
      batch.addEntriesBuilder().setRowKey(key).addAllMutations(mutations);
    }
    writeBatch(batch);
  }

  private void writeBatch(MutateRowsRequest.Builder batch) {
    int statusCount = 0;
    for (var responses = createStub().mutateRows(batch.setTableName(table.name()).build());
        responses.hasNext(); ) {
      statusCount += responses.next().getEntriesCount();
    }
    verify(
        statusCount == batch.getEntriesCount(),
        "statusCount=%s, expected %s",
        statusCount,
        batch.getEntriesCount());
  }

  private void widenRow() {
    MutateRowRequest.Builder write = table.createWrite(drawKey("wide"));
    int cellCount = drawSize(random, ApiLimits.MAX_MUTATION_COUNT);
    int prefixBytes =
        drawSize(
            random, Math.min(ApiLimits.MAX_QUALIFIER_BYTES - 8, maxValueBytes / 4 / cellCount));
    for (int index = 0; index < cellCount; index++) {
      write.addMutations(createSetCell("q".repeat(prefixBytes) + index, createValue(index, 8)));
    }
    createStub().mutateRow(write.build());
  }

  private void appendValue() {
    ReadModifyWriteRowRequest.Builder append =
        ReadModifyWriteRowRequest.newBuilder()
            .setTableName(table.name())
            .setRowKey(drawKey("appended"));
    append
        .addRulesBuilder()
        .setFamilyName(StressTable.FAMILY)
        .setAppendValue(drawValue(maxValueBytes / 4));
    createStub().readModifyWriteRow(append.build());
  }

  private void readManyKeys() {
    ReadRowsRequest.Builder read = createScan();
    for (int index = drawSize(random, Math.min(2_000_000, maxRequestBytes / 40));
        index > 0;
        index--) {
      read.getRowsBuilder().addRowKeys(createKey("row", index));
    }
    readRows(read, TIMEOUT.toMillis());
  }

  /** The scans accept no message, and end at their deadlines. */
  private void startStalledScans() {
    for (int index = drawSize(random, 1000); index > 0; index--) {
      var call =
          drawElement(smallWindowChannels)
              .newCall(
                  BigtableGrpc.getReadRowsMethod(),
                  CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT.toMillis(), MILLISECONDS));
      ReadRowsRequest.Builder scan = createScan();
      scan.getRowsBuilder().addRowRangesBuilder().setStartKeyClosed(createKey("row", index));
      call.start(new ClientCall.Listener<>() {}, new Metadata());
      call.sendMessage(scan.build());
      call.halfClose();
    }
  }

  private void readRows(ReadRowsRequest.Builder read, long timeoutMillis) {
    createStub()
        .withDeadlineAfter(timeoutMillis, MILLISECONDS)
        .readRows(read.build())
        .forEachRemaining(response -> {});
  }

  private ReadRowsRequest.Builder createScan() {
    return ReadRowsRequest.newBuilder()
        .setTableName(table.name())
        .setReversed(random.nextInt(4) == 0);
  }

  private BigtableBlockingStub createStub() {
    return BigtableGrpc.newBlockingStub(drawElement(channels))
        .withDeadlineAfter(TIMEOUT.toMillis(), MILLISECONDS);
  }

  private static List<Mutation> repeatMutation(int count) {
    return Collections.nCopies(count, createSetCell("", ByteString.EMPTY));
  }

  private ByteString drawSharedKey() {
    return drawKey(drawElement(List.of("large", "wide", "appended", "row")));
  }

  private ByteString drawKey(String label) {
    return createKey(label, random.nextInt(SHARED_ROW_COUNT));
  }

  private ByteString drawValue(long maxBytes) {
    return createValue(random.nextLong(), drawSize(random, maxBytes));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
