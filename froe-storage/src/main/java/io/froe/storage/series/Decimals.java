package io.froe.storage.series;

import io.froe.storage.cell.Bytes;
import java.util.stream.LongStream;

/** Arithmetic on decimal digits. */
final class Decimals {
  /** Every number of this many digits fits a long. */
  static final int MAX_DIGITS = 18;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGITS + 1).toArray();

  private Decimals() {}

  static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  /** Returns the number of digits of {@code value}, which is not negative; 0 has none. */
  static int countDigits(long value) {
    int estimate = (IntegerCodec.getBitLength(value) * 1233) >>> 12; // 1233 / 4096 is log10(2).
    return value >= POWERS_OF_TEN[estimate] ? estimate + 1 : estimate;
  }

  /**
   * Writes {@code value} as {@code digitCount} digits, and returns the offset after them. It may
   * overwrite the next 7 bytes.
   */
  static int putDigits(byte[] text, int offset, long value, int digitCount) {
    if (digitCount > Long.BYTES) {
      offset = putDigits(text, offset, value / 100_000_000, digitCount - Long.BYTES);
      value %= 100_000_000;
      digitCount = Long.BYTES;
    }
    // Each step divides all lanes of the word at once, by a multiplication and a shift.
    long quads = value / 10_000 | (value % 10_000) << 32;
    long hundreds = ((quads * 10_486) >>> 20) & 0x7F_0000_007FL;
    long pairs = hundreds | (quads - 100 * hundreds) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
    long characters = tens | (pairs - 10 * tens) << 8 | 0x3030_3030_3030_3030L;
    Bytes.putLong(text, offset, characters >>> (Long.SIZE - Byte.SIZE * digitCount));
    return offset + digitCount;
  }
}
