package io.froe.bench.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.bench.load.DeviceSampler;
import io.froe.bench.load.LoadRunner.Plan;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The command-line options that the read and scan benchmarks share. */
final class ReadOptions {
  @Option(names = "--samples", description = "Rows of each device.")
  int sampleCount;

  @Option(names = "--flushes", description = "Flushes during the load; 0 leaves all in memory.")
  int flushCount = 3;

  @Option(names = "--unflushed-percent", description = "Share of the rows after the last flush.")
  int unflushedPercent = 10;

  @Option(
      names = "--cache-ratio",
      description =
          "Size of the keys and values over that of the block caches; 0 keeps the default caches.")
  double cacheRatio;

  @Option(
      names = "--skew",
      split = ",",
      description = "uniform, zipf (0.99) or hot; one phase for each.")
  List<DeviceSampler.Skew> skews = List.of(DeviceSampler.Skew.UNIFORM, DeviceSampler.Skew.ZIPF);

  @Option(names = "--rate", description = "Requests per second, open loop; 0 is a closed loop.")
  int rate;

  @Option(names = "--concurrency", description = "Requests in flight in a closed loop.")
  int concurrency = 384;

  @Option(names = "--threads", description = "Threads that generate requests.")
  int threadCount = 4;

  @Option(
      names = "--warm-up",
      description =
          "Duration of the first phase's load before its measurement; later phases get a third.")
  Duration warmUp = Duration.ofSeconds(15);

  @Option(names = "--duration", description = "Duration of each measurement.")
  Duration duration = Duration.ofSeconds(15);

  @Option(
      names = "--google-client",
      description =
          "Repeat the phases with Google's Java client through one server; see docs/clients.md.")
  boolean repeatsWithGoogleClient;

  ReadOptions(int defaultSampleCount) {
    sampleCount = defaultSampleCount;
  }

  void checkValues() {
    checkArgument(
        sampleCount > 0 && concurrency > 0 && threadCount > 0,
        "--samples, --concurrency and --threads must be positive");
    checkArgument(
        flushCount >= 0 && cacheRatio >= 0 && rate >= 0,
        "--flushes, --cache-ratio and --rate must not be negative");
    checkArgument(
        unflushedPercent >= 0 && unflushedPercent <= 100,
        "--unflushed-percent must be from 0 to 100, got %s",
        unflushedPercent);
  }

  Plan createPlan() {
    return rate > 0
        ? Plan.createOpenLoop(1, rate, threadCount)
        : new Plan(1, 0, concurrency, threadCount, Long.MAX_VALUE);
  }
}
