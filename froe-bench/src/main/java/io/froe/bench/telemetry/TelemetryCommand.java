package io.froe.bench.telemetry;

import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.load.OutputOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code bench telemetry} command. */
@Command(
    name = "telemetry",
    description =
        "Measures samples of ten metrics: their space, sustained ingest with compactions and expiry, and dashboard queries beside it.",
    showDefaultValues = true,
    footer = {
      "",
      "Examples:",
      "  froe bench telemetry",
      "  froe bench telemetry --system hbase --max-age 1m --duration 2m"
    })
public final class TelemetryCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final TelemetryOptions options = new TelemetryOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    TelemetryResult result =
        TelemetryBenchmark.runBenchmark(clusterOptions, options, output.createProgress());
    output.printResult(result, result.formatText());
    return result.report().isCorrect() ? 0 : 1;
  }
}
