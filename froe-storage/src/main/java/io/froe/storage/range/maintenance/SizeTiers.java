package io.froe.storage.range.maintenance;

import static io.froe.storage.range.maintenance.FileSummary.sumBytes;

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

  static Selection selectSmallestFiles(List<FileSummary> files, int count) {
    int bestIndex = 0;
    for (int index = 1; index + count <= files.size(); index++) {
      if (sumBytes(files.subList(index, index + count))
          < sumBytes(files.subList(bestIndex, bestIndex + count))) {
        bestIndex = index;
      }
    }
    return new Selection(bestIndex, bestIndex + count, Selection.Reason.SIZE_TIER);
  }
}
