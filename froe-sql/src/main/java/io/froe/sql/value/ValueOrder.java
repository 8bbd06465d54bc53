package io.froe.sql.value;

import com.google.protobuf.ByteString;
import io.froe.protocol.keys.RowKeys;
import org.jspecify.annotations.Nullable;

/** The order and the equivalence of scalar values. */
public final class ValueOrder {
  private ValueOrder() {}

  /** Compares two values of one type. NaN precedes all numbers, and the two zeros are equal. */
  public static int compareValues(Object left, Object right) {
    if (left instanceof Long number) {
      return Long.compare(number, (Long) right);
    }
    if (left instanceof Double number) {
      return compareDoubles(number, (Double) right);
    }
    if (left instanceof ByteString bytes) {
      return RowKeys.compareKeys(bytes, (ByteString) right);
    }
    if (left instanceof String text) {
      return compareCodePoints(text, (String) right);
    }
    return Boolean.compare((Boolean) left, (Boolean) right);
  }

  public static boolean isNan(@Nullable Object value) {
    return value instanceof Double number && number.isNaN();
  }

  /** Returns a value whose {@code equals} agrees with {@link #compareValues}. */
  public static @Nullable Object normalizeValue(@Nullable Object value) {
    return value instanceof Double number && number == 0 ? (Object) 0.0 : value;
  }

  private static int compareDoubles(double left, double right) {
    if (left < right) {
      return -1;
    }
    return left > right ? 1 : Boolean.compare(Double.isNaN(right), Double.isNaN(left));
  }

  private static int compareCodePoints(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }
}
