package io.froe.storage.range.maintenance;

import com.google.common.math.LongMath;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the files of a range whose cells expire, so that each covers one window of flush times and
 * is not rewritten before it expires. Flush times ascend with the files, whatever timestamps late
 * samples or wrong device clocks bring.
 *
 * <p>If a lifetime has N flushes, merges of {@code sqrt(2N)} files keep the fewest files with one
 * rewrite of each byte, which is that many on average. A busy range therefore has narrower windows.
 * Where that is over about twice {@code maxFileCount}, each byte is rewritten a second time.
 *
 * @param lifetimeMicros the time for which a typical byte is stored
 * @param widthMicros of the widest window
 */
record TimeWindows(long lifetimeMicros, long widthMicros, int maxFileCount) {
  private static final int MEDIAN_QUANTILE_INDEX =
      FileStatisticsCollector.EXPIRY_QUANTILE_COUNT / 2 - 1;
  private static final long UNLIMITED = Long.MAX_VALUE;

  /** Fewer files of a closed window are not worth a rewrite. */
  private static final int MIN_MERGE_FILE_COUNT = 3;

  /** The most windows in a lifetime, as a multiple of {@code maxFileCount}. */
  private static final double MAX_WINDOW_RATIO = 1.25;

  /** Returns null unless most bytes of {@code files} expire. */
  static @Nullable TimeWindows deriveWindows(
      List<FileSummary> files, int windowCount, int maxFileCount) {
    long remainingBytes = FileSummary.sumBytes(files) / 2;
    for (FileSummary file :
        files.stream().sorted(Comparator.comparingLong(TimeWindows::getLifetimeMicros)).toList()) {
      remainingBytes -= file.bytes();
      if (remainingBytes < 0) {
        long lifetimeMicros = getLifetimeMicros(file);
        return windowCount == 0 || lifetimeMicros <= 0 || lifetimeMicros == UNLIMITED
            ? null
            : new TimeWindows(lifetimeMicros, lifetimeMicros / windowCount, maxFileCount);
      }
    }
    return null;
  }

  private static long getLifetimeMicros(FileSummary file) {
    return file.getStatistics().getExpiryMicrosCount() <= MEDIAN_QUANTILE_INDEX
        ? UNLIMITED
        : LongMath.saturatedSubtract(
            file.getStatistics().getExpiryMicros(MEDIAN_QUANTILE_INDEX),
            LongMath.mean(file.getFirstFlushMicros(), file.getLastFlushMicros()));
  }

  /** Returns the oldest closed window that is not merged yet, or a size tier of the open one. */
  @Nullable Selection selectFiles(List<FileSummary> files) {
    for (int start = 0; start < files.size(); start++) {
      int end = start;
      while (end < files.size()
          && !isComplete(files.get(end))
          && getSpanMicros(files.get(start), files.get(end)) < widthMicros) {
        end++;
      }
      if (end == files.size()) {
        int count = SizeTiers.countSimilarFiles(files.subList(start, end));
        return count > 1 && isMergeDue(files.subList(end - count, end))
            ? new Selection(end - count, end, Selection.Reason.TIME_WINDOW)
            : null;
      }
      if (end - start >= MIN_MERGE_FILE_COUNT) {
        return new Selection(start, end, Selection.Reason.TIME_WINDOW);
      }
    }
    return null;
  }

  private boolean isMergeDue(List<FileSummary> similarFiles) {
    int count = similarFiles.size();
    double filesPerLifetime =
        (count - 1.0)
            * lifetimeMicros
            / Math.max(1, getSpanMicros(similarFiles.get(0), similarFiles.get(count - 1)));
    double mergeFileCount = Math.sqrt(2 * filesPerLifetime);
    boolean completesWindow =
        filesPerLifetime / (mergeFileCount - 1) < MAX_WINDOW_RATIO * maxFileCount;
    return count >= maxFileCount && (count >= mergeFileCount || !completesWindow);
  }

  private boolean isComplete(FileSummary file) {
    return getSpanMicros(file, file)
        > Math.min(widthMicros / 2.0, lifetimeMicros / (MAX_WINDOW_RATIO * maxFileCount));
  }

  private static long getSpanMicros(FileSummary oldest, FileSummary newest) {
    return newest.getLastFlushMicros() - oldest.getFirstFlushMicros();
  }
}
