package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkState;
import static io.froe.testing.simulation.AgedTable.FAMILY;
import static io.froe.testing.simulation.AgedTable.NAME;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import com.google.rpc.Code;
import io.froe.client.status.EntryListener;
import io.froe.simulation.NetworkFault;
import io.froe.testing.history.DirectAccess;
import io.froe.testing.history.ForwardedAccess;
import io.froe.testing.history.TableAccess;
import io.froe.transport.Transport;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One batch has many entries for each of its rows, which server-0 owns. */
final class BatchOrderTest {
  private static final String DIRECT = "froe-client";
  private static final int ROW_COUNT = 3;
  private static final int UPDATE_COUNT = 3000;
  private static final int RETRIED_ENTRY_COUNT = 500 * ROW_COUNT;

  enum Fault {
    NONE,
    LOST_REQUEST,
    LOST_RESPONSE,
    CRASH,
    MOVE
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1)
          .putSetting("balancer.enabled", "false")
          .putSetting("server.memory", "1GB")
          .putSetting("client.batch-size", "64KB")
          .startCluster();
  private final AgedTable table = new AgedTable(cluster);
  private final Map<Integer, Code> failuresByIndex = new TreeMap<>();

  @BeforeEach
  void createTable() throws IOException {
    table.createWithRows(Duration.ofHours(1));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "server-0, NONE",
    "server-1, NONE",
    "server-1, LOST_RESPONSE",
    "server-1, CRASH",
    "server-0, MOVE",
    "froe-client, LOST_REQUEST",
    "froe-client, CRASH"
  })
  @Tag("full")
  void appliesEntriesOfEachRowInOrder(String endpoint, Fault fault) throws IOException {
    if (fault == Fault.LOST_REQUEST || fault == Fault.LOST_RESPONSE) {
      cluster
          .getNetwork()
          .injectFault(
              "/WriteRows",
              fault == Fault.LOST_REQUEST ? NetworkFault.DROP_REQUEST : NetworkFault.DROP_RESPONSE);
    }
    CompletableFuture<Void> call = startBatch(endpoint, createBatch());
    cluster.getSimulation().runFor(Duration.ofMillis(2));
    assertThat(call).isNotDone();
    if (fault == Fault.CRASH) {
      cluster.getProcess("server-0").crash();
    } else if (fault == Fault.MOVE) {
      table.moveRange("a", "server-2");
    }
    cluster.getSimulation().await(call);

    assertThat(failuresByIndex).isEmpty();
    assertOrderedRows();
  }

  @Test
  void appliesEntriesBehindAnInvalidOne() throws IOException {
    MutateRowsRequest.Builder batch = createBatch();
    batch.addEntries(0, batch.getEntries(0));
    batch.getEntriesBuilder(0).getMutationsBuilder(0).getSetCellBuilder().setFamilyName("missing");
    cluster.getSimulation().await(startBatch("server-1", batch));

    assertThat(failuresByIndex).isEqualTo(Map.of(0, Code.NOT_FOUND));
    assertOrderedRows();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/batch-retry-times-out.md",
      withExceptions = AssertionError.class)
  void answersTheNumberedRetryOfManyEntriesWithinItsTimeout() throws IOException {
    Map<Integer, String> failures = repeatAppliedBatch(/* attempt= */ 1, AgedTable.TIMEOUT);

    checkState(failures.size() < RETRIED_ENTRY_COUNT);
    // A row's failures are its last entries. Only the first, for which they wait, may have expired.
    failures.forEach(
        (index, message) ->
            checkState(
                message.contains("the deadline passed")
                    && (index + ROW_COUNT >= RETRIED_ENTRY_COUNT
                        || failures.containsKey(index + ROW_COUNT))
                    && (message.contains("entry for the row is pending")
                        || (message.contains("reached its range too late")
                            && !failures.containsKey(index - ROW_COUNT))),
                "index=%s, message=%s",
                index,
                message));
    assertThat(failures.size()).isZero();
  }

  /** The same entries succeed without the retry's number, and with it if they have enough time. */
  @ParameterizedTest
  @CsvSource({"0, 2", "1, 3", "1, 60"})
  @Tag("full")
  void acceptsEachRepeatedEntry(int attempt, int timeoutSeconds) throws IOException {
    assertThat(repeatAppliedBatch(attempt, Duration.ofSeconds(timeoutSeconds))).isEmpty();
  }

  /** Google's libraries build a retry in the order of the statuses. */
  @ParameterizedTest
  @ValueSource(strings = {"server-1", DIRECT})
  void keepsTheOrderInTheRetryOfAnExpiredBatch(String endpoint) throws IOException {
    TableAccess access =
        endpoint.equals(DIRECT)
            ? new DirectAccess(cluster.getClient().withTimeout(AgedTable.TIMEOUT))
            : new ForwardedAccess(
                cluster.getClientTransport(),
                SimulatedCluster.getEndpoint(endpoint),
                AgedTable.TIMEOUT);
    cluster.getProcess("coordinator-0").crash();
    cluster.getProcess("server-0").crash();
    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    MutateRowsRequest batch = createBatch().build();
    MutateRowsRequest.Builder retry = MutateRowsRequest.newBuilder().setTableName(NAME);
    cluster
        .getSimulation()
        .await(
            access.mutateRows(
                batch,
                (index, status) -> {
                  if (status.getCode() == Code.UNAVAILABLE_VALUE) {
                    retry.addEntries(batch.getEntries(index));
                  }
                }));
    assertThat(retry.getEntriesCount()).isEqualTo(batch.getEntriesCount());
    cluster.startStoppedNodes();
    cluster.getAdmin().awaitServing();

    cluster.getSimulation().await(startBatch(endpoint, retry));

    assertThat(failuresByIndex).isEmpty();
    assertOrderedRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsTheEntriesOfAnEndedCallInTheirOrder(boolean isClosed) throws IOException {
    List<Integer> endedIndexes = new ArrayList<>();
    CompletableFuture<Void> call =
        cluster
            .getClient()
            .mutateRows(
                createBatch().build(),
                (index, status) -> {
                  if (index % ROW_COUNT == 0) {
                    endedIndexes.add(index);
                  }
                });

    if (isClosed) {
      cluster.getClient().close();
    } else {
      call.cancel(false);
    }
    cluster.getSimulation().await(call.exceptionally(failure -> null));

    assertThat(endedIndexes).hasSize(UPDATE_COUNT).isSorted();
  }

  @Test
  void failsEachEntryAfterTheClientsClose() {
    cluster.getClient().close();

    assertThat(startBatch(DIRECT, createBatch())).isCompleted();
    assertThat(failuresByIndex.values())
        .hasSize(ROW_COUNT * UPDATE_COUNT)
        .containsOnly(Code.CANCELLED);
  }

  /** The first entry is refused after a lost response, and the second is applied. */
  @Test
  void reportsNoRetryableStatusBeforeAnAppliedEntry() throws IOException {
    assertThat(table.writeCell("server-1", "a", FAMILY)).isEqualTo(Status.Code.OK);
    MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder().setTableName(NAME);
    for (String family : List.of("missing", FAMILY, "missing")) {
      MutateRowsRequest.Entry.Builder entry =
          batch.addEntriesBuilder().setRowKey(ByteString.copyFromUtf8("b"));
      entry
          .getIdempotencyBuilder()
          .setToken(ByteString.copyFromUtf8("entry-token-" + batch.getEntriesCount()))
          .getStartTimeBuilder()
          .setSeconds(cluster.getSimulation().getWallMicros() / 1_000_000);
      entry
          .addMutationsBuilder()
          .getSetCellBuilder()
          .setFamilyName(family)
          .setTimestampMicros(-1)
          .setValue(ByteString.copyFrom(new byte[8 << 10])); // Too large for the shared stream.
    }
    cluster.getNetwork().injectFault("/WriteRows", NetworkFault.DROP_RESPONSE);

    cluster.getSimulation().await(startBatch("server-1", batch));

    assertThat(failuresByIndex).isEqualTo(Map.of(0, Code.UNKNOWN, 2, Code.DEADLINE_EXCEEDED));
  }

  /** The owner refuses the first entry, and applies the second, which deletes the row. */
  @ParameterizedTest
  @ValueSource(strings = {"server-1", DIRECT})
  void appliesNoRefusedEntryBehindALaterOneAfterALostResponse(String endpoint) throws IOException {
    MutateRowsRequest.Builder batch = createPutToNewFamilyAndDelete(/* fillerCount= */ 0);
    cluster.getSimulation().await(startBatch(endpoint, batch));
    failuresByIndex.clear();
    cluster.getNetwork().injectFault("/WriteRows", NetworkFault.DROP_RESPONSE);
    // The retries are lost until the family exists.
    for (int index = 0; index < 20; index++) {
      cluster.getNetwork().injectFault("/WriteRows", NetworkFault.DROP_REQUEST);
    }
    CompletableFuture<Void> call = startBatch(endpoint, batch);
    cluster.getSimulation().runFor(Duration.ofMillis(20));
    createNewFamily();
    assertThat(call).isNotDone();

    cluster.getSimulation().await(call);

    assertThat(readNewRow()).isEmpty();
    assertThat(failuresByIndex).isEqualTo(Map.of(0, Code.UNKNOWN));
  }

  @Test
  void appliesNoRefusedEntryBehindALaterOneInACallersRetry() throws IOException {
    assertThat(repeatBatchAfterNewFamily(/* fillerCount= */ 0)).isEmpty();
    assertThat(failuresByIndex).isEqualTo(Map.of(0, Code.FAILED_PRECONDITION));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesANewTokenBeforeARepeatedOne(boolean hasStartTimes) throws IOException {
    createNewFamily();
    MutateRowsRequest.Builder batch = createPutToNewFamilyAndDelete(/* fillerCount= */ 0);
    addTokens(batch);
    if (hasStartTimes) {
      setStartTime(batch.getEntriesBuilder(1));
    }
    cluster.getSimulation().await(startBatch("server-1", batch.clone().removeEntries(0)));
    cluster.getSimulation().runFor(Duration.ofMillis(10));
    if (hasStartTimes) {
      setStartTime(batch.getEntriesBuilder(0));
    }

    cluster.getSimulation().await(startBatch("server-1", batch));

    assertThat(failuresByIndex).isEmpty();
    assertThat(readNewRow()).isPresent();
  }

  /** As after a change of the owner, which has then seen no refusal. */
  @Test
  void appliesNoEntryBehindALaterOneWithTheSameStartTime() throws IOException {
    createNewFamily();
    MutateRowsRequest.Builder batch = createPutToNewFamilyAndDelete(/* fillerCount= */ 0);
    addTokens(batch);
    batch.getEntriesBuilderList().forEach(this::setStartTime);
    cluster.getSimulation().await(startBatch("server-1", batch.clone().removeEntries(0)));

    cluster.getSimulation().await(startBatch("server-1", batch));

    assertThat(failuresByIndex).isEqualTo(Map.of(0, Code.FAILED_PRECONDITION));
    assertThat(readNewRow()).isEmpty();
  }

  /** The put's token postdates the new owner, so only the delete's token needs the data files. */
  @Test
  void appliesNoRetriedEntryBeforeTheTokensOfItsRowAreLoaded() throws IOException {
    createNewFamily();
    MutateRowsRequest.Builder batch = createPutToNewFamilyAndDelete(/* fillerCount= */ 0);
    addTokens(batch);
    batch.getEntriesBuilder(0).clearIdempotency();
    setStartTime(batch.getEntriesBuilder(1));
    cluster.getSimulation().await(startBatch(DIRECT, batch.clone().removeEntries(0)));
    table.compactRanges();
    table.moveRange("a", "server-2");
    assertThat(readNewRow()).isEmpty();
    cluster.getNetwork().injectFault("/WriteRows", NetworkFault.DROP_REQUEST);

    cluster.getSimulation().await(startBatch(DIRECT, batch));

    assertThat(readNewRow()).isEmpty();
    assertThat(failuresByIndex).isEqualTo(Map.of(0, Code.UNKNOWN));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CRASH", "MOVE"})
  void appliesNoRefusedEntryBehindALaterOneAtANewOwner(Fault fault) throws IOException {
    MutateRowsRequest.Builder batch = createPutToNewFamilyAndDelete(/* fillerCount= */ 0);
    addTokens(batch);
    cluster.getSimulation().await(startBatch("server-1", batch));
    assertThat(failuresByIndex).isEqualTo(Map.of(0, Code.NOT_FOUND));
    if (fault == Fault.CRASH) {
      cluster.getProcess("server-0").crash();
    } else {
      table.moveRange("a", "server-2");
    }
    assertThat(readNewRow()).isEmpty();
    createNewFamily();

    cluster.getSimulation().await(startBatch("server-1", batch));

    assertThat(readNewRow()).isEmpty();
    assertThat(failuresByIndex).isEqualTo(Map.of(0, Code.FAILED_PRECONDITION));
  }

  @Test
  void appliesNoEntryBehindALaterOneOnceItsStartTimeIsInTheWindow() throws IOException {
    createNewFamily();
    MutateRowsRequest.Builder batch = createPutToNewFamilyAndDelete(/* fillerCount= */ 0);
    addTokens(batch);
    batch.getEntriesBuilderList().forEach(this::setStartTime);
    var idempotency = batch.getEntriesBuilder(0).getIdempotencyBuilder();
    idempotency.setStartTime(
        Timestamps.add(idempotency.getStartTime(), Durations.fromSeconds(15 * 60 + 4)));
    cluster.getSimulation().await(startBatch("server-1", batch));
    assertThat(failuresByIndex).isEqualTo(Map.of(0, Code.FAILED_PRECONDITION));
    cluster.getSimulation().runFor(Duration.ofSeconds(10));

    cluster.getSimulation().await(startBatch("server-1", batch));

    assertThat(readNewRow()).isEmpty();
  }

  /** The forwarder sends the repeats that wait for the recovery in one request. */
  @Test
  void appliesNoRefusedEntryInOverlappingRepeats() throws IOException {
    MutateRowsRequest.Builder batch = createPutToNewFamilyAndDelete(/* fillerCount= */ 0);
    addTokens(batch);
    batch.getEntriesBuilderList().forEach(this::setStartTime);
    batch.getEntriesBuilder(0).getMutationsBuilder(0).getSetCellBuilder().clearValue();
    cluster.getSimulation().await(startBatch("server-1", batch));
    createNewFamily();
    cluster.getProcess("server-0").crash();
    cluster.getSimulation().runFor(Duration.ofMillis(100));

    cluster
        .getSimulation()
        .await(
            CompletableFuture.allOf(
                Stream.generate(() -> startBatch("server-1", batch))
                    .limit(20)
                    .toArray(CompletableFuture<?>[]::new)));

    assertThat(readNewRow().isPresent()).isFalse();
  }

  @Test
  void appliesARepeatedBatchOfWhichEachEntryWasRefused() throws IOException {
    MutateRowsRequest.Builder batch = createPutToNewFamilyAndDelete(/* fillerCount= */ 0);
    batch.setEntries(1, batch.getEntries(0));
    addTokens(batch);
    cluster.getSimulation().await(startBatch("server-1", batch));
    assertThat(failuresByIndex).isEqualTo(Map.of(0, Code.NOT_FOUND, 1, Code.NOT_FOUND));
    assertThat(readNewRow()).isEmpty();
    failuresByIndex.clear();
    createNewFamily();

    cluster.getSimulation().await(startBatch("server-1", batch));

    assertThat(failuresByIndex).isEmpty();
    assertThat(readNewRow()).isPresent();
  }

  @Test
  void appliesNoRefusedEntryBehindALaterOneAfterManyOtherRefusals() throws IOException {
    MutateRowsRequest.Builder batch = createPutToNewFamilyAndDelete(/* fillerCount= */ 0);
    addTokens(batch);
    cluster.getSimulation().await(startBatch("server-1", batch));
    MutateRowsRequest.Builder otherBatch = MutateRowsRequest.newBuilder().setTableName(NAME);
    for (int index = 0; index < 10_000; index++) {
      MutateRowsRequest.Entry.Builder entry =
          batch.getEntries(index % 2).toBuilder()
              .setRowKey(ByteString.copyFromUtf8("b-other-" + index / 2));
      if (index % 2 == 0) {
        entry.getMutationsBuilder(0).getSetCellBuilder().clearValue();
      }
      otherBatch.addEntries(entry);
    }
    cluster.getSimulation().await(startBatch("server-1", otherBatch));
    createNewFamily();

    cluster.getSimulation().await(startBatch("server-1", batch));

    assertThat(readNewRow()).isEmpty();
  }

  /** The retry of the first entry is in a request of its own. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/retried-batch-is-reversed.md",
      withExceptions = AssertionError.class)
  void appliesNoRefusedEntryBehindALaterOneInAnotherRequest() throws IOException {
    assertThat(repeatBatchAfterNewFamily(/* fillerCount= */ 1)).isEmpty();
  }

  /** Returns the row after two calls with the same tokens, of which the first lacked a family. */
  private Optional<Row> repeatBatchAfterNewFamily(int fillerCount) throws IOException {
    MutateRowsRequest.Builder batch = createPutToNewFamilyAndDelete(fillerCount);
    addTokens(batch);
    cluster.getSimulation().await(startBatch("server-1", batch));
    checkState(failuresByIndex.equals(Map.of(0, Code.NOT_FOUND)), failuresByIndex);
    failuresByIndex.clear();
    createNewFamily();
    cluster.getSimulation().await(startBatch("server-1", batch));
    return readNewRow();
  }

  private static void addTokens(MutateRowsRequest.Builder batch) {
    for (int index = 0; index < batch.getEntriesCount(); index++) {
      batch
          .getEntriesBuilder(index)
          .getIdempotencyBuilder()
          .setToken(ByteString.copyFromUtf8("entry-token-" + index));
    }
  }

  private void setStartTime(MutateRowsRequest.Entry.Builder entry) {
    entry
        .getIdempotencyBuilder()
        .setStartTime(Timestamps.fromMicros(cluster.getProcess("server-1").getWallMicros()));
  }

  /** Each filler is an entry of 1 MiB between the put and the delete. */
  private static MutateRowsRequest.Builder createPutToNewFamilyAndDelete(int fillerCount) {
    MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder().setTableName(NAME);
    ByteString key = ByteString.copyFromUtf8("b-new");
    for (int index = 0; index <= fillerCount; index++) {
      batch
          .addEntriesBuilder()
          .setRowKey(key)
          .addMutationsBuilder()
          .getSetCellBuilder()
          .setFamilyName(index == 0 ? "new" : FAMILY)
          .setTimestampMicros(-1)
          .setValue(ByteString.copyFrom(new byte[index == 0 ? 8 << 10 : 1 << 20]));
    }
    batch.addEntriesBuilder().setRowKey(key).addMutationsBuilder().getDeleteFromRowBuilder();
    return batch;
  }

  private void createNewFamily() throws IOException {
    Modification.Builder family = Modification.newBuilder().setId("new");
    family.getCreateBuilder();
    cluster.getSimulation().await(table.startModification(family));
  }

  private Optional<Row> readNewRow() throws IOException {
    return cluster
        .getSimulation()
        .await(cluster.getClient().readRow(NAME, ByteString.copyFromUtf8("b-new")));
  }

  @Test
  void failsEachEntryForAMissingTable() throws IOException {
    cluster
        .getSimulation()
        .await(startBatch(DIRECT, createBatch().setTableName(NAME + "-missing")));

    assertThat(failuresByIndex.values())
        .hasSize(ROW_COUNT * UPDATE_COUNT)
        .containsOnly(Code.NOT_FOUND);
  }

  /** Sends a batch of distinct columns twice, and returns the second call's errors by index. */
  private Map<Integer, String> repeatAppliedBatch(int attempt, Duration timeout)
      throws IOException {
    MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder().setTableName(NAME);
    for (int index = 0; index < RETRIED_ENTRY_COUNT; index++) {
      batch
          .addEntriesBuilder()
          .setRowKey(ByteString.copyFromUtf8("b" + index % ROW_COUNT))
          .addMutationsBuilder()
          .getSetCellBuilder()
          .setFamilyName(FAMILY)
          .setColumnQualifier(ByteString.copyFromUtf8("q" + index))
          .setTimestampMicros(cluster.getSimulation().getWallMicros() / 1000 * 1000)
          .setValue(ByteString.copyFromUtf8("value"));
    }
    cluster.getSimulation().await(startBatch("server-1", batch));
    checkState(failuresByIndex.isEmpty());
    table.compactRanges(); // A comparison with a row in a memtable ends at once.
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("bigtable-attempt", Metadata.ASCII_STRING_MARSHALLER),
        Integer.toString(attempt));
    Transport transport = cluster.getClientTransport();
    var call =
        transport
            .getChannel(SimulatedCluster.getEndpoint("server-1"))
            .newCall(
                BigtableGrpc.getMutateRowsMethod(),
                CallOptions.DEFAULT.withDeadline(transport.createDeadline(timeout)));
    List<MutateRowsResponse.Entry> results = new ArrayList<>();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(MutateRowsResponse response) {
            results.addAll(response.getEntriesList());
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            completion.complete(null);
          }
        },
        headers);
    call.request(Integer.MAX_VALUE);
    call.sendMessage(batch.build());
    call.halfClose();
    cluster.getSimulation().await(completion);
    checkState(results.size() == RETRIED_ENTRY_COUNT);
    return results.stream()
        .filter(result -> result.getStatus().getCode() != Code.OK_VALUE)
        .collect(
            toMap(result -> (int) result.getIndex(), result -> result.getStatus().getMessage()));
  }

  /** Each entry writes "old" to one column, and "new" to the column of its predecessor. */
  private MutateRowsRequest.Builder createBatch() {
    MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder().setTableName(NAME);
    for (int index = 0; index < ROW_COUNT * UPDATE_COUNT; index++) {
      MutateRowsRequest.Entry.Builder entry =
          batch.addEntriesBuilder().setRowKey(ByteString.copyFromUtf8("b" + index % ROW_COUNT));
      for (int offset = 0; offset < 2; offset++) {
        entry
            .addMutationsBuilder()
            .getSetCellBuilder()
            .setFamilyName(FAMILY)
            .setColumnQualifier(ByteString.copyFromUtf8("q" + (index / ROW_COUNT + offset)))
            .setTimestampMicros(cluster.getSimulation().getWallMicros() / 1000 * 1000)
            .setValue(ByteString.copyFromUtf8(offset == 0 ? "new" : "old"));
      }
    }
    return batch;
  }

  private CompletableFuture<Void> startBatch(String endpoint, MutateRowsRequest.Builder batch) {
    EntryListener listener =
        (index, status) -> {
          if (status.getCode() != Code.OK_VALUE) {
            failuresByIndex.put(index, Code.forNumber(status.getCode()));
          }
        };
    return endpoint.equals(DIRECT)
        ? cluster.getClient().mutateRows(batch.build(), listener)
        : new ForwardedAccess(
                cluster.getClientTransport(),
                SimulatedCluster.getEndpoint(endpoint),
                Duration.ofSeconds(30))
            .mutateRows(batch.build(), listener);
  }

  private void assertOrderedRows() throws IOException {
    ReadRowsRequest.Builder request = ReadRowsRequest.newBuilder().setTableName(NAME);
    for (int index = 0; index < ROW_COUNT; index++) {
      request.getRowsBuilder().addRowKeys(ByteString.copyFromUtf8("b" + index));
    }
    List<Row> rows = cluster.getSimulation().await(cluster.getClient().readRows(request.build()));
    assertThat(rows.size()).isEqualTo(ROW_COUNT);
    for (Row row : rows) {
      List<Column> columns = row.getFamilies(0).getColumnsList();
      assertThat(
              columns.stream()
                  .filter(column -> column.getCells(0).getValue().toStringUtf8().equals("new"))
                  .count())
          .isEqualTo(UPDATE_COUNT);
    }
  }
}
