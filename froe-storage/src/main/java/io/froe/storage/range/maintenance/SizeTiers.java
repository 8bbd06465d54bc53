package io.froe.storage.range.maintenance;

import java.util.List;

/** Finds adjacent files whose merge is cheap for the number of files that it removes. */
final class SizeTiers {
  /** Files are of similar size if the largest is at most this many times the mean of the rest. */
  private static final int SIMILAR_SIZE_RATIO = 3;

  private SizeTiers() {}

  /** Returns the length of the longest run of the newest files that are of similar size. */
  static int countSimilarFiles(List<FileSummary> files) {
    int similarCount = 0;
    long totalBytes = 0;
    long maxBytes = 0;
    for (int count = 1; count <= files.size(); count++) {
      long bytes = files.get(files.size() - count).bytes();
      totalBytes += bytes;
      maxBytes = Math.max(maxBytes, bytes);
      if (maxBytes * (count - 1) <= SIMILAR_SIZE_RATIO * (totalBytes - maxBytes)) {
        similarCount = count;
      }
    }
    return similarCount;
  }

  /**
   * Returns the adjacent files from {@code minIndex} on whose merge multiplies the size of the
   * largest by the most, which keeps the number of rewrites of each byte low.
   */
  static Selection selectEvenFiles(List<FileSummary> files, int minIndex) {
    Selection best = new Selection(minIndex, files.size(), Selection.Reason.SIZE_TIER);
    double bestRatio = 0;
    for (int start = minIndex; start < files.size(); start++) {
      long totalBytes = files.get(start).bytes();
      long maxBytes = totalBytes;
      for (int last = start + 1; last < files.size(); last++) {
        totalBytes += files.get(last).bytes();
        maxBytes = Math.max(maxBytes, files.get(last).bytes());
        if (totalBytes > bestRatio * maxBytes) {
          bestRatio = (double) totalBytes / maxBytes;
          best = new Selection(start, last + 1, Selection.Reason.SIZE_TIER);
        }
      }
    }
    return best;
  }
}
