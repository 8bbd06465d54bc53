package io.froe.server.api;

import static io.froe.server.api.ApiCluster.TABLE;
import static io.froe.server.api.ApiCluster.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.froe.client.FroeClient;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.memory.MemoryUse;
import io.froe.transport.UnaryCalls;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All requests are for rows of server 0, and are sent to it. */
final class RequestAdmissionTest {
  private ApiCluster cluster;
  private MemoryPlan plan;
  private MemoryBudget budget;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ApiCluster(Map.of("server.memory", "64MB", "client.idempotency-tokens", "false"));
    plan = cluster.servers.get(0).context.getMemoryPool().getPlan();
    budget = cluster.servers.get(0).context.getMemoryPool().getBudget(MemoryUse.REQUESTS);
  }

  @AfterEach
  void checkReleasedMemory() {
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.close();
    assertThat(budget.getUsedBytes()).isZero();
    assertThat(
            cluster
                .servers
                .get(0)
                .context
                .getMemoryPool()
                .getBudget(MemoryUse.BATCHES)
                .getUsedBytes())
        .isZero();
  }

  @Test
  void acceptsWriteAtTheLimitOnAPool() throws IOException {
    assertThat(sendWrite(createWrite(1, plan.getMaxEditBytes() - 100)).isOk()).isTrue();

    assertThat(cluster.simulation.getProbeCount("api.large-request")).isOne();
    assertThat(cluster.simulation.await(cluster.createClient(1).readRow(TABLE, toBytes("a"))))
        .isPresent();
  }

  @Test
  void refusesEveryKindOfWriteAboveTheLimit() throws IOException {
    String limit = "maxEditBytes=" + plan.getMaxEditBytes();
    MutateRowRequest write = createWrite(2, plan.getMaxEditBytes() / 2);
    ReadModifyWriteRowRequest.Builder append = ApiCluster.createAppend("a").toBuilder();
    append.getRulesBuilder(0).setAppendValue(write.getMutations(0).getSetCell().getValue());
    append.addRules(append.getRules(0));
    CheckAndMutateRowRequest conditionalWrite =
        CheckAndMutateRowRequest.newBuilder()
            .setTableName(TABLE)
            .setRowKey(write.getRowKey())
            .addAllFalseMutations(write.getMutationsList())
            .build();

    assertInvalid(sendWrite(write), limit);
    assertInvalid(sendRequest(BigtableGrpc.getReadModifyWriteRowMethod(), append.build()), limit);
    assertInvalid(sendRequest(BigtableGrpc.getCheckAndMutateRowMethod(), conditionalWrite), limit);
    assertThat(cluster.simulation.await(cluster.createClient(1).readRow(TABLE, toBytes("a"))))
        .isEmpty();
  }

  @Test
  void failsOversizedRequestOfFroeClientWithoutRetries() {
    MutateRowRequest write = createWrite(1, plan.getMaxRequestBytes());

    assertThatThrownBy(() -> cluster.simulation.await(cluster.createClient(1).mutateRow(write)))
        .hasMessageContaining("maxRequestBytes=" + plan.getMaxRequestBytes());
    assertThat(cluster.simulation.getProbeCount("api.request-refused")).isOne();
  }

  @Test
  void refusesSmallRequestsThatWouldExpandPastTheBudget() throws IOException {
    MutateRowRequest.Builder emptyMutations =
        ApiCluster.createWrite("a").toBuilder()
            .addAllMutations(Collections.nCopies(400_000, Mutation.getDefaultInstance()));
    MutateRowRequest.Builder longKey =
        createWrite(10_000, 0).toBuilder().setRowKey(toBytes("a".repeat(4096)));
    UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
    for (int number = 100; number < 100_000; number++) {
      fields.mergeVarintField(number, 1);
    }

    assertInvalid(sendWrite(emptyMutations.build()), "maxParsedBytes=");
    assertInvalid(sendWrite(longKey.build()), "maxParsedBytes=");
    assertInvalid(
        sendWrite(createWrite(1, 0).toBuilder().setUnknownFields(fields.build()).build()),
        "maxParsedBytes=");
  }

  @Test
  void clientWithoutTokensRepeatsARequestThatFoundNoMemory() throws IOException {
    FroeClient client = cluster.createClient(1);
    budget.addUsedBytes(budget.getMaxBytes());

    CompletableFuture<?> largeWrite = client.mutateRow(createWrite(1, 2_000_000));
    cluster.simulation.await(client.mutateRow(createWrite(1, 500_000)));
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(largeWrite).isNotDone();
    assertThat(sendWrite(createWrite(1, 2_000_000)).getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    budget.releaseBytes(budget.getMaxBytes());
    cluster.simulation.await(largeWrite);
  }

  @Test
  void forwardsSmallWriteBesideOneThatFillsTheBuffer() throws IOException {
    CompletableFuture<Void> capacity = new CompletableFuture<>();
    cluster.servers.get(0).capacity = capacity;
    var largeWrite = startRequest(BigtableGrpc.getMutateRowMethod(), createWrite(1, 3_000_000));
    cluster.simulation.runFor(Duration.ofMillis(300));
    var smallWrite = startRequest(BigtableGrpc.getMutateRowMethod(), ApiCluster.createWrite("b"));
    cluster.simulation.runFor(Duration.ofMillis(100));

    capacity.complete(null);

    assertThat(cluster.simulation.await(smallWrite)).isEqualTo(Status.OK);
    assertThat(cluster.simulation.await(largeWrite)).isEqualTo(Status.OK);
  }

  @Test
  void clientMergesNoWritesIntoABatchAboveTheLimit() throws IOException {
    MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder().setTableName(TABLE);
    for (int index = 0; index < 13; index++) {
      batch
          .addEntriesBuilder()
          .setRowKey(toBytes("a".repeat(4000) + index))
          .addAllMutations(createWrite(500, 0).getMutationsList());
    }

    assertThat(cluster.simulation.await(cluster.createClient(1).mutateRows(batch.build())))
        .allMatch(status -> status.getCode() == 0);
  }

  @Test
  void countsALargeValueAtItsRegionAndTheGapBesideIt() throws IOException {
    assertThat(sendWrite(createWrite(1, 530_000))).isEqualTo(Status.OK);

    assertThat(cluster.servers.get(0).context.getMemoryBytes()).isBetween(4L << 20, 4_245_000L);
  }

  private static void assertInvalid(Status status, String expectedText) {
    assertThat(status.getCode()).as("%s", status).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(status.getDescription()).contains(expectedText, "server.memory");
  }

  private static MutateRowRequest createWrite(int mutationCount, long valueBytes) {
    Mutation mutation =
        ApiCluster.createSetCell("f", "q", 0, ByteString.copyFrom(new byte[(int) valueBytes]));
    return ApiCluster.createWrite("a").toBuilder()
        .clearMutations()
        .addAllMutations(Collections.nCopies(mutationCount, mutation))
        .build();
  }

  private Status sendWrite(MutateRowRequest request) throws IOException {
    return sendRequest(BigtableGrpc.getMutateRowMethod(), request);
  }

  private <Q> Status sendRequest(MethodDescriptor<Q, ?> method, Q request) throws IOException {
    return cluster.simulation.await(startRequest(method, request));
  }

  private <Q> CompletableFuture<Status> startRequest(MethodDescriptor<Q, ?> method, Q request) {
    return UnaryCalls.startCall(
            cluster.callerTransport.getChannel(ApiCluster.getEndpoint(0)),
            method,
            request,
            cluster.callerTransport.createDeadline(Duration.ofSeconds(30)))
        .handle((response, failure) -> failure == null ? Status.OK : Status.fromThrowable(failure));
  }
}
