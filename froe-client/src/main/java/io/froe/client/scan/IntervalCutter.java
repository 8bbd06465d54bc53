package io.froe.client.scan;

import static io.froe.client.scan.KeyIntervals.clipInterval;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.protocol.KeyInterval;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the rest of an interval into slices of a little less than a page, so that a scan can request
 * several pages of one range at once. It takes keys as base-256 fractions, and assumes that rows
 * are as dense as in the last full page. A wrong guess costs a request, and never a row. Not
 * thread-safe.
 */
final class IntervalCutter {
  private static final int DIGIT_COUNT = 7;

  /** The common bytes of two keys into which the sum of a key and the stride can carry. */
  private static final int CARRY_DIGIT_COUNT = 2;

  /** A slice with less than this part of a page's rows shows that the guess is wrong. */
  private static final int MIN_FILL_DIVISOR = 4;

  private final int digitOffset;
  private final int pageRowCount;
  private long stride;
  private KeyInterval rest;

  /** The full page had {@code pageRowCount} rows, from {@code pageStartKey} up to {@code rest}. */
  IntervalCutter(ByteString pageStartKey, int pageRowCount, KeyInterval rest) {
    ByteString pageEndKey = rest.getStartKey();
    int commonLength = 0;
    while (commonLength < Math.min(pageStartKey.size(), pageEndKey.size())
        && pageStartKey.byteAt(commonLength) == pageEndKey.byteAt(commonLength)) {
      commonLength++;
    }
    digitOffset = Math.max(0, commonLength - CARRY_DIGIT_COUNT);
    long distance = readDigits(pageEndKey) - readDigits(pageStartKey);
    // The distance from the start of the table says nothing about the density of its keys.
    stride = pageStartKey.isEmpty() || pageRowCount == 0 ? 0 : distance - distance / 8;
    this.pageRowCount = pageRowCount;
    this.rest = rest;
  }

  /** Removes the next slice from the rest, or returns null if the rest is better read whole. */
  @Nullable KeyInterval cutSlice() {
    long digits = readDigits(rest.getStartKey()) + stride;
    if (stride <= 0 || digits >>> (Byte.SIZE * DIGIT_COUNT) != 0) {
      return null;
    }
    ByteString cutKey =
        rest.getStartKey()
            .substring(0, digitOffset)
            .concat(ByteString.copyFrom(Longs.toByteArray(digits), 1, DIGIT_COUNT));
    KeyInterval slice = clipInterval(rest, ByteString.EMPTY, cutKey);
    KeyInterval tail = clipInterval(rest, cutKey, ByteString.EMPTY);
    if (slice == null || tail == null) {
      return null;
    }
    rest = tail;
    return slice;
  }

  KeyInterval getRest() {
    return rest;
  }

  /** Ends the cutting if a whole slice had far fewer rows than a page. */
  void recordSlice(int rowCount) {
    if (rowCount <= pageRowCount / MIN_FILL_DIVISOR) {
      stride = 0;
    }
  }

  private long readDigits(ByteString key) {
    long number = 0;
    for (int index = digitOffset; index < digitOffset + DIGIT_COUNT; index++) {
      number = number << Byte.SIZE | (index < key.size() ? key.byteAt(index) & 0xff : 0);
    }
    return number;
  }
}
