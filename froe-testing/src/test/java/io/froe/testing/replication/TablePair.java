package io.froe.testing.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.cli.replication.ReplicatedTable;
import io.froe.client.status.FroeException;
import io.froe.log.LogFileNames;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CreateReplicaRequest;
import io.froe.protocol.PromoteReplicaRequest;
import io.froe.protocol.Replication;
import io.froe.protocol.Replication.State;
import io.froe.protocol.ReplicationQuery;
import io.froe.protocol.ReplicationServiceGrpc;
import io.froe.protocol.ReplicationStatus;
import io.froe.protocol.TableQuery;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.Simulation;
import io.froe.testing.simulation.SimulatedCluster;
import io.froe.testing.simulation.SimulatedTable;
import io.grpc.MethodDescriptor;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** One table at two simulated sites, for scripted tests. It starts at the first site only. */
final class TablePair implements AutoCloseable {
  static final String FAMILY = "versions";
  static final ImmutableMap<String, String> SMALL_LOG_SETTINGS =
      ImmutableMap.of("standby.group-size", "0", "log.file-size", "1KB", "log.max-files", "1000");

  final SimulatedCluster first;
  final SimulatedCluster second;
  final Simulation simulation;

  /** Writes to the first site. */
  final SimulatedTable table;

  TablePair(long seed, String... splitKeys) throws IOException {
    this(seed, Map.of(), splitKeys);
  }

  TablePair(long seed, Map<String, String> settings, String... splitKeys) throws IOException {
    SimulatedCluster.Builder builder = SimulatedCluster.createBuilder(seed).setCoordinatorCount(1);
    settings.forEach(builder::putSetting);
    first = builder.startCluster();
    builder = first.createSecondSiteBuilder().setCoordinatorCount(1);
    settings.forEach(builder::putSetting);
    second = builder.startCluster();
    simulation = first.getSimulation();
    table = first.createTable(splitKeys);
    modifyFamily(
        first,
        Modification.newBuilder().setId(FAMILY).setCreate(ColumnFamily.getDefaultInstance()));
  }

  CreateReplicaRequest.Builder createRequest() {
    return CreateReplicaRequest.newBuilder()
        .setTable(table.getName())
        .addAllSourceEndpoints(first.getServerEndpoints());
  }

  void createReplica(CreateReplicaRequest.Builder request) throws IOException {
    callServer(second, ReplicationServiceGrpc.getCreateReplicaMethod(), request.build());
  }

  /** Creates the replica, and waits for its copy. */
  void startStreaming() throws IOException {
    createReplica(createRequest());
    awaitState(second, State.STREAMING);
  }

