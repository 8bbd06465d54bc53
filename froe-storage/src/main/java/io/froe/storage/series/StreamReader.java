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

  /** Creates a reader at the start of the streams. */
  StreamReader(Payload stored) {
    byte[] payload = stored.bytes();
    int contentLength = stored.contentLength();
    int end = stored.length();
    int offset =
        stored.hasDirectory() ? Bytes.skipVarint(payload, Bytes.skipVarint(payload, 0)) : 0;
    int bitsLength = checkCount(Bytes.getVarint(payload, offset), end);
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

  /** Creates a reader of {@code bits}, which must have 8 bytes after the last that is read. */
  StreamReader(byte[] bits, byte[] literals, int bitIndex, int literalOffset, int maxStringBytes) {
    this.bits = bits;
    this.literals = literals;
    this.bitIndex = bitIndex;
    this.literalOffset = literalOffset;
    remainingStringBytes = maxStringBytes;
  }

  /** Returns another reader of the same streams. Thread-safe. */
  StreamReader openReaderAt(int newBitIndex, int newLiteralOffset, int maxStringBytes) {
    return new StreamReader(bits, literals, newBitIndex, newLiteralOffset, maxStringBytes);
  }

  /** Returns a reader of the directory of {@code payload}, from which this one was created. */
  StreamReader openDirectory(Payload payload, int maxStringBytes) {
    byte[] bytes = payload.bytes();
    return openReaderAt(
        checkCount(Bytes.getVarint(bytes, 0), Integer.MAX_VALUE),
        checkCount(Bytes.getVarint(bytes, Bytes.skipVarint(bytes, 0)), literals.length),
        maxStringBytes);
  }

  int getMemoryBytes() {
    return bits.length + literals.length;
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
