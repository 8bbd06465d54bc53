package io.froe.storage.memtable;

import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Reads a snapshot of a memtable by merging the sorted part of the current leaf, its tail, and the
 * memtable's buffer. Not thread-safe.
 *
 * <p>Addresses grow with time, so the snapshot is the buffer's content at the opening, plus the
 * tree's addresses below the buffer's first one.
 */
final class MemtableCursor implements CellCursor {
  private static final long NONE = -1;

  private final Arena arena;
  private final TreePath path;
  private final long[] buffer;
  private final int bufferEnd;
  private final long treeAddressLimit;
  private final Entry entry = new Entry();
  private final UnsortedAddresses bufferRest = new UnsortedAddresses();
  private final UnsortedAddresses tailRest = new UnsortedAddresses();

  private long @Nullable [] leaf;
  private int sortedIndex;

  @SuppressWarnings("UnusedVariable") // Keeps the loads of Arena.prefetch.
  private int prefetchResult;

  MemtableCursor(Arena arena, long[] buffer, Object root) {
    this.arena = arena;
    this.buffer = buffer;
    path = new TreePath(root);
    bufferEnd = Leaves.getEnd(buffer);
    treeAddressLimit = bufferEnd == Leaves.FIRST_SLOT ? 0 : buffer[Leaves.FIRST_SLOT];
  }

  /** The unread part of a few unsorted addresses. Selection is cheaper than a sort for a seek. */
  private final class UnsortedAddresses {
    private long[] addresses = buffer;
    private int start;

    /** Bit {@code i} is set if {@code addresses[start + i]} is unread. */
    private int unreadMask;

    private int smallestBit;
    long smallest = NONE;

    void reset(long[] source, int from, int to, long addressLimit, @Nullable Entry target) {
      addresses = source;
      start = from;
      unreadMask = 0;
      for (int i = from; i < to && source[i] < addressLimit; i++) {
        if (target == null || arena.compare(source[i], target) >= 0) {
          unreadMask |= 1 << (i - from);
        }
      }
      selectSmallest();
    }

    void removeBelow(Entry target) {
      if (smallest == NONE || arena.compare(smallest, target) >= 0) {
        return;
      }
      for (int mask = unreadMask; mask != 0; mask &= mask - 1) {
        int bit = Integer.numberOfTrailingZeros(mask);
        if (arena.compare(addresses[start + bit], target) < 0) {
          unreadMask &= ~(1 << bit);
        }
      }
      selectSmallest();
    }

    void removeSmallest() {
      unreadMask &= ~(1 << smallestBit);
      selectSmallest();
    }

    private void selectSmallest() {
      smallest = NONE;
      for (int mask = unreadMask; mask != 0; mask &= mask - 1) {
        int bit = Integer.numberOfTrailingZeros(mask);
        if (isBelow(addresses[start + bit], smallest)) {
          smallest = addresses[start + bit];
          smallestBit = bit;
        }
      }
    }
  }

  /** Compares entries, with {@link #NONE} above all. */
  private boolean isBelow(long left, long right) {
    return left != NONE && (right == NONE || arena.compare(left, right) < 0);
  }

  @Override
  public @Nullable Entry seek(Entry target) {
    prefetchResult = arena.prefetch(buffer, Leaves.FIRST_SLOT, bufferEnd);
    seekInTree(target);
    bufferRest.reset(buffer, Leaves.FIRST_SLOT, bufferEnd, Long.MAX_VALUE, target);
    return next();
  }

  @Override
  public @Nullable Entry seekForward(Entry target) {
    if (leaf != null) {
      int sortedEnd = Leaves.getSortedEnd(leaf);
      if (sortedIndex < sortedEnd && arena.compare(leaf[sortedEnd - 1], target) >= 0) {
        sortedIndex = Leaves.findLowerBound(arena, leaf, sortedIndex, sortedEnd, target);
        tailRest.removeBelow(target);
      } else {
        seekInTree(target);
      }
    }
    bufferRest.removeBelow(target);
    return next();
  }

  private void seekInTree(Entry target) {
    long[] found = path.moveToLeaf(arena, target);
    int sortedEnd = Leaves.getSortedEnd(found);
    int end = Leaves.getEnd(found);
    prefetchResult = arena.prefetch(found, sortedEnd, end);
    leaf = found;
    sortedIndex = Leaves.findLowerBound(arena, found, Leaves.FIRST_SLOT, sortedEnd, target);
    tailRest.reset(found, sortedEnd, end, treeAddressLimit, target);
  }

  @Override
  public @Nullable Entry next() {
    long sortedAddress = peekSortedAddress();
    boolean isTailFirst = isBelow(tailRest.smallest, sortedAddress);
    long address = isTailFirst ? tailRest.smallest : sortedAddress;
    if (isBelow(bufferRest.smallest, address)) {
      address = bufferRest.smallest;
      bufferRest.removeSmallest();
    } else if (isTailFirst) {
      tailRest.removeSmallest();
    } else if (address == NONE) {
      return null;
    } else {
      sortedIndex++;
    }
    return arena.wrapEntry(address, entry);
  }

  /** Moves to the first leaf that has an unread address, and returns its next sorted one. */
  private long peekSortedAddress() {
    while (leaf != null) {
      for (int sortedEnd = Leaves.getSortedEnd(leaf); sortedIndex < sortedEnd; sortedIndex++) {
        if (leaf[sortedIndex] < treeAddressLimit) {
          return leaf[sortedIndex];
        }
      }
      if (tailRest.smallest != NONE) {
        break;
      }
      leaf = path.moveToAdjacentLeaf(1);
      if (leaf != null) {
        int end = Leaves.getEnd(leaf);
        prefetchResult = arena.prefetch(leaf, Leaves.FIRST_SLOT, end);
        sortedIndex = Leaves.FIRST_SLOT;
        tailRest.reset(leaf, Leaves.getSortedEnd(leaf), end, treeAddressLimit, null);
      }
    }
    return NONE;
  }

  @Override
  public @Nullable Entry findLastBefore(@Nullable Entry target) {
    long last = NONE;
    long[] candidate = path.moveToLeaf(arena, target);
    while (candidate != null && last == NONE) {
      int sortedEnd = Leaves.getSortedEnd(candidate);
      int index =
          target == null
              ? sortedEnd
              : Leaves.findLowerBound(arena, candidate, Leaves.FIRST_SLOT, sortedEnd, target);
      while (last == NONE && --index >= Leaves.FIRST_SLOT) {
        last = candidate[index] < treeAddressLimit ? candidate[index] : NONE;
      }
      last =
          selectLast(
              last, candidate, sortedEnd, Leaves.getEnd(candidate), treeAddressLimit, target);
      candidate = path.moveToAdjacentLeaf(-1);
    }
    last = selectLast(last, buffer, Leaves.FIRST_SLOT, bufferEnd, Long.MAX_VALUE, target);
    return last == NONE ? null : arena.wrapEntry(last, entry);
  }

  /** Returns the highest of {@code last} and those unsorted addresses that are below target. */
  private long selectLast(
      long last, long[] addresses, int from, int to, long addressLimit, @Nullable Entry target) {
    for (int i = from; i < to && addresses[i] < addressLimit; i++) {
      if ((target == null || arena.compare(addresses[i], target) < 0)
          && (last == NONE || arena.compare(addresses[i], last) > 0)) {
        last = addresses[i];
      }
    }
    return last;
  }
}