  ReplicationStatus getStatus(SimulatedCluster site) {
    try {
      return callServer(
          site, ReplicationServiceGrpc.getGetReplicationStatusMethod(), createQuery());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  ReplicatedTable openTable(SimulatedCluster site) {
    return new ReplicatedTable(site.getClientProcess(), site.getClient(), table.getName());
  }

  ReplicationQuery createQuery() {
    return ReplicationQuery.newBuilder().setTable(table.getName()).build();
  }

  Replication getReplication(SimulatedCluster site) {
    return site.getAdmin()
        .call(AdminServiceGrpc.getListReplicatedTablesMethod(), TableQuery.getDefaultInstance())
        .getTables(0)
        .getTable()
        .getReplication();
  }

  void awaitState(SimulatedCluster site, State state) {
    site.getAdmin().waitUntil("state=" + state, () -> getReplication(site).getState() == state);
  }

  CompletableFuture<ReplicationStatus> startPromotion(SimulatedCluster site, boolean isForced) {
    return site.getClient()
        .callServer(
            ReplicationServiceGrpc.getPromoteReplicaMethod(),
            PromoteReplicaRequest.newBuilder()
                .setTable(table.getName())
                .setIsForced(isForced)
                .build(),
            /* isIdempotent= */ false);
  }

  @CanIgnoreReturnValue
  ReplicationStatus promoteReplica(SimulatedCluster site, boolean isForced) throws IOException {
    return simulation.await(startPromotion(site, isForced));
  }

  /** Waits until {@code replica} says that it has all earlier writes, and compares the sites. */
  void verifyReplica(SimulatedCluster replica) throws IOException {
    long nowMicros = replica.getClientProcess().getWallMicros();
    awaitState(replica, State.STREAMING);
    replica
        .getAdmin()
        .waitUntil(
            "the replica has caught up",
            () -> getStatus(replica).getSummary().getReplicatedMicros() > nowMicros);
    assertThat(readRows(replica, table.getName()))
        .isEqualTo(readRows(replica == first ? second : first, table.getName()));
  }

  List<com.google.bigtable.v2.Row> readRows(SimulatedCluster site, String tableName)
      throws IOException {
    return simulation.await(
        site.getClient().readRows(ReadRowsRequest.newBuilder().setTableName(tableName).build()));
  }

  void mutateRow(SimulatedCluster site, String key, Mutation... mutations) throws IOException {
    simulation.await(
        site.getClient()
            .mutateRow(
                MutateRowRequest.newBuilder()
                    .setTableName(table.getName())
                    .setRowKey(ByteString.copyFromUtf8(key))
                    .addAllMutations(List.of(mutations))
                    .build()));
  }

  static Mutation createPut(String family, long timestampMillis, String value) {
    Mutation.Builder put = Mutation.newBuilder();
    put.getSetCellBuilder()
        .setFamilyName(family)
        .setTimestampMicros(1000 * timestampMillis)
        .setValue(ByteString.copyFromUtf8(value));
    return put.build();
  }

  void modifyFamily(SimulatedCluster site, Modification.Builder modification) throws IOException {
    simulation.await(
        site.getClient()
            .modifyColumnFamilies(
                ModifyColumnFamiliesRequest.newBuilder()
                    .setName(table.getName())
                    .addModifications(modification)
                    .build()));
  }

  String findOwner(SimulatedCluster site, int rangeIndex) {
    return site.getAdmin().listRanges(table.getName()).get(rangeIndex).getServer();
  }

  /**
   * Accepts the loss of the first range's log file from the first edit that contains {@code text}.
   * Needs {@link #SMALL_LOG_SETTINGS}.
   */
  void loseEdits(SimulatedCluster site, String text) throws IOException {
    for (int fileNumber = 1; fileNumber < 1000; fileNumber++) {
      String path = getLogPath(site, fileNumber);
      int offset;
      try {
        offset = Bytes.indexOf(site.getHdfs().getFileBytes(path), text.getBytes(UTF_8));
      } catch (FileNotFoundException e) {
        continue;
      }
      if (offset >= 0) {
        loseEdits(site, path, offset);
        return;
      }
    }
    throw new AssertionError("no log file contains text=" + text);
  }

  private void loseEdits(SimulatedCluster site, String path, int offset) throws IOException {
    String owner = findOwner(site, 0);
    long incarnation = site.getAdmin().findIncarnation(owner);
    for (int replica = 0; replica < site.getHdfs().getReplicaNodes(path).size(); replica++) {
      site.getHdfs().corruptReplica(path, replica, offset, /* isSilent= */ true);
    }
    site.getProcess(owner).crash();
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(site.getAdmin().listRanges("").get(0).getReport().getBlockingError()).isNotEmpty();
    site.getAdmin().acceptLoss(incarnation);
  }

  private String getLogPath(SimulatedCluster site, int fileNumber) {
    long incarnation = site.getAdmin().findIncarnation(findOwner(site, 0));
    return LogFileNames.getPath(StorePaths.getLogDirectory(incarnation), fileNumber);
  }

  /** Waits until both sites report it. */
  void awaitBrokenReplica() {
    for (SimulatedCluster site : List.of(first, second)) {
      site.getAdmin()
          .waitUntil("the replica is broken", () -> getStatus(site).getSummary().getIsBroken());
    }
  }

  /** Flushes the changes of {@code site}, and advances all clocks beyond their retention. */
  void expireChanges(SimulatedCluster site) {
    site.getAdmin().call(AdminServiceGrpc.getFlushRangesMethod(), table.createSelection(""));
    for (SimulatedCluster cluster : List.of(first, second)) {
      cluster.getNodeNames().forEach(name -> cluster.setClockOffset(name, Duration.ofHours(25)));
      cluster.getClientProcess().setClockOffset(Duration.ofHours(25));
    }
    simulation.runFor(Duration.ofSeconds(5));
    for (SimulatedCluster cluster : List.of(first, second)) {
      cluster.getAdmin().acceptTime();
    }
    simulation.runFor(Duration.ofSeconds(5));
  }

  List<String> listUnreplicatedKeys(SimulatedCluster site) throws IOException {
    return readRows(site, getReplication(site).getUnreplicatedTable()).stream()
        .map(row -> row.getKey().toStringUtf8())
        .toList();
  }

  void setLinkOpen(boolean isOpen) {
    first.getNetwork().setSiteLinkOpen(isOpen);
  }

  @CanIgnoreReturnValue
  <Q, R> R callServer(SimulatedCluster site, MethodDescriptor<Q, R> method, Q request)
      throws IOException {
    return simulation.await(site.getClient().callServer(method, request, /* isIdempotent= */ true));
  }

  static void assertFailure(Code code, String message, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            FroeException.class, failure -> assertThat(failure.getCode()).isEqualTo(code))
        .hasMessageContaining(message);
  }

  @Override
  public void close() {
    first.close();
  }
}
