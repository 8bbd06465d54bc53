package io.froe.rollup;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of a summary, or of a part of its samples. Samples are all longs or all doubles.
 *
 * @param sum a {@link BigInteger} or a double; null if a double overflows, or a summary of the
 *     source lacks its sum
 */
record Aggregates(
    long count, @Nullable Number sum, Number min, Number max, Number last, long lastMicros) {
  /** Returns the aggregates of both parts' samples. */
  Aggregates mergeWith(Aggregates other) {
    return new Aggregates(
        count + other.count,
        sum == null || other.sum == null ? null : addSums(sum, other.sum),
        isLess(other.min, min) ? other.min : min,
        isLess(max, other.max) ? other.max : max,
        other.lastMicros > lastMicros ? other.last : last,
        Math.max(lastMicros, other.lastMicros));
  }

  /** Returns {@link Summary#values}. */
  List<ByteString> encodeValues() {
    ByteString wideSum =
        sum instanceof BigInteger integer && integer.bitLength() >= Long.SIZE
            ? encodeNumber(integer.shiftRight(Long.SIZE)).concat(encodeNumber(integer))
            : ByteString.EMPTY;
    List<ByteString> values =
        Lists.newArrayList(
            encodeNumber(count),
            sum == null || !wideSum.isEmpty() ? ByteString.EMPTY : encodeNumber(sum),
            encodeNumber(min),
            encodeNumber(max),
            encodeNumber(last),
            encodeNumber(lastMicros));
    if (!wideSum.isEmpty()) {
      values.add(wideSum);
    }
    return values;
  }

  private static @Nullable Number addSums(Number first, Number second) {
    if (first instanceof BigInteger integer) {
      return integer.add((BigInteger) second);
    }
    double sum = first.doubleValue() + second.doubleValue();
    boolean areFinite =
        Double.isFinite(first.doubleValue()) && Double.isFinite(second.doubleValue());
    return areFinite && Double.isInfinite(sum) ? null : sum;
  }

  private static boolean isLess(Number first, Number second) {
    return first instanceof Double value
        ? value < second.doubleValue()
        : first.longValue() < second.longValue();
  }

  private static ByteString encodeNumber(Number number) {
    return ByteString.copyFrom(
        Longs.toByteArray(
            number instanceof Double value ? Double.doubleToLongBits(value) : number.longValue()));
  }
}
