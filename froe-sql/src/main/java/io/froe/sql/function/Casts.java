package io.froe.sql.function;

import static io.froe.sql.value.SqlType.BOOL;
import static io.froe.sql.value.SqlType.TIMESTAMP;

import com.google.common.base.Ascii;
import com.google.common.math.DoubleMath;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.SqlType.Kind;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The conversions of CAST and SAFE_CAST. */
public final class Casts {
  private static final Pattern INTEGER_PATTERN =
      Pattern.compile("([+-]?)(?:0[xX](\\p{XDigit}+)|\\d+)");
  private static final Pattern FLOAT_PATTERN =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)(e[+-]?\\d++)?");

  private Casts() {}

  /** Returns null if there is no such cast. With {@code isSafe}, an invalid value becomes NULL. */
  public static @Nullable Overload findCast(SqlType source, SqlType target, boolean isSafe) {
    if (!canCast(source, target)) {
      return null;
    }
    return Overload.createStrict(
        List.of(source),
        target,
        (values, meter) -> {
          try {
            return convertValue(values[0], source, target, meter);
          } catch (QueryException e) {
            if (isSafe && e.isEvaluationError()) {
              return null;
            }
            throw e;
          }
        });
  }

  private static boolean canCast(SqlType source, SqlType target) {
    if (source.kind() == target.kind()) {
      return source.fields().size() == target.fields().size()
          && IntStream.range(0, source.fields().size())
              .allMatch(index -> canCast(source.getFieldType(index), target.getFieldType(index)));
    }
    return source.isScalar()
        && target.isScalar()
        && (areConvertible(source, target) || areConvertible(target, source));
  }

  private static boolean areConvertible(SqlType first, SqlType second) {
    return switch (first.kind()) {
      case STRING -> true;
      case INT64 -> second.isFloat() || second.equals(BOOL);
      case FLOAT32 -> second.isFloat();
      case DATE -> second.equals(TIMESTAMP);
      default -> false;
    };
  }

  private static @Nullable Object convertValue(
      @Nullable Object value, SqlType source, SqlType target, QueryMeter meter) {
    if (value == null) {
      return null;
    }
    if (source.fields().isEmpty()) {
      if (source.kind() != target.kind()) {
        meter.reserveCopies(value);
      }
      return convertScalar(value, source, target);
    }
    List<?> elements = (List<?>) value;
    meter.allocateBytes(QueryMeter.estimateShallowBytes(elements));
    List<Object> results = new ArrayList<>(elements.size());
    for (Object element : elements) {
      int fieldIndex = source.kind() == Kind.STRUCT ? results.size() : 0;
      meter.allocateBytes(QueryMeter.estimateShallowBytes(element));
      results.add(
          convertValue(
              element, source.getFieldType(fieldIndex), target.getFieldType(fieldIndex), meter));
    }
    return results;
  }

  /** Converts between two scalar types that have a cast. */
  public static Object convertScalar(Object value, SqlType source, SqlType target) {
    if (source.kind() == target.kind()) {
      return value;
    }
    Object result =
        value instanceof String text
            ? parseText(text, target)
            : convertNonString(value, source, target);
    if (result == null) {
      throw QueryException.createEvaluationError(
          "cannot cast " + ValueText.formatLiteral(source, value) + " to " + target);
    }
    return result;
  }

  private static @Nullable Object convertNonString(Object value, SqlType source, SqlType target) {
    if (value instanceof ByteString bytes) {
      return bytes.isValidUtf8() ? bytes.toStringUtf8() : null;
    }
    return switch (target.kind()) {
      case BOOL -> (Long) value != 0;
      case INT64 ->
          value instanceof Boolean isTrue
              ? (Object) (isTrue ? 1L : 0L)
              : roundToInteger((Double) value);
      case FLOAT32 -> checkFloat(((Number) value).floatValue(), ((Number) value).doubleValue());
      case FLOAT64 -> ((Number) value).doubleValue();
      case TIMESTAMP -> (Long) value * Timestamps.MICROS_PER_DAY;
      case DATE -> Math.floorDiv((Long) value, Timestamps.MICROS_PER_DAY);
      default -> ValueText.formatScalar(source, value);
    };
  }

  private static @Nullable Object parseText(String text, SqlType target) {
    if (target.kind() == Kind.BYTES) {
      return ByteString.copyFromUtf8(text);
    }
    String trimmedText = text.strip();
    return switch (target.kind()) {
      case BOOL -> trimmedText.matches("(?i)true|false") ? Boolean.valueOf(trimmedText) : null;
      case INT64 -> parseInteger(trimmedText);
      case TIMESTAMP -> Timestamps.parseTimestamp(trimmedText, ZoneOffset.UTC);
      case DATE -> Timestamps.parseDate(trimmedText);
      default -> {
        Double number = parseFloat(Ascii.toLowerCase(trimmedText));
        // The float nearest to the double is not always the one nearest to the text.
        yield number != null && target.kind() == Kind.FLOAT32 && Double.isFinite(number)
            ? checkFloat(Float.parseFloat(trimmedText), number)
            : number;
      }
    };
  }

  private static @Nullable Long parseInteger(String text) {
    Matcher number = INTEGER_PATTERN.matcher(text);
    if (!number.matches()) {
      return null;
    }
    boolean isHex = number.group(2) != null;
    return Longs.tryParse(
        (isHex ? number.group(1) + number.group(2) : text).replace("+", ""), isHex ? 16 : 10);
  }

  private static @Nullable Double parseFloat(String text) {
    if (FLOAT_PATTERN.matcher(text).matches()) {
      return Double.valueOf(text);
    }
    return switch (text) {
      case "nan", "+nan", "-nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> null;
    };
  }

  /** Rounds halves away from zero. */
  private static @Nullable Long roundToInteger(double value) {
    return value >= -0x1p63 && value < 0x1p63
        ? DoubleMath.roundToLong(value, RoundingMode.HALF_UP)
        : null;
  }

  /** Returns null if {@code result} has overflowed in its conversion from {@code value}. */
  private static @Nullable Double checkFloat(double result, double value) {
    return Double.isInfinite(result) && Double.isFinite(value) ? null : result;
  }
}
