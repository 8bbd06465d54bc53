package io.froe.storage.sstable;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.annotations.VisibleForTesting;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.WritableFile;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryStream;
import java.io.IOException;
import java.util.Arrays;

/**
 * Writes one SSTable from entries in strictly ascending order. Blocks; not thread-safe.
 *
 * <p>Memory holds one data block, one partition and the root index. After an exception, the caller
 * aborts the file.
 */
public final class SsTableWriter {
  /** Version 2 adds series blocks. Readers accept every version up to this one. */
  public static final int FORMAT_VERSION = 2;

  /** Only a block of one entry can be larger. */
  static final int MAX_BLOCK_BYTES = 16 << 20;

  /** A larger entry goes to the file without a copy. */
  private static final int MAX_BUFFERED_ENTRY_BYTES = 256 << 10;

  private static final byte[] EMPTY = {};

  private final WritableFile file;
  private final Codec codec;
  private final DataBlockEncoder dataEncoder;
  private final int blocksPerPartition;
  private final int filterBitsPerRow;
  private final long syncBytes;

  private final BlockBuilder data = new BlockBuilder();
  private final BlockBuilder partition = new BlockBuilder();
  private final BlockBuilder root = new BlockBuilder();
  private final BlockBuilder summary = new BlockBuilder();
  private final Entry lastEntry = new Entry();
  private long[] rowHashes = new long[16];
  private int rowHashCount;
  private boolean hasRow;
  private byte[] stored = EMPTY;
  private long fileLength;
  private long syncedLength;
  private long entryCount;

  public SsTableWriter(Settings settings, WritableFile file) {
    this(settings, file, /* allowsSeries= */ true);
  }

  @VisibleForTesting
  SsTableWriter(Settings settings, WritableFile file, boolean allowsSeries) {
    this.file = file;
    codec = settings.get(SsTableSettings.CODEC);
    dataEncoder =
        new DataBlockEncoder(
            codec,
            allowsSeries && codec == Codec.ZSTD,
            (int) Math.min(settings.get(SsTableSettings.BLOCK_SIZE), MAX_BLOCK_BYTES));
    blocksPerPartition = settings.get(SsTableSettings.BLOCKS_PER_PARTITION);
    filterBitsPerRow = settings.get(SsTableSettings.FILTER_BITS_PER_ROW);
    syncBytes = settings.get(SsTableSettings.SYNC_SIZE);
  }

  public void add(Entry entry) throws IOException {
    boolean startsRow = entryCount == 0 || checkOrder(entry);
    // An entry larger than a block gets its own, so that reads of its neighbors do not load it.
    boolean isStreamed =
        entry.getDeferredValue() != null || entry.getLength() > MAX_BUFFERED_ENTRY_BYTES;
    if (data.getLength() > 0
        && (isStreamed
            || (long) data.getLength() + entry.getLength() > dataEncoder.getBlockBytes())) {
      writeDataBlock();
    }
    if (fileLength - syncedLength >= Math.max(1, syncBytes)) {
      file.sync();
      syncedLength = fileLength;
    }
    if (entry.isRangeEdit()) {
      summary.addEntry(entry);
    } else if (startsRow) {
      addRow(entry);
    }
    if (isStreamed) {
      data.addKey(entry, EMPTY);
      finishDataBlock(writeLargeBlock(entry));
    } else {
      data.addEntry(entry);
    }
    entryCount++;
  }

