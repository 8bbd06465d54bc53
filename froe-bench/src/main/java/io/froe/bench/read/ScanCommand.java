package io.froe.bench.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.OutputOptions;
import io.froe.bench.load.Phase;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench scan} command. */
@Command(
    name = "scan",
    description = "Measures scans of one device's newest samples, and of the whole table.",
    showDefaultValues = true,
    footer = {"", "Example:", "  froe bench scan --samples 200 --full-scans 1,32"})
public final class ScanCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final DataOptions dataOptions = new DataOptions();
  @Mixin private final ReadOptions options = new ReadOptions(/* defaultSampleCount= */ 120);
  @Mixin private final OutputOptions output = new OutputOptions();

  @Option(names = "--limit", description = "Samples that a scan of one device reads.")
  int rowLimit = 100;

  @Option(
      names = "--full-scans",
      split = ",",
      description = "Concurrent scans of a full pass; one phase for each value.")
  List<Integer> fullScanCounts = List.of(32, 1);

  @Option(names = "--with-reads", description = "First measure single-row reads of the same table.")
  boolean measuresReads;

  public ScanCommand() {
    dataOptions.deviceCount = 100_000;
  }

  @Override
  public Integer call() throws IOException {
    checkArgument(
        rowLimit > 0 && fullScanCounts.stream().allMatch(count -> count > 0),
        "--limit and --full-scans must be positive");
    try (ReadBenchmark benchmark =
        new ReadBenchmark(clusterOptions, dataOptions, options, output.createProgress())) {
      benchmark.loadTable();
      benchmark.runWithEachClient(
          () -> {
            if (measuresReads) {
              benchmark.measureReads();
            }
            benchmark.measureDeviceScans(rowLimit);
            fullScanCounts.forEach(benchmark::measureFullScans);
          });
      Phase.Report report = benchmark.createReport();
      output.printResult(report, report.formatText());
      return report.isCorrect() ? 0 : 1;
    }
  }
}
