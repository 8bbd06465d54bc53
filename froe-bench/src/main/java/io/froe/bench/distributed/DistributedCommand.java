package io.froe.bench.distributed;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.bench.load.DataOptions;
import io.froe.bench.load.Progress;
import io.froe.client.FroeClient;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code bench distributed} command. */
@Command(
    name = "distributed",
    description = {
      "Runs one of several load generators on one table of a running cluster.",
      "Start all with the same options, except --generator. Each prints its results as JSON lines."
    },
    showDefaultValues = true,
    sortOptions = false,
    footer = {
      "",
      "Example:",
      "  froe bench distributed --endpoints host-1:8086 --seed 7 --generators 16 --generator 0"
    })
public final class DistributedCommand implements Callable<Integer> {
  @Mixin private final DistributedOptions options = new DistributedOptions();
  @Mixin private final DataOptions dataOptions = new DataOptions();

  @SuppressWarnings("NullAway.Init")
  @Spec
  private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    options.checkValues();
    checkArgument(
        options.generatorCount == 1
            || spec.commandLine().getParseResult().hasMatchedOption("--seed"),
        "--generators=%s needs a --seed that all of them share",
        options.generatorCount);
    try (FroeClient client =
        FroeClient.create(options.endpoints, Settings.createFrom(options.settings))) {
      TableSlice slice =
          new TableSlice(options, client, dataOptions.createRowFormat(), dataOptions.deviceCount);
      return new LoadGenerator(
                  options,
                  slice,
                  new ResultTable(client, options.tableId),
                  System.out,
                  new Progress(System.err))
              .runSteps()
          ? 0
          : 1;
    }
  }
}
