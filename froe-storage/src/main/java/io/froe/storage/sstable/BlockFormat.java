package io.froe.storage.sstable;

import io.froe.storage.cell.Bytes;
import java.util.zip.CRC32C;

/**
 * The stored form of every block: {@code payload, u8 codec, u32 content length, u32 checksum}.
 *
 * <p>The checksum includes the block's file offset, so that intact bytes from another position of
 * the file fail it too.
 */
final class BlockFormat {
  static final int TRAILER_LENGTH = 9;

  /** Holds the largest entry, and bounds what a damaged length can make a reader allocate. */
  static final int MAX_CONTENT_LENGTH = 272 << 20;

  private BlockFormat() {}

  static int getMaxStoredLength(int contentLength) {
    return Codec.getMaxCompressedLength(contentLength) + TRAILER_LENGTH;
  }

  /** Writes the stored form to the start of {@code output} and returns its length. */
  static int encode(
      Codec codec, byte[] content, int offset, int length, long fileOffset, byte[] output) {
    int payloadLength = codec.compress(content, offset, length, output);
    if (codec != Codec.NONE && payloadLength > length - length / 16) {
      return encode(Codec.NONE, content, offset, length, fileOffset, output);
    }
    output[payloadLength] = (byte) codec.getCode();
    Bytes.putInt(output, payloadLength + 1, length);
    int checkedLength = payloadLength + TRAILER_LENGTH - Integer.BYTES;
    Bytes.putInt(output, checkedLength, computeChecksum(output, 0, checkedLength, fileOffset));
    return payloadLength + TRAILER_LENGTH;
  }

  /** Verifies the block that starts at {@code stored[offset]}, and returns its content. */
  static byte[] decode(byte[] stored, int offset, BlockHandle handle, int maxContentLength)
      throws CorruptBlockException, OversizedBlockException {
    int checkedLength = handle.length() - Integer.BYTES;
    int expectedChecksum = Bytes.getInt(stored, offset + checkedLength);
    int actualChecksum = computeChecksum(stored, offset, checkedLength, handle.offset());
    if (actualChecksum != expectedChecksum) {
      throw new CorruptBlockException(
          String.format(
              "expectedChecksum=%08x, but actualChecksum=%08x", expectedChecksum, actualChecksum));
    }
    int payloadLength = handle.length() - TRAILER_LENGTH;
    Codec codec = Codec.forCode(stored[offset + payloadLength]);
    int contentLength = Bytes.getInt(stored, offset + payloadLength + 1);
    if (contentLength < 0 || contentLength > MAX_CONTENT_LENGTH) {
      throw new CorruptBlockException("contentLength=" + contentLength + " is out of range");
    }
    if (contentLength > maxContentLength) {
      throw new OversizedBlockException(maxContentLength);
    }
    byte[] content = codec.allocateContent(stored, offset, payloadLength, contentLength);
    codec.decompress(stored, offset, payloadLength, content);
    return content;
  }

  private static int computeChecksum(byte[] bytes, int offset, int length, long fileOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return finishChecksum(checksum, fileOffset);
  }

  static int finishChecksum(CRC32C checksum, long fileOffset) {
    return (int) checksum.getValue() ^ Long.hashCode(fileOffset);
  }
}
