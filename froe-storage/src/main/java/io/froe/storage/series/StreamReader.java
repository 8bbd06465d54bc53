package io.froe.storage.series;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.compression.Zstandard;
import io.froe.storage.cell.Bytes;

/**
 * Reads what a {@link StreamWriter} wrote. Malformed input causes an {@link
 * IllegalArgumentException} or an {@link IndexOutOfBoundsException}. Not thread-safe.
 */
final class StreamReader {
  private final byte[] bits;
  private final byte[] literals;
  private int bitIndex;
  private int literalOffset;

  /** Every decoded string is a part of the content, whose length therefore bounds their sum. */
  private long remainingStringBytes;

  StreamReader(byte[] payload, int offset, int length, int contentLength) {
    int end = offset + length;
    int bitsLength = checkCount(Bytes.getVarint(payload, offset), length);
    offset = Bytes.skipVarint(payload, offset);
    literals = new byte[checkCount(Bytes.getVarint(payload, offset), contentLength)];
    offset = Bytes.skipVarint(payload, offset);
    bits = new byte[bitsLength + Long.BYTES];
    System.arraycopy(payload, offset, bits, 0, bitsLength);
    offset += bitsLength;
    int storedLength = checkCount(end - offset, literals.length);
    if (storedLength == literals.length) {
      System.arraycopy(payload, offset, literals, 0, storedLength);
    } else {
      int actualLength =
          Zstandard.decompressBytes(payload, offset, storedLength, literals, literals.length);
      checkArgument(actualLength == literals.length, "literals end at length=%s", actualLength);
    }
    remainingStringBytes = contentLength;
  }

  static int checkCount(long count, long maxCount) {
    checkArgument(
        count >= 0 && count <= maxCount, "count=%s is outside [0, maxCount=%s]", count, maxCount);
    return (int) count;
  }

  int getRemainingStringBytes() {
    return (int) remainingStringBytes;
  }

  /** Counts {@code byteCount} decoded bytes against the content's length, and returns it. */
  int reserveStringBytes(long byteCount) {
    remainingStringBytes -= checkCount(byteCount, remainingStringBytes);
    return (int) byteCount;
  }

  /** Returns at least the next {@link StreamWriter#MAX_ACCESS_BITS} bits, and consumes none. */
  long peekBits() {
    return Bytes.getLong(bits, bitIndex >>> 3) >>> (bitIndex & 7);
  }

  void skipBits(int width) {
    bitIndex += width;
  }

  long readBits(int width) {
    return width > StreamWriter.MAX_ACCESS_BITS
        ? consumeBits(Integer.SIZE) | consumeBits(width - Integer.SIZE) << Integer.SIZE
        : consumeBits(width);
  }

  private long consumeBits(int width) {
    long value = peekBits() & ((1L << width) - 1);
    bitIndex += width;
    return value;
  }

  boolean readFlag() {
    return consumeBits(1) != 0;
  }

  long readUnsigned() {
    if (!readFlag()) {
      return 0;
    }
    int width = (int) consumeBits(6);
    return 1L << width | readBits(width);
  }

  long readSigned() {
    return IntegerCodec.decodeZigZag(readUnsigned());
  }

  int readCount(int maxCount) {
    return checkCount(readUnsigned(), maxCount);
  }

  void readLiteral(byte[] target, int offset, int length) {
    System.arraycopy(literals, literalOffset, target, offset, length);
    literalOffset += length;
  }
}
