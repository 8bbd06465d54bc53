package io.froe.storage.sstable;

import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.WritableFile;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.DeferredValue;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A data block that holds one large entry, of which only the key is in memory. A merge of any
 * number of files therefore holds no large value, and a compaction copies it without decoding it.
 */
final class LargeBlock implements DeferredValue {
  /** Covers the first block of a Zstandard frame, and the longest literal length of LZ4. */
  private static final int HEAD_BYTES = 448 << 10;

  private static final int COPY_BUFFER_BYTES = 256 << 10;

  /**
   * Stands for the block in the cache, because finding it out costs as much as a hundred blocks.
   */
  record EntryLength(int byteCount) implements CachedBlock {
    @Override
    public int getMemoryBytes() {
      return Integer.BYTES;
    }
  }

  private final BlockReader reader;
  private final BlockHandle handle;
  private final ReadMode readMode;

  /** The entry without its value, but with its full length. */
  private final byte[] key;

  private LargeBlock(
      BlockReader reader, BlockHandle handle, ReadMode readMode, Entry lastKey, int entryLength) {
    this.reader = reader;
    this.handle = handle;
    this.readMode = readMode;
    key = Entries.copyKey(lastKey.getBuffer(), lastKey.getOffset());
    Bytes.putInt(key, 0, entryLength);
  }

  /**
   * Returns the block whose last entry has {@code lastKey}, or null if it has several entries.
   *
   * <p>The index does not tell. The block is one entry if that entry's length, at the block's
   * start, equals the content length at its end. Damage to either makes them differ.
   */
  static @Nullable LargeBlock findSingleEntry(
      BlockReader reader, BlockHandle handle, Entry lastKey, ReadMode readMode) throws IOException {
    if (reader.findCachedBlock(handle) instanceof EntryLength length) {
      return new LargeBlock(reader, handle, readMode, lastKey, length.byteCount);
    }
    int payloadLength = handle.length() - BlockFormat.TRAILER_LENGTH;
    byte[] trailer = new byte[BlockFormat.TRAILER_LENGTH];
    for (int replica = BlockReader.ANY_REPLICA; replica < FileStore.REPLICA_COUNT; replica++) {
      try {
        reader.readBytes(replica, handle.offset() + payloadLength, trailer, trailer.length);
        if (BlockFormat.isStreamsCode(trailer[0])
            && Math.max(Bytes.getInt(trailer, 1), payloadLength)
                <= DataBlockEncoder.MAX_SERIES_BYTES) {
          return null;
        }
        Codec codec = Codec.forCode(trailer[0]);
        int contentLength = Bytes.getInt(trailer, 1);
        byte[] head =
            new byte[Math.min(payloadLength, codec == Codec.NONE ? Integer.BYTES : HEAD_BYTES)];
        reader.readBytes(replica, handle.offset(), head, head.length);
        if (codec.decodeFirstInt(head) == contentLength) {
          LargeBlock block = new LargeBlock(reader, handle, readMode, lastKey, contentLength);
          // Two zeroed fields are equal too.
          if (contentLength >= Math.max(block.key.length, payloadLength / 2)) {
            reader.cacheBlock(handle, new EntryLength(contentLength));
            return block;
          }
        } else if (Math.max(contentLength, payloadLength) <= DataBlockWriter.MAX_BLOCK_BYTES) {
          return null;
        }
      } catch (IOException e) {
        // The caller's read of the whole block reports it if no other replica is intact.
      }
    }
    return null;
  }

  byte[] getKey() {
    return key;
  }

  @Override
  public Entry loadEntry() throws IOException {
    Entry entry = reader.getEntries(handle, readMode).wrapEntry(0, new Entry());
    Entry expected = Entry.of(key, 0);
    if (entry.getLength() != expected.getLength() || entry.compareKey(expected) != 0) {
      throw new IOException(
          reader.describeBlock(handle) + " has entry=(" + entry + "), expected (" + expected + ")");
    }
    return entry;
  }

  /** Writes the stored block at {@code fileOffset} of {@code file}, and returns its length. */
  int copyTo(WritableFile file, long fileOffset) throws IOException {
    byte[] checksum = new byte[Integer.BYTES];
    CRC32C crc = readVerified(findIntactReplica(), file);
    Bytes.putInt(checksum, 0, BlockFormat.finishChecksum(crc, fileOffset));
    file.write(checksum, 0, checksum.length);
    return handle.length();
  }

  /** The checksum comes last, and bytes that were copied before it cannot be withdrawn. */
  private int findIntactReplica() throws IOException {
    IOException failure =
        new IOException(reader.describeBlock(handle) + " has no reachable, intact replica");
    for (int replica = BlockReader.ANY_REPLICA; replica < FileStore.REPLICA_COUNT; replica++) {
      try {
        readVerified(replica, null);
        return replica;
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }

  /** Passes the block without its checksum to {@code target}, and returns the CRC of that. */
  private CRC32C readVerified(int replica, @Nullable WritableFile target) throws IOException {
    CRC32C crc = new CRC32C();
    byte[] buffer = new byte[Math.min(COPY_BUFFER_BYTES, handle.length())];
    long end = handle.getEnd() - Integer.BYTES;
    for (long position = handle.offset(); position < end; position += buffer.length) {
      int length = (int) Math.min(buffer.length, end - position);
      reader.readBytes(replica, position, buffer, length);
      crc.update(buffer, 0, length);
      if (target != null) {
        target.write(buffer, 0, length);
      }
    }
    reader.readBytes(replica, end, buffer, Integer.BYTES);
    if (Bytes.getInt(buffer, 0) != BlockFormat.finishChecksum(crc, handle.offset())) {
      throw new CorruptBlockException(reader.describeBlock(handle) + " fails its checksum");
    }
    return crc;
  }
}
