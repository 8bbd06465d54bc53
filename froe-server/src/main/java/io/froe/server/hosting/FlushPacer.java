package io.froe.server.hosting;

import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.List;

/**
 * Spreads the flushes of the ranges that are past the log's limit over the growth of the log.
 *
 * <p>Under an even load all ranges pass the limit at once. Flushes at full speed would fill the
 * disks' queues and delay every log sync, and slow ones would end in a stall at the throttle. So
 * each appended byte earns credit for just enough flushed bytes to finish in time, which leaves the
 * ranges staggered for all later rounds. {@code journal/decisions/write-throughput.md} has the
 * measurements.
 *
 * <p>Not thread-safe.
 */
final class FlushPacer {
  /** Above 1, so that the backlog returns to its limit. */
  private static final double MIN_FLUSH_RATIO = 1.2;

  /** A further thread starts when this many flushes are overdue for each active thread. */
  private static final int OVERDUE_FLUSHES_PER_THREAD = 3;

  /** A flush at this rate delays no sync noticeably. */
  private static final long MIN_BYTES_PER_SECOND = 8 << 20;

  private static final double RATE_WINDOW_SECONDS = 2;

  /**
   * A range that is past the limit.
   *
   * @param ageBytes the log bytes that were appended since its oldest unflushed edit
   */
  record OverdueRange(long ageBytes, long unflushedBytes) {}

  private final Environment environment;
  private final long deadlineAgeBytes;
  private final long maxGapNanos;
  private long lastAppendPosition;
  private long lastStartNanos;
  private double creditBytes;
  private long lastUpdateNanos;
  private double creditBytesPerSecond;
  private boolean isLate;
  private boolean isLogIdle;

  /**
   * Creates a pacer that flushes each range before its age reaches {@code deadlineAgeBytes}.
   *
   * @param maxGap the time after which a flush starts without credit, so a slow log is trimmed too
   */
  FlushPacer(Environment environment, long deadlineAgeBytes, Duration maxGap) {
    this.environment = environment;
    this.deadlineAgeBytes = deadlineAgeBytes;
    maxGapNanos = maxGap.toNanos();
    lastUpdateNanos = environment.getMonotonicNanos();
    lastStartNanos = environment.getMonotonicNanos();
  }

  /** Credits the log's growth since the last call. {@code ranges} is oldest first. */
  void updateCredit(long appendPosition, List<OverdueRange> ranges) {
    double ratio = MIN_FLUSH_RATIO;
    double overdueBytes = 0;
    isLate = !ranges.isEmpty() && ranges.get(0).ageBytes() >= deadlineAgeBytes;
    for (OverdueRange range : ranges) {
      overdueBytes += range.unflushedBytes();
      double ageBytes = Math.max(1, range.ageBytes());
      if (ageBytes < deadlineAgeBytes) {
        // The logarithm accounts for the growth of the ranges while they wait.
        ratio = Math.max(ratio, overdueBytes / (ageBytes * Math.log(deadlineAgeBytes / ageBytes)));
      }
    }
    double earnedBytes = ratio * (appendPosition - lastAppendPosition);
    long nowNanos = environment.getMonotonicNanos();
    creditBytesPerSecond =
        (creditBytesPerSecond * RATE_WINDOW_SECONDS + earnedBytes)
            / (RATE_WINDOW_SECONDS + (nowNanos - lastUpdateNanos) / 1e9);
    lastUpdateNanos = nowNanos;
    creditBytes = Math.min(overdueBytes, creditBytes + earnedBytes);
    isLogIdle = appendPosition == lastAppendPosition;
    lastAppendPosition = appendPosition;
  }

  /**
   * Returns the rate at which a flush keeps up with the credit even if its edits are
   * incompressible, or 0 for no limit.
   */
  long getBytesPerSecond() {
    return isLate ? 0 : Math.max(MIN_BYTES_PER_SECOND, (long) creditBytesPerSecond);
  }

  /** Returns whether nothing was appended between the last two updates. */
  boolean isLogIdle() {
    return isLogIdle;
  }

  /** Returns whether a flush may start beside {@code activeCount} others, and if so debits it. */
  boolean admitFlush(long unflushedBytes, int activeCount) {
    long nowNanos = environment.getMonotonicNanos();
    boolean hasCredit =
        creditBytes > (double) OVERDUE_FLUSHES_PER_THREAD * activeCount * unflushedBytes;
    boolean isForced = activeCount == 0 && (isLogIdle || nowNanos - lastStartNanos >= maxGapNanos);
    if (!hasCredit && !isLate && !isForced) {
      return false;
    }
    creditBytes = Math.max(creditBytes - unflushedBytes, -(double) unflushedBytes);
    lastStartNanos = nowNanos;
    return true;
  }
}
