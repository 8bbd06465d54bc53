package io.froe.storage.range.maintenance;

import io.froe.protocol.FileStatistics;
import io.froe.storage.range.maintenance.Selection.Reason;
import io.froe.storage.row.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Frees the space of expired cells without a rewrite of all {@code files}. */
record ExpirySelector(List<FileSummary> files, TableSchema schema, long nowMicros) {
  /** A rewrite that the range's total of garbage causes frees at least this part of it. */
  private static final double MIN_FREED_FRACTION = 0.75;

  /**
   * Returns files that can be dropped unread. An expired cell masks only cells of the same or a
   * lower timestamp. No older file may keep such a cell: it has expired too, but would be visible
   * again to an owner whose clock is behind.
   */
  @Nullable Selection selectExpiredFiles() {
    long olderMinTimestamp = Long.MAX_VALUE;
    for (int start = 0; start < files.size() && files.get(start).hasKnownBounds(); start++) {
      int end = start;
      while (end < files.size()
          && files.get(end).getStatistics().getMaxTimestampMicros() < olderMinTimestamp
          && files.get(end).isExpired(schema, nowMicros)) {
        end++;
      }
      while (end > start && !Selection.isBoundary(files, end)) {
        end--;
      }
      if (end > start
          && files.subList(start, end).stream()
              .anyMatch(file -> file.getStatistics().getCellCount() > 0)
          && Selection.isBoundary(files, start)) {
        return new Selection(start, end, Reason.EXPIRED_FILES);
      }
      FileStatistics statistics = files.get(start).getStatistics();
      if (statistics.getCellCount() > 0) {
        olderMinTimestamp = Math.min(olderMinTimestamp, statistics.getMinTimestampMicros());
      }
    }
    return null;
  }

  /**
   * Returns the oldest files, if most of their bytes are expired and waiting for another window
   * would not free the rest: tombstones, other families, or samples with future timestamps.
   */
  @Nullable Selection selectMostlyExpiredFiles(TimeWindows windows) {
    long laterMicros = nowMicros + windows.widthMicros();
    long totalBytes = 0;
    double expiredBytes = 0;
    boolean isDroppedLater = true;
    for (int index = 0; index < files.size(); index++) {
      FileSummary file = files.get(index);
      double expiredFraction = file.getExpiredFraction(nowMicros);
      totalBytes += file.bytes();
      expiredBytes += file.bytes() * expiredFraction;
      isDroppedLater =
          isDroppedLater
              && (file.getStatistics().getCellCount() == 0 || file.isExpired(schema, laterMicros));
      if (!isDroppedLater
          && 2 * expiredBytes > totalBytes
          && expiredFraction > 0
          && expiredFraction == file.getExpiredFraction(laterMicros)) {
        return new Selection(0, index + 1, Reason.GARBAGE);
      }
    }
    return null;
  }

  /** Returns the fewest oldest files that hold most of the expired bytes. */
  Selection selectOldestFiles() {
    double remainingBytes = MIN_FREED_FRACTION * FileSummary.sumExpiredBytes(files, nowMicros);
    int count = 0;
    do {
      FileSummary file = files.get(count++);
      remainingBytes -= file.bytes() * file.getExpiredFraction(nowMicros);
    } while (remainingBytes > 0);
    return new Selection(0, count, Reason.GARBAGE);
  }
}
