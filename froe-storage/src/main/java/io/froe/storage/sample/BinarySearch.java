package io.froe.storage.sample;

import java.util.function.IntPredicate;

/** Searches by index, in data that is no list of objects. */
final class BinarySearch {
  private BinarySearch() {}

  /** Returns the first index below {@code count} from which all match, or {@code count}. */
  static int findFirstMatch(int count, IntPredicate isMatch) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isMatch.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
