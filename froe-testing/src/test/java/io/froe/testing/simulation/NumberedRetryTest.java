package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkState;
import static io.froe.testing.simulation.AgedTable.FAMILY;
import static io.froe.testing.simulation.AgedTable.NAME;
import static io.froe.testing.simulation.AgedTable.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileOperation;
import io.froe.testing.history.ForwardedAccess;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.Status.Code;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Google's clients repeat a write without a token. Server-0 owns the row. */
final class NumberedRetryTest {
  private static final ByteString ROW_KEY = ByteString.copyFromUtf8("b");
  private static final Duration MAX_AGE = Duration.ofHours(1);
  private static final String NODE_CLIENT = "gax/5.0.6 gl-node/20.19.2";
  private static final Mutation DELETE_ROW =
      Mutation.newBuilder().setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance()).build();

  private SimulatedCluster cluster;
  private AgedTable table;
  private long startMillis;
  private String clientHeader = "gl-java/17";

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRetryIntoARecreatedFamily(boolean exceedsDigestMemory) throws IOException {
    startCluster("token.memory-fraction", "0.0005");
    assertThat(write(0, createPut(0, "old"))).isEqualTo(Code.OK);
    for (int index = 0; exceedsDigestMemory && index < 140; index++) {
      assertThat(write(0, createPut(1, "value-" + index))).isEqualTo(Code.OK);
    }
    Modification.Builder change = Modification.newBuilder().setId(FAMILY);
    cluster.getSimulation().await(table.startModification(change.setDrop(true)));
    cluster
        .getSimulation()
        .await(table.startModification(change.setCreate(ColumnFamily.getDefaultInstance())));

    assertThat(write(1, createPut(0, "old"))).isEqualTo(Code.UNKNOWN);
    assertThat(readValues()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0s", "1h"})
  void refusesRetryIntoARecreatedTableUntilTheWindowEnds(String retention) throws IOException {
    startCluster("gc.deleted-table-retention", retention);
    assertThat(write(0, createPut(0, "old"))).isEqualTo(Code.OK);
    cluster.getSimulation().await(table.startDeletion(TIMEOUT));
    cluster.getSimulation().await(table.startCreation(MAX_AGE, TIMEOUT));

    assertThat(write(1, createPut(0, "old"))).isEqualTo(Code.UNKNOWN);
    assertThat(readValues()).isEmpty();
    cluster.getSimulation().runFor(Duration.ofSeconds(31));
    assertThat(write(1, createPut(0, "new"))).isEqualTo(Code.OK);
  }

  @Test
  void acceptsEachHarmlessRetryAfterTheOwnerIsKilled() throws IOException {
    startCluster();
    assertThat(write(0, createPut(0, "first"))).isEqualTo(Code.OK);
    assertThat(write(0, DELETE_ROW, createPut(0, "second"))).isEqualTo(Code.OK);
    cluster.getProcess("server-0").crash();

    assertThat(write(1, createPut(0, "first"))).isEqualTo(Code.UNKNOWN);
    assertThat(write(1, DELETE_ROW, createPut(0, "second"))).isEqualTo(Code.OK);
    assertThat(write(1, createPut(0, "third"))).isEqualTo(Code.OK);
    assertThat(write(2, createPut(0, "third"))).isEqualTo(Code.OK);
    assertThat(write(2, DELETE_ROW, createPut(0, "second"))).isEqualTo(Code.UNKNOWN);
    assertThat(readValues()).containsExactly("third");
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE_FROM_ROW", "DELETE_FROM_FAMILY", "DELETE_FROM_COLUMN"})
  void acceptsRetriedDeleteUnlessItWouldEraseALaterWrite(Mutation.MutationCase kind)
      throws IOException {
    startCluster();
    Mutation.Builder delete = DELETE_ROW.toBuilder();
    if (kind == Mutation.MutationCase.DELETE_FROM_FAMILY) {
      delete.getDeleteFromFamilyBuilder().setFamilyName(FAMILY);
    } else if (kind == Mutation.MutationCase.DELETE_FROM_COLUMN) {
      delete.getDeleteFromColumnBuilder().setFamilyName(FAMILY);
    }
    assertThat(write(0, delete.build())).isEqualTo(Code.OK);
    assertThat(write(1, delete.build())).isEqualTo(Code.OK);
    assertThat(write(0, createPut(0, "later"))).isEqualTo(Code.OK);

    assertThat(write(2, delete.build())).isEqualTo(Code.UNKNOWN);
    assertThat(readValues()).containsExactly("later");
  }

  @Test
  void acceptsRetryWhoseCellNewerVersionsHaveRemoved() throws IOException {
    startCluster();
    assertThat(write(0, DELETE_ROW)).isEqualTo(Code.OK);
    for (int index = 0; index <= 10; index++) {
      assertThat(write(0, createPut(index, "value-" + index))).isEqualTo(Code.OK);
    }

    assertThat(write(1, createPut(0, "value-0"))).isEqualTo(Code.OK);
    assertThat(readValues()).hasSize(10).doesNotContain("value-0");
  }

  @Test
  void restoresNoCollectedVersionAfterItsRuleWasRelaxed() throws IOException {
    startCluster();
    for (int index = 0; index <= 10; index++) {
      assertThat(write(0, createPut(index, "value-" + index))).isEqualTo(Code.OK);
    }
    setMaxVersions(20);

    assertThat(write(1, createPut(0, "value-0"))).isEqualTo(Code.UNKNOWN);
    assertThat(readValues()).hasSize(10).doesNotContain("value-0");
  }

  @Test
  void appliesNoEarlierAttemptAfterTheRefusalOfItsRetry() throws IOException {
    startCluster();
    assertThat(table.mutateRow("server-1", "b", DELETE_ROW.toBuilder())).isEqualTo(Code.OK);
    cluster.getSimulation().runFor(Duration.ofMillis(450));
    cluster.getNetwork().blockLink("server-1", "server-0");
    startWrite("server-1", 0, createServerTimePut());
    cluster.getSimulation().runFor(Duration.ofMillis(50));
    cluster.getNetwork().resetConnections(SimulatedCluster.CLIENT_HOST);

    assertThat(write(1, createServerTimePut())).isEqualTo(Code.UNKNOWN);
    assertThat(readValues()).isEmpty();
    cluster.getNetwork().healAllLinks();
    cluster.getSimulation().runFor(TIMEOUT);
    assertThat(readValues()).isEmpty();
  }

  @Test
  void refusesRetryOfAnAggregateInput() throws IOException {
    startCluster();
    Modification.Builder change = Modification.newBuilder().setId("sum");
    var aggregate = change.getCreateBuilder().getValueTypeBuilder().getAggregateTypeBuilder();
    aggregate.getSumBuilder();
    aggregate
        .getInputTypeBuilder()
        .getInt64TypeBuilder()
        .getEncodingBuilder()
        .getBigEndianBytesBuilder();
    cluster.getSimulation().await(table.startModification(change));
    Mutation.Builder input = Mutation.newBuilder();
    Mutation.AddToCell.Builder cell = input.getAddToCellBuilder().setFamilyName("sum");
    cell.getColumnQualifierBuilder().setRawValue(ROW_KEY);
    cell.getTimestampBuilder().setRawTimestampMicros(1000);
    cell.getInputBuilder().setIntValue(1);

    assertThat(write(0, input.build())).isEqualTo(Code.OK);
    List<String> expectedValues = readValues();
    assertThat(write(1, input.build())).isEqualTo(Code.UNKNOWN);
    assertThat(readValues()).isEqualTo(expectedValues);
  }

  @Test
  void refusesRetryOnlyOnceItsEarlierAttemptIsVisible() throws IOException {
    startCluster();
    delayLogSync();
    startWrite("server-0", 0, createServerTimePut());
    cluster.getSimulation().runFor(Duration.ofMillis(10));

    assertThat(write(1, createServerTimePut())).isEqualTo(Code.UNKNOWN);
    assertThat(readValues()).containsExactly("value");
  }

  @Test
  void readsAppliedWriteWhoseCallTimedOutBeforeItsLogSync() throws IOException {
    startCluster();
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder()
            .setTableName(NAME)
            .setRowKey(ROW_KEY)
            .addMutations(DELETE_ROW);
    cluster.getSimulation().await(cluster.getClient().mutateRow(request.build()));
    delayLogSync();
    CompletableFuture<?> put =
        cluster
            .getClient()
            .withTimeout(Duration.ofMillis(20))
            .mutateRow(request.setMutations(0, createPut(0, "value")).build());

    assertThatThrownBy(() -> cluster.getSimulation().await(put)).hasMessageStartingWith("UNKNOWN");
    assertThat(readValues()).containsExactly("value");
  }

  @Test
  void hidesNoLaterVersionBehindTheNewTimestampOfANodeRetry() throws IOException {
    startCluster();
    clientHeader = NODE_CLIENT;
    assertThat(write(0, createPut(0, "first"))).isEqualTo(Code.OK);
    assertThat(write(0, createPut(1, "second"))).isEqualTo(Code.OK);

    assertThat(write(1, createPut(2, "first"))).isEqualTo(Code.UNKNOWN);
    assertThat(write(1, createPut(3, "third"))).isEqualTo(Code.OK);
    assertThat(readValues()).containsExactly("third", "second", "first");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/node-retry-adds-version.md",
      withExceptions = AssertionError.class)
  void storesOneVersionForANodeCallWithTwoAttempts() throws IOException {
    startCluster();
    clientHeader = NODE_CLIENT;
    checkState(write(0, createPut(0, "value")) == Code.OK);
    var unused = write(1, createPut(1, "value"));

    assertThat(readValues()).containsExactly("value");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/node-shared-options-restore-deleted.md",
      withExceptions = AssertionError.class)
  void restoresNoDeletedValueForANodeRetryThatIsNumberedZero() throws IOException {
    startCluster();
    clientHeader = NODE_CLIENT;
    checkState(write(0, createPut(0, "value")) == Code.OK && write(0, DELETE_ROW) == Code.OK);
    var unused = write(0, createPut(0, "value"));

    assertThat(readValues()).isEmpty();
  }

  private void startCluster() throws IOException {
    startCluster("balancer.enabled", "false");
  }

  private void startCluster(String setting, String value) throws IOException {
    cluster =
        SimulatedCluster.createBuilder(1)
            .putSetting("token.window", "30s")
            .putSetting(setting, value)
            .startCluster();
    table = new AgedTable(cluster);
    table.createWithRows(MAX_AGE);
    startMillis = cluster.getSimulation().getWallMicros() / 1000;
  }

  private void setMaxVersions(int versionCount) throws IOException {
    Modification.Builder change = Modification.newBuilder().setId(FAMILY);
    change.getUpdateBuilder().getGcRuleBuilder().setMaxNumVersions(versionCount);
    cluster.getSimulation().await(table.startModification(change));
  }

  /** Renews the owner's read lease, and delays its next log sync by less than that lease. */
  private void delayLogSync() throws IOException {
    assertThat(table.writeCell("server-0", "a", FAMILY)).isEqualTo(Code.OK);
    Breakpoint sync =
        cluster
            .getHdfs()
            .addBreakpoint(
                FileOperation.SYNC,
                "/logs/" + cluster.getAdmin().findIncarnation("server-0") + "/");
    cluster.getProcess("server-2").schedule(Duration.ofMillis(150), sync::resume);
  }

  private Mutation createServerTimePut() {
    Mutation.Builder put = createPut(0, "value").toBuilder();
    put.getSetCellBuilder().setTimestampMicros(-1);
    return put.build();
  }

  private Mutation createPut(int offsetMillis, String value) {
    Mutation.Builder mutation = Mutation.newBuilder();
    mutation
        .getSetCellBuilder()
        .setFamilyName(FAMILY)
        .setTimestampMicros((startMillis + offsetMillis) * 1000)
        .setValue(ByteString.copyFromUtf8(value));
    return mutation.build();
  }

  private Code write(int attempt, Mutation... mutations) throws IOException {
    return table.awaitCode(startWrite("server-2", attempt, mutations));
  }

  @CanIgnoreReturnValue
  private CompletableFuture<?> startWrite(String server, int attempt, Mutation... mutations) {
    Metadata headers = new Metadata();
    Map.of("bigtable-attempt", Integer.toString(attempt), "x-goog-api-client", clientHeader)
        .forEach(
            (name, value) ->
                headers.put(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER), value));
    Transport transport = cluster.getClientTransport();
    return UnaryCalls.startCall(
        ClientInterceptors.intercept(
            transport.getChannel(SimulatedCluster.getEndpoint(server)),
            MetadataUtils.newAttachHeadersInterceptor(headers)),
        BigtableGrpc.getMutateRowMethod(),
        MutateRowRequest.newBuilder()
            .setTableName(NAME)
            .setRowKey(ROW_KEY)
            .addAllMutations(List.of(mutations))
            .build(),
        transport.createDeadline(Duration.ofSeconds(20)));
  }

  private List<String> readValues() throws IOException {
    ReadRowsRequest.Builder request = ReadRowsRequest.newBuilder().setTableName(NAME);
    request.getRowsBuilder().addRowKeys(ROW_KEY);
    ForwardedAccess access =
        new ForwardedAccess(
            cluster.getClientTransport(), SimulatedCluster.getEndpoint("server-2"), TIMEOUT);
    return cluster.getSimulation().await(access.readRows(request.build())).stream()
        .flatMap(row -> row.getFamilies(0).getColumns(0).getCellsList().stream())
        .map(cell -> cell.getValue().toStringUtf8())
        .toList();
  }
}
