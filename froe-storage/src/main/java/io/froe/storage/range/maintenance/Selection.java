package io.froe.storage.range.maintenance;

import static io.froe.storage.range.maintenance.RangeFlusher.SEQUENCE_ORDER;

import io.froe.protocol.SequenceNumber;
import java.util.List;

/** The files of a range at {@code [startIndex, endIndex)}, and why they are compacted. */
record Selection(int startIndex, int endIndex, Reason reason) {
  enum Reason {
    /** Reduces the number of files of a range without time windows. */
    SIZE_TIER,
    /** Merges files of one time window. */
    TIME_WINDOW,
    /** Frees the space of expired, deleted or overwritten cells. */
    GARBAGE,
    /** Drops files whose cells have all expired, without reading the cells. */
    EXPIRED_FILES,
    /** Converts files to the current format. */
    OLD_FORMAT
  }

  <T> List<T> getInputs(List<T> files) {
    return files.subList(startIndex, endIndex);
  }

  /**
   * Returns the smallest contiguous selection that includes this one. Files overlap in sequence
   * after a spilled replay or a merge of ranges, and may do so if release 0.1.0 wrote them.
   */
  Selection extendToBoundaries(List<FileSummary> files) {
    int start = startIndex;
    while (!isBoundary(files, start)) {
      start--;
    }
    int end = endIndex;
    while (!isBoundary(files, end)) {
      end++;
    }
    return new Selection(start, end, reason);
  }

  /** Returns whether all entries of the files before {@code index} precede those of the others. */
  static boolean isBoundary(List<FileSummary> files, int index) {
    if (index == 0) {
      return true;
    }
    SequenceNumber last = getLastSequence(files.subList(0, index));
    return files.subList(index, files.size()).stream()
        .allMatch(
            file -> SEQUENCE_ORDER.compare(last, file.getStatistics().getFirstSequence()) < 0);
  }

  static SequenceNumber getLastSequence(List<FileSummary> files) {
    return files.stream()
        .map(file -> file.descriptor().getLastSequence())
        .max(SEQUENCE_ORDER)
        .orElseThrow();
  }
}
