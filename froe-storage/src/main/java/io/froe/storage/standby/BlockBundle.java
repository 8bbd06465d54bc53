package io.froe.storage.standby;

import com.google.protobuf.ByteString;
import io.froe.compression.ContentLengths;
import io.froe.compression.Lz4;
import io.froe.log.RecordConsumer;
import io.froe.storage.cell.Bytes;
import java.io.IOException;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;

/**
 * Piece blocks of several ranges, compressed together. The blocks' own checksums cover the round
 * trip. Integers are little-endian. Not thread-safe.
 *
 * <pre>
 * u32 length of the bundle, u32 length of its content, an LZ4 block
 * content: for each block, u32 length and the block
 * </pre>
 */
public final class BlockBundle {
  private static final int HEADER_LENGTH = 2 * Integer.BYTES;

  /** The buffers shrink after this many. A timer cuts one round short at any write rate. */
  private static final int MAX_SMALL_BUNDLES = 4;

  private byte[] content = {};
  private byte[] bundle = {};
  private int contentLength;
  private int smallBundleCount;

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
      if (bundle.length < HEADER_LENGTH + ContentLengths.getMaxCompressedLength(contentLength)) {
        bundle = new byte[HEADER_LENGTH + ContentLengths.getMaxCompressedLength(content.length)];
      }
      int length =
          HEADER_LENGTH + Lz4.compressBytes(content, 0, contentLength, bundle, HEADER_LENGTH);
      Bytes.putInt(bundle, 0, length);
      Bytes.putInt(bundle, Integer.BYTES, contentLength);
      stored = ByteString.copyFrom(bundle, 0, length);
    }
    smallBundleCount = contentLength < content.length / 4 ? smallBundleCount + 1 : 0;
    if (smallBundleCount == MAX_SMALL_BUNDLES) {
      content = new byte[0];
      bundle = content;
    }
    contentLength = 0;
    return stored;
  }

  /** Returns 0 if the header is corrupt, so that a read of the bundle allocates nothing. */
  static int getContentLength(ByteString bundle) {
    int length =
        bundle.size() < HEADER_LENGTH
            ? 0
            : Bytes.getInt(bundle.substring(0, HEADER_LENGTH).toByteArray(), Integer.BYTES);
    return length < 0 || length > ContentLengths.getLz4Bound(bundle.size()) ? 0 : length;
  }

  /** Passes on the blocks of the bundles in {@code [0, totalLength)}, by way of {@code blocks}. */
  static void readBlocks(byte[] bundles, int totalLength, byte[] blocks, RecordConsumer consumer)
      throws IOException {
    for (int offset = 0; offset < totalLength; ) {
      int length = readLength(bundles, offset, HEADER_LENGTH, totalLength - offset);
      int end;
      try {
        end =
            Lz4.decompressBytes(
                bundles, offset + HEADER_LENGTH, length - HEADER_LENGTH, blocks, blocks.length);
      } catch (LZ4Exception e) {
        throw new IOException("cannot decompress a bundle of blocks: " + e.getMessage(), e);
      }
      int expectedLength = Bytes.getInt(bundles, offset + Integer.BYTES);
      if (end != expectedLength) {
        throw new IOException(
            "a bundle of blocks has contentLength=" + end + ", expectedLength=" + expectedLength);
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
