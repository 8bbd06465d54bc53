package io.froe.bench.recovery;

import com.google.common.primitives.Ints;
import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.DeviceSampler;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.LoadRunner.Plan;
import io.froe.bench.load.WriteLedger;
import java.util.Arrays;
import java.util.List;

/**
 * The skewed, open-loop traffic of one group of ranges: those of the failing servers, or the
 * others.
 */
record ForegroundLoad(LoadRunner writes, LoadRunner reads, LoadRunner scans) {
  private static final int BATCHES_PER_SECOND = 100;
  private static final int READS_PER_BATCH = 16;
  private static final int SCANS_PER_SECOND = 50;
  private static final int SCAN_ROW_LIMIT = 100;
  private static final int SCAN_BYTE_LIMIT = 100_000;

  /**
   * Starts the part {@code share} of the total load; a {@code maxWaitingCount} of 0 is no limit.
   */
  static ForegroundLoad start(
      RecoveryOptions options,
      TableDriver driver,
      WriteLedger ledger,
      Backlog backlog,
      DeviceSampler devices,
      double share,
      int maxWaitingCount) {
    int scanRowLimit =
        Ints.constrainToRange(SCAN_BYTE_LIMIT / backlog.getValueBytes(), 1, SCAN_ROW_LIMIT);
    double writeRate = options.writeRate * share;
    int batchSize = (int) Math.max(1, Math.round(writeRate / BATCHES_PER_SECOND));
    return new ForegroundLoad(
        LoadRunner.start(
            createPlan(batchSize, writeRate, maxWaitingCount),
            index -> ledger.writeRows(devices.drawDevices(batchSize))),
        LoadRunner.start(
            createPlan(1, options.readRate * share, READS_PER_BATCH * maxWaitingCount),
            index -> ledger.readRow(backlog.drawKey(devices.drawDevice()))),
        LoadRunner.start(
            createPlan(1, options.readRate == 0 ? 0 : SCANS_PER_SECOND, maxWaitingCount),
            index -> {
              byte[] prefix = Arrays.copyOf(backlog.drawKey(devices.drawDevice()), Long.BYTES);
              return driver
                  .scanRows(prefix, new byte[0], scanRowLimit, ledger::checkRow)
                  .thenApply(result -> 1);
            }));
  }

  void stop() {
    List.of(writes, reads, scans).forEach(LoadRunner::stop);
  }

  private static Plan createPlan(int rowsPerRequest, double rowsPerSecond, int maxWaitingCount) {
    int threadCount = rowsPerSecond == 0 ? 0 : 1;
    return maxWaitingCount > 0
        ? new Plan(rowsPerRequest, rowsPerSecond, maxWaitingCount, threadCount, Long.MAX_VALUE)
        : Plan.createOpenLoop(rowsPerRequest, rowsPerSecond, threadCount);
  }
}
