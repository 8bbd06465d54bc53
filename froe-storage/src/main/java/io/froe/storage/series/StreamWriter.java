package io.froe.storage.series;

import io.froe.compression.Zstandard;
import io.froe.storage.cell.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects the two parts of a payload: bits, lowest first, and literal bytes. Not thread-safe. */
final class StreamWriter {
  /** The most bits that one 8-byte access covers at any bit position. */
  static final int MAX_ACCESS_BITS = 56;

  /** Fewer literals do not repay the call of the native codec in each read. */
  private static final int MIN_COMPRESSED_LITERAL_BYTES = 192;

  private byte[] bits = new byte[256];
  private int bitCount;
  private byte[] literals = new byte[256];
  private int literalLength;

  /** A state to which the writer can return. */
  record Position(int bitCount, int literalLength) {
    static final Position START = new Position(0, 0);
  }

  Position getPosition() {
    return new Position(bitCount, literalLength);
  }

  void truncateTo(Position position) {
    bitCount = position.bitCount();
    literalLength = position.literalLength();
  }

  /** Returns the size of both parts, before the literals are compressed. */
  long getTotalBits() {
    return bitCount + (long) Byte.SIZE * literalLength;
  }

  /** Writes {@code value}, which has no bit set above the lowest {@code width}. */
  void writeBits(long value, int width) {
    if (width > MAX_ACCESS_BITS) {
      appendBits(value & 0xFFFFFFFFL, Integer.SIZE);
      appendBits(value >>> Integer.SIZE, width - Integer.SIZE);
    } else {
      appendBits(value, width);
    }
  }

  private void appendBits(long value, int width) {
    int offset = bitCount >>> 3;
    if (offset + Long.BYTES > bits.length) {
      bits = Arrays.copyOf(bits, 2 * bits.length);
    }
    int shift = bitCount & 7;
    Bytes.putLong(bits, offset, (bits[offset] & ((1L << shift) - 1)) | value << shift);
    bitCount += width;
  }

  void writeFlag(boolean isSet) {
    appendBits(isSet ? 1 : 0, 1);
  }

  void writeUnsigned(long value) {
    if (value == 0) {
      writeFlag(false);
    } else {
      int width = IntegerCodec.getBitLength(value) - 1;
      appendBits(2L * width + 1, 7);
      writeBits(value ^ (1L << width), width);
    }
  }

  void writeSigned(long value) {
    writeUnsigned(IntegerCodec.encodeZigZag(value));
  }

  void writeLiteral(byte[] source, int offset, int length) {
    if (literalLength + length > literals.length) {
      literals = Arrays.copyOf(literals, Math.max(literalLength + length, 2 * literals.length));
    }
    System.arraycopy(source, offset, literals, literalLength, length);
    literalLength += length;
  }

  /** Returns an upper bound of the length that {@link #writePayload} returns. */
  int getMaxPayloadLength() {
    return 21 + bitCount / Byte.SIZE + literalLength;
  }

  /** Returns a reader of what was written from {@code position} on, valid until the next write. */
  StreamReader openReaderAt(Position position, int maxStringBytes) {
    appendBits(0, 0);
    return new StreamReader(
        bits, literals, position.bitCount(), position.literalLength(), maxStringBytes);
  }

  /** Returns the payload's length. {@code output} must have room for Zstandard's worst case. */
  int writePayload(byte[] output, @Nullable Position directory) {
    int bitsLength = (bitCount + 7) / Byte.SIZE;
    int offset =
        directory == null
            ? 0
            : Bytes.putVarint(
                output,
                Bytes.putVarint(output, 0, directory.bitCount()),
                directory.literalLength());
    offset = Bytes.putVarint(output, Bytes.putVarint(output, offset, bitsLength), literalLength);
    System.arraycopy(bits, 0, output, offset, bitsLength);
    offset += bitsLength;
    if (literalLength >= MIN_COMPRESSED_LITERAL_BYTES) {
      int length =
          Zstandard.compressBytes(Zstandard.FAST_LEVEL, literals, 0, literalLength, output, offset);
      if (length < literalLength - literalLength / 16) {
        return offset + length;
      }
    }
    System.arraycopy(literals, 0, output, offset, literalLength);
    return offset + literalLength;
  }
}
