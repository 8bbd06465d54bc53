package io.froe.storage.sstable;

import io.froe.storage.cell.CellSelection;
import io.froe.storage.cell.Entry;
import io.froe.storage.series.ChunkDirectory;
import io.froe.storage.series.ChunkEncoder;
import io.froe.storage.series.ChunkEntries;
import io.froe.storage.series.Payload;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Collects the entries of a {@link ChunkedBlock}, which are too many to keep. Not thread-safe. */
final class ChunkedBlockBuilder {
  private final ChunkEncoder encoder;
  private final CRC32C expectedChecksum = new CRC32C();

  ChunkedBlockBuilder(int blockBytes) {
    encoder = new ChunkEncoder(blockBytes);
  }

  static boolean isSmallEntry(Entry entry) {
    return entry.getLength() <= ChunkEncoder.MAX_ENTRY_BYTES && entry.getDeferredValue() == null;
  }

  boolean isEmpty() {
    return encoder.isEmpty();
  }

  /** Returns false if the block must end first. An empty one accepts any small entry. */
  boolean tryAddEntry(Entry entry) {
    if (!isSmallEntry(entry) || !encoder.tryAddEntry(entry)) {
      return false;
    }
    expectedChecksum.update(entry.getBuffer(), entry.getOffset(), entry.getLength());
    return true;
  }

  /** Returns the stored form of the block, and starts the next. */
  byte[] finishBlock(long fileOffset) throws IOException {
    Payload payload = encoder.finishBlock();
    verifyPayload(payload);
    expectedChecksum.reset();
    byte[] stored = Arrays.copyOf(payload.bytes(), payload.length() + BlockFormat.TRAILER_LENGTH);
    BlockFormat.appendTrailer(
        BlockFormat.CHUNKED_CODE, payload.length(), payload.contentLength(), fileOffset, stored);
    return stored;
  }

  /** The file replaces all other copies, and no checksum would reveal a defect of the encoder. */
  private void verifyPayload(Payload payload) throws IOException {
    ChunkEntries entries =
        new ChunkEntries(ChunkDirectory.parseBlock(payload), CellSelection.ALL, new byte[0]);
    CRC32C actualChecksum = new CRC32C();
    Entry entry = new Entry();
    for (int index = 0; index < entries.getEntryCount(); index++) {
      entries.wrapEntry(index, entry);
      actualChecksum.update(entry.getBuffer(), entry.getOffset(), entry.getLength());
    }
    if (actualChecksum.getValue() != expectedChecksum.getValue()) {
      throw new IOException(
          "the chunked block up to entry=("
              + entry
              + ") does not decode to its entries; the file is abandoned");
    }
  }
}
