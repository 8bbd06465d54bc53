package io.froe.storage.row;

/** A segment tree of numbers, initially 0. Each operation takes logarithmic time. */
final class MinimumTree {
  private final int leafCount;

  /** What was added to all numbers of a node. */
  private final long[] additions;

  /** The minimum of a node, without the additions of its ancestors. */
  private final long[] minimums;

  MinimumTree(int size) {
    leafCount = Integer.highestOneBit(2 * size - 1);
    additions = new long[2 * leafCount];
    minimums = new long[2 * leafCount];
  }

  /** Adds {@code delta} to the numbers at {@code [start, end)}. */
  void addToInterval(int start, int end, long delta) {
    addBelow(1, 0, leafCount, start, end, delta);
  }

  /** Returns the first index in {@code [start, end)} whose number is at most 0, or {@code end}. */
  int findFirstNonPositive(int start, int end) {
    return findBelow(1, 0, leafCount, start, end, 0);
  }

  private void addBelow(int node, int low, int high, int start, int end, long delta) {
    if (start <= low && high <= end) {
      additions[node] += delta;
      minimums[node] += delta;
    } else if (Math.max(start, low) < Math.min(end, high)) {
      int middle = (low + high) >>> 1;
      addBelow(2 * node, low, middle, start, end, delta);
      addBelow(2 * node + 1, middle, high, start, end, delta);
      minimums[node] = additions[node] + Math.min(minimums[2 * node], minimums[2 * node + 1]);
    }
  }

  private int findBelow(int node, int low, int high, int start, int end, long ancestorSum) {
    if (Math.max(start, low) >= Math.min(end, high) || minimums[node] + ancestorSum > 0) {
      return end;
    }
    if (node >= leafCount) {
      return low;
    }
    int middle = (low + high) >>> 1;
    long sum = ancestorSum + additions[node];
    int index = findBelow(2 * node, low, middle, start, end, sum);
    return index < end ? index : findBelow(2 * node + 1, middle, high, start, end, sum);
  }
}
