package io.froe.testing.query;

import static io.froe.testing.query.QueryCluster.SAMPLES;
import static io.froe.testing.query.QueryCluster.callServer;
import static io.froe.testing.query.QueryCluster.executeQuery;
import static io.froe.testing.query.QueryCluster.modifyFamily;
import static io.froe.testing.query.QueryCluster.prepareQuery;
import static io.froe.testing.query.QueryCluster.putCell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.bigtable.v2.ExecuteQueryResponse;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.rpc.PreconditionFailure;
import io.froe.client.QueryResult;
import io.froe.client.QueryValues;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.QueryResumeToken;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.keys.RowKeySchema;
import io.froe.protocol.version.PreviousSchema;
import io.froe.simulation.LinkQuality;
import io.froe.simulation.Simulation;
import io.froe.testing.simulation.SimulatedCluster;
import io.grpc.protobuf.StatusProto;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

final class QueryApiTest {
  @Test
  void anyServerContinuesFromAnyToken() throws IOException {
    try (SimulatedCluster cluster = startCluster()) {
      for (String sql :
          List.of(
              "SELECT v, CURRENT_TIMESTAMP FROM " + SAMPLES + " LIMIT 500 OFFSET 900",
              "SELECT COUNT(*), SUM(TO_INT64(v)), COUNT(DISTINCT v) FROM "
                  + SAMPLES
                  + ", UNNEST([1])")) {
        ExecuteQueryRequest.Builder request = prepareQuery(cluster, sql);
        // An aggregate has tokens only if it is slow.
        cluster
            .getNetwork()
            .setLinkQuality("server-0", LinkQuality.createDelayed(Duration.ofMillis(25)));
        List<ExecuteQueryResponse> responses = callServer(cluster, 0, request);
        cluster.getNetwork().healAllLinks();
        assertThat(responses).hasSizeGreaterThan(1);
        for (int index = 0; index < responses.size(); index++) {
          List<ExecuteQueryResponse> rest =
              callServer(
                  cluster,
                  1,
                  request.setResumeToken(responses.get(index).getResults().getResumeToken()));
          assertThat(rest.get(0).getResults().getReset()).isTrue();
          assertThat(joinBatches(rest))
              .isEqualTo(joinBatches(responses.subList(index + 1, responses.size())));
        }
        assertThatThrownBy(
                () ->
                    callServer(
                        cluster,
                        0,
                        prepareQuery(cluster, "SELECT 1").setResumeToken(request.getResumeToken())))
            .hasMessageContaining("resume_token belongs to another query");
      }
      assertThat(cluster.getSimulation().getProbeCount("query.slow")).isPositive();
    }
  }

  /** With fewer servers, the second attempt cannot start all intervals that the first has left. */
  @Test
  @Tag("full")
  void secondResumptionRepeatsNoRowOfTheFirstAttempt() throws IOException {
    try (SimulatedCluster cluster =
        QueryCluster.startCluster(
            SimulatedCluster.createBuilder(1)
                .setServerCount(3)
                .putSetting("query.pages-per-server", "2")
                .putSetting("balancer.enabled", "false"))) {
      for (int device = 100; device < 104; device++) {
        ByteString key = SampleTable.formatKey(device);
        QueryCluster.moveRange(cluster, key, "server-2");
        cluster.getAdmin().awaitServing();
        QueryCluster.splitRange(cluster, key);
      }
      cluster.getAdmin().awaitServing();
      ExecuteQueryRequest.Builder request =
          prepareQuery(cluster, "SELECT COUNT(*), COUNT(DISTINCT v) FROM " + SAMPLES);
      LinkQuality delayedLink = LinkQuality.createDelayed(Duration.ofMillis(90));
      cluster.getNetwork().setLinkQuality("server-0", delayedLink);
      List<ExecuteQueryResponse> expected = callServer(cluster, 0, request);
      assertThat(expected).hasSizeGreaterThan(1);

      cluster.getProcess("server-0").crash();
      cluster.getSimulation().runFor(Duration.ofSeconds(20));
      cluster.getAdmin().awaitServing();
      cluster.getNetwork().setLinkQuality("server-1", delayedLink);
      List<ExecuteQueryResponse> resumed =
          callServer(
              cluster, 1, request.setResumeToken(expected.get(0).getResults().getResumeToken()));
      cluster.getNetwork().healAllLinks();

      assertThat(resumed).hasSizeGreaterThan(1);
      for (ExecuteQueryResponse response : resumed.subList(0, resumed.size() - 1)) {
        request.setResumeToken(response.getResults().getResumeToken());
        assertThat(joinBatches(callServer(cluster, 2, request))).isEqualTo(joinBatches(expected));
      }
    }
  }

