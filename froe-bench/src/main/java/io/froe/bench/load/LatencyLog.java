package io.froe.bench.load;

import java.util.Arrays;
import org.HdrHistogram.Histogram;

/** Records each request of a load, so that any interval can be summarized later. Thread-safe. */
public final class LatencyLog {
  private static final int FIELD_COUNT = 4;
  private static final double NANOS_PER_MILLI = 1e6;

  private long[] fields = new long[FIELD_COUNT * 1024];
  private int fieldCount;

  /**
   * The requests that ended in an interval.
   *
   * @param longestGapMillis the longest part of the interval without a successful request
   */
  public record Summary(
      long rowsPerSecond,
      long rows,
      long failedRows,
      double p50Millis,
      double p99Millis,
      double maxMillis,
      double longestGapMillis) {}

  /** Records a request that ends now, and was due at {@code startNanos}. */
  public synchronized void recordRequest(long startNanos, int rowCount, int failedRowCount) {
    if (fieldCount == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fieldCount);
    }
    fields[fieldCount++] = startNanos;
    fields[fieldCount++] = System.nanoTime();
    fields[fieldCount++] = rowCount;
    fields[fieldCount++] = failedRowCount;
  }

  /** Summarizes the requests that ended in {@code [fromNanos, toNanos)}. */
  public Summary summarizeInterval(long fromNanos, long toNanos) {
    return summarizeInterval(fromNanos, toNanos, false);
  }

  /** Summarizes the requests that started and ended in {@code [fromNanos, toNanos)}. */
  public Summary summarizeContainedRequests(long fromNanos, long toNanos) {
    return summarizeInterval(fromNanos, toNanos, true);
  }

  private synchronized Summary summarizeInterval(
      long fromNanos, long toNanos, boolean skipsEarlierStarts) {
    Histogram latencies = new Histogram(3);
    long rowCount = 0;
    long failedRowCount = 0;
    long longestGap = 0;
    long lastSuccess = fromNanos;
    for (int offset = 0; offset < fieldCount; offset += FIELD_COUNT) {
      long start = fields[offset];
      long end = fields[offset + 1];
      if (end < fromNanos || end >= toNanos || (skipsEarlierStarts && start < fromNanos)) {
        continue;
      }
      latencies.recordValue(Math.max(0, end - start));
      rowCount += fields[offset + 2];
      failedRowCount += fields[offset + 3];
      if (fields[offset + 3] == 0) {
        longestGap = Math.max(longestGap, end - lastSuccess);
        lastSuccess = end;
      }
    }
    return new Summary(
        Math.round(rowCount * 1e9 / Math.max(1, toNanos - fromNanos)),
        rowCount,
        failedRowCount,
        convertToMillis(latencies.getValueAtPercentile(50)),
        convertToMillis(latencies.getValueAtPercentile(99)),
        convertToMillis(latencies.getMaxValue()),
        convertToMillis(Math.max(longestGap, toNanos - lastSuccess)));
  }

  /** Rounds to hundredths. */
  public static double convertToMillis(long nanos) {
    return Math.round(100 * nanos / NANOS_PER_MILLI) / 100.0;
  }
}
