package io.froe.bench.balance;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.OutputOptions;
import io.froe.bench.load.Progress;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench balance} command. */
@Command(
    name = "balance",
    description = "Measures how Froe splits and moves ranges under write load.",
    showDefaultValues = true,
    footer = {"", "Example:", "  froe bench balance --rate 300000"})
public final class BalanceCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final DataOptions dataOptions = new DataOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Option(names = "--rate", description = "Writes per second in the phases with a fixed rate.")
  private int rate = 300_000;

  @Override
  public Integer call() throws IOException {
    checkArgument(rate > 0, "--rate must be positive, got %s", rate);
    checkArgument(
        clusterOptions.isSystem(ClusterOptions.StoreSystem.FROE), "--system must be froe");
    Progress progress = output.createProgress();
    BalanceResult result;
    try (BenchCluster cluster = clusterOptions.startCluster(progress)) {
      result = new BalanceBenchmark(cluster, dataOptions, rate, progress).runPhases();
    }
    output.printResult(result, result.formatText());
    return result.isCorrect() ? 0 : 1;
  }
}
