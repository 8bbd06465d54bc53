package io.froe.storage.logsplit;

import io.froe.log.LogSettings;
import io.froe.storage.cell.Bytes;
import java.io.IOException;
import java.util.zip.CRC32C;

/**
 * The format of one block of a piece. A block holds log records of one epoch, in log order, and can
 * be checked and replayed without any other block.
 *
 * <pre>
 * u32 CRC32C of all following bytes
 * u8 version
 * until the end of the block: varint length, record
 * </pre>
 */
final class PieceBlock {
  static final int HEADER_LENGTH = 5;
  static final int MAX_RECORD_PREFIX_LENGTH = 5;

  /** A longer block, which always has one record, travels in fragments of this length. */
  static final int FRAGMENT_LENGTH = 256 << 10;

  private static final int VERSION = 1;
  private static final int VERSION_OFFSET = 4;

  private PieceBlock() {}

  /** Fills in the header of the block in {@code block[0, length)}. */
  static void writeHeader(byte[] block, int length) {
    block[VERSION_OFFSET] = VERSION;
    Bytes.putInt(block, 0, computeChecksum(block, 0, length));
  }

  /** Returns the length of the block that starts with the given fragment. */
  static int getBlockLength(byte[] buffer, int offset, int length) throws IOException {
    if (length != FRAGMENT_LENGTH) {
      return length;
    }
    long recordLength = Bytes.getVarint(buffer, offset + HEADER_LENGTH);
    if (recordLength < 0 || recordLength > LogSettings.MAX_RECORD_LENGTH) {
      throw new IOException("piece block has an invalid recordLength=" + recordLength);
    }
    return Bytes.skipVarint(buffer, offset + HEADER_LENGTH) - offset + (int) recordLength;
  }

  static void verifyBlock(byte[] buffer, int offset, int length) throws IOException {
    if (length <= HEADER_LENGTH) {
      throw new IOException("piece block has length=" + length + " and so holds no record");
    }
    int expectedChecksum = Bytes.getInt(buffer, offset);
    int actualChecksum = computeChecksum(buffer, offset, length);
    if (expectedChecksum != actualChecksum) {
      throw new IOException(
          String.format(
              "piece block of length=%d has expectedChecksum=%08x, actualChecksum=%08x",
              length, expectedChecksum, actualChecksum));
    }
    int version = buffer[offset + VERSION_OFFSET];
    if (version != VERSION) {
      throw new IOException("piece block has version=" + version + ", expected version=" + VERSION);
    }
  }

  private static int computeChecksum(byte[] buffer, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, offset + VERSION_OFFSET, length - VERSION_OFFSET);
    return (int) checksum.getValue();
  }
}
