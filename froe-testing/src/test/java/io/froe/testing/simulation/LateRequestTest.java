package io.froe.testing.simulation;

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
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.froe.client.FroeClient;
import io.froe.simulation.NetworkFault;
import io.froe.simulation.SimulatedNetwork;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Status.Code;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
    assertThat(table.writeCell(server, "a", FAMILY)).isEqualTo(Code.OK);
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
