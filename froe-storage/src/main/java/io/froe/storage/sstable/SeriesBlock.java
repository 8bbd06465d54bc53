package io.froe.storage.sstable;

import io.froe.storage.series.SeriesDecoder;
import java.util.zip.DataFormatException;

/** The verified payload of a data block that is stored as separate streams. */
record SeriesBlock(byte[] payload, int contentLength) {
  EntryBlock decodeEntries() throws CorruptBlockException {
    if (contentLength == 0 || contentLength > DataBlockEncoder.MAX_SERIES_BYTES) {
      throw new CorruptBlockException("a series block cannot have contentLength=" + contentLength);
    }
    byte[] content = new byte[contentLength];
    try {
      return new EntryBlock(
          content, SeriesDecoder.decodeBlock(payload, 0, payload.length, content));
    } catch (DataFormatException e) {
      throw new CorruptBlockException(String.valueOf(e.getMessage()));
    }
  }
}
