package io.froe.storage.memtable;

import io.froe.storage.cell.Entry;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Operations on a leaf: a {@code long[]} with a header slot, sorted entry addresses, and a tail of
 * addresses in insertion order.
 *
 * <p>A slot is written once, and then published by a release store of the header, so readers need
 * no lock. An insert compares nothing: the tail is sorted when it is full, into a new leaf.
 */
final class Leaves {
  /** The index of the first address. */
  static final int FIRST_SLOT = 1;

  static final int TAIL_CAPACITY = 16;

  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

  private Leaves() {}

  /** Creates a leaf of the sorted {@code addresses[from, to)}, with an empty tail. */
  static long[] create(long[] addresses, int from, int to, int tailCapacity) {
    long[] leaf = new long[FIRST_SLOT + to - from + tailCapacity];
    System.arraycopy(addresses, from, leaf, FIRST_SLOT, to - from);
    leaf[0] = leaf.length - (long) tailCapacity;
    return leaf;
  }

  /** Returns the index after the last published address. */
  static int getEnd(long[] leaf) {
    return (int) (long) SLOTS.getAcquire(leaf, 0);
  }

  /** Returns the index after the sorted addresses of a leaf in the tree. */
  static int getSortedEnd(long[] leaf) {
    return leaf.length - TAIL_CAPACITY;
  }

  /** Returns false if the leaf is full. A full leaf never changes again. */
  static boolean tryAppend(long[] leaf, long address) {
    int end = (int) leaf[0];
    if (end == leaf.length) {
      return false;
    }
    leaf[end] = address;
    SLOTS.setRelease(leaf, 0, end + 1L);
    return true;
  }

  /** Returns false if no published address of {@code leaf} has the row's fingerprint. */
  static boolean mayContainRow(long[] leaf, int fingerprint) {
    for (int i = getEnd(leaf) - 1; i >= FIRST_SLOT; i--) {
      if (Arena.hasFingerprint(leaf[i], fingerprint)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first index in the sorted {@code [from, to)} whose entry is not below target. */
  static int findLowerBound(Arena arena, long[] addresses, int from, int to, Entry target) {
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (arena.compare(addresses[middle], target) < 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  private static boolean hasFewRowsInTail(long[] leaf) {
    int rowCount = 1;
    for (int i = getSortedEnd(leaf) + 1; i < leaf.length; i++) {
      rowCount += Arena.mayHaveSameRow(leaf[i - 1], leaf[i]) ? 0 : 1;
    }
    return rowCount <= TAIL_CAPACITY / 4;
  }

  /** Sorts by binary insertion. A cell often belongs directly after the previous one of its row. */
  private static void sortByInsertion(Arena arena, long[] addresses) {
    Entry entry = new Entry();
    int index = 0;
    for (int count = 1; count < addresses.length; count++) {
      long address = addresses[count];
      arena.wrapEntry(address, entry);
      if (!Arena.mayHaveSameRow(addresses[index], address)) {
        index = findLowerBound(arena, addresses, 0, count, entry);
      } else if (arena.compare(addresses[index], address) > 0) {
        index = findLowerBound(arena, addresses, 0, index, entry);
      } else {
        index = findLowerBoundNearStart(arena, addresses, index + 1, count, entry);
      }
      System.arraycopy(addresses, index, addresses, index + 1, count - index);
      addresses[index] = address;
    }
  }

  private static int findLowerBoundNearStart(
      Arena arena, long[] addresses, int from, int to, Entry target) {
    return from == to || arena.compare(addresses[from], target) >= 0
        ? from
        : findLowerBound(arena, addresses, from + 1, to, target);
  }

  /** Returns the addresses of a full leaf, and {@code newAddresses}, in entry order. */
  static long[] sortAddresses(Arena arena, long[] leaf, long[] newAddresses) {
    int sortedEnd = getSortedEnd(leaf);
    long[] tail = Arrays.copyOfRange(leaf, sortedEnd, leaf.length + newAddresses.length);
    System.arraycopy(newAddresses, 0, tail, TAIL_CAPACITY, newAddresses.length);
    sortByInsertion(arena, tail);
    long[] merged = new long[sortedEnd - FIRST_SLOT + tail.length];
    Entry entry = new Entry();
    int sortedIndex = FIRST_SLOT;
    int count = 0;
    // A few rows have few positions, which binary searches find faster than a linear merge.
    boolean usesSearch = hasFewRowsInTail(leaf);
    for (long address : tail) {
      if (usesSearch) {
        int end =
            findLowerBoundNearStart(
                arena, leaf, sortedIndex, sortedEnd, arena.wrapEntry(address, entry));
        while (sortedIndex < end) {
          merged[count++] = leaf[sortedIndex++];
        }
      } else {
        while (sortedIndex < sortedEnd && arena.compare(leaf[sortedIndex], address) < 0) {
          merged[count++] = leaf[sortedIndex++];
        }
      }
      merged[count++] = address;
    }
    System.arraycopy(leaf, sortedIndex, merged, count, sortedEnd - sortedIndex);
    return merged;
  }
}
