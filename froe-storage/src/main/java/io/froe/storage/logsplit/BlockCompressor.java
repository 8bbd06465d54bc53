package io.froe.storage.logsplit;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.froe.compression.ContentLengths;
import io.froe.compression.Zstandard;
import io.froe.log.LogSettings;
import io.froe.log.RecordConsumer;
import io.froe.storage.cell.Bytes;
import java.io.IOException;

/**
 * Compresses piece blocks for the network, each into a 4-byte length and a Zstandard frame. The
 * block's own checksum covers the round trip. Not thread-safe.
 */
public final class BlockCompressor {
  private static final int ZSTD_LEVEL = 1;
  private static final int MAX_BLOCK_LENGTH =
      LogSettings.MAX_RECORD_LENGTH
          + PieceBlock.HEADER_LENGTH
          + PieceBlock.MAX_RECORD_PREFIX_LENGTH;

  private final RecordConsumer consumer;
  private byte[] output = {};

  /** Creates a converter that passes each result to {@code consumer}, in a reused buffer. */
  public BlockCompressor(RecordConsumer consumer) {
    this.consumer = consumer;
  }

  public void compressBlock(byte[] block, int offset, int length) throws IOException {
    reserveOutput(Integer.BYTES + (int) Zstd.compressBound(length));
    Bytes.putInt(output, 0, length);
    int compressedLength =
        Zstandard.compressBytes(ZSTD_LEVEL, block, offset, length, output, Integer.BYTES);
    consumer.acceptRecord(output, 0, Integer.BYTES + compressedLength);
  }

  public void decompressBlock(byte[] frame, int offset, int length) throws IOException {
    int expectedLength = length > Integer.BYTES ? Bytes.getInt(frame, offset) : 0;
    if (expectedLength <= 0
        || expectedLength > MAX_BLOCK_LENGTH
        || expectedLength
            > ContentLengths.getZstandardBound(
                frame, offset + Integer.BYTES, length - Integer.BYTES)) {
      throw new IOException("compressed piece block has an invalid blockLength=" + expectedLength);
    }
    reserveOutput(expectedLength);
    int actualLength;
    try {
      actualLength =
          Zstandard.decompressBytes(
              frame, offset + Integer.BYTES, length - Integer.BYTES, output, expectedLength);
    } catch (ZstdException e) {
      throw new IOException("cannot decompress a piece block: " + e.getMessage(), e);
    }
    if (actualLength != expectedLength) {
      throw new IOException(
          "piece block has actualLength=" + actualLength + ", expectedLength=" + expectedLength);
    }
    consumer.acceptRecord(output, 0, actualLength);
  }

  private void reserveOutput(int length) {
    if (output.length < length) {
      output = new byte[length + length / 16];
    }
  }
}
