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

  /**
   * Inserts {@code addresses[from, to)}. The entries descend together, level by level, so that the
   * cache misses of different entries overlap.
   */
  void insertAll(long[] addresses, int from, int to) {
    Object[] nodes = new Object[to - from];
    Arrays.fill(nodes, root);
    while (nodes[0] instanceof Branch) {
      for (int i = 0; i < nodes.length; i++) {
        Branch branch = (Branch) nodes[i];
        arena.wrapEntry(addresses[from + i], entry);
        nodes[i] = branch.getChild(branch.findChild(arena, entry));
      }
    }
    for (int i = 0; i < nodes.length; i++) {
      // Only full leaves are replaced, so a leaf that has a free slot is still in the tree.
      if (!Leaves.tryAppend((long[]) nodes[i], addresses[from + i])) {
        insertFromRoot(addresses[from + i]);
      }
    }
  }

  private void insertFromRoot(long address) {
    arena.wrapEntry(address, entry);
    Replacement replacement = insertBelow(root, address);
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
  private @Nullable Replacement insertBelow(Object node, long address) {
    if (!(node instanceof Branch branch)) {
      long[] leaf = (long[]) node;
      return Leaves.tryAppend(leaf, address) ? null : rebuildLeaf(leaf, address);
    }
    int index = branch.findChild(arena, entry);
    Replacement replacement = insertBelow(branch.getChild(index), address);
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

  private Replacement rebuildLeaf(long[] leaf, long address) {
    prefetchResult = arena.prefetch(leaf, Leaves.FIRST_SLOT, leaf.length);
    long[] sorted = Leaves.sortAddresses(arena, leaf, address);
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