  @Test
  void serversRefuseTheTokensAndRequestsOfAnotherPlan() throws IOException {
    try (SimulatedCluster cluster = startCluster()) {
      ExecuteQueryRequest.Builder request = prepareQuery(cluster, "SELECT m FROM samples");
      QueryResumeToken token =
          QueryResumeToken.parseFrom(
              callServer(cluster, 0, request).get(0).getResults().getResumeToken());
      long fingerprint = token.getPlanFingerprint() + 1;
      request.setResumeToken(
          token.toBuilder().setPlanFingerprint(fingerprint).build().toByteString());
      assertThatThrownBy(() -> callServer(cluster, 1, request))
          .hasMessageContainingAll("FAILED_PRECONDITION", "plan_fingerprint");

      RangeRequest.Builder pageRequest = RangeRequest.newBuilder().setTableName(SampleTable.NAME);
      pageRequest
          .getScanBuilder()
          .addIntervals(KeyInterval.getDefaultInstance())
          .getQueryBuilder()
          .setText("SELECT m FROM samples")
          .setTable(token.getTable())
          .setPlanFingerprint(fingerprint);
      assertThatThrownBy(
              () ->
                  cluster
                      .getSimulation()
                      .await(
                          cluster
                              .getServer("server-0")
                              .getDataAccess()
                              .join()
                              .dispatcher()
                              .executeRequest(
                                  pageRequest.build(),
                                  cluster.getProcess("server-0").getMonotonicNanos()
                                      + Duration.ofSeconds(2).toNanos())))
          .hasMessageContainingAll("UNAVAILABLE", "plan_fingerprint");
    }
  }

  @Test
  void tokenOfThePreviousVersionOutlastsTheFinalization() throws IOException {
    try (SimulatedCluster cluster =
        QueryCluster.startCluster(SimulatedCluster.createBuilder(1).usePreviousVersion())) {
      ExecuteQueryRequest.Builder request = prepareQuery(cluster, "SELECT m FROM samples");
      List<ExecuteQueryResponse> responses = callServer(cluster, 0, request);
      ByteString tokenBytes = responses.get(0).getResults().getResumeToken();
      QueryResumeToken token = QueryResumeToken.parseFrom(tokenBytes);
      assertThat(PreviousSchema.findNewFields(token)).isEmpty();
      assertThat(token.getIsComplete()).isFalse();

      cluster.getAdmin().finalizeVersion();

      assertThat(concatenateRows(callServer(cluster, 1, request.setResumeToken(tokenBytes))))
          .isEqualTo(concatenateRows(responses.subList(1, responses.size())));
      assertThatThrownBy(
              () ->
                  callServer(
                      cluster,
                      1,
                      prepareQuery(cluster, "SELECT _key FROM samples").setResumeToken(tokenBytes)))
          .hasMessageContaining("belongs to another query");
    }
  }

