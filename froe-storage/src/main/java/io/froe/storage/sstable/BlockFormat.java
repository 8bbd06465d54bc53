package io.froe.storage.sstable;

import io.froe.storage.cell.Bytes;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of every block: {@code payload, u8 codec, u32 content length, u32 checksum}.
 *
 * <p>The checksum includes the block's file offset, so that intact bytes from another position of
 * the file fail it too.
 */
final class BlockFormat {
  static final int TRAILER_LENGTH = 9;

  /** In place of a {@link Codec}'s code, marks a data block that is stored as separate streams. */
  static final int SERIES_CODE = 3;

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
    return appendTrailer(codec.getCode(), payloadLength, length, fileOffset, output);
  }

  /** Completes the block whose payload starts {@code output}, and returns its stored length. */
  static int appendTrailer(
      int code, int payloadLength, int contentLength, long fileOffset, byte[] output) {
    output[payloadLength] = (byte) code;
    Bytes.putInt(output, payloadLength + 1, contentLength);
    int checkedLength = payloadLength + TRAILER_LENGTH - Integer.BYTES;
    Bytes.putInt(output, checkedLength, computeChecksum(output, 0, checkedLength, fileOffset));
    return payloadLength + TRAILER_LENGTH;
  }

  /** Verifies and returns the block that starts {@code stored}, if it is a series block. */
  static @Nullable SeriesBlock findSeries(byte[] stored, BlockHandle handle)
      throws CorruptBlockException {
    int payloadLength = handle.length() - TRAILER_LENGTH;
    if (stored[payloadLength] != SERIES_CODE) {
      return null;
    }
    verifyChecksum(stored, 0, handle);
    return SeriesBlock.copyFrom(stored, 0, payloadLength, Bytes.getInt(stored, payloadLength + 1));
  }

  /** Verifies the block that starts at {@code stored[offset]}, and parses its content. */
  static <T> T decode(byte[] stored, int offset, BlockHandle handle, BlockReader.Parser<T> parser)
      throws CorruptBlockException, OversizedBlockException {
    verifyChecksum(stored, offset, handle);
    int payloadLength = handle.length() - TRAILER_LENGTH;
    int code = stored[offset + payloadLength];
    int contentLength = Bytes.getInt(stored, offset + payloadLength + 1);
    if (contentLength < 0 || contentLength > MAX_CONTENT_LENGTH) {
      throw new CorruptBlockException("contentLength=" + contentLength + " is out of range");
    }
    if (contentLength > parser.getMaxContentLength()) {
      throw new OversizedBlockException(parser.getMaxContentLength());
    }
    if (code == SERIES_CODE) {
      return parser.parseSeries(SeriesBlock.copyFrom(stored, offset, payloadLength, contentLength));
    }
    Codec codec = Codec.forCode(code);
    byte[] content = codec.allocateContent(stored, offset, payloadLength, contentLength);
    codec.decompress(stored, offset, payloadLength, content);
    return parser.parse(content);
  }

  private static void verifyChecksum(byte[] stored, int offset, BlockHandle handle)
      throws CorruptBlockException {
    int checkedLength = handle.length() - Integer.BYTES;
    int expectedChecksum = Bytes.getInt(stored, offset + checkedLength);
    int actualChecksum = computeChecksum(stored, offset, checkedLength, handle.offset());
    if (actualChecksum != expectedChecksum) {
      throw new CorruptBlockException(
          String.format(
              "expectedChecksum=%08x, but actualChecksum=%08x", expectedChecksum, actualChecksum));
    }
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
