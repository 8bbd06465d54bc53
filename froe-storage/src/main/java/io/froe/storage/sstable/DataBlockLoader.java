package io.froe.storage.sstable;

import io.froe.storage.cell.ReadMode;
import java.io.IOException;

/**
 * Loads the data blocks of one cursor. The longer the cursor has moved through consecutive blocks,
 * the further this reads ahead, up to the configured limit. Not thread-safe.
 */
final class DataBlockLoader {
  /** Up to this many consecutive blocks are read singly, which suits point reads. */
  private static final int MAX_SINGLE_BLOCKS = 2;

  /** Past this many consecutive blocks, a scan stops adding to the cache. */
  private static final int MAX_CACHED_BLOCKS = 32;

  private static final int READ_AHEAD_GROWTH = 4;
  private static final byte[] EMPTY = {};

  private final BlockReader reader;
  private final ReadMode readMode;

  /** Stored bytes of the file extent {@code [windowStart, windowEnd)}. */
  private byte[] window = EMPTY;

  private long windowStart;
  private long windowEnd;
  private int consecutiveBlockCount;
  private long consecutiveBytes;

  DataBlockLoader(BlockReader reader, ReadMode readMode) {
    this.reader = reader;
    this.readMode = readMode;
  }

  /**
   * Returns a data block.
   *
   * @param isConsecutive whether the block follows the one loaded before
   */
  EntryBlock loadBlock(BlockHandle handle, boolean isConsecutive) throws IOException {
    consecutiveBlockCount = isConsecutive ? consecutiveBlockCount + 1 : 1;
    consecutiveBytes = (isConsecutive ? consecutiveBytes : 0) + handle.length();
    boolean isSequential = readMode == ReadMode.SEQUENTIAL;
    boolean isInWindow = handle.offset() >= windowStart && handle.getEnd() <= windowEnd;
    if (readMode == ReadMode.CACHED_ONLY
        || handle.length() > reader.getReadAheadBytes()
        || !(isSequential || isInWindow || consecutiveBlockCount > MAX_SINGLE_BLOCKS)) {
      return reader.getEntries(handle, readMode);
    }
    EntryBlock block = isSequential ? null : reader.findCachedEntries(handle);
    if (block != null) {
      return block;
    }
    reader.checkHandle(handle);
    if (!isInWindow) {
      fillWindow(
          handle.offset(), isSequential ? Long.MAX_VALUE : READ_AHEAD_GROWTH * consecutiveBytes);
    }
    block =
        reader.decodeBlock(
            window,
            (int) (handle.offset() - windowStart),
            handle,
            BlockReader::parseNonEmptyEntries);
    if (!isSequential && consecutiveBlockCount <= MAX_CACHED_BLOCKS) {
      reader.cacheBlock(handle, block);
    }
    return block;
  }

  private void fillWindow(long start, long requestedBytes) throws IOException {
    long remainingBytes = reader.getFileLength() - start;
    int length =
        (int) Math.min(Math.min(requestedBytes, reader.getReadAheadBytes()), remainingBytes);
    if (window.length < length) {
      window = new byte[length];
    }
    windowStart = start;
    windowEnd = start;
    reader.readBytes(start, window, length);
    windowEnd = start + length;
  }
}
