package io.froe.storage.memtable;

import io.froe.storage.cell.Entry;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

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

  /** Inserts {@code address} into the sorted {@code addresses[0, count)}. */
  static void insertSorted(Arena arena, long[] addresses, int count, long address) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (arena.compare(addresses[middle], address) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    System.arraycopy(addresses, low, addresses, low + 1, count - low);
    addresses[low] = address;
  }

  /** Returns the addresses of a full leaf, and {@code newAddress}, in entry order. */
  static long[] sortAddresses(Arena arena, long[] leaf, long newAddress) {
    int sortedEnd = getSortedEnd(leaf);
    long[] tail = new long[TAIL_CAPACITY + 1];
    tail[0] = newAddress;
    for (int i = 0; i < TAIL_CAPACITY; i++) {
      insertSorted(arena, tail, i + 1, leaf[sortedEnd + i]);
    }
    long[] merged = new long[leaf.length - FIRST_SLOT + 1];
    int sortedIndex = FIRST_SLOT;
    int count = 0;
    for (long address : tail) {
      while (sortedIndex < sortedEnd && arena.compare(leaf[sortedIndex], address) < 0) {
        merged[count++] = leaf[sortedIndex++];
      }
      merged[count++] = address;
    }
    System.arraycopy(leaf, sortedIndex, merged, count, sortedEnd - sortedIndex);
    return merged;
  }
}
