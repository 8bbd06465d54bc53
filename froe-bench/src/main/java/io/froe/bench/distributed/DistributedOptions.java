package io.froe.bench.distributed;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.bench.load.CellOptions;
import io.froe.bench.load.DeviceSampler;
import io.froe.runtime.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a load generator. Rates and counts are totals over all generators. */
final class DistributedOptions extends TableOptions {
  enum Step {
    STEADY,
    PEAK,
    CAPACITY,
    FLUSH,
    BACKLOG,
    WATCH
  }

  @Mixin final CellOptions cells = new CellOptions();

  @Option(names = "--ranges", description = "Number of ranges; a multiple of --generators.")
  int rangeCount = 80_000;

  @Option(names = "--generator", description = "Index of this one, from 0.")
  int generatorIndex;

  @Option(
      names = "--steps",
      split = ",",
      description = {
        "steady: writes at --rate; peak: a closed loop, which the slowest server limits;",
        "capacity: a closed loop for each server; backlog: loads the victims;",
        "flush: gives each range a file, and ends --duration after that;",
        "watch: writes at --rate, and measures each recovery until `bench fault` ends or --stop-file exists."
      })
  List<Step> steps = List.of(Step.STEADY, Step.PEAK);

  @Option(names = "--rate", description = "Writes per second.")
  int writeRate = 1_500_000;

  @Option(
      names = "--peak-percent",
      description = "Sets --rate to this share of the peak step's result.")
  int peakPercent;

  @Option(names = "--read-rate", description = "Reads per second in the watch step.")
  int readRate = 5_000;

  @Option(names = "--skew", description = "uniform; zipf (0.99); hot (1%% of devices send half).")
  DeviceSampler.Skew skew = DeviceSampler.Skew.HOT;

  @Option(names = "--batch-size", description = "Rows in a batch.")
  int batchSize = 1000;

  @Option(names = "--concurrency", description = "Batches in flight from each generator at peak.")
  int concurrency = 400;

  @Option(names = "--warm-up", description = "Duration of a load before its measurement.")
  String warmUp = "15s";

  @Option(names = "--duration", description = "Duration of a measurement.")
  String duration = "20s";

  @Option(names = "--victims", description = "Servers, from server-0, that get a backlog.")
  int victimCount = 20;

  @Option(names = "--backlog-writes", description = "Writes to each of those servers.")
  int backlogWriteCount = 42_000_000;

  @Option(names = "--stop-file", description = "Ends the watch step when it exists.")
  Path stopFile = Path.of("stop");

  boolean hasWatchStep() {
    return steps.contains(Step.WATCH);
  }

  Duration getWarmUp() {
    return Setting.parseDuration(warmUp);
  }

  Duration getDuration() {
    return Setting.parseDuration(duration);
  }

  void checkValues() {
    checkArgument(
        generatorIndex >= 0 && generatorIndex < generatorCount,
        "--generator=%s, expected at least 0 and less than --generators=%s",
        generatorIndex,
        generatorCount);
    checkArgument(
        rangeCount > 0 && rangeCount % generatorCount == 0,
        "--ranges=%s, expected a positive multiple of --generators=%s",
        rangeCount,
        generatorCount);
    checkArgument(
        writeRate > 0 && readRate > 0 && batchSize > 0 && concurrency > 0,
        "--rate, --read-rate, --batch-size and --concurrency must be positive");
    checkArgument(
        !getWarmUp().isNegative() && !getDuration().isZero(), "--duration must be positive");
  }
}
