package io.froe.bench.write;

import io.froe.bench.load.DeviceSampler;
import picocli.CommandLine.Option;

/** The command-line options of a write run. */
public final class WriteOptions {
  @Option(names = "--batch-size", description = "Rows in a batch; 1 sends single-row calls.")
  int batchSize = 1000;

  @Option(names = "--single-range", description = "Keep each batch within one range.")
  boolean isSingleRange;

  @Option(names = "--skew", description = "uniform; zipf (0.99); hot (1%% of devices send half).")
  DeviceSampler.Skew skew = DeviceSampler.Skew.UNIFORM;

  @Option(names = "--rate", description = "Writes per second, open loop; 0 is a closed loop.")
  int rate;

  @Option(names = "--concurrency", description = "Requests in flight in a closed loop.")
  int concurrency = 96;

  @Option(names = "--threads", description = "Threads that generate requests.")
  int threadCount = 4;

  @Option(names = "--warm-up", description = "Duration of the load before the measurement.")
  String warmUp = "15s";

  @Option(names = "--duration", description = "Duration of the measurement.")
  String duration = "60s";
}
