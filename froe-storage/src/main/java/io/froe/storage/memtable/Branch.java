package io.froe.storage.memtable;

import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * An inner node of the tree. Child {@code i} holds the entries from separator {@code i - 1} to just
 * below separator {@code i}; it is a branch or a leaf.
 *
 * <p>The separators never change, and a child is replaced only by one with the same key interval. A
 * reader may therefore keep using a branch that the writer has replaced: it still leads to every
 * entry that it held at that time.
 *
 * <p>The node stores the common prefix of its separators' rows once, and the next 16 bytes of each
 * (its head), so that a search seldom reads a separator's entry, however long the shared prefix.
 */
final class Branch {
  private static final VarHandle CHILDREN = MethodHandles.arrayElementVarHandle(Object[].class);

  private final byte[] prefix;
  private final long[] heads;
  private final long[] separators;
  private final Object[] children;

  private Branch(byte[] prefix, long[] heads, long[] separators, Object[] children) {
    this.prefix = prefix;
    this.heads = heads;
    this.separators = separators;
    this.children = children;
  }

  /** Creates a branch from at least one separator address, and one more child than separators. */
  static Branch create(Arena arena, long[] separators, Object[] children) {
    Entry entry = new Entry();
    byte[] firstRow = arena.wrapEntry(separators[0], entry).copyRow();
    byte[] lastRow = arena.wrapEntry(separators[separators.length - 1], entry).copyRow();
    int mismatch = Arrays.mismatch(firstRow, lastRow);
    byte[] prefix = mismatch < 0 ? firstRow : Arrays.copyOf(firstRow, mismatch);
    long[] heads = new long[2 * separators.length];
    for (int i = 0; i < separators.length; i++) {
      arena.wrapEntry(separators[i], entry);
      heads[2 * i] = getHeadWord(entry, prefix.length);
      heads[2 * i + 1] = getHeadWord(entry, prefix.length + Long.BYTES);
    }
    return new Branch(prefix, heads, separators, children);
  }

  /** Returns 8 bytes of the row from {@code start}, biased so that signed order is byte order. */
  private static long getHeadWord(Entry entry, int start) {
    return Bytes.getPrefix(
            entry.getBuffer(), entry.getRowOffset() + start, entry.getRowLength() - start)
        + Long.MIN_VALUE;
  }

  private int comparePrefix(Entry entry) {
    return Bytes.compare(
        entry.getBuffer(),
        entry.getOffset() + Entries.ROW_OFFSET,
        Math.min(entry.getRowLength(), prefix.length),
        prefix,
        0,
        prefix.length);
  }

  int getChildCount() {
    return children.length;
  }

  Object getChild(int index) {
    return CHILDREN.getAcquire(children, index);
  }

  void setChild(int index, Object child) {
    CHILDREN.setRelease(children, index, child);
  }

  long getSeparator(int index) {
    return separators[index];
  }

  /** Returns the index of the child whose key interval contains {@code target}. */
  int findChild(Arena arena, Entry target) {
    int low = 0;
    int high = heads.length / 2;
    int prefixOrder = comparePrefix(target);
    if (prefixOrder != 0) {
      return prefixOrder < 0 ? low : high;
    }
    long firstWord = getHeadWord(target, prefix.length);
    long secondWord = getHeadWord(target, prefix.length + Long.BYTES);
    while (low < high) {
      int middle = (low + high) >>> 1;
      long head = heads[2 * middle];
      boolean isAtOrBelowTarget;
      if (head != firstWord) {
        isAtOrBelowTarget = head < firstWord;
      } else if (heads[2 * middle + 1] != secondWord) {
        isAtOrBelowTarget = heads[2 * middle + 1] < secondWord;
      } else {
        isAtOrBelowTarget = arena.compare(separators[middle], target) <= 0;
      }
      low = isAtOrBelowTarget ? middle + 1 : low;
      high = isAtOrBelowTarget ? high : middle;
    }
    return low;
  }

  /** Returns false if the entry's row, which child {@code index} holds, reaches no other child. */
  boolean mayDivideRow(int index, long address) {
    return (index > 0 && Arena.mayHaveSameRow(separators[index - 1], address))
        || (index < separators.length && Arena.mayHaveSameRow(separators[index], address));
  }

  /** Returns a copy in which two children, divided by {@code separator}, replace one. */
  Branch withSplitChild(Arena arena, int index, Object left, long separator, Object right) {
    Object[] newChildren = Arrays.copyOf(children, children.length + 1);
    System.arraycopy(children, index + 1, newChildren, index + 2, children.length - index - 1);
    newChildren[index] = left;
    newChildren[index + 1] = right;
    long[] newSeparators = copyWithGap(separators, index, 1);
    newSeparators[index] = separator;
    Entry entry = arena.wrapEntry(separator, new Entry());
    if (comparePrefix(entry) != 0) {
      return create(arena, newSeparators, newChildren);
    }
    long[] newHeads = copyWithGap(heads, 2 * index, 2);
    newHeads[2 * index] = getHeadWord(entry, prefix.length);
    newHeads[2 * index + 1] = getHeadWord(entry, prefix.length + Long.BYTES);
    return new Branch(prefix, newHeads, newSeparators, newChildren);
  }

  /** Returns a branch of the children in {@code [from, to)}. */
  Branch copyChildren(Arena arena, int from, int to) {
    return create(
        arena,
        Arrays.copyOfRange(separators, from, to - 1),
        Arrays.copyOfRange(children, from, to));
  }

  private static long[] copyWithGap(long[] values, int index, int gapLength) {
    long[] copy = Arrays.copyOf(values, values.length + gapLength);
    System.arraycopy(values, index, copy, index + gapLength, values.length - index);
    return copy;
  }
}
