package io.froe.storage.sstable;

import static com.google.common.base.Preconditions.checkState;

import io.froe.runtime.Settings;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import java.io.IOException;

/**
 * Divides the entries of one file into data blocks. Each block starts in a buffer. If a full buffer
 * has long runs, it becomes the start of a chunked block. Blocks; not thread-safe.
 */
final class DataBlockWriter {
  /** Only a block of one entry can be larger. */
  static final int MAX_BLOCK_BYTES = 16 << 20;

  /** A larger entry goes to the file without a copy. */
  private static final int MAX_BUFFERED_ENTRY_BYTES = 256 << 10;

  private final BlockWriter output;
  private final IndexWriter index;
  private final Codec codec;
  private final DataBlockEncoder encoder;

  // At most one of these has entries between two calls.
  private final BlockBuilder buffer = new BlockBuilder();
  private final ChunkedBlockBuilder chunks;

  /** Whether the buffer's first entry is the first of its row. */
  private boolean isBufferAtRowStart;

  private int lastRowOffset;

  DataBlockWriter(Settings settings, int formatVersion, BlockWriter output, IndexWriter index) {
    this.output = output;
    this.index = index;
    codec = settings.get(SsTableSettings.CODEC);
    int blockBytes = (int) Math.min(settings.get(SsTableSettings.BLOCK_SIZE), MAX_BLOCK_BYTES);
    encoder = new DataBlockEncoder(codec, formatVersion, blockBytes);
    chunks = new ChunkedBlockBuilder(blockBytes);
  }

  /** {@code previousKey} is that of the entry added last, if there is one. */
  void addEntry(Entry entry, boolean startsRow, Entry previousKey) throws IOException {
    boolean isStreamed =
        entry.getDeferredValue() != null || entry.getLength() > MAX_BUFFERED_ENTRY_BYTES;
    if (buffer.getLength() > 0 && (isStreamed || isBufferFull(entry, startsRow))) {
      drainBuffer();
    }
    if (!chunks.isEmpty() && tryAddToChunks(entry, startsRow, previousKey)) {
      return;
    }
    if (isStreamed) {
      index.addEntry(entry, startsRow);
      index.finishDataBlock(entry, output.writeLargeBlock(codec, entry));
      return;
    }
    if (buffer.getLength() == 0) {
      isBufferAtRowStart = startsRow;
      lastRowOffset = 0;
    } else if (startsRow) {
      lastRowOffset = buffer.getLength();
    }
    buffer.addEntry(entry);
  }

  /** Writes the last block, whose last entry has {@code lastKey}. */
  void finishBlocks(Entry lastKey) throws IOException {
    if (buffer.getLength() > 0) {
      drainBuffer();
    }
    if (!chunks.isEmpty()) {
      writeChunks(lastKey);
    }
  }

  /** An entry larger than a block gets its own, so that reads of its neighbors do not load it. */
  private boolean isBufferFull(Entry entry, boolean startsRow) {
    long freeBytes = encoder.getBlockBytes() - (long) buffer.getLength();
    int lastRowBytes = buffer.getLength() - lastRowOffset;
    // Only a series block of whole rows can be dense, and the next row is likely as long as the
    // last.
    return entry.getLength() > freeBytes
        || (startsRow && lastRowBytes > freeBytes && lastRowBytes <= buffer.getLength() / 4);
  }

  private void drainBuffer() throws IOException {
    boolean isChunked = encoder.prefersChunks(buffer);
    byte[] content = buffer.getContent();
    Entry entry = new Entry();
    Entry previous = new Entry();
    for (int offset = 0;
        offset < buffer.getLength();
        offset += Entries.getLength(content, offset)) {
      previous.moveTo(entry);
      entry.wrap(content, offset);
      boolean startsRow = offset == 0 ? isBufferAtRowStart : !entry.hasSameRow(previous);
      if (!isChunked) {
        index.addEntry(entry, startsRow);
      } else if (!tryAddToChunks(entry, startsRow, previous)) {
        checkState(
            tryAddToChunks(entry, startsRow, previous), "an empty block rejects entry=(%s)", entry);
      }
    }
    if (!isChunked) {
      byte[] stored = output.reserveBuffer(buffer.getLength());
      int storedLength = encoder.encodeBlock(buffer, output.getFileLength(), stored);
      index.finishDataBlock(entry, output.writeStoredBytes(stored, storedLength));
    }
    buffer.clear();
  }

  /** Adds {@code entry} to the chunked block, or writes that block and returns false. */
  private boolean tryAddToChunks(Entry entry, boolean startsRow, Entry previousKey)
      throws IOException {
    if (!chunks.tryAddEntry(entry)) {
      writeChunks(previousKey);
      return false;
    }
    index.addEntry(entry, startsRow);
    return true;
  }

  private void writeChunks(Entry lastKey) throws IOException {
    byte[] stored = chunks.finishBlock(output.getFileLength());
    index.finishDataBlock(lastKey, output.writeStoredBytes(stored, stored.length));
  }
}
