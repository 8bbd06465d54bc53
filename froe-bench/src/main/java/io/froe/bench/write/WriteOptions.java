package io.froe.bench.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.froe.bench.load.DeviceSampler;
import io.froe.bench.load.LoadRunner.Plan;
import io.froe.runtime.Setting;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The command-line options of one write load. */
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

  @Option(
      names = "--google-client",
      description = "Write with Google's Java client through one server; see docs/clients.md.")
  boolean usesGoogleClient;

  @Option(
      names = "--hdfs-sync",
      description = "Write no rows: sync 512 bytes at a time to this many HDFS files in turn.")
  int syncedFileCount;

  void checkValues() {
    checkArgument(
        batchSize > 0 && concurrency > 0 && threadCount > 0 && rate >= 0,
        "--batch-size, --concurrency and --threads must be positive, and --rate not negative");
    checkArgument(!getWarmUp().isNegative(), "--warm-up must not be negative, got %s", warmUp);
    checkArgument(getDuration().toNanos() > 0, "--duration must be positive, got %s", duration);
  }

  Duration getWarmUp() {
    return Setting.parseDuration(warmUp);
  }

  Duration getDuration() {
    return Setting.parseDuration(duration);
  }

  Plan createPlan() {
    if (syncedFileCount > 0) {
      return new Plan(1, 0, 1, 1, Long.MAX_VALUE);
    }
    return rate > 0
        ? Plan.createOpenLoop(batchSize, rate, threadCount)
        : new Plan(batchSize, 0, concurrency, threadCount, Long.MAX_VALUE);
  }

  String describeLoad() {
    if (syncedFileCount > 0) {
      return "HDFS syncs of " + syncedFileCount + " files, 1 in flight";
    }
    return (batchSize == 1 ? "single rows" : "batches of " + batchSize)
        + (isSingleRange ? " in one range" : "")
        + (skew == DeviceSampler.Skew.UNIFORM ? "" : ", " + Ascii.toLowerCase(skew.name()))
        + (rate > 0 ? ", " + rate + "/s offered" : ", " + concurrency + " in flight")
        + (usesGoogleClient ? ", Google's client" : "");
  }
}
