package io.froe.testing.simulation;

import static io.froe.testing.simulation.AgedTable.FAMILY;
import static io.froe.testing.simulation.AgedTable.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.status.EntryListener;
import io.froe.simulation.NetworkFault;
import io.froe.testing.history.ForwardedAccess;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner refuses a write after an attempt of unknown outcome. Server-0 owns its row. */
final class InvalidWriteTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ByteString ROW_KEY = ByteString.copyFromUtf8("b");
  private static final String OTHER_FAMILY = "other";

  enum InvalidWrite {
    UNKNOWN_FAMILY,
    UNALIGNED_TIMESTAMP,
    SHORT_TOKEN,
    CONDITIONAL_UNKNOWN_FAMILY,
    INVALID_PREDICATE,
    PREDICATE_THAT_OVERFLOWS_THE_STACK,
    INCREMENT_OF_UNKNOWN_FAMILY,
    INCREMENT_OF_EMPTY_VALUE,
    INCREMENT_WITHOUT_ROW_KEY
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1)
          .putSetting("balancer.enabled", "false")
          .putSetting("server.memory", "1GB")
          .startCluster();
  private final AgedTable table = new AgedTable(cluster);
  private final Map<Integer, Code> codesByIndex = new TreeMap<>();
  private final EntryListener listener =
      (index, status) -> codesByIndex.put(index, Code.forNumber(status.getCode()));

  @BeforeEach
  void createTable() throws IOException {
    table.createWithRows(Duration.ofHours(1));
    // Without a recent reading of the owner's clock, the next attempt would not be sent.
    assertThat(table.writeCell("server-1", "a", FAMILY)).isEqualTo(Status.Code.OK);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "UNKNOWN_FAMILY, NOT_FOUND",
    "UNALIGNED_TIMESTAMP, INVALID_ARGUMENT",
    "SHORT_TOKEN, INVALID_ARGUMENT",
    "CONDITIONAL_UNKNOWN_FAMILY, NOT_FOUND",
    "INVALID_PREDICATE, INVALID_ARGUMENT",
    "INCREMENT_OF_UNKNOWN_FAMILY, NOT_FOUND",
    "INCREMENT_OF_EMPTY_VALUE, INVALID_ARGUMENT",
    "INCREMENT_WITHOUT_ROW_KEY, INVALID_ARGUMENT"
  })
  void reportsStatusOfInvalidWriteWhoseOwnerDies(InvalidWrite write, Status.Code expectedCode)
      throws IOException {
    cluster.getProcess("server-0").pause();
    CompletableFuture<?> call = startWrite(write);
    crashOwner();

    assertThat(table.awaitCode(call)).isEqualTo(expectedCode);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsStatusOfEachEntryWhoseOwnerDies(boolean isDirect) throws IOException {
    cluster.getSimulation().await(cluster.getClient().mutateRows(createBatch(FAMILY), listener));
    MutateRowsRequest batch = createBatch(OTHER_FAMILY, FAMILY, OTHER_FAMILY);
    cluster.getProcess("server-0").pause();
    CompletableFuture<Void> call =
        isDirect ? cluster.getClient().mutateRows(batch, listener) : forwardBatch(batch);
    crashOwner();
    cluster.getSimulation().await(call);

    assertThat(codesByIndex.values()).containsExactly(Code.NOT_FOUND, Code.OK, Code.NOT_FOUND);
  }

  /** The depth of a stack depends on the JIT compiler, so the first owner may have applied it. */
  @Test
  void reportsUnknownOutcomeOfPredicateThatOverflowsTheSuccessorsStack() throws IOException {
    assertThat(table.awaitCode(startWrite(InvalidWrite.PREDICATE_THAT_OVERFLOWS_THE_STACK)))
        .isEqualTo(Status.Code.INVALID_ARGUMENT);
    cluster.getProcess("server-0").pause();
    CompletableFuture<?> call = startWrite(InvalidWrite.PREDICATE_THAT_OVERFLOWS_THE_STACK);
    crashOwner();

    assertThat(table.awaitCode(call)).isEqualTo(Status.Code.UNKNOWN);
  }

  @Test
  void reportsStatusOfInvalidWriteWhoseOwnerPauses() throws IOException {
    cluster.getProcess("server-0").pause();

    assertThat(table.awaitCode(startWrite(InvalidWrite.UNKNOWN_FAMILY)))
        .isEqualTo(Status.Code.NOT_FOUND);
  }

  @Test
  void reportsStatusOfInvalidWriteWhoseResponseIsLost() throws IOException {
    cluster.getNetwork().injectFault("/WriteRows", NetworkFault.DROP_RESPONSE);
    Mutation.Builder mutation = createMutation(OTHER_FAMILY);
    // A small request would use the shared stream.
    mutation.getSetCellBuilder().setValue(ByteString.copyFrom(new byte[16 << 10]));
    MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder().setTableName(NAME);
    batch.addEntriesBuilder().setRowKey(ROW_KEY).addMutations(mutation);
    cluster.getSimulation().await(forwardBatch(batch.build()));

    assertThat(codesByIndex.values()).containsExactly(Code.NOT_FOUND);
  }

  @Test
  void reportsUnknownOutcomeOfAppliedWriteWhoseFamilyIsDropped() throws IOException {
    Modification.Builder change = Modification.newBuilder().setId(OTHER_FAMILY);
    cluster
        .getSimulation()
        .await(table.startModification(change.setCreate(ColumnFamily.getDefaultInstance())));
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    cluster.getSimulation().await(cluster.getClient().mutateRows(createBatch(FAMILY), listener));
    MutateRowsRequest.Builder batch = createBatch(FAMILY).toBuilder();
    batch
        .getEntriesBuilder(0)
        .setRowKey(ByteString.copyFromUtf8("c"))
        .addMutations(createMutation(OTHER_FAMILY));
    cluster.getNetwork().blockLink("server-0", SimulatedCluster.CLIENT_HOST);
    CompletableFuture<Void> call = cluster.getClient().mutateRows(batch.build(), listener);
    cluster.getSimulation().runFor(Duration.ofMillis(100));
    cluster.getSimulation().await(table.startModification(change.setDrop(true)));
    assertThat(call).isNotDone();
    crashOwner();
    cluster.getSimulation().await(call);

    assertThat(table.readPresence("server-1", "c")).contains(true);
    assertThat(codesByIndex.values()).containsExactly(Code.UNKNOWN);
  }

  private void crashOwner() {
    cluster.getSimulation().runFor(Duration.ofMillis(20));
    cluster.getProcess("server-0").crash();
  }

  private CompletableFuture<Void> forwardBatch(MutateRowsRequest batch) {
    return new ForwardedAccess(
            cluster.getClientTransport(), SimulatedCluster.getEndpoint("server-1"), TIMEOUT)
        .mutateRows(batch, listener);
  }

  private CompletableFuture<?> startWrite(InvalidWrite write) {
    MutateRowRequest.Builder put =
        MutateRowRequest.newBuilder()
            .setTableName(NAME)
            .setRowKey(ROW_KEY)
            .addMutations(createMutation(FAMILY));
    CheckAndMutateRowRequest.Builder check =
        CheckAndMutateRowRequest.newBuilder()
            .setTableName(NAME)
            .setRowKey(ROW_KEY)
            .addTrueMutations(createMutation(FAMILY));
    ReadModifyWriteRowRequest.Builder increment =
        ReadModifyWriteRowRequest.newBuilder().setTableName(NAME).setRowKey(ROW_KEY);
    increment.addRulesBuilder().setFamilyName(FAMILY).setIncrementAmount(1);
    return switch (write) {
      case UNKNOWN_FAMILY -> startPut(put.addMutations(createMutation(OTHER_FAMILY)));
      case UNALIGNED_TIMESTAMP -> {
        put.getMutationsBuilder(0).getSetCellBuilder().setTimestampMicros(1);
        yield startPut(put);
      }
      case SHORT_TOKEN -> {
        put.getIdempotencyBuilder().setToken(ByteString.copyFromUtf8("t"));
        yield startPut(put);
      }
      case CONDITIONAL_UNKNOWN_FAMILY ->
          startCheck(check.addFalseMutations(createMutation(OTHER_FAMILY)));
      case INVALID_PREDICATE -> {
        check.getPredicateFilterBuilder().setFamilyNameRegexFilter("(");
        yield startCheck(check);
      }
      case PREDICATE_THAT_OVERFLOWS_THE_STACK -> {
        check.getPredicateFilterBuilder().setFamilyNameRegexFilter("((a?){1000}){45}");
        yield startCheck(check);
      }
      case INCREMENT_OF_UNKNOWN_FAMILY -> {
        increment.getRulesBuilder(0).setFamilyName(OTHER_FAMILY);
        yield startIncrement(increment);
      }
      case INCREMENT_OF_EMPTY_VALUE ->
          startIncrement(increment.setRowKey(ByteString.copyFromUtf8("a")));
      case INCREMENT_WITHOUT_ROW_KEY -> startIncrement(increment.clearRowKey());
    };
  }

  private CompletableFuture<?> startPut(MutateRowRequest.Builder request) {
    return table.startCall("server-1", BigtableGrpc.getMutateRowMethod(), request.build(), TIMEOUT);
  }

  private CompletableFuture<?> startCheck(CheckAndMutateRowRequest.Builder request) {
    return table.startCall(
        "server-1", BigtableGrpc.getCheckAndMutateRowMethod(), request.build(), TIMEOUT);
  }

  private CompletableFuture<?> startIncrement(ReadModifyWriteRowRequest.Builder request) {
    return table.startCall(
        "server-1", BigtableGrpc.getReadModifyWriteRowMethod(), request.build(), TIMEOUT);
  }

  private static MutateRowsRequest createBatch(String... families) {
    MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder().setTableName(NAME);
    for (String family : families) {
      batch.addEntriesBuilder().setRowKey(ROW_KEY).addMutations(createMutation(family));
    }
    return batch.build();
  }

  private static Mutation.Builder createMutation(String family) {
    Mutation.Builder mutation = Mutation.newBuilder();
    mutation.getSetCellBuilder().setFamilyName(family).setTimestampMicros(-1);
    return mutation;
  }
}
