package io.froe.testing.upgrade;

import static io.froe.runtime.Failures.joinFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.bigtable.v2.ExecuteQueryResponse;
import com.google.bigtable.v2.ProtoRows;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.bigtable.v2.Value;
import com.google.common.collect.ImmutableList;
import io.froe.client.FroeClient;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.Settings;
import io.froe.testing.compatibility.IncrementLoad;
import io.froe.testing.history.History;
import io.froe.testing.history.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Takes the previous release's cluster halfway up, back, all the way up and through finalization,
 * as docs/upgrades.md says. No request may fail, get a wrong answer or wait for long.
 */
@Tag("full")
@Tag("exclusive")
final class RollingUpgradeIT {
  private static final Duration MAX_REQUEST_DURATION = Duration.ofSeconds(2);

  /** With fewer, the test's own 24 JVMs keep the machine from being idle. */
  private static final int MIN_IDLE_PROCESSOR_COUNT = 24;

  /** Includes both members of each pair, so that the active ones run the current binaries. */
  private static final String FIRST_HALF = "rack-0 namenode coordinator";

  @AutoClose private MixedCluster cluster;
  @AutoClose private FroeClient client;

  @Test
  void failsNoRequest() throws IOException {
    cluster = new MixedCluster(RollingUpgradeIT.class, Boolean.getBoolean("froe.use-segments"));
    client = FroeClient.create(cluster.getLauncher().getServerEndpoints());
    cluster.runCommand(IncrementLoad.CREATE_COMMAND);
    try (MixedLoad load = new MixedLoad(cluster);
        MachineStallMonitor machine =
            new MachineStallMonitor(cluster.getDirectory(), load::getNowNanos);
        IncrementLoad googleClient =
            new IncrementLoad(
                cluster.getDirectory(), load.getProxyEndpoint(), Duration.ofMillis(100))) {
      googleClient.waitForRounds();
      long startNanos = load.getNowNanos();

      cluster.upgradeNodes(FIRST_HALF);
      assertThat(cluster.listUpgradedNodes()).hasSize(10);
      writeStoredTables();
      List<Row> expectedSamples = readRows("samples");
      List<Row> expectedTelemetry = readRows("telemetry");
      changeLoadedTable("mixed", /* rangeIndex= */ 0);
      verifyMixedQuery(expectedTelemetry);
      load.awaitProgress();

      cluster.rollBackNodes(FIRST_HALF);
      assertThat(cluster.listUpgradedNodes()).isEmpty();
      for (String commandLine :
          List.of("backup restore mixed-samples restored", "admin compact --table telemetry")) {
        cluster.runPreviousCommand(commandLine + " --endpoint ENDPOINTS");
      }
      verifyStoredTables(expectedSamples, expectedTelemetry);
      load.awaitProgress();

      cluster.upgradeNodes("");
      assertThat(cluster.listUpgradedNodes()).hasSize(21);
      cluster.runCommand("admin version --finalize");
      changeLoadedTable("finalized", /* rangeIndex= */ 1);
      cluster.runCommand("admin compact --table samples");
      verifyStoredTables(expectedSamples, expectedTelemetry);
      load.awaitProgress();

      long endNanos = load.getNowNanos();
      IncrementLoad.verifyCounters(client, googleClient.stopRounds());
      History history = load.verifyHistory();
      history.writeToFile(cluster.getDirectory().resolve("history.tsv"));
      assertThat(history.getFailures()).isEmpty();
      verifyDurations(
          history.getOperations().stream()
              .filter(each -> each.startNanos() >= startNanos && each.startNanos() < endNanos)
              .toList(),
          machine,
          load);
    }
  }

