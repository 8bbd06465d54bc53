package io.froe.storage.sstable;

import static java.util.Objects.requireNonNull;

import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.MemoryMeter;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A position in the three levels of an SSTable: root index, index partition and data block. An
 * index entry has the key of the last entry below it. Not thread-safe.
 */
final class SsTableCursor implements CellCursor {
  private static final byte[] UNBOUNDED = {};

  /** Only keys of over about 200 bytes make a partition larger. The cache may not count it. */
  private static final int MAX_UNMETERED_PARTITION_BYTES = 32 << 10;

  private final SsTable table;
  private final BlockReader reader;
  private final ReadMode readMode;
  private final DataBlockLoader loader;
  private final Entry entry = new Entry();
  private byte[] endHint = UNBOUNDED;
  private MemoryMeter meter = byteCount -> {};
  private int maxPartitionBytes = MAX_UNMETERED_PARTITION_BYTES;

  private @Nullable EntryBlock root;
  private @Nullable EntryBlock partition;
  private @Nullable EntryBlock block;
  private int partitionIndex = -1;
  private int blockIndex = -1;
  private int entryIndex;

  SsTableCursor(SsTable table, BlockReader reader, ReadMode readMode) {
    this.table = table;
    this.reader = reader;
    this.readMode = readMode;
    loader = new DataBlockLoader(reader, readMode);
  }

  @Override
  public void setEndHint(byte[] endKey) {
    endHint = endKey;
  }

  @Override
  public void setBufferLimit(int byteCount) {
    loader.setMaxBlockBytes(byteCount);
  }

  @Override
  public void setMemoryMeter(MemoryMeter meter) {
    this.meter = meter;
  }

  @Override
  public @Nullable Entry seek(Entry target) throws IOException {
    return moveToTarget(target, /* isLazy= */ false);
  }

  @Override
  public @Nullable Entry seekLazily(Entry target) throws IOException {
    return moveToTarget(target, /* isLazy= */ readMode != ReadMode.SEQUENTIAL && block == null);
  }

  private @Nullable Entry moveToTarget(Entry target, boolean isLazy) throws IOException {
    int newPartitionIndex = getRoot().findLowerBound(0, target);
    if (newPartitionIndex == getRoot().getEntryCount()) {
      return null;
    }
    EntryBlock newPartition = getPartition(newPartitionIndex);
    int newBlockIndex = newPartition.findLowerBound(0, target);
    if (newBlockIndex == newPartition.getEntryCount()) {
      throw table.createIndexException(target);
    }
    if (isPastEndHint(newPartition, newBlockIndex)) {
      return null;
    }
    byte[] row =
        isLazy && !newPartition.isChildSingleRow(newBlockIndex)
            ? loader.peekRow(newPartition.getChildHandle(newBlockIndex), target)
            : null;
    if (row != null && target.compareRow(row) < 0) {
      return endHint.length > 0 && Arrays.compareUnsigned(row, endHint) >= 0
          ? null
          : SeekKeys.beforeRow(row);
    }
    EntryBlock newBlock = moveToBlock(newPartitionIndex, newPartition, newBlockIndex);
    entryIndex = newBlock.findLowerBound(0, target);
    if (entryIndex == newBlock.getEntryCount()) {
      throw table.createIndexException(target);
    }
    return newBlock.wrapEntry(entryIndex, entry);
  }

  @Override
  public @Nullable Entry seekForward(Entry target) throws IOException {
    EntryBlock current = requireNonNull(block);
    int lastIndex = current.getEntryCount() - 1;
    if (current.wrapEntry(lastIndex, entry).compareKey(target) < 0) {
      return seek(target);
    }
    entryIndex = current.findLowerBound(entryIndex, target);
    return current.wrapEntry(entryIndex, entry);
  }

  @Override
  public @Nullable Entry next() throws IOException {
    EntryBlock current = block;
    if (current == null) {
      return null;
    }
    return entryIndex + 1 < current.getEntryCount()
        ? current.wrapEntry(++entryIndex, entry)
        : moveToNextBlock();
  }

