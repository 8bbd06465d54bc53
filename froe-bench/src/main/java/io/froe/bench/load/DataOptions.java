package io.froe.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** The command-line options that describe the table's rows. */
public final class DataOptions {
  @Option(names = "--devices", description = "Number of devices.")
  public int deviceCount = 3_000_000;

  @Option(names = "--value-bytes", description = "Size of a value.")
  public int valueBytes = 100;

  @Option(
      names = "--max-value-bytes",
      description =
          "If larger, sizes vary up to this one: a tenth are over 100 times --value-bytes.")
  public int maxValueBytes;

  @Option(names = "--random-percent", description = "Share of a value that is incompressible.")
  public int randomPercent = 50;

  @Option(
      names = "--seed",
      description = "Seed of the keys and values (default: new for each run).")
  public long seed = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);

  public RowFormat createRowFormat() {
    checkArgument(deviceCount > 0, "--devices must be positive, got %s", deviceCount);
    checkArgument(valueBytes > 0, "--value-bytes must be positive, got %s", valueBytes);
    checkArgument(
        randomPercent >= 0 && randomPercent <= 100,
        "--random-percent must be from 0 to 100, got %s",
        randomPercent);
    return new RowFormat(
        seed, valueBytes, (int) ((long) valueBytes * randomPercent / 100), maxValueBytes);
  }
}
