package io.froe.storage.sstable;

import static java.util.Objects.requireNonNull;

import io.froe.storage.cell.CellSelection;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.MemoryMeter;
import io.froe.storage.cell.ReadMode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A position among the data blocks of an SSTable, in its root index and an index partition. An
 * index entry has the key of the last entry below it. Not thread-safe.
 */
final class IndexCursor {
  /** Only keys of over about 200 bytes make a partition larger. The cache may not count it. */
  private static final int MAX_UNMETERED_PARTITION_BYTES = 32 << 10;

  /** After this many index entries, a move ends at an unselected block, so that it is counted. */
  private static final int MAX_SKIP_COUNT = 2048;

  private final SsTable table;
  private final BlockReader reader;
  private final ReadMode readMode;
  private final Entry key = new Entry();
  private final Entry previousKey = new Entry();
  private byte[] endKey = {};
  private CellSelection selection = CellSelection.ALL;
  private MemoryMeter meter = byteCount -> {};
  private int maxPartitionBytes = MAX_UNMETERED_PARTITION_BYTES;
  private int maxSegmentBytes = MAX_UNMETERED_PARTITION_BYTES;

  private @Nullable RootIndex root;
  private RootIndex.@Nullable Segment segment;
  private @Nullable EntryBlock partition;
  private int loadedPartitionIndex = -1;
  private int partitionIndex;
  private int blockIndex;

  IndexCursor(SsTable table, BlockReader reader, ReadMode readMode) {
    this.table = table;
    this.reader = reader;
    this.readMode = readMode;
  }

  /** No row from {@code endKey} on is selected, unless it is empty. */
  void setEndKey(byte[] endKey) {
    this.endKey = endKey;
  }

  byte[] getEndKey() {
    return endKey;
  }

  void setSelection(CellSelection selection) {
    this.selection = selection;
  }

  CellSelection getSelection() {
    return selection;
  }

  void setMemoryMeter(MemoryMeter meter) {
    this.meter = meter;
  }

  /** Moves to the first block that ends at or above {@code target}, or returns false at the end. */
  boolean moveToTarget(Entry target) throws IOException {
    segment = holdSegment(getRoot().findSegment(target, readMode));
    partitionIndex = segment.firstIndex() + segment.entries().findLowerBound(0, target);
    blockIndex = 0;
    if (isAtEnd()) {
      return false;
    }
    blockIndex = getPartition().findLowerBound(0, target);
    if (blockIndex == getPartition().getEntryCount()) {
      throw table.createIndexException(target);
    }
    return true;
  }

  void moveToEnd() throws IOException {
    partitionIndex = getRoot().getPartitionCount();
    blockIndex = 0;
  }

  /** Returns false, and stays, at the first block. */
  boolean moveToPrevious() throws IOException {
    if (blockIndex == 0) {
      if (partitionIndex == 0) {
        return false;
      }
      partitionIndex--;
      blockIndex = getPartition().getEntryCount();
    }
    blockIndex--;
    return true;
  }

  /** Moves to the next block that can have a selected entry, or returns false. */
  boolean moveToNextSelected() throws IOException {
    return !isAtEnd() && skipBlock() && skipUnselected();
  }

  /**
   * Like {@link #moveToNextSelected}, but first passes the blocks that have only cells below {@code
   * minMicros} in rows below {@code skipEndKey}, which is unbounded if empty.
   */
  boolean moveAfterOlderBlocks(byte[] skipEndKey, long minMicros) throws IOException {
    CellSelection newerCells = new CellSelection(minMicros, Long.MAX_VALUE, null);
    boolean hasBlock = !isAtEnd() && skipBlock();
    for (int skipCount = 0; hasBlock && skipCount < MAX_SKIP_COUNT; skipCount++) {
      if ((skipCount == 0 || blockIndex == 0)
          && isChildOlder(getSegment().entries(), getIndexInSegment(), skipEndKey, newerCells)) {
        hasBlock = skipPartition();
      } else if (isChildOlder(getPartition(), blockIndex, skipEndKey, newerCells)) {
        hasBlock = skipBlock();
      } else {
        break;
      }
    }
    return hasBlock && skipUnselected();
  }

