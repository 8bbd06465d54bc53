package io.froe.storage.sstable;

import io.froe.runtime.filestore.WritableFile;
import io.froe.storage.cell.Entry;
import java.io.IOException;

/** Appends stored blocks to one file, and syncs it at intervals. Blocks; not thread-safe. */
final class BlockWriter {
  private final WritableFile file;
  private final long syncBytes;
  private byte[] buffer = {};
  private long fileLength;
  private long syncedLength;

  BlockWriter(WritableFile file, long syncBytes) {
    this.file = file;
    this.syncBytes = Math.max(1, syncBytes);
  }

  long getFileLength() {
    return fileLength;
  }

  void syncIfDue() throws IOException {
    if (fileLength - syncedLength >= syncBytes) {
      file.sync();
      syncedLength = fileLength;
    }
  }

  BlockHandle writeBlock(Codec codec, byte[] content, int length) throws IOException {
    if (length > BlockFormat.MAX_CONTENT_LENGTH) {
      throw new IOException(
          String.format(
              "blockLength=%d exceeds maxBlockLength=%d; the file is abandoned",
              length, BlockFormat.MAX_CONTENT_LENGTH));
    }
    byte[] stored = reserveBuffer(length);
    return writeStoredBytes(
        stored, BlockFormat.encode(codec, content, 0, length, fileLength, stored));
  }

  /** Writes a block of one entry, without a copy. */
  BlockHandle writeLargeBlock(Codec codec, Entry entry) throws IOException {
    return addBlock(
        entry.getDeferredValue() instanceof LargeBlock block
            ? block.copyTo(file, fileLength)
            : BlockOutputStream.writeBlock(file, fileLength, codec, entry));
  }

  /** Returns a reused buffer for the stored form of {@code contentLength} bytes. */
  byte[] reserveBuffer(int contentLength) {
    if (buffer.length < BlockFormat.getMaxStoredLength(contentLength)) {
      buffer = new byte[BlockFormat.getMaxStoredLength(contentLength)];
    }
    return buffer;
  }

  BlockHandle writeStoredBytes(byte[] stored, int storedLength) throws IOException {
    file.write(stored, 0, storedLength);
    return addBlock(storedLength);
  }

  private BlockHandle addBlock(int storedLength) {
    fileLength += storedLength;
    return new BlockHandle(fileLength - storedLength, storedLength);
  }
}
