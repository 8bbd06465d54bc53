package io.froe.bench.recovery;

import com.google.gson.JsonParseException;
import io.froe.bench.load.OutputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code bench chart} command. */
@Command(
    name = "chart",
    description = "Prints an SVG chart of throughput and latency through recorded recoveries.",
    footer = {
      "",
      "Example:",
      "  froe bench recovery --json > froe.json",
      "  froe bench recovery --json --system hbase > hbase.json",
      "  froe bench chart froe.json hbase.json > recovery.svg"
    })
public final class ChartCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..4",
      paramLabel = "FILE",
      description = "The output of bench recovery --json.")
  private List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    List<RecoveryChart.Run> runs = new ArrayList<>();
    for (Path file : files) {
      runs.add(readRun(file));
    }
    System.out.print(RecoveryChart.drawChart(runs));
    return 0;
  }

  private static RecoveryChart.Run readRun(Path file) throws IOException {
    String problem = "it has no samples";
    try {
      RecoveryChart.Run run =
          OutputOptions.createGson().fromJson(Files.readString(file), RecoveryChart.Run.class);
      if (run != null
          && run.system() != null
          && run.samples() != null
          && !run.samples().isEmpty()) {
        return run;
      }
    } catch (JsonParseException e) {
      problem = String.valueOf(e.getMessage());
    }
    throw new IllegalArgumentException(
        "file=" + file + " is not the output of bench recovery --json: " + problem);
  }
}
