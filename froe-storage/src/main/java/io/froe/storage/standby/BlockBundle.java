package io.froe.storage.standby;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import io.froe.storage.cell.Bytes;
import io.froe.storage.compression.ContentLengths;
import io.froe.storage.compression.Zstandard;
import io.froe.storage.wal.RecordConsumer;
import java.io.IOException;
import java.util.Arrays;

/**
 * Piece blocks of several ranges, compressed together. The blocks' own checksums cover the round
 * trip. Integers are little-endian. Not thread-safe.
 *
 * <pre>
 * u32 length of the bundle, u32 length of its content, a Zstandard frame
 * content: for each block, u32 length and the block
 * </pre>
 */
public final class BlockBundle {
  private static final int HEADER_LENGTH = 2 * Integer.BYTES;

  private byte[] content = {};
  private byte[] bundle = {};
  private int contentLength;

  public void addBlock(byte[] block, int length) {
    int end = contentLength + Integer.BYTES + length;
    if (content.length < end) {
      content = Arrays.copyOf(content, end + end / 2);
    }
    Bytes.putInt(content, contentLength, length);
    System.arraycopy(block, 0, content, contentLength + Integer.BYTES, length);
    contentLength = end;
  }

  /** Returns the stored form, which is empty without a block, and starts the next bundle. */
  public ByteString finishBundle() {
    ByteString stored = ByteString.EMPTY;
    if (contentLength > 0) {
      if (bundle.length < HEADER_LENGTH + Zstd.compressBound(contentLength)) {
        bundle = new byte[HEADER_LENGTH + (int) Zstd.compressBound(content.length)];
      }
      int length =
          HEADER_LENGTH
              + Zstandard.compressBytes(
                  Zstandard.FAST_LEVEL, content, 0, contentLength, bundle, HEADER_LENGTH);
      Bytes.putInt(bundle, 0, length);
      Bytes.putInt(bundle, Integer.BYTES, contentLength);
      stored = ByteString.copyFrom(bundle, 0, length);
    }
    if (contentLength < content.length / 4) {
      content = new byte[0];
      bundle = content;
    }
    contentLength = 0;
    return stored;
  }

  /** Returns 0 if the header is corrupt, so that a read of the bundle allocates nothing. */
  static int getContentLength(byte[] bundle) {
    int length = bundle.length < HEADER_LENGTH ? 0 : Bytes.getInt(bundle, Integer.BYTES);
    long maxLength =
        ContentLengths.getZstandardBound(bundle, HEADER_LENGTH, bundle.length - HEADER_LENGTH);
    return length < 0 || length > maxLength ? 0 : length;
  }

  /** Passes on the blocks of adjacent bundles, none of which exceeds {@code maxContentLength}. */
  static void readBlocks(byte[] bundles, int maxContentLength, RecordConsumer consumer)
      throws IOException {
    byte[] blocks = new byte[maxContentLength];
    for (int offset = 0; offset < bundles.length; ) {
      int length = readLength(bundles, offset, HEADER_LENGTH, bundles.length - offset);
      int end;
      try {
        end =
            Zstandard.decompressBytes(
                bundles, offset + HEADER_LENGTH, length - HEADER_LENGTH, blocks, blocks.length);
      } catch (ZstdException e) {
        throw new IOException("cannot decompress a bundle of blocks: " + e.getMessage(), e);
      }
      for (int position = 0; position < end; ) {
        int blockLength = readLength(blocks, position, 1, end - position - Integer.BYTES);
        consumer.acceptRecord(blocks, position + Integer.BYTES, blockLength);
        position += Integer.BYTES + blockLength;
      }
      offset += length;
    }
  }

  private static int readLength(byte[] buffer, int offset, int minLength, int maxLength)
      throws IOException {
    int length = maxLength < minLength ? 0 : Bytes.getInt(buffer, offset);
    if (length < minLength || length > maxLength) {
      throw new IOException(
          "a bundle of blocks has length="
              + length
              + ", expected "
              + minLength
              + " to "
              + maxLength);
    }
    return length;
  }
}
