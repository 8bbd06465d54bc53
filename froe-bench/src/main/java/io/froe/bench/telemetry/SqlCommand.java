package io.froe.bench.telemetry;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.load.OutputOptions;
import io.froe.bench.load.Progress;
import io.froe.client.FroeClient;
import io.froe.runtime.Setting;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench query} command. */
@Command(
    name = "query",
    description =
        "Measures SQL queries of the kinds in TSBS on a day of ten metrics, one query at a time, and checks every answer.",
    showDefaultValues = true,
    footer = {
      "",
      "Examples:",
      "  froe bench query",
      "  froe bench query --devices 1000 --schema day --skip-compaction"
    })
public final class SqlCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Option(names = "--devices", description = "Devices, each with 14,400 values.")
  private int deviceCount = 35_000;

  @Option(names = "--schema", split = ",", description = "What a row holds: day, sample or both.")
  private List<HistoryTable.Schema> schemas =
      new ArrayList<>(List.of(HistoryTable.Schema.DAY, HistoryTable.Schema.SAMPLE));

  @Option(names = "--queries", description = "A regular expression for the names of the queries.")
  private String namePattern = ".*";

  @Option(
      names = "--query-duration",
      description = "Duration of each query's measurement, and of its warm-up.")
  private String queryDuration = "5s";

  @Option(
      names = "--skip-compaction",
      description = "Query the memtables and files as the load has left them.")
  private boolean skipsCompaction;

  @Option(names = "--seed", description = "Seed of the samples (default: new for each run).")
  private long seed = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);

  @Override
  public Integer call() throws IOException {
    checkArgument(
        clusterOptions.isSystem(ClusterOptions.StoreSystem.FROE), "--system must be froe");
    checkArgument(
        deviceCount > 0 && deviceCount <= DeviceMetrics.MAX_DEVICE_COUNT,
        "--devices must be from 1 to %s",
        DeviceMetrics.MAX_DEVICE_COUNT);
    Duration duration = Setting.parseDuration(queryDuration);
    List<SqlQuery> queries =
        SqlQuery.ALL.stream().filter(query -> query.name().matches(namePattern)).toList();
    checkArgument(
        !queries.isEmpty(),
        "--queries matches none of %s",
        Lists.transform(SqlQuery.ALL, SqlQuery::name));
    Progress progress = output.createProgress();
    List<SqlBenchmark.Measurement> measurements = new ArrayList<>();
    try (BenchCluster cluster = clusterOptions.startProcesses(progress);
        FroeClient client =
            FroeClient.create(cluster.getEndpoints(), cluster.getLocalCluster().getSettings())) {
      for (HistoryTable.Schema schema : schemas) {
        SqlBenchmark benchmark =
            new SqlBenchmark(cluster, client, schema, new DeviceMetrics(seed), deviceCount);
        progress.printStep(
            "Loading %,d devices with schema=%s and seed=%d", deviceCount, schema, seed);
        benchmark.loadTable(!skipsCompaction);
        for (SqlQuery query : queries) {
          progress.printStep("Running %s", query.name());
          measurements.add(benchmark.measureQuery(query, duration));
        }
      }
    }
    output.printResult(measurements, SqlBenchmark.formatTable(measurements));
    return 0;
  }
}
