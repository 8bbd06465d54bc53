package io.froe.storage.sstable;

import com.google.common.primitives.Longs;
import io.froe.runtime.Settings;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import java.io.IOException;

/**
 * Writes the index partitions, the Bloom filters and the root index of one file. Not thread-safe.
 */
final class IndexWriter {
  /** From this many blocks, a partition ends at any of the following three limits. */
  private static final int MIN_BLOCK_COUNT = 128;

  /** Each partition has an entry in memory, so this size bounds that memory for a full disk. */
  private static final int PARTITION_FILE_BYTES = 768 << 10;

  // A read that misses the cache loads and decodes a whole partition and its filter.
  private static final int MAX_PARTITION_BYTES = 64 << 10;
  private static final int MAX_FILTER_ROW_COUNT = 48 << 10;

  /** Ends a partition of fewer blocks too, if the root can take further levels. */
  private static final int MAX_LONG_KEY_PARTITION_BYTES = 128 << 10;

  private final BlockWriter output;
  private final Codec codec;
  private final int blocksPerPartition;
  private final int filterBitsPerRow;
  private final boolean writesTimeBounds;
  private final boolean allowsNodes;
  private final BlockBuilder partition = new BlockBuilder();
  private final RootIndexWriter root;
  private TimeBounds partitionBounds = new TimeBounds();
  private long[] rowHashes = new long[16];
  private int rowHashCount;
  private long partitionStartOffset;
  private long memoryBytes;

  // Of the open data block.
  private TimeBounds blockBounds = new TimeBounds();
  private int blockRowCount;

  IndexWriter(Settings settings, BlockWriter output, int formatVersion) {
    this.output = output;
    writesTimeBounds = formatVersion >= SsTableWriter.COLUMNAR_VERSION;
    allowsNodes = formatVersion >= SsTableWriter.GAP_VERSION;
    codec = settings.get(SsTableSettings.CODEC);
    root = new RootIndexWriter(output, codec, allowsNodes);
    blocksPerPartition = settings.get(SsTableSettings.BLOCKS_PER_PARTITION);
    filterBitsPerRow = settings.get(SsTableSettings.FILTER_BITS_PER_ROW);
  }

  /** Notes an entry of the open data block; {@code startsRow} if no earlier entry has its row. */
  void addEntry(Entry entry, boolean startsRow) {
    blockBounds.addEntry(entry);
    blockRowCount += startsRow || blockRowCount == 0 ? 1 : 0;
    if (startsRow && !entry.isRangeEdit()) {
      rowHashes = Longs.ensureCapacity(rowHashes, rowHashCount + 1, rowHashCount);
      rowHashes[rowHashCount++] =
          Entries.hashRow(entry.getBuffer(), entry.getRowOffset(), entry.getRowLength());
    }
  }

  /** Notes entries of the open data block that start no row. */
  void addBounds(TimeBounds bounds) {
    blockBounds.addBounds(bounds);
  }

  void finishDataBlock(Entry lastKey, BlockHandle handle) throws IOException {
    byte[] indexValue = createIndexValue(blockBounds, 1, handle);
    indexValue[indexValue.length - BlockHandle.ENCODED_LENGTH - 1] =
        (byte) (blockRowCount == 1 ? 1 : 0);
    partition.addKey(lastKey, indexValue);
    partitionBounds.addBounds(blockBounds);
    blockBounds = new TimeBounds();
    blockRowCount = 0;
    if (partition.getEntryCount() == blocksPerPartition
        || (allowsNodes && partition.getLength() >= MAX_LONG_KEY_PARTITION_BYTES)
        || (partition.getEntryCount() >= MIN_BLOCK_COUNT
            && (handle.getEnd() - partitionStartOffset >= PARTITION_FILE_BYTES
                || partition.getLength() >= MAX_PARTITION_BYTES
                || rowHashCount >= MAX_FILTER_ROW_COUNT))) {
      writePartition();
    }
  }

  /** Returns the size of the buffers as of the last partition. */
  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Writes the last partition, and all of the index but its root. */
  void finishPartitions() throws IOException {
    if (partition.getLength() > 0) {
      writePartition();
    }
    root.finishNodes();
  }

  BlockHandle writeRoot() throws IOException {
    return root.writeRoot();
  }

  private void writePartition() throws IOException {
    byte[] filter = BloomFilter.encode(rowHashes, rowHashCount, filterBitsPerRow);
    BlockHandle filterHandle = output.writeBlock(Codec.NONE, filter, filter.length);
    byte[] indexValue =
        createIndexValue(
            partitionBounds,
            BlockHandle.ENCODED_LENGTH,
            output.writeBlock(codec, partition.getContent(), partition.getLength()));
    filterHandle.encode(indexValue, indexValue.length - 2 * BlockHandle.ENCODED_LENGTH);
    root.addPartition(partition.wrapLastEntry(new Entry()), indexValue);
    memoryBytes =
        root.getMemoryBytes()
            + partition.getContent().length
            + (long) Long.BYTES * rowHashes.length;
    partition.clear();
    partitionBounds = new TimeBounds();
    rowHashCount = 0;
    partitionStartOffset = output.getFileLength();
  }

  /** Returns the bounds, {@code unsetLength} bytes for the caller, and the child's handle. */
  private byte[] createIndexValue(TimeBounds bounds, int unsetLength, BlockHandle child) {
    int handleOffset = (writesTimeBounds ? TimeBounds.ENCODED_LENGTH : 0) + unsetLength;
    byte[] indexValue = new byte[handleOffset + BlockHandle.ENCODED_LENGTH];
    if (writesTimeBounds) {
      bounds.encode(indexValue);
    }
    child.encode(indexValue, handleOffset);
    return indexValue;
  }
}
