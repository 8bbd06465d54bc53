package io.froe.storage.sstable;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.storage.cell.Bytes;
import io.froe.storage.series.ChunkDirectory;
import io.froe.storage.series.MalformedSeriesException;
import io.froe.storage.series.Payload;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The stored form of every block: {@code payload, u8 codec, u32 content length, u32 checksum}.
 *
 * <p>The checksum includes the block's file offset, so that intact bytes from another position of
 * the file fail it too.
 */
final class BlockFormat {
  static final int TRAILER_LENGTH = 9;

  // In place of a codec's code, these mark the data blocks that are stored as separate streams.
  static final int SERIES_CODE = 3;
  static final int SERIES_WITH_DIRECTORY_CODE = 4;
  static final int CHUNKED_CODE = 5;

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
  @CanIgnoreReturnValue
  static int appendTrailer(
      int code, int payloadLength, int contentLength, long fileOffset, byte[] output) {
    output[payloadLength] = (byte) code;
    Bytes.putInt(output, payloadLength + 1, contentLength);
    int checkedLength = payloadLength + TRAILER_LENGTH - Integer.BYTES;
    Bytes.putInt(output, checkedLength, computeChecksum(output, 0, checkedLength, fileOffset));
    return payloadLength + TRAILER_LENGTH;
  }

  static boolean isStreamsCode(int code) {
    return code >= SERIES_CODE && code <= CHUNKED_CODE;
  }

  private static DataBlock parseStreams(int code, byte[] bytes, int contentLength)
      throws CorruptBlockException, MalformedSeriesException {
    if (contentLength == 0 || contentLength > DataBlockEncoder.MAX_SERIES_BYTES) {
      throw new CorruptBlockException("a series block cannot have contentLength=" + contentLength);
    }
    Payload payload = new Payload(bytes, bytes.length, contentLength, code != SERIES_CODE);
    return code == CHUNKED_CODE
        ? new ChunkedBlock(ChunkDirectory.parseBlock(payload))
        : new SeriesBlock(payload);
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
    if (isStreamsCode(code)) {
      try {
        return parser.parseStreams(
            parseStreams(
                code, Arrays.copyOfRange(stored, offset, offset + payloadLength), contentLength));
      } catch (MalformedSeriesException e) {
        throw new CorruptBlockException(String.valueOf(e.getMessage()));
      }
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
