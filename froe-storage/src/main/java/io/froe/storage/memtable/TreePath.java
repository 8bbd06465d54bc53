package io.froe.storage.memtable;

import io.froe.storage.cell.Entry;
import org.jspecify.annotations.Nullable;

/** The branches from a root to one leaf, from which a reader steps to the adjacent leaves. */
final class TreePath {
  /** Branches other than the root have at least 32 children, so this covers 10^10 entries. */
  private static final int MAX_DEPTH = 7;

  private final Object root;
  private final Branch[] branches = new Branch[MAX_DEPTH];
  private final int[] childIndexes = new int[MAX_DEPTH];
  private int depth;

  TreePath(Object root) {
    this.root = root;
  }

  /** Moves to the leaf whose interval contains {@code target}, or to the last leaf if null. */
  long[] moveToLeaf(Arena arena, @Nullable Entry target) {
    depth = 0;
    if (target == null) {
      return descendToEdge(root, -1);
    }
    Object node = root;
    while (node instanceof Branch branch) {
      node = enterChild(branch, branch.findChild(arena, target));
    }
    return (long[]) node;
  }

  /** Moves to the next ({@code step} is 1) or previous (-1) leaf; null if there is none. */
  long @Nullable [] moveToAdjacentLeaf(int step) {
    while (depth > 0) {
      Branch branch = branches[--depth];
      int index = childIndexes[depth] + step;
      if (index >= 0 && index < branch.getChildCount()) {
        return descendToEdge(enterChild(branch, index), step);
      }
    }
    return null;
  }

  private long[] descendToEdge(Object node, int step) {
    while (node instanceof Branch branch) {
      node = enterChild(branch, step > 0 ? 0 : branch.getChildCount() - 1);
    }
    return (long[]) node;
  }

  private Object enterChild(Branch branch, int index) {
    branches[depth] = branch;
    childIndexes[depth++] = index;
    return branch.getChild(index);
  }
}