  @Test
  void preparedQueryExpiresWhenItsColumnsChange() throws IOException {
    try (SimulatedCluster cluster = startCluster()) {
      ExecuteQueryRequest.Builder allColumns = prepareQuery(cluster, "SELECT * FROM samples");
      ExecuteQueryRequest.Builder oneFamily = prepareQuery(cluster, "SELECT m FROM samples");
      modifyFamily(cluster, "id: 'n' create {}");

      assertThatThrownBy(() -> callServer(cluster, 0, allColumns))
          .satisfies(
              failure ->
                  assertThat(
                          StatusProto.fromThrowable(failure)
                              .getDetails(0)
                              .unpack(PreconditionFailure.class)
                              .getViolations(0)
                              .getType())
                      .isEqualTo("PREPARED_QUERY_EXPIRED"));
      oneFamily.setResumeToken(
          callServer(cluster, 0, oneFamily).get(0).getResults().getResumeToken());
      modifyFamily(cluster, "id: 'm' drop: true");
      assertThatThrownBy(() -> callServer(cluster, 0, oneFamily))
          .hasMessageContaining("family=m was dropped");
      cluster.getSimulation().await(cluster.getClient().deleteTable(SampleTable.NAME));
      assertThatThrownBy(() -> executeQuery(cluster, "SELECT 1 FROM samples"))
          .hasMessageContaining("NOT_FOUND");
      cluster
          .getSimulation()
          .await(cluster.getClient().createTable(SampleTable.createTableRequest().build()));
      assertThatThrownBy(() -> callServer(cluster, 0, oneFamily))
          .hasMessageContaining("was deleted during the call");
    }
  }

  @Test
  void refusesWhatDoesNotFitAndFreesItsMemory() throws IOException {
    try (SimulatedCluster cluster =
        QueryCluster.startCluster(
            SimulatedCluster.createBuilder(1)
                .setServerCount(1)
                .putSetting("server.memory", "256MB")
                .putSetting("query.memory-fraction", "0.02"))) {
      String sql = "SELECT v, '" + "x".repeat(2000) + "' FROM " + SAMPLES + " ORDER BY v";
      for (int round = 0; round < 3; round++) {
        assertThatThrownBy(() -> executeQuery(cluster, sql))
            .hasMessageContainingAll("RESOURCE_EXHAUSTED", "query.memory-fraction");
        assertThat(executeQuery(cluster, sql + " LIMIT 100")).hasSize(100);
      }
      assertThatThrownBy(
              () ->
                  executeQuery(
                      cluster,
                      "SELECT x || x x FROM (".repeat(40)
                          + "SELECT site x FROM samples WHERE site = 's0'"
                          + ")".repeat(40)))
          .hasMessageContainingAll("FAILED_PRECONDITION", "server.memory");
    }
  }

  @Test
  void cancellationStopsThePages() throws IOException {
    try (SimulatedCluster cluster = startCluster()) {
      Simulation simulation = cluster.getSimulation();
      CompletableFuture<QueryResult> result =
          QueryCluster.startQuery(cluster, "SELECT COUNT(DISTINCT v) FROM " + SAMPLES);
      cluster.runUntilProbe("query.page");
      result.cancel(false);
      simulation.runFor(Duration.ofSeconds(5));

      assertThat(simulation.getProbeCount("query.page")).isLessThan(QueryCluster.DEVICE_COUNT / 2);
      assertThat(executeQuery(cluster, "SELECT COUNT(DISTINCT v) FROM " + SAMPLES))
          .containsExactly(List.of(4000L));
      assertThat(simulation.getProbeCount("query.page")).isGreaterThan(QueryCluster.DEVICE_COUNT);
    }
  }

  @Test
  void returnsARowThatIsLargerThanAResponse() throws IOException {
    try (SimulatedCluster cluster =
        QueryCluster.startCluster(
            SimulatedCluster.createBuilder(1).putSetting("server.memory", "1GB"))) {
      putCell(cluster, "s1#large", new byte[5 << 20]);
      String sql = "SELECT m['v'] FROM samples WHERE device = 'large'";
      for (int serverIndex = 0; serverIndex < 2; serverIndex++) {
        assertThat(callServer(cluster, serverIndex, prepareQuery(cluster, sql)))
            .hasSizeGreaterThan(5)
            .allMatch(response -> response.getSerializedSize() < 1 << 20);
      }
      assertThat(executeQuery(cluster, sql))
          .containsExactly(List.of(ByteString.copyFrom(new byte[5 << 20])));
    }
  }

