package io.froe.sql.api;

import static com.google.common.base.Preconditions.checkArgument;
import static io.froe.sql.value.SqlType.FLOAT64;

import com.google.bigtable.v2.ArrayValue;
import com.google.bigtable.v2.Value;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import com.google.rpc.Code;
import io.froe.sql.function.Casts;
import io.froe.sql.function.Timestamps;
import io.froe.sql.plan.Expression.Constant;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.SqlType.Kind;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts between SQL values and those of the Bigtable API. */
public final class ApiValues {
  private ApiValues() {}

  /** The message counts as temporary memory of {@code meter}. */
  public static Value encodeValue(SqlType type, @Nullable Object value, QueryMeter meter) {
    meter.allocateBytes(QueryMeter.OBJECT_BYTES + QueryMeter.estimateShallowBytes(value));
    if (value == null) {
      return Value.getDefaultInstance();
    }
    Value.Builder result = Value.newBuilder();
    switch (type.kind()) {
      case BOOL -> result.setBoolValue((Boolean) value);
      case INT64 -> result.setIntValue((Long) value);
      case FLOAT32, FLOAT64 -> result.setFloatValue((Double) value);
      case STRING -> result.setStringValue((String) value);
      case BYTES -> result.setBytesValue((ByteString) value);
      case TIMESTAMP -> {
        Instant time =
            Instant.EPOCH.plus(Timestamps.checkTimestamp((Long) value), ChronoUnit.MICROS);
        result
            .getTimestampValueBuilder()
            .setSeconds(time.getEpochSecond())
            .setNanos(time.getNano());
      }
      case DATE -> {
        LocalDate date = LocalDate.ofEpochDay(Timestamps.checkDate((Long) value));
        result
            .getDateValueBuilder()
            .setYear(date.getYear())
            .setMonth(date.getMonthValue())
            .setDay(date.getDayOfMonth());
      }
      default -> {
        ArrayValue.Builder array = ArrayValue.newBuilder();
        for (Object element : (List<?>) value) {
          array.addValues(
              encodeValue(
                  type.getFieldType(type.kind() == Kind.STRUCT ? array.getValuesCount() : 0),
                  element,
                  meter));
        }
        result.setArrayValue(array);
      }
    }
    return result.build();
  }

  static Constant decodeParameter(String name, Value value) {
    SqlType type = ApiTypes.decodeParameterType(value.getType());
    if (type == null) {
      throw new QueryException(
          Code.INVALID_ARGUMENT,
          "the parameter @"
              + name
              + " has type="
              + value.getType().getKindCase()
              + ", expected one of "
              + SqlType.SCALAR_TYPES
              + " or an array of one");
    }
    try {
      return new Constant(type, decodeValue(type, value));
    } catch (IllegalArgumentException | DateTimeException | QueryException e) {
      throw new QueryException(
          Code.INVALID_ARGUMENT,
          "the parameter @" + name + " is not a valid " + type + ": " + e.getMessage());
    }
  }

  private static @Nullable Object decodeValue(SqlType type, Value value) {
    Kind kind = type.kind();
    if (value.getKindCase() == Value.KindCase.KIND_NOT_SET) {
      return null;
    }
    Object result =
        switch (value.getKindCase()) {
          case BOOL_VALUE -> kind == Kind.BOOL ? value.getBoolValue() : null;
          case INT_VALUE -> kind == Kind.INT64 ? value.getIntValue() : null;
          case FLOAT_VALUE ->
              type.isFloat() ? Casts.convertScalar(value.getFloatValue(), FLOAT64, type) : null;
          case STRING_VALUE -> kind == Kind.STRING ? value.getStringValue() : null;
          case BYTES_VALUE -> kind == Kind.BYTES ? value.getBytesValue() : null;
          case TIMESTAMP_VALUE ->
              kind == Kind.TIMESTAMP ? decodeTimestamp(value.getTimestampValue()) : null;
          case DATE_VALUE ->
              kind == Kind.DATE
                  ? Timestamps.checkDate(
                      LocalDate.of(
                              value.getDateValue().getYear(),
                              value.getDateValue().getMonth(),
                              value.getDateValue().getDay())
                          .toEpochDay())
                  : null;
          case ARRAY_VALUE ->
              kind == Kind.ARRAY
                  ? value.getArrayValue().getValuesList().stream()
                      .map(element -> decodeValue(type.getElementType(), element))
                      .toList()
                  : null;
          default -> null;
        };
    checkArgument(result != null, "it has kind=%s", value.getKindCase());
    return result;
  }

  private static long decodeTimestamp(Timestamp time) {
    checkArgument(
        time.getNanos() % 1000 == 0,
        "nanos=%s is not a whole number of microseconds",
        time.getNanos());
    return Timestamps.checkTimestamp(
        LongMath.saturatedAdd(
            TimeUnit.SECONDS.toMicros(time.getSeconds()), time.getNanos() / 1000));
  }
}
