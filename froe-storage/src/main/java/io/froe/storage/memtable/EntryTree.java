package io.froe.storage.memtable;

import io.froe.storage.cell.Entry;
import io.froe.storage.cell.SeekKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A B+-tree of entry addresses, with one writer and lock-free readers. A split copies the nodes
 * that it changes, and publishes them with one store. See {@link Branch} and {@link Leaves}.
 */
final class EntryTree {
  private static final int MAX_SORTED_ADDRESSES = 80;
  private static final int MAX_CHILDREN = 64;

  private final Arena arena;
  private final Entry entry = new Entry();
  private volatile Object root = Leaves.create(new long[0], 0, 0, Leaves.TAIL_CAPACITY);

  @SuppressWarnings("UnusedVariable") // Keeps the loads of Arena.prefetch.
  private int prefetchResult;

  /** The replacement of a node: one node, or two that {@code separator} divides. */
  private record Replacement(Object left, long separator, @Nullable Object right) {}

  EntryTree(Arena arena) {
    this.arena = arena;
  }

  Object getRoot() {
    return root;
  }

  /** Checks the fingerprints at the position of {@code row}, and reads no entry of a leaf. */
  boolean mayContainRow(byte[] row, int fingerprint) {
    Entry target = SeekKeys.beforeRow(row);
    Object node = root;
    while (node instanceof Branch branch) {
      int index = branch.findChild(arena, target);
      // If the row starts in a later child, its first entry is the separator of that child.
      if (index + 1 < branch.getChildCount()
          && Arena.hasFingerprint(branch.getSeparator(index), fingerprint)) {
        return true;
      }
      node = branch.getChild(index);
    }
    return Leaves.mayContainRow((long[]) node, fingerprint);
  }

  /** Inserts {@code addresses[from, to)}, which are at most 32. */
  void insertAll(long[] addresses, int from, int to) {
    Object[] leaves = findLeaves(addresses, from, to);
    int replacedMask = 0;
    for (int i = 0; i < leaves.length; ) {
      // Only full leaves are replaced, so a leaf that has a free slot is still in the tree.
      if (Leaves.tryAppend((long[]) leaves[i], addresses[from + i])) {
        i++;
        continue;
      }
      int start = i;
      while (i < leaves.length && leaves[i] == leaves[start]) {
        i++;
      }
      if (containsLeaf(leaves, replacedMask, leaves[start])) {
        insertAll(addresses, from + start, from + i);
      } else {
        replacedMask |= 1 << start;
        replaceLeaf(Arrays.copyOfRange(addresses, from + start, from + i));
      }
    }
  }

  private static boolean containsLeaf(Object[] leaves, int indexMask, Object leaf) {
    for (int mask = indexMask; mask != 0; mask &= mask - 1) {
      if (leaves[Integer.numberOfTrailingZeros(mask)] == leaf) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the leaf of each entry. The entries descend together, level by level, so that their
   * cache misses overlap. Adjacent entries of one row share a search until a branch divides it.
   */
  private Object[] findLeaves(long[] addresses, int from, int to) {
    Object[] nodes = new Object[to - from];
    Arrays.fill(nodes, root);
    // Bit i is set while entry i has the row and the path of entry i - 1.
    long followerMask = 0;
    for (int i = 1; i < nodes.length; i++) {
      followerMask |= arena.hasSameRow(addresses[from + i - 1], addresses[from + i]) ? 1L << i : 0;
    }
    while (nodes[0] instanceof Branch) {
      for (int i = 0; i < nodes.length; i++) {
        if ((followerMask & (1L << i)) != 0) {
          nodes[i] = nodes[i - 1];
          continue;
        }
        Branch branch = (Branch) nodes[i];
        int index = branch.findChild(arena, arena.wrapEntry(addresses[from + i], entry));
        nodes[i] = branch.getChild(index);
        if ((followerMask & (2L << i)) != 0 && branch.mayDivideRow(index, addresses[from + i])) {
          followerMask &= ~(2L << i);
        }
      }
    }
    return nodes;
  }

  /** Inserts addresses that all belong to one full leaf of the tree. */
  private void replaceLeaf(long[] addresses) {
    arena.wrapEntry(addresses[0], entry);
    Replacement replacement = insertBelow(root, addresses);
    if (replacement != null) {
      Object right = replacement.right();
      root =
          right == null
              ? replacement.left()
              : Branch.create(
                  arena,
                  new long[] {replacement.separator()},
                  new Object[] {replacement.left(), right});
    }
  }

  /** Returns null if {@code node} stays in the tree. */
  private @Nullable Replacement insertBelow(Object node, long[] addresses) {
    if (!(node instanceof Branch branch)) {
      return rebuildLeaf((long[]) node, addresses);
    }
    int index = branch.findChild(arena, entry);
    Replacement replacement = insertBelow(branch.getChild(index), addresses);
    if (replacement == null) {
      return null;
    }
    Object right = replacement.right();
    if (right == null) {
      branch.setChild(index, replacement.left());
      return null;
    }
    Branch grown =
        branch.withSplitChild(arena, index, replacement.left(), replacement.separator(), right);
    int childCount = grown.getChildCount();
    if (childCount <= MAX_CHILDREN) {
      return new Replacement(grown, 0, null);
    }
    int middle = childCount / 2;
    return new Replacement(
        grown.copyChildren(arena, 0, middle),
        grown.getSeparator(middle - 1),
        grown.copyChildren(arena, middle, childCount));
  }

  private Replacement rebuildLeaf(long[] leaf, long[] addresses) {
    prefetchResult = arena.prefetch(leaf, Leaves.FIRST_SLOT, leaf.length);
    long[] sorted = Leaves.sortAddresses(arena, leaf, addresses);
    if (sorted.length <= MAX_SORTED_ADDRESSES) {
      return new Replacement(
          Leaves.create(sorted, 0, sorted.length, Leaves.TAIL_CAPACITY), 0, null);
    }
    int middle = sorted.length / 2;
    return new Replacement(
        Leaves.create(sorted, 0, middle, Leaves.TAIL_CAPACITY),
        sorted[middle],
        Leaves.create(sorted, middle, sorted.length, Leaves.TAIL_CAPACITY));
  }
}
