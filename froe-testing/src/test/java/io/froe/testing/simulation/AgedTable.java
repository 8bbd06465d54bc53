package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.protobuf.ByteString;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.MoveRangeRequest;
import io.froe.protocol.RangeSelection;
import io.froe.testing.history.ForwardedAccess;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A table with a max-age family, whose requests each go once to a chosen server. */
final class AgedTable {
  static final String PARENT = "projects/p/instances/i";
  static final String NAME = PARENT + "/tables/aged";
  static final String FAMILY = "aged";
  static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final SimulatedCluster cluster;

  AgedTable(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  <Q, R> CompletableFuture<R> startCall(
      String server, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    Transport transport = cluster.getClientTransport();
    return UnaryCalls.startCall(
        transport.getChannel(SimulatedCluster.getEndpoint(server)),
        method,
        request,
        transport.createDeadline(timeout));
  }

  Status.Code awaitCode(CompletableFuture<?> call) throws IOException {
    return cluster
        .getSimulation()
        .await(
            call.handle(
                (response, failure) ->
                    failure == null ? Status.Code.OK : Status.fromThrowable(failure).getCode()));
  }

  CompletableFuture<?> startCreation(Duration maxAge, Duration timeout) {
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setParent(PARENT).setTableId("aged");
    request.getTableBuilder().putColumnFamilies(FAMILY, createFamily(maxAge));
    request.addInitialSplitsBuilder().setKey(ByteString.copyFromUtf8("m"));
    return startCall(
        "server-1", BigtableTableAdminGrpc.getCreateTableMethod(), request.build(), timeout);
  }

  /** Creates the table, with row "a" on server-0 and row "z" on server-1. */
  void createWithRows(Duration maxAge) throws IOException {
    cluster.getSimulation().await(startCreation(maxAge, TIMEOUT));
    cluster.getAdmin().awaitServing();
    moveRange("a", "server-0");
    moveRange("z", "server-1");
    assertThat(writeCell("server-0", "a", FAMILY)).isEqualTo(Status.Code.OK);
    assertThat(writeCell("server-1", "z", FAMILY)).isEqualTo(Status.Code.OK);
  }

  void moveRange(String key, String server) {
    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getMoveRangeMethod(),
            MoveRangeRequest.newBuilder()
                .setTable(NAME)
                .setRowKey(ByteString.copyFromUtf8(key))
                .setServer(server)
                .build());
  }

  void compactRanges() {
    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getCompactRangesMethod(),
            RangeSelection.newBuilder().setTable(NAME).build());
  }

  CompletableFuture<?> startDeletion(Duration timeout) {
    return startCall(
        "server-1",
        BigtableTableAdminGrpc.getDeleteTableMethod(),
        DeleteTableRequest.newBuilder().setName(NAME).build(),
        timeout);
  }

  CompletableFuture<?> startRuleChange(Duration maxAge) {
    return startModification(
        Modification.newBuilder().setId(FAMILY).setUpdate(createFamily(maxAge)));
  }

  CompletableFuture<?> startModification(Modification.Builder modification) {
    return startCall(
        "server-1",
        BigtableTableAdminGrpc.getModifyColumnFamiliesMethod(),
        ModifyColumnFamiliesRequest.newBuilder()
            .setName(NAME)
            .addModifications(modification)
            .build(),
        Duration.ofMinutes(1));
  }

  Status.Code writeCell(String server, String key, String family) throws IOException {
    Mutation.Builder mutation = Mutation.newBuilder();
    mutation.getSetCellBuilder().setFamilyName(family).setTimestampMicros(-1);
    return mutateRow(server, key, mutation);
  }

  Status.Code mutateRow(String server, String key, Mutation.Builder mutation) throws IOException {
    MutateRowRequest request =
        MutateRowRequest.newBuilder()
            .setTableName(NAME)
            .setRowKey(ByteString.copyFromUtf8(key))
            .addMutations(mutation)
            .build();
    return awaitCode(startCall(server, BigtableGrpc.getMutateRowMethod(), request, TIMEOUT));
  }

  /** Returns whether the row has a cell; empty if the read fails. */
  Optional<Boolean> readPresence(String server, String key) throws IOException {
    ReadRowsRequest.Builder request = ReadRowsRequest.newBuilder().setTableName(NAME);
    request.getRowsBuilder().addRowKeys(ByteString.copyFromUtf8(key));
    return cluster
        .getSimulation()
        .await(
            new ForwardedAccess(
                    cluster.getClientTransport(), SimulatedCluster.getEndpoint(server), TIMEOUT)
                .readRows(request.build())
                .handle(
                    (rows, failure) ->
                        failure == null ? Optional.of(!rows.isEmpty()) : Optional.empty()));
  }

  private static ColumnFamily createFamily(Duration maxAge) {
    ColumnFamily.Builder family = ColumnFamily.newBuilder();
    GcRule.Union.Builder union = family.getGcRuleBuilder().getUnionBuilder();
    union.addRulesBuilder().getMaxAgeBuilder().setSeconds(maxAge.toSeconds());
    union.addRulesBuilder().setMaxNumVersions(10);
    return family.build();
  }
}
