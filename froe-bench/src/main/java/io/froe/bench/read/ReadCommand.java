package io.froe.bench.read;

import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.OutputOptions;
import io.froe.bench.load.Phase;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench read} command. */
@Command(
    name = "read",
    description = "Measures the rate, latency and CPU cost of single-row reads.",
    showDefaultValues = true,
    footer = {"", "Example:", "  froe bench read --cache-ratio 10 --skew uniform"})
public final class ReadCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final DataOptions dataOptions = new DataOptions();
  @Mixin private final ReadOptions options = new ReadOptions(/* defaultSampleCount= */ 4);
  @Mixin private final OutputOptions output = new OutputOptions();

  @Option(
      names = "--large-row-mb",
      description = "Repeat the phases while another process reads a row of this many megabytes.")
  int largeRowMegabytes;

  @Option(
      names = "--slow-scans",
      description = "Repeat the phases while another process slowly reads this many table scans.")
  int slowScanCount;

  @Override
  public Integer call() throws IOException {

    try (ReadBenchmark benchmark =
        new ReadBenchmark(clusterOptions, dataOptions, options, output.createProgress())) {
      benchmark.loadTable();
      benchmark.runWithEachClient(benchmark::measureReads);
      if (slowScanCount > 0) {
        benchmark.measureReadsBesideSlowScans(slowScanCount);
      }
      if (largeRowMegabytes > 0) {
        benchmark.measureReadsBesideLargeRow(largeRowMegabytes);
      }
      Phase.Report report = benchmark.createReport();
      output.printResult(report, report.formatText());
      return report.isCorrect() ? 0 : 1;
    }
  }
}
