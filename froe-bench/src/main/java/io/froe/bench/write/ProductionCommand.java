package io.froe.bench.write;

import io.froe.bench.cluster.ClusterOptions;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.OutputOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench production} command. */
@Command(
    name = "production",
    description =
        "Gives each server the small requests that it gets in a cluster of 400, and then measures one write at a time.",
    showDefaultValues = true,
    footer = {
      "",
      "Example, with rows of ten values:",
      "  froe bench production --cells 10 --value-bytes 80"
    })
public final class ProductionCommand implements Callable<Integer> {
  // 1.5 million writes a second in batches of 1,000 rows, divided among 400 servers.
  private static final int WRITES_PER_SERVER_SECOND = 3750;
  private static final double ROWS_PER_SERVER_REQUEST = 2.5;

  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final DataOptions dataOptions = new DataOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Option(names = "--warm-up", description = "Duration of the batches before their measurement.")
  private String warmUp = "40s";

  @Option(names = "--duration", description = "Duration of each measurement.")
  private String duration = "10s";

  @Option(
      names = "--google-client",
      description = "Write with Google's Java client through one server.")
  private boolean usesGoogleClient;

  @Override
  public Integer call() throws IOException {
    int serverCount = clusterOptions.getServerCount();
    WriteOptions batches =
        createLoad((int) Math.round(ROWS_PER_SERVER_REQUEST * serverCount), warmUp);
    batches.rate = WRITES_PER_SERVER_SECOND * serverCount;
    WriteOptions singleWrites = createLoad(/* batchSize= */ 1, "4s");
    singleWrites.concurrency = 1;
    return WriteCommand.runLoads(
        clusterOptions, dataOptions, List.of(batches, singleWrites), output);
  }

  private WriteOptions createLoad(int batchSize, String loadWarmUp) {
    WriteOptions load = new WriteOptions();
    load.batchSize = batchSize;
    load.warmUp = loadWarmUp;
    load.duration = duration;
    load.usesGoogleClient = usesGoogleClient;
    return load;
  }
}