  /** Adds the rest of {@code entries}, which the caller closes. */
  public void addAll(EntryStream entries) throws IOException {
    for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
      add(entry);
    }
  }

  public long getEntryCount() {
    return entryCount;
  }

  /** Returns the bytes written to the file so far. */
  public long getFileLength() {
    return fileLength;
  }

  /** Writes the rest, syncs and closes the file, and returns its length. */
  public long finish(byte[] metadata) throws IOException {
    if (data.getLength() > 0) {
      writeDataBlock();
    }
    if (partition.getLength() > 0) {
      writePartition();
    }
    Footer footer =
        new Footer(
            writeBlock(codec, metadata, metadata.length), writeBlock(summary), writeBlock(root));
    byte[] footerContent = footer.encode();
    writeBlock(Codec.NONE, footerContent, footerContent.length);
    file.close();
    return fileLength;
  }

  /** Returns whether {@code entry} has another row than the last entry. */
  private boolean checkOrder(Entry entry) {
    data.wrapLastEntry(lastEntry);
    int rowOrder =
        Entries.compareRows(
            lastEntry.getBuffer(), lastEntry.getOffset(), entry.getBuffer(), entry.getOffset());
    checkArgument(
        rowOrder < 0
            || (rowOrder == 0
                && Entries.compareInSameRow(
                        lastEntry.getBuffer(),
                        lastEntry.getOffset(),
                        entry.getBuffer(),
                        entry.getOffset())
                    < 0),
        "entry=(%s) does not sort after lastEntry=(%s); the file is abandoned",
        entry,
        lastEntry);
    return rowOrder != 0;
  }

  private void addRow(Entry entry) {
    if (!hasRow) {
      hasRow = true;
      summary.addKey(entry, EMPTY);
    }
    if (rowHashCount == rowHashes.length) {
      rowHashes = Arrays.copyOf(rowHashes, 2 * rowHashCount);
    }
    rowHashes[rowHashCount++] =
        Entries.hashRow(entry.getBuffer(), entry.getRowOffset(), entry.getRowLength());
  }

  private void writeDataBlock() throws IOException {
    reserveStoredBytes(data.getLength());
    finishDataBlock(writeStoredBytes(dataEncoder.encodeBlock(data, fileLength, stored)));
  }

  private BlockHandle writeLargeBlock(Entry entry) throws IOException {
    return addBlock(
        entry.getDeferredValue() instanceof LargeBlock block
            ? block.copyTo(file, fileLength)
            : BlockOutputStream.writeBlock(file, fileLength, codec, entry));
  }

  private BlockHandle addBlock(int storedLength) {
    fileLength += storedLength;
    return new BlockHandle(fileLength - storedLength, storedLength);
  }

  private void finishDataBlock(BlockHandle handle) throws IOException {
    byte[] indexValue = new byte[1 + BlockHandle.ENCODED_LENGTH];
    indexValue[0] = (byte) (data.isSingleRow() ? 1 : 0);
    handle.encode(indexValue, 1);
    partition.addKey(data.wrapLastEntry(lastEntry), indexValue);
    data.clear();
    if (partition.getEntryCount() == blocksPerPartition) {
      writePartition();
    }
  }

  private void writePartition() throws IOException {
    byte[] filter = BloomFilter.encode(rowHashes, rowHashCount, filterBitsPerRow);
    byte[] indexValue = new byte[2 * BlockHandle.ENCODED_LENGTH];
    writeBlock(Codec.NONE, filter, filter.length).encode(indexValue, 0);
    writeBlock(partition).encode(indexValue, BlockHandle.ENCODED_LENGTH);
    root.addKey(partition.wrapLastEntry(lastEntry), indexValue);
    partition.clear();
    rowHashCount = 0;
  }

  private BlockHandle writeBlock(BlockBuilder builder) throws IOException {
    return writeBlock(codec, builder.getContent(), builder.getLength());
  }

  private BlockHandle writeBlock(Codec blockCodec, byte[] content, int length) throws IOException {
    if (length > BlockFormat.MAX_CONTENT_LENGTH) {
      throw new IOException(
          String.format(
              "blockLength=%d exceeds maxBlockLength=%d; the file is abandoned",
              length, BlockFormat.MAX_CONTENT_LENGTH));
    }
    reserveStoredBytes(length);
    return writeStoredBytes(BlockFormat.encode(blockCodec, content, 0, length, fileLength, stored));
  }

  private void reserveStoredBytes(int length) {
    if (stored.length < BlockFormat.getMaxStoredLength(length)) {
      stored = new byte[BlockFormat.getMaxStoredLength(length)];
    }
  }

  private BlockHandle writeStoredBytes(int storedLength) throws IOException {
    file.write(stored, 0, storedLength);
    return addBlock(storedLength);
  }
}