  private static void verifyDurations(
      List<Operation> operations, MachineStallMonitor machine, MixedLoad load) {
    Operation slowest =
        Collections.max(operations, Comparator.comparing(RollingUpgradeIT::getDuration));
    System.out.printf(
        "The longest request took %d ms: %s; the machine stalled for %d ms in all%n",
        getDuration(slowest).toMillis(),
        load.describeOperation(slowest),
        machine.sumStalls(0, load.getNowNanos()).toMillis());
    if (Runtime.getRuntime().availableProcessors() >= MIN_IDLE_PROCESSOR_COUNT) {
      assertThat(operations)
          // Such an operation is a series of up to three requests with one token.
          .filteredOn(each -> !each.endpoint().equals("idempotent"))
          .filteredOn(
              each ->
                  getDuration(each)
                          .minus(machine.sumStalls(each.startNanos(), each.endNanos()))
                          .compareTo(MAX_REQUEST_DURATION)
                      > 0)
          .map(load::describeOperation)
          .isEmpty();
    }
  }

  /** Has the upgraded coordinator and server-0 store every kind of record and cell. */
  private void writeStoredTables() throws IOException {
    try (GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      String endpoint = cluster.getLauncher().getNode("server-0").getEndpoint();
      DataSetWorkload workload =
          new DataSetWorkload(
              cluster::runCommand, BigtableGrpc.newBlockingStub(transport.getChannel(endpoint)));
      workload.writeSamples("samples");
      var unused = workload.writeContent();
    }
    cluster.runCommand("admin move --table samples --key device-00 --server server-0");
    cluster.runCommand("set samples device-00 plain:value=1");
    cluster.runCommand("admin compact --table samples");
    cluster.runCommand("backup create samples mixed-samples");
  }

  private void changeLoadedTable(String name, int rangeIndex) {
    String key = MixedLoad.getRangeKey(rangeIndex);
    for (String commandLine :
        List.of(
            "admin move --table TABLE --server server-0 --key " + key,
            "admin flush --table TABLE",
            "admin split --table TABLE --key " + key + "5",
            "family create TABLE " + name + " --max-versions 3",
            "admin compact --table TABLE",
            "backup create TABLE " + name)) {
      cluster.runCommand(commandLine.replace("TABLE", MixedLoad.TABLE_ID));
    }
  }

  /** Each release merges partial aggregates of both. */
  private void verifyMixedQuery(List<Row> rows) throws IOException {
    cluster.runCommand("admin move --table telemetry --server server-0 --key device-00");
    cluster.runCommand("admin move --table telemetry --server server-1 --key device-20");
    @SuppressWarnings("deprecation") // Needs no PrepareQuery.
    ExecuteQueryRequest request =
        ExecuteQueryRequest.newBuilder()
            .setInstanceName("projects/froe/instances/froe")
            .setQuery("SELECT SUM(LENGTH(_key) / 2) FROM telemetry")
            .build();
    double expectedSum = rows.stream().mapToDouble(row -> row.getKey().size() / 2.0).sum();
    try (GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      for (String server : List.of("server-0", "server-1")) {
        ProtoRows.Builder result = ProtoRows.newBuilder();
        for (ExecuteQueryResponse response :
            ImmutableList.copyOf(
                BigtableGrpc.newBlockingStub(
                        transport.getChannel(cluster.getLauncher().getNode(server).getEndpoint()))
                    .executeQuery(request))) {
          result.mergeFrom(response.getResults().getProtoRowsBatch().getBatchData());
        }
        assertThat(result.getValuesList())
            .as(server)
            .extracting(Value::getFloatValue)
            .containsExactly(expectedSum);
      }
    }
  }

  private void verifyStoredTables(List<Row> expectedSamples, List<Row> expectedTelemetry)
      throws IOException {
    assertThat(readRows("samples")).isNotEmpty().isEqualTo(expectedSamples);
    assertThat(readRows("restored")).isEqualTo(expectedSamples);
    assertThat(readRows("telemetry")).isNotEmpty().isEqualTo(expectedTelemetry);
  }

  private List<Row> readRows(String tableId) throws IOException {
    String tableName = "projects/froe/instances/froe/tables/" + tableId;
    return joinFuture(
        client.readRows(ReadRowsRequest.newBuilder().setTableName(tableName).build()));
  }

  private static Duration getDuration(Operation operation) {
    return Duration.ofNanos(operation.endNanos() - operation.startNanos());
  }
}
