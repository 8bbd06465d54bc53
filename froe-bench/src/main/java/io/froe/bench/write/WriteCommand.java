package io.froe.bench.write;

import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.OutputOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code bench write} command. */
@Command(
    name = "write",
    description = "Measures the rate, latency and CPU cost of writes.",
    showDefaultValues = true,
    footer = {"", "Example:", "  froe bench write --rate 1000000 --skew zipf --duration 30s"})
public final class WriteCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final DataOptions dataOptions = new DataOptions();
  @Mixin private final WriteOptions options = new WriteOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    WriteBenchmark.Result result =
        WriteBenchmark.run(clusterOptions, dataOptions, options, output.createProgress());
    output.printResult(result, result.formatText());
    return result.verification().isCorrect() ? 0 : 1;
  }
}
