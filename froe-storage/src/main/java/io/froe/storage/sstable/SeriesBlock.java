package io.froe.storage.sstable;

import io.froe.storage.cell.Entry;
import io.froe.storage.series.SeriesDecoder;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/** The verified payload of a data block that is stored as separate streams. */
record SeriesBlock(byte[] payload, int contentLength) implements CachedBlock {
  static SeriesBlock copyFrom(byte[] stored, int offset, int payloadLength, int contentLength)
      throws CorruptBlockException {
    if (contentLength == 0 || contentLength > DataBlockEncoder.MAX_SERIES_BYTES) {
      throw new CorruptBlockException("a series block cannot have contentLength=" + contentLength);
    }
    return new SeriesBlock(
        Arrays.copyOfRange(stored, offset, offset + payloadLength), contentLength);
  }

  @Override
  public int getMemoryBytes() {
    return payload.length;
  }

  /** See {@link SeriesDecoder#findRow}. */
  byte @Nullable [] findRow(Entry target) throws CorruptBlockException {
    try {
      return SeriesDecoder.findRow(payload, contentLength, target);
    } catch (DataFormatException e) {
      throw new CorruptBlockException(String.valueOf(e.getMessage()));
    }
  }

  EntryBlock decodeEntries() throws CorruptBlockException {
    byte[] content = new byte[contentLength];
    try {
      return new EntryBlock(
          content, SeriesDecoder.decodeBlock(payload, 0, payload.length, content));
    } catch (DataFormatException e) {
      throw new CorruptBlockException(String.valueOf(e.getMessage()));
    }
  }
}
