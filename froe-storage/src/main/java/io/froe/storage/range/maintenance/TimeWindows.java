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
 * @param widthMicros a fixed part of the time for which a typical byte is stored
 */
record TimeWindows(long widthMicros) {
  private static final int MEDIAN_QUANTILE_INDEX =
      FileStatisticsCollector.EXPIRY_QUANTILE_COUNT / 2 - 1;
  private static final long UNLIMITED = Long.MAX_VALUE;

  /** Fewer files of a closed window are not worth a rewrite. */
  private static final int MIN_MERGE_FILE_COUNT = 3;

  /**
   * A size tier within a window is worth a rewrite if the window holds this many of its outputs.
   */
  private static final int MIN_TIER_OUTPUT_COUNT = 5;

  /** Returns null unless most bytes of {@code files} expire. */
  static @Nullable TimeWindows deriveWindows(List<FileSummary> files, int windowCount) {
    long remainingBytes = FileSummary.sumBytes(files) / 2;
    for (FileSummary file :
        files.stream().sorted(Comparator.comparingLong(TimeWindows::getLifetimeMicros)).toList()) {
      remainingBytes -= file.bytes();
      if (remainingBytes < 0) {
        long lifetimeMicros = getLifetimeMicros(file);
        return windowCount == 0 || lifetimeMicros <= 0 || lifetimeMicros == UNLIMITED
            ? null
            : new TimeWindows(lifetimeMicros / windowCount);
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
  @Nullable Selection selectFiles(List<FileSummary> files, int minFileCount, int maxFileCount) {
    for (int start = 0; start < files.size(); start++) {
      int end = start;
      while (end < files.size()
          && !isComplete(files.get(end))
          && getSpanMicros(files.get(start), files.get(end)) < widthMicros) {
        end++;
      }
      if (end == files.size()) {
        int count = SizeTiers.countSimilarFiles(files.subList(start, end));
        boolean isNarrow =
            getSpanMicros(files.get(end - count), files.get(end - 1))
                < widthMicros / MIN_TIER_OUTPUT_COUNT;
        return count >= (isNarrow ? minFileCount : maxFileCount)
            ? new Selection(end - count, end, Selection.Reason.TIME_WINDOW)
            : null;
      }
      if (end - start >= MIN_MERGE_FILE_COUNT) {
        return new Selection(start, end, Selection.Reason.TIME_WINDOW);
      }
    }
    return null;
  }

  private boolean isComplete(FileSummary file) {
    return getSpanMicros(file, file) > widthMicros / 2;
  }

  private static long getSpanMicros(FileSummary oldest, FileSummary newest) {
    return newest.getLastFlushMicros() - oldest.getFirstFlushMicros();
  }
}