  @Test
  void parametersReturnUnchanged() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster()) {
      for (Object value :
          List.of(
              true,
              -1L,
              Double.NaN,
              "'; --",
              ByteString.copyFrom(new byte[] {-1}),
              Instant.parse("1969-12-31T23:59:59.000001Z"),
              LocalDate.of(2027, 1, 8),
              List.of("a", "b"))) {
        assertThat(
                cluster
                    .getSimulation()
                    .await(
                        cluster
                            .getClient()
                            .executeQuery(SampleTable.INSTANCE, "SELECT @x", Map.of("x", value)))
                    .rows())
            .containsExactly(List.of(value));
      }
      assertThatThrownBy(
              () ->
                  callServer(
                      cluster,
                      0,
                      prepareQuery(cluster, "SELECT 1")
                          .putParams("x", QueryValues.encodeParameter(1))))
          .hasMessageContaining("was prepared with []");
    }
  }

  @Test
  void keySchemaIsValidatedAndCanOnlyBeAddedOrRemoved() throws IOException {
    try (SimulatedCluster cluster = startCluster()) {
      putCell(cluster, "s0#a#b", new byte[0]);
      assertThatThrownBy(() -> executeQuery(cluster, "SELECT site FROM samples"))
          .hasMessageContaining("the row key b's0#a#b' does not conform");
      assertThat(executeQuery(cluster, "SELECT COUNT(*) FROM samples"))
          .containsExactly(List.of(201L));
      assertThatThrownBy(() -> modifyFamily(cluster, "id: 'Site' create {}"))
          .hasMessageContaining("has the name of a family");
      assertThatThrownBy(() -> updateKeyFields(cluster, true, "x"))
          .hasMessageContaining("can only be removed");
      assertThatThrownBy(() -> updateKeyFields(cluster, false))
          .hasMessageContaining("ignore_warnings");
      updateKeyFields(cluster, true);
      assertThatThrownBy(() -> updateKeyFields(cluster, false, "x", ""))
          .hasMessageContaining("row_key_schema is invalid");
      updateKeyFields(cluster, false, "x", "y", "z");

      assertThat(executeQuery(cluster, "SELECT z FROM samples WHERE x = 's0' AND y = 'a'"))
          .containsExactly(List.of("b"));
      assertThat(
              cluster
                  .getSimulation()
                  .await(cluster.getClient().getTable(SampleTable.NAME))
                  .getRowKeySchema()
                  .getFieldsCount())
          .isEqualTo(3);
    }
  }

  @Test
  void queriesAndKeySchemasNeedNoFinalization() throws IOException {
    try (SimulatedCluster cluster =
        SimulatedCluster.createBuilder(1).usePreviousVersion().startCluster()) {
      assertThat(
              cluster
                  .getSimulation()
                  .await(cluster.getClient().createTable(SampleTable.createTableRequest().build()))
                  .hasRowKeySchema())
          .isTrue();
      assertThat(executeQuery(cluster, "SELECT 1")).containsExactly(List.of(1L));
    }
  }

  private static ByteString concatenateRows(List<ExecuteQueryResponse> responses) {
    return ByteString.copyFrom(
        responses.stream()
            .map(response -> response.getResults().getProtoRowsBatch().getBatchData())
            .toList());
  }

  private static SimulatedCluster startCluster() throws IOException {
    return QueryCluster.startCluster(SimulatedCluster.createBuilder(1));
  }

  private static ByteString joinBatches(List<ExecuteQueryResponse> responses) {
    return ByteString.copyFrom(
        Lists.transform(
            responses, response -> response.getResults().getProtoRowsBatch().getBatchData()));
  }

  private static void updateKeyFields(
      SimulatedCluster cluster, boolean ignoresWarnings, String... fields) throws IOException {
    UpdateTableRequest.Builder request =
        UpdateTableRequest.newBuilder().setIgnoreWarnings(ignoresWarnings);
    request.getUpdateMaskBuilder().addPaths("row_key_schema");
    request.getTableBuilder().setName(SampleTable.NAME);
    if (fields.length > 0) {
      request
          .getTableBuilder()
          .setRowKeySchema(
              RowKeySchema.describeDelimitedKey(List.of(fields), ByteString.copyFromUtf8("#")));
    }
    cluster
        .getSimulation()
        .await(
            cluster
                .getClient()
                .callServer(BigtableTableAdminGrpc.getUpdateTableMethod(), request.build(), false));
  }
}
