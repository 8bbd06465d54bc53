package io.froe.testing.simulation;

import static io.froe.testing.simulation.AgedTable.FAMILY;
import static io.froe.testing.simulation.AgedTable.NAME;
import static io.froe.testing.simulation.AgedTable.TIMEOUT;
import static io.froe.testing.simulation.SimulatedCluster.CLIENT_HOST;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.admin.v2.Type;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.Cell;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.client.FroeClient;
import io.froe.simulation.LinkQuality;
import io.froe.simulation.SimulatedNetwork;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.grpc.Status.Code;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Concurrent writes of one row of server-0. */
final class BusyRowTest {
  private static final String SUM_FAMILY = "sums";
  private static final String ROW = "b";
  private static final Duration SHORT_DELAY = Duration.ofMillis(20);

  private enum WriteKind {
    PUT,
    PUT_AT_OTHER_TIMESTAMP,
    PUT_AT_BOTH_TIMESTAMPS,
    PUT_AT_SERVER_TIME,
    ADD,
    PUT_AND_ADD,
    DELETE_COLUMN,
    DELETE_ROW,
    APPEND
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1).putSetting("balancer.enabled", "false").startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedNetwork network = cluster.getNetwork();
  private final AgedTable table = new AgedTable(cluster);
  private final SimulatedProcess process = simulation.createProcess("writer");
  private final FroeClient client =
      FroeClient.create(
          process, cluster.getSettings(), network.connect(process), cluster.getServerEndpoints());
  private final long baseMicros = (process.getWallMicros() / 1_000_000 - 600) * 1_000_000;

  private long setupDeferralCount;

