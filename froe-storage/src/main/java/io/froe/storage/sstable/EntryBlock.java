package io.froe.storage.sstable;

import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.CellSelection;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.IndexedEntries;
import io.froe.storage.cell.PutBatch;
import io.froe.storage.cell.RunCursor;
import io.froe.storage.cell.RunRequest;
import io.froe.storage.series.ColumnCache;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Sorted entries, end to end: a data block, an index block or a summary. Immutable. */
final class EntryBlock implements DataBlock, IndexedEntries {
  /** An index value without time bounds has at most two handles. */
  private static final int MAX_UNBOUNDED_VALUE_LENGTH = 2 * BlockHandle.ENCODED_LENGTH;

  /** A partition count, a file offset and a handle. No other index value has this length. */
  static final int NODE_VALUE_LENGTH = 2 * Long.BYTES + BlockHandle.ENCODED_LENGTH;

  private final byte[] content;
  private final int[] offsets;
  private final int entryCount;
  private final @Nullable LargeBlock deferredValue;

  /** Checks the framing of every entry, and finds their offsets. */
  EntryBlock(byte[] content) throws CorruptBlockException {
    int[] found = new int[Math.min(content.length / 128, 1024) + 8];
    int count = 0;
    for (int offset = 0; offset < content.length; offset += Entries.getLength(content, offset)) {
      if (!Entries.isWellFormed(content, offset, content.length)) {
        throw new CorruptBlockException("malformed entry at blockOffset=" + offset);
      }
      if (count == found.length) {
        found = Arrays.copyOf(found, 2 * count);
      }
      found[count++] = offset;
    }
    this.content = content;
    offsets = found;
    entryCount = count;
    deferredValue = null;
  }

  /** Creates a block of well-formed entries, which start at {@code offsets}. */
  EntryBlock(byte[] content, int[] offsets) {
    this.content = content;
    this.offsets = offsets;
    entryCount = offsets.length;
    deferredValue = null;
  }

  /** Creates a block whose only entry has a deferred value. */
  EntryBlock(LargeBlock block) {
    content = block.getKey();
    offsets = new int[1];
    entryCount = 1;
    deferredValue = block;
  }

  @Override
  public IndexedEntries openEntries(CellSelection selection, byte[] endKey) {
    return this;
  }

  @Override
  public RunCursor openRuns(RunRequest request, ColumnCache columnCache) {
    return new EntryBlockRunCursor(this, request);
  }

  @Override
  public int getEntryCount() {
    return entryCount;
  }

  @Override
  public Entry wrapEntry(int index, Entry view) {
    return deferredValue == null
        ? view.wrap(content, offsets[index])
        : view.wrapKey(content, deferredValue);
  }

  @Override
  public int copyFollowingPuts(int index, Entry current, PutBatch batch, @Nullable Entry bound) {
    return batch.addEntries(content, offsets, index + 1, entryCount, bound);
  }

  @Override
  public int findLowerBound(int low, Entry target) {
    int high = entryCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Entries.compare(content, offsets[middle], target.getBuffer(), target.getOffset()) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the first index whose row is not below {@code row}, or the count. */
  int findRowLowerBound(byte[] row) {
    Entry entry = new Entry();
    int low = 0;
    int high = entryCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (wrapEntry(middle, entry).compareRow(row) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the extent of the block that index entry {@code index} describes. */
  BlockHandle getChildHandle(int index) {
    return BlockHandle.decode(content, getEntryEnd(index) - BlockHandle.ENCODED_LENGTH);
  }

  /** Returns whether this block of the root index lists index nodes, and not partitions. */
  boolean hasChildNodes() {
    return entryCount > 0 && getEntryEnd(0) - Entries.getKeyLength(content, 0) == NODE_VALUE_LENGTH;
  }

  /** Returns the number of the file's partitions up to the end of node {@code index}. */
  int getPartitionEndIndex(int index) {
    return (int) Bytes.getLong(content, getEntryEnd(index) - NODE_VALUE_LENGTH);
  }

  /** Returns the file offset at which the rows below index entry {@code index} end. */
  long getChildEndOffset(int index) {
    return hasChildNodes()
        ? Bytes.getLong(content, getEntryEnd(index) - NODE_VALUE_LENGTH + Long.BYTES)
        : getChildHandle(index).getEnd();
  }

  /** Returns the extent of the Bloom filter of root index entry {@code index}. */
  BlockHandle getFilterHandle(int index) {
    return BlockHandle.decode(content, getEntryEnd(index) - 2 * BlockHandle.ENCODED_LENGTH);
  }

  /** Returns whether the data block of index entry {@code index} holds entries of one row only. */
  boolean isChildSingleRow(int index) {
    return content[getEntryEnd(index) - BlockHandle.ENCODED_LENGTH - 1] != 0;
  }

  /** Returns whether the {@link TimeBounds} of index entry {@code index} overlap the selection. */
  boolean mayChildHaveSelectedTime(int index, CellSelection selection) {
    int offset = findTimeBounds(index);
    return offset < 0
        || selection.overlapsTime(
            Bytes.getLong(content, offset), Bytes.getLong(content, offset + Long.BYTES));
  }

  /** Returns whether index entry {@code index} is known to have no delete below it. */
  boolean hasChildOnlyCells(int index) {
    int offset = findTimeBounds(index);
    return offset >= 0 && Bytes.getLong(content, offset) != Long.MIN_VALUE;
  }

  /** Returns the offset of an index entry's time bounds, or -1 in a file before version 3. */
  private int findTimeBounds(int index) {
    int valueOffset = offsets[index] + Entries.getKeyLength(content, offsets[index]);
    return getEntryEnd(index) - valueOffset > MAX_UNBOUNDED_VALUE_LENGTH ? valueOffset : -1;
  }

  private int getEntryEnd(int index) {
    return offsets[index] + Entries.getLength(content, offsets[index]);
  }

  @Override
  public int getMemoryBytes() {
    return content.length + offsets.length * Integer.BYTES;
  }
}