  private boolean isChildOlder(
      EntryBlock block, int childIndex, byte[] skipEndKey, CellSelection newerCells)
      throws IOException {
    return !block.mayChildHaveSelectedTime(childIndex, newerCells)
        && (skipEndKey.length == 0 || block.wrapEntry(childIndex, key).compareRow(skipEndKey) < 0);
  }

  /** Moves past blocks without a selected entry, and returns false if no other remains. */
  boolean skipUnselected() throws IOException {
    for (int skipCount = 0; skipCount < MAX_SKIP_COUNT; skipCount++) {
      boolean isPartitionSelected =
          getSegment().entries().mayChildHaveSelectedTime(getIndexInSegment(), selection);
      if (isPartitionSelected && isBlockSelected()) {
        break;
      }
      if (!(isPartitionSelected ? skipBlock() : skipPartition())) {
        return false;
      }
    }
    return !(isSingleRow() && isPastEndKey(getLastKey()));
  }

  private boolean skipBlock() throws IOException {
    if (blockIndex + 1 == getPartition().getEntryCount()) {
      return skipPartition();
    }
    boolean hasMoreRows = !isPastEndKey(getLastKey());
    blockIndex++;
    return hasMoreRows;
  }

  private boolean skipPartition() throws IOException {
    boolean hasMoreRows = !isPastEndKey(getSegment().entries().wrapEntry(getIndexInSegment(), key));
    partitionIndex++;
    blockIndex = 0;
    return hasMoreRows && !isAtEnd();
  }

  private boolean isBlockSelected() throws IOException {
    EntryBlock blocks = getPartition();
    if (!blocks.mayChildHaveSelectedTime(blockIndex, selection)) {
      return false;
    }
    boolean isWithinColumn =
        selection.columnFilter() != null
            && blockIndex > 0
            && isSingleRow()
            && blocks.hasChildOnlyCells(blockIndex)
            && blocks.wrapEntry(blockIndex - 1, previousKey).hasSameColumn(getLastKey());
    return !isWithinColumn
        || selection.containsColumn(key.getType(), key.getFamilyId(), key.getQualifier());
  }

  boolean isPastEndKey(Entry entry) {
    return endKey.length > 0 && entry.compareRow(endKey) >= 0;
  }

  BlockHandle getHandle() throws IOException {
    return getPartition().getChildHandle(blockIndex);
  }

  /** Returns the key of the block's last entry, as a view that the next call may move. */
  Entry getLastKey() throws IOException {
    return getPartition().wrapEntry(blockIndex, key);
  }

  boolean isSingleRow() throws IOException {
    return getPartition().isChildSingleRow(blockIndex);
  }

  private boolean isAtEnd() throws IOException {
    return partitionIndex == getRoot().getPartitionCount();
  }

  private RootIndex.Segment getSegment() throws IOException {
    if (segment == null || !segment.containsPartition(partitionIndex)) {
      segment = holdSegment(getRoot().getSegment(partitionIndex, readMode));
    }
    return segment;
  }

  /** The root has been counted if it is the only segment. */
  private RootIndex.Segment holdSegment(RootIndex.Segment loaded) throws IOException {
    int byteCount = loaded.entries().getMemoryBytes();
    if (byteCount > maxSegmentBytes
        && loaded.entries().getEntryCount() < getRoot().getPartitionCount()) {
      meter.holdCursorBytes(byteCount - maxSegmentBytes);
      maxSegmentBytes = byteCount;
    }
    return loaded;
  }

  private int getIndexInSegment() throws IOException {
    return partitionIndex - getSegment().firstIndex();
  }

  private RootIndex getRoot() throws IOException {
    if (root == null) {
      meter.holdCursorBytes(table.getUnretainedRootBytes(readMode));
      root = table.getRootIndex(readMode);
    }
    return root;
  }

  private EntryBlock getPartition() throws IOException {
    if (loadedPartitionIndex != partitionIndex) {
      EntryBlock loaded =
          reader.getEntries(getSegment().entries().getChildHandle(getIndexInSegment()), readMode);
      if (loaded.getMemoryBytes() > maxPartitionBytes) {
        meter.holdCursorBytes(loaded.getMemoryBytes() - maxPartitionBytes);
        maxPartitionBytes = loaded.getMemoryBytes();
      }
      partition = loaded;
      loadedPartitionIndex = partitionIndex;
    }
    return requireNonNull(partition);
  }
}
