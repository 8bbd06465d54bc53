package io.froe.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Measures {@link Environment#measureProcessorLoad} on Linux. The JDK's load counts stolen time as
 * idle, and includes processors outside the affinity mask. Thread-safe.
 */
final class ProcessorMeter {
  private static final String MASK_PREFIX = "Cpus_allowed:";

  // The columns of a processor's line in /proc/stat. Later ones repeat time of the first.
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int STEAL_COLUMN = 8;

  private final Path procDirectory;
  private long lastTotalTicks;
  private long lastIdleTicks;
  private long lastStolenTicks;

  ProcessorMeter(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  synchronized ProcessorLoad measureLoad() {
    long totalTicks = 0;
    long idleTicks = 0;
    long stolenTicks = 0;
    try {
      BigInteger mask = readAffinityMask();
      for (String line : Files.readAllLines(procDirectory.resolve("stat"), ISO_8859_1)) {
        if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
          continue;
        }
        List<String> columns = Splitter.on(' ').splitToList(line.substring("cpu".length()));
        if (mask.testBit(Integer.parseInt(columns.get(0)))) {
          for (int column = 1; column <= STEAL_COLUMN && column < columns.size(); column++) {
            long ticks = Long.parseLong(columns.get(column));
            totalTicks += ticks;
            idleTicks += column == IDLE_COLUMN || column == IO_WAIT_COLUMN ? ticks : 0;
            stolenTicks += column == STEAL_COLUMN ? ticks : 0;
          }
        }
      }
    } catch (IOException | NumberFormatException e) {
      return ProcessorLoad.UNKNOWN; // Another operating system.
    }
    long elapsedTicks = totalTicks - lastTotalTicks;
    ProcessorLoad load =
        new ProcessorLoad(
            computeShare(elapsedTicks - (idleTicks - lastIdleTicks), elapsedTicks),
            computeShare(stolenTicks - lastStolenTicks, elapsedTicks));
    lastTotalTicks = totalTicks;
    lastIdleTicks = idleTicks;
    lastStolenTicks = stolenTicks;
    return load;
  }

  /** The counters go back when the affinity mask changes. */
  private static double computeShare(long ticks, long totalTicks) {
    return totalTicks <= 0 ? 0 : Math.max(0, Math.min(1, (double) ticks / totalTicks));
  }

  private BigInteger readAffinityMask() throws IOException {
    return Files.readAllLines(procDirectory.resolve("self/status"), ISO_8859_1).stream()
        .filter(line -> line.startsWith(MASK_PREFIX))
        .map(line -> line.substring(MASK_PREFIX.length()).strip().replace(",", ""))
        .map(digits -> new BigInteger(digits, 16))
        .findFirst()
        .orElse(BigInteger.ZERO);
  }
}
