package io.froe.bench.telemetry;

import static io.froe.runtime.Failures.joinFuture;

import com.google.bigtable.admin.v2.UpdateTableRequest;
import com.google.common.base.Ascii;
import com.google.common.math.DoubleMath;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.cluster.CpuMeter;
import io.froe.bench.driver.SeriesTable;
import io.froe.cli.command.TableName;
import io.froe.client.FroeClient;
import io.froe.client.QueryResult;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.keys.RowKeySchema;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads a {@link HistoryTable}, and measures {@link SqlQuery} on it. */
final class SqlBenchmark {
  private static final int RANGES_PER_SERVER = 4;
  private static final int MIN_RUN_COUNT = 3;
  private static final double TOLERANCE = 1e-6;

  /**
   * The latencies of one query. The processor time is that of all processes of the cluster, for
   * each run.
   */
  record Measurement(
      String schema,
      String query,
      int runCount,
      double medianMillis,
      double p99Millis,
      double cpuMillis) {}

  private final BenchCluster cluster;
  private final FroeClient client;
  private final HistoryTable.Schema schema;
  private final String tableId;
  private final DeviceMetrics metrics;
  private final int deviceCount;
  private final Random random;
  private String instanceName = "";

  SqlBenchmark(
      BenchCluster cluster,
      FroeClient client,
      HistoryTable.Schema schema,
      DeviceMetrics metrics,
      int deviceCount) {
    this.cluster = cluster;
    this.client = client;
    this.schema = schema;
    this.metrics = metrics;
    this.deviceCount = deviceCount;
    tableId = Ascii.toLowerCase(schema.name());
    random = new Random(metrics.seed());
  }

  void loadTable(boolean compactsTable) throws IOException {
    SeriesTable table =
        cluster
            .getDriver()
            .createSeriesTable(
                tableId,
                DeviceMetrics.createSplitKeys(
                    deviceCount, RANGES_PER_SERVER * cluster.getEndpoints().size()),
                Duration.ZERO);
    UpdateTableRequest.Builder update = UpdateTableRequest.newBuilder();
    update
        .getTableBuilder()
        .setName(tableId)
        .setRowKeySchema(
            RowKeySchema.describeDelimitedKey(
                List.of("device", "period"), ByteString.copyFromUtf8("#")));
    update.getUpdateMaskBuilder().addPaths("row_key_schema");
    String tableName =
        joinFuture(
                client.callServer(
                    AdminServiceGrpc.getUpdateTableMethod(),
                    update.build(),
                    /* isIdempotent= */ true))
            .getTable()
            .getName();
    instanceName = TableName.parseName(tableName, TableName.DEFAULT_PARENT).parent();
    new HistoryTable(table, schema, metrics, deviceCount, new LongAdder()).writeDay();
    if (compactsTable) {
      table.compactTable();
    }
  }

  /** Throws at a wrong answer. */
  Measurement measureQuery(SqlQuery query, Duration duration) throws IOException {
    double[] fleetValues =
        query.deviceCount() > 0
            ? null
            : query.computeExpectedValues(
                metrics, IntStream.range(0, deviceCount).boxed().toList());
    repeatQuery(query, fleetValues, duration);
    CpuMeter cpuMeter = new CpuMeter(cluster.getProcessIds());
    double startCpuSeconds = cpuMeter.readCpuSeconds();
    List<Double> latencies = repeatQuery(query, fleetValues, duration);
    return new Measurement(
        tableId,
        query.name(),
        latencies.size(),
        Quantiles.median().compute(latencies),
        Quantiles.percentiles().index(99).compute(latencies),
        1000 * (cpuMeter.readCpuSeconds() - startCpuSeconds) / latencies.size());
  }

  static String formatTable(List<Measurement> measurements) {
    StringBuilder text =
        new StringBuilder(
            "%-7s %-24s %6s %10s %10s %10s"
                .formatted("schema", "query", "runs", "p50 ms", "p99 ms", "CPU ms"));
    measurements.forEach(
        row ->
            text.append(
                String.format(
                    Locale.ROOT,
                    "%n%-7s %-24s %6d %10.2f %10.2f %10.2f",
                    row.schema,
                    row.query,
                    row.runCount,
                    row.medianMillis,
                    row.p99Millis,
                    row.cpuMillis)));
    return text.toString();
  }

  /** Returns the latencies in milliseconds. */
  private List<Double> repeatQuery(
      SqlQuery query, double @Nullable [] fleetValues, Duration duration) throws IOException {
    String sql = query.formatSql(tableId);
    List<Double> latencies = new ArrayList<>();
    long endNanos = System.nanoTime() + duration.toNanos();
    while (latencies.size() < MIN_RUN_COUNT || System.nanoTime() - endNanos < 0) {
      List<Integer> devices =
          random
              .ints(0, deviceCount)
              .distinct()
              .limit(Ints.constrainToRange(query.deviceCount(), 1, deviceCount))
              .sorted()
              .boxed()
              .toList();
      Map<String, Object> parameters =
          Map.of(
              "start",
              HistoryTable.getSampleStart(HistoryTable.SAMPLE_COUNT - query.minuteCount()),
              "devices",
              devices.stream()
                  .map(device -> String.format(Locale.ROOT, "device-%07d", device))
                  .toList());
      long startNanos = System.nanoTime();
      QueryResult result = joinFuture(client.executeQuery(instanceName, sql, parameters));
      latencies.add((System.nanoTime() - startNanos) / 1e6);
      checkAnswer(
          query,
          result,
          fleetValues == null ? query.computeExpectedValues(metrics, devices) : fleetValues);
    }
    return latencies;
  }

  private static void checkAnswer(SqlQuery query, QueryResult result, double[] expectedValues)
      throws IOException {
    double[] values =
        result.rows().stream()
            .mapToDouble(row -> ((Number) row.get(row.size() - 1)).doubleValue())
            .sorted()
            .toArray();
    if (values.length != expectedValues.length
        || IntStream.range(0, values.length)
            .anyMatch(
                index ->
                    !DoubleMath.fuzzyEquals(values[index], expectedValues[index], TOLERANCE))) {
      throw new IOException(
          "query="
              + query.name()
              + " has a wrong answer, with rowCount="
              + values.length
              + " and expectedRowCount="
              + expectedValues.length);
    }
  }
}
