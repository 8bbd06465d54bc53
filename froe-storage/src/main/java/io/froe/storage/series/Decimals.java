package io.froe.storage.series;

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
}
