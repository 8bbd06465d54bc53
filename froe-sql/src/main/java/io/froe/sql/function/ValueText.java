package io.froe.sql.function;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.SqlType.Kind;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The text forms of values. */
public final class ValueText {
  private static final int MAX_LITERAL_LENGTH = 100;
  private static final int MAX_LITERAL_ELEMENT_COUNT = 8;
  private static final int MIN_PLAIN_EXPONENT = -4;
  private static final int MAX_PLAIN_EXPONENT = 14;

  private ValueText() {}

  /** Returns a literal for a plan or an error message. A long one is abbreviated. */
  public static String formatLiteral(SqlType type, @Nullable Object value) {
    if (value == null) {
      return "NULL";
    }
    if (value instanceof ByteString bytes) {
      return "b'"
          + TextFormat.escapeBytes(bytes.substring(0, Math.min(bytes.size(), MAX_LITERAL_LENGTH)))
          + (bytes.size() > MAX_LITERAL_LENGTH ? "...'" : "'");
    }
    if (value instanceof List<?> elements) {
      StringJoiner text =
          new StringJoiner(", ", "[", elements.size() > MAX_LITERAL_ELEMENT_COUNT ? ", ...]" : "]");
      for (int index = 0; index < Math.min(elements.size(), MAX_LITERAL_ELEMENT_COUNT); index++) {
        SqlType elementType = type.getFieldType(type.kind() == Kind.STRUCT ? index : 0);
        text.add(
            elementType.isScalar() ? formatLiteral(elementType, elements.get(index)) : "[...]");
      }
      return text.toString();
    }
    String text = formatScalar(type, value);
    return switch (type.kind()) {
      case STRING -> "'" + Ascii.truncate(text, MAX_LITERAL_LENGTH, "...") + "'";
      case TIMESTAMP, DATE -> type + " '" + text + "'";
      case INTERVAL -> "INTERVAL " + DatePart.formatInterval((Long) value);
      default -> text;
    };
  }

  /** Returns the result of a cast to STRING, for a scalar that is not BYTES. */
  static String formatScalar(SqlType type, Object value) {
    return switch (type.kind()) {
      case FLOAT32 -> formatFloat((Double) value, Float.toString(((Double) value).floatValue()));
      case FLOAT64 -> formatFloat((Double) value, value.toString());
      case TIMESTAMP -> TimestampFormat.formatCanonically((Long) value);
      case DATE -> LocalDate.ofEpochDay((Long) value).toString();
      default -> value.toString();
    };
  }

  private static String formatFloat(double value, String digits) {
    if (!Double.isFinite(value)) {
      return Ascii.toLowerCase(digits.replace("Infinity", "inf"));
    }
    BigDecimal decimal = new BigDecimal(digits).stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    return exponent >= MIN_PLAIN_EXPONENT && exponent <= MAX_PLAIN_EXPONENT
        ? decimal.toPlainString()
        : String.format(
            Locale.ROOT,
            "%se%+03d",
            decimal.scaleByPowerOfTen(-exponent).toPlainString(),
            exponent);
  }
}