  private @Nullable Entry moveToNextBlock() throws IOException {
    int newPartitionIndex = partitionIndex;
    int newBlockIndex = blockIndex + 1;
    if (newBlockIndex == requireNonNull(partition).getEntryCount()) {
      if (++newPartitionIndex == getRoot().getEntryCount()) {
        return null;
      }
      newBlockIndex = 0;
    }
    EntryBlock newPartition = getPartition(newPartitionIndex);
    if (isPastEndHint(newPartition, newBlockIndex)) {
      return null;
    }
    entryIndex = 0;
    return moveToBlock(newPartitionIndex, newPartition, newBlockIndex).wrapEntry(0, entry);
  }

  @Override
  public @Nullable Entry findLastBefore(@Nullable Entry target) throws IOException {
    int partitionCount = getRoot().getEntryCount();
    int newPartitionIndex = target == null ? partitionCount : getRoot().findLowerBound(0, target);
    if (target != null && newPartitionIndex < partitionCount) {
      EntryBlock newPartition = getPartition(newPartitionIndex);
      int newBlockIndex = newPartition.findLowerBound(0, target);
      if (newBlockIndex == newPartition.getEntryCount()) {
        throw table.createIndexException(target);
      }
      EntryBlock newBlock = moveToBlock(newPartitionIndex, newPartition, newBlockIndex);
      int index = newBlock.findLowerBound(0, target);
      if (index > 0) {
        return newBlock.wrapEntry(index - 1, entry);
      }
      if (newBlockIndex > 0) {
        return moveToLastEntry(newPartitionIndex, newPartition, newBlockIndex - 1);
      }
    }
    if (newPartitionIndex == 0) {
      return null;
    }
    EntryBlock previous = getPartition(newPartitionIndex - 1);
    return moveToLastEntry(newPartitionIndex - 1, previous, previous.getEntryCount() - 1);
  }

  private Entry moveToLastEntry(int newPartitionIndex, EntryBlock newPartition, int newBlockIndex)
      throws IOException {
    EntryBlock newBlock = moveToBlock(newPartitionIndex, newPartition, newBlockIndex);
    return newBlock.wrapEntry(newBlock.getEntryCount() - 1, entry);
  }

  /** Returns whether the index alone shows that a block holds no row below the end hint. */
  private boolean isPastEndHint(EntryBlock index, int childIndex) {
    return endHint.length > 0
        && index.isChildSingleRow(childIndex)
        && index.wrapEntry(childIndex, entry).compareRow(endHint) >= 0;
  }

  private EntryBlock getRoot() throws IOException {
    if (root == null) {
      meter.holdCursorBytes(table.getUnretainedRootBytes(readMode));
      root = table.getRootIndex(readMode);
    }
    return root;
  }

  private EntryBlock getPartition(int index) throws IOException {
    if (index == partitionIndex) {
      return requireNonNull(partition);
    }
    EntryBlock loaded = reader.getEntries(getRoot().getChildHandle(index), readMode);
    if (loaded.getMemoryBytes() > maxPartitionBytes) {
      meter.holdCursorBytes(loaded.getMemoryBytes() - maxPartitionBytes);
      maxPartitionBytes = loaded.getMemoryBytes();
    }
    return loaded;
  }

  private EntryBlock moveToBlock(int newPartitionIndex, EntryBlock newPartition, int newBlockIndex)
      throws IOException {
    boolean isSamePartition = newPartitionIndex == partitionIndex;
    if (block == null || !isSamePartition || newBlockIndex != blockIndex) {
      boolean isConsecutive =
          isSamePartition
              ? newBlockIndex == blockIndex + 1
              : newPartitionIndex == partitionIndex + 1 && newBlockIndex == 0;
      block = loader.loadBlock(newPartition, newBlockIndex, isConsecutive);
      partition = newPartition;
      partitionIndex = newPartitionIndex;
      blockIndex = newBlockIndex;
    }
    return block;
  }
}
