package io.froe.bench.write;

import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.OutputOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench write} command. */
@Command(
    name = "write",
    description = "Measures the rate, latency and CPU cost of writes.",
    showDefaultValues = true,
    footer = {
      "",
      "Examples:",
      "  froe bench write --rate 1000000 --skew zipf --duration 30s",
      "  froe bench write --batch-size 1 --then '--single-range --duration 15s'"
    })
public final class WriteCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final DataOptions dataOptions = new DataOptions();
  @Mixin private final WriteOptions options = new WriteOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Option(
      names = "--then",
      description =
          "A further load on the same cluster: in one argument, its options from --batch-size,"
              + " --single-range, --skew, --rate, --concurrency, --threads, --warm-up, --duration,"
              + " --google-client and --hdfs-sync. Repeatable.")
  private List<String> furtherLoads = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    List<WriteOptions> loads = new ArrayList<>(List.of(options));
    for (String arguments : furtherLoads) {
      loads.add(CommandLine.populateCommand(new WriteOptions(), arguments.strip().split("\\s+")));
    }
    return runLoads(clusterOptions, dataOptions, loads, output);
  }

  /** Prints the result, and returns the exit code. */
  static int runLoads(
      ClusterOptions clusterOptions,
      DataOptions dataOptions,
      List<WriteOptions> loads,
      OutputOptions output)
      throws IOException {
    WriteBenchmark.Result result =
        WriteBenchmark.run(clusterOptions, dataOptions, loads, output.createProgress());
    output.printResult(result, result.formatText());
    return result.verification().isCorrect() ? 0 : 1;
  }
}