  @BeforeEach
  void createTable() throws IOException {
    table.createWithRows(Duration.ofHours(1));
    Modification.Builder family = Modification.newBuilder().setId(SUM_FAMILY);
    Type.Aggregate.Builder type =
        family.getCreateBuilder().getValueTypeBuilder().getAggregateTypeBuilder();
    type.getSumBuilder();
    type.getInputTypeBuilder()
        .getInt64TypeBuilder()
        .getEncodingBuilder()
        .getBigEndianBytesBuilder();
    simulation.await(table.startModification(family));
    simulation.runFor(Duration.ofSeconds(1));
    setupDeferralCount = countDeferrals();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** The expected rows come from the same writes without any overlap. */
  @Test
  void letsNoAbandonedWriteReplaceOrUndoALaterOne() throws IOException {
    int followingWriteCount = 0;
    for (WriteKind abandonedKind : WriteKind.values()) {
      for (WriteKind laterKind : WriteKind.values()) {
        String prefix = ROW + "/" + abandonedKind + "/" + laterKind + "/";
        for (String suffix : List.of("both", "later", "actual")) {
          simulation.await(startWrite("server-1", prefix + suffix, WriteKind.PUT_AND_ADD, "first"));
        }
        simulation.await(startWrite("server-1", prefix + "both", abandonedKind, "abandoned"));
        abandonWrite(prefix + "actual", abandonedKind);
        for (String suffix : List.of("both", "later", "actual")) {
          simulation.await(startWrite("server-2", prefix + suffix, laterKind, "last"));
        }
        deliverAbandonedWrite();

        List<ByteString> actualValues = readValues(prefix + "actual");
        List<ByteString> laterValues = readValues(prefix + "later");
        assertThat(List.of(readValues(prefix + "both"), laterValues))
            .as(prefix)
            .contains(actualValues);
        followingWriteCount += actualValues.equals(laterValues) ? 0 : 1;
      }
    }
    assertThat(followingWriteCount).as("abandoned writes that were applied").isPositive();
  }

  /** Each round abandons writes at random points, among delays, moves and commuting writes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  @Tag("full")
  void keepsEachWriteOfABusyRowThatFollowsAbandonedOnes(long seed) throws IOException {
    Random random = new Random(seed);
    List<CompletableFuture<?>> additions = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      String forwarder = "server-" + random.nextInt(2);
      List<CompletableFuture<?>> abandonedWrites = new ArrayList<>();
      network.setLinkQuality(
          forwarder, LinkQuality.createDelayed(Duration.ofMillis(random.nextInt(60))));
      for (WriteKind kind : List.of(WriteKind.PUT, WriteKind.DELETE_COLUMN, WriteKind.PUT)) {
        abandonedWrites.add(startWrite(forwarder, ROW, kind, "abandoned"));
        additions.add(client.mutateRow(createRequest(ROW, createAdd(1))));
        simulation.runFor(Duration.ofNanos(random.nextInt(20_000_000)));
      }
      network.healAllLinks();
      network.blockLink(CLIENT_HOST, forwarder);
      abandonedWrites.forEach(write -> write.cancel(false));

      simulation.await(startWrite("server-2", ROW, WriteKind.PUT, "round" + round));
      simulation.runFor(Duration.ofMillis(100));
      network.healAllLinks();
      if (random.nextInt(6) == 0) {
        table.moveRange(ROW, "server-" + random.nextInt(3));
      }

      awaitAll(additions);
      assertThat(readValues(ROW))
          .containsExactly(
              ByteString.copyFromUtf8("round" + round),
              ByteString.copyFrom(Longs.toByteArray(additions.size())));
    }
    assertThat(countDeferrals()).isPositive();
  }

  @Test
  void stopsAbandonedWriteByAConditionalWriteThatChangesNothing() throws IOException {
    simulation.await(startWrite("server-1", "a", WriteKind.ADD, "warm-up"));
    abandonWrite(ROW, WriteKind.ADD);
    CheckAndMutateRowRequest.Builder request =
        CheckAndMutateRowRequest.newBuilder()
            .setTableName(NAME)
            .setRowKey(ByteString.copyFromUtf8(ROW));
    request.getPredicateFilterBuilder().setBlockAllFilter(true);
    request.addTrueMutationsBuilder().getDeleteFromRowBuilder();

    simulation.await(client.checkAndMutateRow(request.build()));
    deliverAbandonedWrite();

    assertThat(readValues(ROW)).isEmpty();
    assertThat(countDeferrals()).isPositive();
  }

  @Test
  void defersNoWriteThatCommutesWithAllOthers() throws IOException {
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(Duration.ofMillis(40)));
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      MutateRowRequest request =
          createRequest(ROW, createPut(baseMicros + 1000L * index, "v"), createAdd(1));
      writes.add(
          index % 2 == 0
              ? client.mutateRow(request)
              : table.startCall(
                  "server-" + index % 3, BigtableGrpc.getMutateRowMethod(), request, TIMEOUT));
      simulation.runFor(Duration.ofMillis(2));
    }

    awaitAll(writes);
    assertThat(countDeferrals()).isZero();
  }

  @Test
  void defersNoWriteOfARangesOnlyFroeClient() throws IOException {
    network.setLinkQuality("writer", LinkQuality.createDelayed(Duration.ofMillis(40)));
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      writes.add(client.mutateRow(createRequest(ROW, createPut(-1, "v"))));
      writes.add(client.readModifyWriteRow(createAppend(ROW, "v")));
      simulation.runFor(Duration.ofMillis(2));
    }

    awaitAll(writes);
    assertThat(countDeferrals()).isZero();
  }

  @Test
  void defersNoWriteOfASlowFroeClientBesideWritesOfOtherRows() throws IOException {
    simulation.await(client.mutateRow(createRequest(ROW, createRowDelete())));
    network.setLinkQuality("writer", LinkQuality.createDelayed(Duration.ofSeconds(2)));
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      writes.add(client.mutateRow(createRequest(ROW, createPut(-1, "v"))));
      simulation.await(cluster.getClient().mutateRow(createRequest("c", createPut(-1, "v"))));
      simulation.runFor(Duration.ofMillis(100));
    }

    awaitAll(writes);
    assertThat(countDeferrals()).isZero();
  }

  @Test
  void completesAWriteOfAVerySlowFroeClientBesideWritesOfAnotherRow() throws IOException {
    assertThat(writeOnVerySlowLink("c")).isCompleted();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/slow-link-defers-own-writes.md",
      withExceptions = AssertionError.class)
  void completesAWriteOfAVerySlowFroeClientBesideConflictingWrites() throws IOException {
    assertThat(writeOnVerySlowLink(ROW)).isCompleted();
  }

  /** Returns a write that has ended while a nearby client wrote {@code nearbyRow}. */
  private CompletableFuture<?> writeOnVerySlowLink(String nearbyRow) throws IOException {
    simulation.await(client.mutateRow(createRequest(ROW, createRowDelete())));
    network.setLinkQuality("writer", LinkQuality.createDelayed(Duration.ofSeconds(5)));
    CompletableFuture<?> write = client.mutateRow(createRequest(ROW, createPut(-1, "v")));
    List<CompletableFuture<?>> nearbyWrites = new ArrayList<>();
    while (!write.isDone()) {
      nearbyWrites.add(cluster.getClient().mutateRow(createRequest(nearbyRow, createPut(-1, "v"))));
      simulation.runFor(Duration.ofMillis(500));
    }
    awaitAll(nearbyWrites);
    return write;
  }

  @Test
  void appliesEachAppendOfANearbyAndADistantFroeClientOnce() throws IOException {
    int writeCount = writeFromTwoFroeClients(/* includesPuts= */ false);

    assertThat(readValues(ROW).get(0).size()).isEqualTo(writeCount);
  }

  /** Either client may be the successor of the other, so some deferrals are needed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsTheDeferralsOfANearbyAndADistantFroeClient(boolean includesPuts) throws IOException {
    long startNanos = process.getMonotonicNanos();

    int writeCount = writeFromTwoFroeClients(includesPuts);

    assertThat(countDeferrals()).isLessThan(6L * writeCount);
    assertThat(Duration.ofNanos(process.getMonotonicNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void delaysNoCommutingWriteForAReservation() throws IOException {
    simulation.await(startWrite("server-1", ROW, WriteKind.PUT, "first"));
    abandonWrite(ROW, WriteKind.PUT);
    simulation.await(client.mutateRow(createRequest(ROW, createPut(baseMicros, "last"))));
    network.healAllLinks();
    cluster.runUntil(() -> countDeferrals() > 0);

    simulation.await(
        client.mutateRow(createRequest(ROW, createPut(baseMicros + 1000, "v"), createAdd(1))));
    assertThat(countDeferrals()).isEqualTo(1);
    simulation.await(client.mutateRow(createRequest(ROW, createPut(baseMicros, "v"))));
    assertThat(countDeferrals()).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {800, 5000})
  void completesDistantDeleteBesideCommutingWrites(int roundTripMillis) throws IOException {
    Duration roundTrip = Duration.ofMillis(roundTripMillis);
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(roundTrip));
    CompletableFuture<?> delete =
        table.startCall(
            "server-1",
            BigtableGrpc.getMutateRowMethod(),
            createRequest(ROW, createRowDelete()),
            roundTrip.multipliedBy(10));
    List<CompletableFuture<?>> writes = new ArrayList<>();
    while (!delete.isDone()) {
      writes.add(client.mutateRow(createRequest(ROW, createAdd(1))));
      simulation.runFor(roundTrip.dividedBy(8));
    }

    assertThat(table.awaitCode(delete)).isEqualTo(Code.OK);
    assertThat(countDeferrals()).isPositive();
    awaitAll(writes);
  }

  /** The request is 20 ms in transit, and the acknowledgment of its first ping 340 ms. */
  @Test
  void failsNoWriteBeforeTheLastTenthOfItsTimeout() throws IOException {
    cluster.getProcess("coordinator-0").crash();
    cluster.getProcess("server-0").crash();
    simulation.runFor(Duration.ofMillis(100));
    Duration delay = Duration.ofMillis(20);
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(delay));
    CompletableFuture<?> write = startWrite("server-1", ROW, WriteKind.PUT, "v");
    simulation.runFor(delay.dividedBy(2));
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(Duration.ofMillis(340)));
    simulation.runFor(delay);
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(delay));

    simulation.runFor(TIMEOUT.multipliedBy(88).dividedBy(100));

    assertThat(write).isNotDone();
    assertThat(table.awaitCode(write)).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void completesWriteWhosePingStalledOnASlowConnection() throws IOException {
    Duration roundTrip = TIMEOUT.dividedBy(5);
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(roundTrip));
    CompletableFuture<?> write = startWrite("server-1", ROW, WriteKind.PUT, "v");
    simulation.runFor(SHORT_DELAY);
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(roundTrip.multipliedBy(2)));
    simulation.runFor(roundTrip);
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(roundTrip));

    assertThat(table.awaitCode(write)).isEqualTo(Code.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 2000})
  void ignoresDeleteOfACrashedFroeClientAfterItsSuccessorsWrite(int delayMillis)
      throws IOException {
    simulation.await(client.mutateRow(createRequest(ROW, createRowDelete())));
    network.setLinkQuality("writer", LinkQuality.createDelayed(Duration.ofMillis(delayMillis)));
    var unused = client.mutateRow(createRequest(ROW, createRowDelete()));
    simulation.runFor(SHORT_DELAY);
    process.crash();

    simulation.await(startWrite("server-2", ROW, WriteKind.PUT, "last"));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(readValues(ROW)).containsExactly(ByteString.copyFromUtf8("last"));
    assertThat(countDeferrals()).isPositive();
  }

  /** The successor's write either comes at once, or is slow enough to get keys of its own. */
  @ParameterizedTest
  @CsvSource({
    "PUT, 0",
    "PUT, 300",
    "APPEND, 0",
    "CONDITIONAL_DELETE, 0",
    "CONDITIONAL_DELETE, 300"
  })
  void ignoresEachKindOfWriteOfACrashedFroeClient(String kind, int successorDelayMillis)
      throws IOException {
    for (FroeClient writer : List.of(cluster.getClient(), client)) {
      simulation.await(writer.mutateRow(createRequest(ROW, createRowDelete())));
    }
    long previousDeferralCount = countDeferrals();
    network.setLinkQuality("writer", LinkQuality.createDelayed(Duration.ofMillis(600)));
    network.setLinkQuality(
        CLIENT_HOST, LinkQuality.createDelayed(Duration.ofMillis(successorDelayMillis)));
    var unused =
        switch (kind) {
          case "PUT" -> client.mutateRow(createRequest(ROW, createPut(baseMicros, "first")));
          case "APPEND" -> client.readModifyWriteRow(createAppend(ROW, "first"));
          default ->
              client.checkAndMutateRow(
                  CheckAndMutateRowRequest.newBuilder()
                      .setTableName(NAME)
                      .setRowKey(ByteString.copyFromUtf8(ROW))
                      .addTrueMutations(createRowDelete())
                      .build());
        };
    simulation.runFor(SHORT_DELAY);
    process.crash();

    simulation.await(
        cluster.getClient().mutateRow(createRequest(ROW, createPut(baseMicros, "last"))));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(readValues(ROW)).containsExactly(ByteString.copyFromUtf8("last"));
    assertThat(countDeferrals()).isGreaterThan(previousDeferralCount);
  }

  @Test
  void ignoresDeferredDeleteOfACrashedFroeClientAfterItsSuccessorsWrite() throws IOException {
    simulation.await(client.mutateRow(createRequest(ROW, createRowDelete())));
    simulation.await(startWrite("server-1", ROW, WriteKind.PUT, "first"));
    abandonWrite(ROW, WriteKind.PUT);
    simulation.await(startWrite("server-2", ROW, WriteKind.PUT, "second"));
    network.healAllLinks();
    cluster.runUntil(() -> countDeferrals() > 0);
    long previousDeferralCount = countDeferrals();
    var unused = client.mutateRow(createRequest(ROW, createRowDelete()));
    cluster.runUntil(() -> countDeferrals() > previousDeferralCount);
    long callCount = network.getCallCount("WriteRows");
    network.setLinkQuality("writer", LinkQuality.createDelayed(Duration.ofSeconds(3)));
    cluster.runUntil(() -> network.getCallCount("WriteRows") > callCount);
    simulation.runFor(SHORT_DELAY);
    process.crash();
    simulation.runFor(Duration.ofSeconds(2));

    simulation.await(startWrite("server-2", ROW, WriteKind.PUT, "last"));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(readValues(ROW)).containsExactly(ByteString.copyFromUtf8("last"));
  }

  @ParameterizedTest
  @ValueSource(ints = {800, 1800, 3500})
  @Tag("full")
  void completesDeleteOfADistantFroeClientBesideOtherWrites(int roundTripMillis)
      throws IOException {
    network.setLinkQuality(
        CLIENT_HOST, LinkQuality.createDelayed(Duration.ofMillis(roundTripMillis)));
    CompletableFuture<?> delete =
        cluster.getClient().mutateRow(createRequest(ROW, createRowDelete()));
    List<CompletableFuture<?>> writes = new ArrayList<>(List.of(delete));
    while (!delete.isDone()) {
      writes.add(client.mutateRow(createRequest(ROW, createAdd(1))));
      simulation.runFor(Duration.ofMillis(50));
    }

    awaitAll(writes);
    assertThat(countDeferrals()).isPositive();
  }

  /** Sends conflicting writes for 200 ms, and returns their number once all have succeeded. */
  private int writeFromTwoFroeClients(boolean includesPuts) throws IOException {
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(Duration.ofMillis(40)));
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      for (FroeClient writer : List.of(client, cluster.getClient())) {
        if (includesPuts) {
          writes.add(writer.mutateRow(createRequest(ROW, createPut(-1, "v"))));
        }
        writes.add(writer.readModifyWriteRow(createAppend(ROW, "v")));
      }
      simulation.runFor(Duration.ofMillis(2));
    }
    awaitAll(writes);
    return writes.size();
  }

  /** Leaves an attempt on the way from server-1, which does not learn that its call has ended. */
  private void abandonWrite(String row, WriteKind kind) {
    network.blockLink("server-1", "server-0");
    CompletableFuture<?> write = startWrite("server-1", row, kind, "abandoned");
    simulation.runFor(SHORT_DELAY);
    network.blockLink(CLIENT_HOST, "server-1");
    write.cancel(false);
  }

  private void deliverAbandonedWrite() {
    network.unblockLink("server-1", "server-0");
    simulation.runFor(SHORT_DELAY);
    network.healAllLinks();
    simulation.runFor(SHORT_DELAY);
  }

  private CompletableFuture<?> startWrite(String server, String row, WriteKind kind, String value) {
    if (kind == WriteKind.APPEND) {
      return table.startCall(
          server, BigtableGrpc.getReadModifyWriteRowMethod(), createAppend(row, value), TIMEOUT);
    }
    Mutation put = createPut(baseMicros, value);
    Mutation otherPut = createPut(baseMicros + 1000, value);
    MutateRowRequest request =
        switch (kind) {
          case PUT -> createRequest(row, put);
          case PUT_AT_OTHER_TIMESTAMP -> createRequest(row, otherPut);
          case PUT_AT_BOTH_TIMESTAMPS -> createRequest(row, otherPut, put);
          case PUT_AT_SERVER_TIME -> createRequest(row, createPut(-1, value));
          case ADD -> createRequest(row, createAdd(value.length()));
          case PUT_AND_ADD -> createRequest(row, put, createAdd(value.length()));
          case DELETE_COLUMN ->
              createRequest(
                  row,
                  Mutation.newBuilder()
                      .setDeleteFromColumn(
                          Mutation.DeleteFromColumn.newBuilder().setFamilyName(FAMILY))
                      .build());
          default -> createRequest(row, createRowDelete());
        };
    return table.startCall(server, BigtableGrpc.getMutateRowMethod(), request, TIMEOUT);
  }

  private List<ByteString> readValues(String row) throws IOException {
    return simulation
        .await(cluster.getClient().readRow(NAME, ByteString.copyFromUtf8(row)))
        .stream()
        .flatMap(result -> result.getFamiliesList().stream())
        .flatMap(family -> family.getColumnsList().stream())
        .flatMap(column -> column.getCellsList().stream())
        .map(Cell::getValue)
        .toList();
  }

  private void awaitAll(List<CompletableFuture<?>> writes) throws IOException {
    simulation.await(CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)));
  }

  private long countDeferrals() {
    return simulation.getProbeCount("range.write-deferred") - setupDeferralCount;
  }

  private static MutateRowRequest createRequest(String row, Mutation... mutations) {
    return MutateRowRequest.newBuilder()
        .setTableName(NAME)
        .setRowKey(ByteString.copyFromUtf8(row))
        .addAllMutations(List.of(mutations))
        .build();
  }

  private static ReadModifyWriteRowRequest createAppend(String row, String value) {
    ReadModifyWriteRowRequest.Builder request =
        ReadModifyWriteRowRequest.newBuilder()
            .setTableName(NAME)
            .setRowKey(ByteString.copyFromUtf8(row));
    request.addRulesBuilder().setFamilyName(FAMILY).setAppendValue(ByteString.copyFromUtf8(value));
    return request.build();
  }

  private static Mutation createPut(long timestampMicros, String value) {
    Mutation.Builder put = Mutation.newBuilder();
    put.getSetCellBuilder()
        .setFamilyName(FAMILY)
        .setTimestampMicros(timestampMicros)
        .setValue(ByteString.copyFromUtf8(value));
    return put.build();
  }

  private static Mutation createAdd(long input) {
    Mutation.AddToCell.Builder add = Mutation.AddToCell.newBuilder().setFamilyName(SUM_FAMILY);
    add.getColumnQualifierBuilder().setRawValue(ByteString.EMPTY);
    add.getTimestampBuilder().setRawTimestampMicros(0);
    add.getInputBuilder().setIntValue(input);
    return Mutation.newBuilder().setAddToCell(add).build();
  }

  private static Mutation createRowDelete() {
    return Mutation.newBuilder()
        .setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance())
        .build();
  }
}
