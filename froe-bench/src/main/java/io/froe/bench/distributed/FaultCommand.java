package io.froe.bench.distributed;

import io.froe.bench.load.OutputOptions;
import io.froe.client.FroeClient;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code bench fault} command. */
@Command(
    name = "fault",
    description = {
      "Injects one fault under the watch step of `bench distributed`, and reports the heal.",
      "It waits for the backlog, runs --command, combines the generators' results, and stops them."
    },
    showDefaultValues = true,
    sortOptions = false,
    footer = {
      "",
      "Example:",
      "  froe bench fault --endpoints host-1:8086 --generators 2 --server 5 --command 'kill -9 4711'"
    })
public final class FaultCommand implements Callable<Integer> {
  @Mixin private final FaultOptions options = new FaultOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    options.checkValues();
    try (FroeClient client =
        FroeClient.create(options.endpoints, Settings.createFrom(options.settings))) {
      FaultResult result = new FaultRun(options, client, output.createProgress()).measureFault();
      output.printResult(result, result.formatReport());
      return result.verification() == null || result.verification().isCorrect() ? 0 : 1;
    }
  }
}
