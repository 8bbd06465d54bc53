package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkState;
import static io.froe.testing.simulation.AgedTable.FAMILY;
import static io.froe.testing.simulation.AgedTable.NAME;
import static io.froe.testing.simulation.AgedTable.TIMEOUT;
import static io.froe.testing.simulation.SimulatedCluster.CLIENT_HOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.CheckAndMutateRowResponse;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.froe.client.FroeClient;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.FenceServerRequest;
import io.froe.protocol.GetClockRequest;
import io.froe.protocol.GetClockResponse;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.Rejection;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.froe.simulation.LinkQuality;
import io.froe.simulation.NetworkFault;
import io.froe.simulation.SimulatedNetwork;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Status.Code;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request arrives after its call has ended. Server-0 owns row "a". */
final class LateRequestTest {
  private static final ByteString ROW_KEY = ByteString.copyFromUtf8("a");
  private static final Duration SHORT_DELAY = Duration.ofMillis(50);
  private static final Mutation DELETION =
      Mutation.newBuilder().setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance()).build();
  private static final MutateRowRequest ROW_DELETION =
      MutateRowRequest.newBuilder()
          .setTableName(NAME)
          .setRowKey(ROW_KEY)
          .addMutations(DELETION)
          .build();
  private static final CheckAndMutateRowRequest CONDITIONAL_DELETION =
      CheckAndMutateRowRequest.newBuilder()
          .setTableName(NAME)
          .setRowKey(ROW_KEY)
          .addTrueMutations(DELETION)
          .build();

  enum Deletion {
    MUTATE_ROW,
    CHECK_AND_MUTATE_ROW,
    DROP_ROW_RANGE
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1).putSetting("balancer.enabled", "false").startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedNetwork network = cluster.getNetwork();
  private final AgedTable table = new AgedTable(cluster);

  @BeforeEach
  void createTable() throws IOException {
    table.createWithRows(Duration.ofHours(1));
    writeRow("server-1");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void ignoresRequestThatReachesItsServerAfterTheDeadline(Deletion deletion) throws IOException {
    network.blockLink(CLIENT_HOST, "server-0");
    assertThat(table.awaitCode(startDeletion(deletion, "server-0", TIMEOUT)))
        .isEqualTo(Code.DEADLINE_EXCEEDED);

    assertLaterWriteSurvives(network::healAllLinks);
  }

  @ParameterizedTest
  @EnumSource
  void ignoresAttemptThatReachesTheOwnerAfterTheDeadline(Deletion deletion) throws IOException {
    network.blockLink("server-1", "server-0");
    assertThat(table.awaitCode(startDeletion(deletion, "server-1", Duration.ofMillis(200))))
        .isEqualTo(Code.UNKNOWN);

    assertLaterWriteSurvives(network::healAllLinks);
  }

  @ParameterizedTest
  @EnumSource
  void ignoresRequestWhoseSlowLinkHasUsedUpItsTimeout(Deletion deletion) throws IOException {
    assertWriteAfterTimeoutOnSlowLinkSurvives(
        () -> startDeletion(deletion, "server-0", Duration.ofSeconds(4)));
  }

  @Test
  void ignoresFamilyDropWhoseSlowLinkHasUsedUpItsTimeout() throws IOException {
    assertWriteAfterTimeoutOnSlowLinkSurvives(
        () -> startFamilyDrop("server-0", Duration.ofSeconds(7)));
  }

  /**
   * A load balancer leaves a silent server after a second, and the client then repeats its call.
   */
  @ParameterizedTest
  @EnumSource
  void ignoresAttemptOfForwarderThatHasLostItsClient(Deletion deletion) throws IOException {
    startDeletionAndCutOffForwarder(deletion);
    simulation.runFor(Duration.ofSeconds(1));

    assertLaterWriteSurvives(() -> network.unblockLink("server-1", "server-0"));
  }

  @ParameterizedTest
  @EnumSource
  void ignoresAttemptOfForwarderThatIsDeclaredDead(Deletion deletion) throws IOException {
    long incarnation = cluster.getAdmin().findIncarnation("server-1");
    startDeletionAndCutOffForwarder(deletion);
    cluster.getProcess("server-1").crash();
    cluster.getAdmin().awaitDeath(incarnation);

    assertLaterWriteSurvives(network::healAllLinks);
  }

  @Test
  void ignoresWriteThatIsRepeatedBeforeItsAttemptExpires() throws IOException {
    network.blockLink("server-1", "server-0");
    var unused = startDeletion(Deletion.MUTATE_ROW, "server-1", TIMEOUT);
    simulation.runFor(SHORT_DELAY);
    network.resetConnections(CLIENT_HOST);
    simulation.await(startDeletion(Deletion.MUTATE_ROW, "server-2", TIMEOUT));

    assertLaterWriteSurvives(network::healAllLinks);
  }

  @ParameterizedTest
  @EnumSource
  void ignoresUnexpiredAttemptAfterALaterWriteOfItsRow(Deletion deletion) throws IOException {
    startDeletionAndCutOffForwarder(deletion);

    assertLaterWriteSurvives(() -> network.unblockLink("server-1", "server-0"));
  }

  @Test
  void ignoresUnexpiredPutAfterALaterDropOfItsRow() throws IOException {
    network.blockLink("server-1", "server-0");
    var unused =
        table.startCall("server-1", BigtableGrpc.getMutateRowMethod(), createPut(), TIMEOUT);
    simulation.runFor(SHORT_DELAY);
    network.resetConnections(CLIENT_HOST);
    simulation.await(startDeletion(Deletion.DROP_ROW_RANGE, "server-2", TIMEOUT));
    network.healAllLinks();
    simulation.runFor(TIMEOUT);

    assertThat(table.readPresence("server-2", "a")).contains(false);
  }

  /** The distant caller's confirmation is always older than the row's last write. */
  @ParameterizedTest
  @EnumSource
  @Tag("full")
  void starvesNoWriterOfABusyRow(Deletion deletion) throws IOException {
    SimulatedProcess process = simulation.createProcess("writer");
    Transport transport = network.connect(process);
    FroeClient client =
        FroeClient.create(process, cluster.getSettings(), transport, cluster.getServerEndpoints());
    Multiset<Integer> writerIndexes = HashMultiset.create();
    repeatCall(() -> client.mutateRow(createPut()).thenRun(() -> writerIndexes.add(0)));
    for (int index : List.of(1, 2, 3, 4, 5, 6)) {
      Channel channel = transport.getChannel(SimulatedCluster.getEndpoint("server-" + index % 3));
      repeatCall(
          () ->
              UnaryCalls.startCall(
                      channel,
                      BigtableGrpc.getMutateRowMethod(),
                      createPut(),
                      transport.createDeadline(TIMEOUT))
                  .thenRun(() -> writerIndexes.add(index)));
    }
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(Duration.ofMillis(80)));

    assertThat(table.awaitCode(startDeletion(deletion, "server-1", TIMEOUT))).isEqualTo(Code.OK);
    writerIndexes.clear();
    simulation.runFor(Duration.ofMillis(500));
    assertThat(writerIndexes.entrySet()).hasSize(7).allMatch(writer -> writer.getCount() >= 20);
  }

  @ParameterizedTest
  @CsvSource({"100, 5", "100, 1", "40, 2"})
  @Tag("full")
  void resumesWritesOfABusyRowAfterCancellations(int timeoutMillis, int intervalMillis) {
    SimulatedProcess process = simulation.createProcess("canceller");
    long setupDeferralCount = simulation.getProbeCount("range.write-deferred");
    assertWritesResumeAfterSlowLink(
        Duration.ofMillis(timeoutMillis + 10),
        Duration.ofMillis(intervalMillis),
        () -> {
          CompletableFuture<?> write = cluster.getClient().mutateRow(createPut());
          var unused =
              process
                  .createDelay(Duration.ofMillis(timeoutMillis))
                  .thenRun(() -> write.cancel(false));
          return write;
        });
    assertThat(simulation.getProbeCount("range.write-deferred")).isEqualTo(setupDeferralCount);
  }

  @ParameterizedTest
  @CsvSource({"100, 5", "100, 1", "40, 2"})
  @Tag("full")
  void resumesWritesOfABusyRowAfterTimeouts(int timeoutMillis, int intervalMillis) {
    assertWritesResumeAfterSlowLink(
        Duration.ofMillis(timeoutMillis * 3 / 10),
        Duration.ofMillis(intervalMillis),
        () ->
            table.startCall(
                "server-1",
                BigtableGrpc.getMutateRowMethod(),
                createPut(),
                Duration.ofMillis(timeoutMillis)));
    assertThat(simulation.getProbeCount("range.write-deferred")).isPositive();
  }

  private void assertWritesResumeAfterSlowLink(
      Duration linkDelay, Duration interval, Supplier<CompletableFuture<?>> writer) {
    runWrites(Duration.ofMillis(100), interval, writer);
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(linkDelay));
    runWrites(Duration.ofMillis(300), interval, writer);
    network.healAllLinks();
    runWrites(Duration.ofSeconds(1), interval, writer);

    List<CompletableFuture<?>> writes = runWrites(Duration.ofMillis(500), interval, writer);
    runWrites(Duration.ofMillis(200), interval, writer);
    assertThat(writes.stream().filter(write -> write.isDone() && !write.isCompletedExceptionally()))
        .as("successful writes")
        .size()
        .isEqualTo(writes.size());
  }

  /** Starts a write after each {@code interval}, whether or not the earlier ones have ended. */
  @CanIgnoreReturnValue
  private List<CompletableFuture<?>> runWrites(
      Duration duration, Duration interval, Supplier<CompletableFuture<?>> writer) {
    List<CompletableFuture<?>> writes = new ArrayList<>();
    while (writes.size() < duration.dividedBy(interval)) {
      writes.add(writer.get());
      simulation.runFor(interval);
    }
    return writes;
  }

  @Test
  void completesWritesOfABusyRowOverALinkWithSlowConfirmations() throws IOException {
    assertBusyRowWritable(Duration.ofMillis(1500));
  }

  @Test
  void completesWritesOfABusyRowWhoseConfirmationsOutlastAHold() throws IOException {
    assertBusyRowWritable(Duration.ofMillis(1800));
  }

  private void assertBusyRowWritable(Duration confirmationDuration) throws IOException {
    SimulatedProcess process = simulation.createProcess("writer");
    FroeClient client =
        FroeClient.create(
            process, cluster.getSettings(), network.connect(process), cluster.getServerEndpoints());
    repeatCall(
        () -> {
          var unused = client.mutateRow(createPut());
          return process.createDelay(Duration.ofMillis(100));
        });
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(confirmationDuration));

    for (int index = 0; index < 3; index++) {
      CompletableFuture<?> write =
          table.startCall(
              "server-1", BigtableGrpc.getMutateRowMethod(), createPut(), Duration.ofSeconds(20));
      assertThat(table.awaitCode(write)).isEqualTo(Code.OK);
    }
    assertThat(simulation.getProbeCount("range.write-deferred")).isPositive();
  }

  @Test
  void completesDistantDropBesideDropsOfOtherPrefixes() throws IOException {
    Transport transport = network.connect(simulation.createProcess("dropper"));
    Channel channel = transport.getChannel(SimulatedCluster.getEndpoint("server-0"));
    AtomicInteger dropCount = new AtomicInteger();
    repeatCall(
        () ->
            UnaryCalls.startCall(
                channel,
                BigtableTableAdminGrpc.getDropRowRangeMethod(),
                createDrop().toBuilder()
                    .setRowKeyPrefix(
                        ByteString.copyFromUtf8("b" + dropCount.incrementAndGet() + "/"))
                    .build(),
                transport.createDeadline(TIMEOUT)));
    simulation.runFor(Duration.ofMillis(100));
    assertThat(dropCount).hasValueGreaterThan(10);
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(Duration.ofMillis(80)));

    assertThat(table.awaitCode(startDeletion(Deletion.DROP_ROW_RANGE, "server-1", TIMEOUT)))
        .isEqualTo(Code.OK);
  }

  private static void repeatCall(Supplier<CompletableFuture<?>> caller) {
    var unused = caller.get().thenRun(() -> repeatCall(caller));
  }

  private static MutateRowRequest createPut() {
    MutateRowRequest.Builder put = ROW_DELETION.toBuilder();
    put.getMutationsBuilder(0).getSetCellBuilder().setFamilyName(FAMILY).setTimestampMicros(-1);
    return put.build();
  }

  @Test
  void reportsUnknownOutcomeOnlyAfterItsAttemptHasExpired() throws IOException {
    network.injectFault("DropRows", NetworkFault.DROP_RESPONSE);
    CompletableFuture<?> drop = startDeletion(Deletion.DROP_ROW_RANGE, "server-1", TIMEOUT);
    simulation.runFor(Duration.ofMillis(700));

    assertThat(drop).isNotDone();
    assertThat(table.awaitCode(drop)).isEqualTo(Code.UNKNOWN);
  }

  @Test
  void fencesNoLaterIncarnationWhenAFenceIsRepeated() {
    FenceServerRequest fence =
        FenceServerRequest.newBuilder()
            .setServer("server-1")
            .setIncarnation(cluster.getAdmin().findIncarnation("server-1"))
            .build();
    cluster.getAdmin().call(AdminServiceGrpc.getFenceServerMethod(), fence);
    cluster.runUntil(() -> !cluster.getProcess("server-1").isAlive());
    SimulatedProcess successor = cluster.startNode("server-1");
    cluster.getAdmin().awaitServing();

    cluster.getAdmin().call(AdminServiceGrpc.getFenceServerMethod(), fence);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(successor.isAlive()).isTrue();
  }

  @Test
  void ignoresDropThatIsRepeatedBeforeItsAttemptExpires() throws IOException {
    startDeletionAndCutOffForwarder(Deletion.DROP_ROW_RANGE);
    simulation.await(startDeletion(Deletion.DROP_ROW_RANGE, "server-2", TIMEOUT));

    assertLaterWriteSurvives(() -> network.unblockLink("server-1", "server-0"));
  }

  @Test
  void completesConcurrentDropsOfTheSameRows() throws IOException {
    List<CompletableFuture<?>> drops = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      drops.add(
          startDeletion(Deletion.DROP_ROW_RANGE, "server-" + index % 3, Duration.ofSeconds(20)));
    }
    for (CompletableFuture<?> drop : drops) {
      assertThat(table.awaitCode(drop)).isEqualTo(Code.OK);
    }
  }

  @Test
  void sendsNoDropThatWasCancelledWhileItsRangeRecovered() throws IOException {
    Runnable recoveryStarter = crashOwnerAndDelayRecovery();
    ClientCall<DropRowRangeRequest, Empty> call =
        cluster
            .getClientTransport()
            .getChannel(SimulatedCluster.getEndpoint("server-1"))
            .newCall(BigtableTableAdminGrpc.getDropRowRangeMethod(), CallOptions.DEFAULT);
    Future<?> drop = ClientCalls.futureUnaryCall(call, createDrop());
    simulation.runFor(SHORT_DELAY);
    drop.cancel(/* mayInterruptIfRunning= */ true);
    simulation.runFor(SHORT_DELAY);

    assertRowSurvives(recoveryStarter);
  }

  @Test
  void sendsNoCallOfFroeClientThatWasCancelledWhileItsRangeRecovered() throws IOException {
    FroeClient client = cluster.getClient();
    Runnable recoveryStarter = crashOwnerAndDelayRecovery();
    MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder().setTableName(NAME);
    batch.addEntriesBuilder().setRowKey(ROW_KEY).addMutations(DELETION);
    List<CompletableFuture<?>> calls =
        List.of(
            client.checkAndMutateRow(CONDITIONAL_DELETION),
            client.mutateRows(batch.build()),
            client.dropRowRange(createDrop()));
    simulation.runFor(SHORT_DELAY);
    calls.forEach(call -> call.cancel(false));
    simulation.runFor(SHORT_DELAY);

    assertRowSurvives(recoveryStarter);
  }

  @Test
  void ignoresWriteOfFroeClientAfterItsTimeout() throws IOException {
    simulation.await(cluster.getClient().mutateRow(ROW_DELETION));
    network.blockLink(CLIENT_HOST, "server-0");
    assertThatThrownBy(
            () ->
                simulation.await(cluster.getClient().withTimeout(TIMEOUT).mutateRow(ROW_DELETION)))
        .hasMessageStartingWith("UNKNOWN");

    assertLaterWriteSurvives(network::healAllLinks);
  }

  /** That client sends no validity, and cancels its RPC only at the attempt's own timeout. */
  @Test
  void ignoresWriteOfReleasedFroeClientAfterItsTimeout() throws IOException {
    WriteRowsRequest.Builder attempt = WriteRowsRequest.newBuilder().setTableName(NAME);
    attempt.addEntriesBuilder().setRowKey(ROW_KEY).addMutations(DELETION);
    network.blockLink(CLIENT_HOST, "server-0");
    CompletableFuture<WriteRowsResponse> response =
        table.startCall(
            "server-0",
            DirectServiceGrpc.getWriteRowsMethod(),
            attempt.build(),
            Duration.ofSeconds(10));
    simulation.runFor(TIMEOUT);

    assertLaterWriteSurvives(network::healAllLinks);
    assertAsksForUpgrade(simulation.await(response).getRejected(0).getRejection());
  }

  @Test
  void refusesConditionalWriteOfReleasedFroeClient() throws IOException {
    RangeRequest attempt =
        RangeRequest.newBuilder()
            .setTableName(NAME)
            .setCheckAndMutate(CONDITIONAL_DELETION)
            .build();

    assertAsksForUpgrade(
        simulation
            .await(
                table.startCall(
                    "server-0", DirectServiceGrpc.getWriteConditionallyMethod(), attempt, TIMEOUT))
            .getRejection());
    assertThat(table.readPresence("server-2", "a")).contains(true);
  }

  private static void assertAsksForUpgrade(Rejection rejection) {
    assertThat(rejection.getReason()).isEqualTo(Rejection.Reason.PERMANENT);
    assertThat(rejection.getMessage()).contains("upgrade the froe-client library");
  }

  /** That client completes a cancelled future at once, and so states that its caller waited. */
  @Test
  void defersOvertakenWriteOfThePreviousReleasesFroeClient() throws IOException {
    GetClockResponse clock =
        simulation.await(
            table.startCall(
                "server-0",
                DirectServiceGrpc.getGetClockMethod(),
                GetClockRequest.getDefaultInstance(),
                TIMEOUT));
    WriteRowsRequest.Builder attempt = WriteRowsRequest.newBuilder().setTableName(NAME);
    attempt.addEntriesBuilder().setRowKey(ROW_KEY).addMutations(DELETION);
    attempt
        .getValidityBuilder()
        .setOwner(cluster.getAdmin().findIncarnation("server-0"))
        .setStartNanos(clock.getClockNanos())
        .addTimeoutsMillis(9000)
        .addConfirmationAgesMicros(1);
    network.blockLink(CLIENT_HOST, "server-0");
    CompletableFuture<WriteRowsResponse> response =
        table.startCall(
            "server-0", DirectServiceGrpc.getWriteRowsMethod(), attempt.build(), TIMEOUT);

    assertLaterWriteSurvives(network::healAllLinks);
    assertThat(simulation.await(response).getRejected(0).getRejection().hasDeferral()).isTrue();
  }

  @Test
  void ignoresWriteOfFroeClientAfterItsCancellation() throws IOException {
    simulation.await(cluster.getClient().mutateRow(ROW_DELETION));
    network.blockLink(CLIENT_HOST, "server-0");
    CompletableFuture<?> write = cluster.getClient().mutateRow(ROW_DELETION);
    simulation.runFor(SHORT_DELAY);
    cancelAndAwaitEnd(write);

    assertLaterWriteSurvives(network::healAllLinks);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/delayed-write-follows-read.md",
      withExceptions = AssertionError.class)
  void ignoresUnexpiredAttemptAfterALaterReadOfItsRow() throws IOException {
    startDeletionAndCutOffForwarder(Deletion.MUTATE_ROW);
    network.resetConnections(CLIENT_HOST);
    checkState(table.readPresence("server-2", "a").orElseThrow());

    assertRowSurvives(() -> network.unblockLink("server-1", "server-0"));
  }

  @Test
  void ignoresConditionalWriteOfFroeClientAfterItsCancellation() throws IOException {
    simulation.await(cluster.getClient().mutateRow(ROW_DELETION));
    network.blockLink(CLIENT_HOST, "server-0");
    CompletableFuture<?> write = cluster.getClient().checkAndMutateRow(CONDITIONAL_DELETION);
    simulation.runFor(SHORT_DELAY);
    cancelAndAwaitEnd(write);

    assertLaterWriteSurvives(network::healAllLinks);
  }

  @Test
  void ignoresCancelledWriteOfFroeClientAfterALaterReadOfItsRow() throws IOException {
    simulation.await(cluster.getClient().mutateRow(createPut()));
    network.blockLink(CLIENT_HOST, "server-0");
    CompletableFuture<?> write = cluster.getClient().mutateRow(ROW_DELETION);
    simulation.runFor(SHORT_DELAY);
    cancelAndAwaitEnd(write);
    checkState(table.readPresence("server-2", "a").orElseThrow());

    assertRowSurvives(network::healAllLinks);
  }

  @Test
  void completesCancelledWriteOfFroeClientWithTheAnswerToItsAttempt() throws IOException {
    simulation.await(cluster.getClient().mutateRow(createPut()));
    network.blockLink(CLIENT_HOST, "server-0");
    CompletableFuture<CheckAndMutateRowResponse> write =
        cluster.getClient().checkAndMutateRow(CONDITIONAL_DELETION);
    simulation.runFor(SHORT_DELAY);

    assertThat(write.cancel(false)).isFalse();
    network.healAllLinks();

    assertThat(simulation.await(write).getPredicateMatched()).isTrue();
    assertThat(table.readPresence("server-2", "a")).contains(false);
  }

  @Test
  void endsCancelledWriteOfFroeClientOnlyAfterItsLostAttemptHasExpired() throws IOException {
    simulation.await(cluster.getClient().mutateRow(createPut()));
    network.injectFault("WriteConditionally", NetworkFault.DROP_RESPONSE);
    CompletableFuture<?> write = cluster.getClient().checkAndMutateRow(CONDITIONAL_DELETION);
    assertThat(write.cancel(false)).isFalse();
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(simulation.getProbeCount("client.write-outcome-unknown")).isEqualTo(1);
    cancelAndAwaitEnd(write);
    assertThat(network.getCallCount("WriteConditionally")).isEqualTo(1);
  }

  private void cancelAndAwaitEnd(CompletableFuture<?> write) {
    assertThat(write.cancel(false))
        .as("the result of cancel with an outstanding attempt")
        .isFalse();
    assertThat(write).isNotDone();
    assertThatThrownBy(() -> simulation.await(write)).hasMessageStartingWith("UNKNOWN");
  }

  @Test
  void ignoresWriteOfFroeClientAfterItsClose() throws IOException {
    simulation.await(cluster.getClient().mutateRow(ROW_DELETION));
    network.blockLink(CLIENT_HOST, "server-0");
    CompletableFuture<?> write = cluster.getClient().mutateRow(ROW_DELETION);
    simulation.runFor(SHORT_DELAY);
    cluster.getClient().close();
    assertThatThrownBy(() -> simulation.await(write)).hasMessageStartingWith("UNKNOWN");

    assertLaterWriteSurvives(network::healAllLinks);
  }

  @Test
  void ignoresDropOfAClosedFroeClientAfterALaterReadOfItsRow() throws IOException {
    SimulatedProcess process = simulation.createProcess("dropper");
    List<String> endpoints = cluster.getServerEndpoints().subList(1, 2);
    FroeClient client =
        FroeClient.create(process, cluster.getSettings(), network.connect(process), endpoints);
    DropRowRangeRequest.Builder request = DropRowRangeRequest.newBuilder().setName(NAME);
    simulation.await(client.dropRowRange(request.setRowKeyPrefix(ROW_KEY.concat(ROW_KEY)).build()));
    simulation.runFor(SHORT_DELAY.multipliedBy(10));
    network.blockLink("server-1", "server-0");
    CompletableFuture<?> drop = client.dropRowRange(request.setRowKeyPrefix(ROW_KEY).build());
    simulation.runFor(SHORT_DELAY);
    network.blockLink("dropper", "server-1");
    drop.cancel(false);
    client.close();
    assertThatThrownBy(() -> simulation.await(drop)).hasMessageStartingWith("UNKNOWN");
    checkState(table.readPresence("server-2", "a").orElseThrow());

    assertRowSurvives(() -> network.unblockLink("server-1", "server-0"));
  }

  @Test
  void ignoresDropOfANearbyClientAfterALaterReadOfItsRow() throws IOException {
    assertRowSurvivesCancelledDrop(/* linkDelay= */ Duration.ofMillis(10));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/extended-lease-outlasts-delay.md",
      withExceptions = AssertionError.class)
  void ignoresDropWithAnExtendedLeaseAfterALaterReadOfItsRow() throws IOException {
    assertRowSurvivesCancelledDrop(/* linkDelay= */ Duration.ofMillis(300));
  }

  /** Such a drop passes the same interceptor as a write of Google's Java client. */
  private void assertRowSurvivesCancelledDrop(Duration linkDelay) throws IOException {
    SimulatedProcess process = simulation.createProcess("dropper");
    List<String> endpoints = cluster.getServerEndpoints().subList(1, 2);
    FroeClient client =
        FroeClient.create(process, cluster.getSettings(), network.connect(process), endpoints);
    network.setLinkQuality("dropper", LinkQuality.createDelayed(linkDelay));
    DropRowRangeRequest.Builder request = DropRowRangeRequest.newBuilder().setName(NAME);
    simulation.await(client.dropRowRange(request.setRowKeyPrefix(ROW_KEY.concat(ROW_KEY)).build()));
    network.blockLink("server-1", "server-0");
    CompletableFuture<?> drop = client.dropRowRange(request.setRowKeyPrefix(ROW_KEY).build());
    simulation.runFor(linkDelay.multipliedBy(6).plus(SHORT_DELAY));
    network.blockLink("dropper", "server-1");
    drop.cancel(false);
    checkState(table.awaitCode(drop) == Code.UNKNOWN);
    checkState(table.readPresence("server-2", "a").orElseThrow());

    assertRowSurvives(() -> network.unblockLink("server-1", "server-0"));
  }

  @Test
  void ignoresFamilyDropThatReachesItsServerAfterTheDeadline() throws IOException {
    network.blockLink(CLIENT_HOST, "server-0");
    assertThat(table.awaitCode(startFamilyDrop("server-0", TIMEOUT)))
        .isEqualTo(Code.DEADLINE_EXCEEDED);
    recreateFamily();

    assertLaterWriteSurvives(network::healAllLinks);
  }

  @Test
  void ignoresFamilyDropOfForwarderThatHasLostItsClient() throws IOException {
    startFamilyDropAndCutOffForwarder();
    recreateFamily();

    assertLaterWriteSurvives(() -> {});
  }

  @Test
  void repeatsOvertakenChangeWhoseClientStillWaits() throws IOException {
    CompletableFuture<?> drop = startFamilyDropAndCutOffForwarder();
    simulation.runFor(Duration.ofSeconds(6));
    recreateFamily();
    network.healAllLinks();

    assertThat(table.awaitCode(drop)).isEqualTo(Code.OK);
    assertThat(countRelayedModifications()).isEqualTo(4);
  }

  /** Each round blocks one random link at a random point of a call, and opens it after the call. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  @Tag("full")
  void keepsEachWriteThatFollowsAnEndedCall(long seed) throws IOException {
    Random random = new Random(seed);
    List<String> hosts = List.of(CLIENT_HOST, "server-0", "server-1");
    int failedCallCount = 0;
    for (int round = 0; round < 60; round++) {
      Deletion deletion = Deletion.values()[random.nextInt(Deletion.values().length)];
      CompletableFuture<?> call =
          startDeletion(
              deletion, "server-" + random.nextInt(2), Duration.ofMillis(random.nextInt(20, 400)));
      simulation.runFor(Duration.ofNanos(random.nextInt(1_500_000)));
      int sourceIndex = random.nextInt(hosts.size());
      network.blockLink(
          hosts.get(sourceIndex), hosts.get((sourceIndex + 1 + random.nextInt(2)) % hosts.size()));
      failedCallCount += table.awaitCode(call) == Code.OK ? 0 : 1;

      writeRow("server-2");
      network.healAllLinks();
      simulation.runFor(Duration.ofMillis(200));
      assertThat(table.readPresence("server-2", "a"))
          .as("round=%d %s", round, deletion)
          .contains(true);
    }
    assertThat(failedCallCount).isGreaterThan(10);
  }

  @CanIgnoreReturnValue
  private CompletableFuture<?> startFamilyDropAndCutOffForwarder() {
    network.injectFault("AdminService/ModifyColumnFamilies", NetworkFault.DELAY_REQUEST);
    CompletableFuture<?> drop = startFamilyDrop("server-0", Duration.ofMinutes(1));
    cluster.runUntil(() -> countRelayedModifications() > 0);
    cluster.setLinkOpen(CLIENT_HOST, "server-0", false);
    return drop;
  }

  private long countRelayedModifications() {
    return network.getCallCount("AdminService/ModifyColumnFamilies");
  }

  private CompletableFuture<?> startFamilyDrop(String server, Duration timeout) {
    ModifyColumnFamiliesRequest.Builder request =
        ModifyColumnFamiliesRequest.newBuilder().setName(NAME);
    request.addModificationsBuilder().setId(FAMILY).setDrop(true);
    return table.startCall(
        server, BigtableTableAdminGrpc.getModifyColumnFamiliesMethod(), request.build(), timeout);
  }

  private void recreateFamily() throws IOException {
    assertThat(table.awaitCode(startFamilyDrop("server-2", TIMEOUT))).isEqualTo(Code.OK);
    simulation.await(
        table.startModification(
            Modification.newBuilder().setId(FAMILY).setCreate(ColumnFamily.getDefaultInstance())));
  }

  /** Returns the action that lets the recovery start. */
  private Runnable crashOwnerAndDelayRecovery() {
    SimulatedProcess coordinator = cluster.awaitActiveCoordinator();
    coordinator.pause();
    cluster.getProcess("server-0").crash();
    simulation.runFor(SHORT_DELAY);
    return coordinator::resume;
  }

  private void startDeletionAndCutOffForwarder(Deletion deletion) {
    network.blockLink("server-1", "server-0");
    var unused = startDeletion(deletion, "server-1", Duration.ofMinutes(1));
    simulation.runFor(SHORT_DELAY);
    cluster.setLinkOpen(CLIENT_HOST, "server-1", false);
  }

  private CompletableFuture<?> startDeletion(Deletion deletion, String server, Duration timeout) {
    return switch (deletion) {
      case MUTATE_ROW ->
          table.startCall(server, BigtableGrpc.getMutateRowMethod(), ROW_DELETION, timeout);
      case CHECK_AND_MUTATE_ROW ->
          table.startCall(
              server, BigtableGrpc.getCheckAndMutateRowMethod(), CONDITIONAL_DELETION, timeout);
      case DROP_ROW_RANGE ->
          table.startCall(
              server, BigtableTableAdminGrpc.getDropRowRangeMethod(), createDrop(), timeout);
    };
  }

  private static DropRowRangeRequest createDrop() {
    return DropRowRangeRequest.newBuilder().setName(NAME).setRowKeyPrefix(ROW_KEY).build();
  }

  private void writeRow(String server) throws IOException {
    Code code = table.writeCell(server, "a", FAMILY);
    checkState(code == Code.OK, "the write failed with code=%s", code);
  }

  private void assertWriteAfterTimeoutOnSlowLinkSurvives(Supplier<CompletableFuture<?>> caller)
      throws IOException {
    network.setLinkQuality(CLIENT_HOST, LinkQuality.createDelayed(Duration.ofMillis(1500)));
    assertThat(table.awaitCode(caller.get())).isEqualTo(Code.DEADLINE_EXCEEDED);
    network.healAllLinks();
    assertLaterWriteSurvives(() -> {});
  }

  private void assertLaterWriteSurvives(Runnable delivery) throws IOException {
    writeRow("server-2");
    assertRowSurvives(delivery);
  }

  private void assertRowSurvives(Runnable delivery) throws IOException {
    delivery.run();
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(table.readPresence("server-2", "a")).contains(true);
  }
}
