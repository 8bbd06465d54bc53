package io.froe.client;

import com.google.bigtable.v2.ArrayValue;
import com.google.bigtable.v2.Type;
import com.google.bigtable.v2.Value;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts between Java objects and the values of SQL queries. */
public final class QueryValues {
  private QueryValues() {}

  /**
   * Converts a Boolean, Integer, Long, Double, String, ByteString, Instant or LocalDate, or a
   * nonempty collection of one of those. An Instant is truncated to microseconds. Pass anything
   * else, such as NULL, as a {@link Value} with its type.
   */
  public static Value encodeParameter(Object parameter) {
    if (parameter instanceof Value typedValue) {
      return typedValue;
    }
    Value.Builder value = Value.newBuilder();
    if (parameter instanceof Boolean isTrue) {
      value.setBoolValue(isTrue).getTypeBuilder().getBoolTypeBuilder();
    } else if (parameter instanceof Long || parameter instanceof Integer) {
      value.setIntValue(((Number) parameter).longValue()).getTypeBuilder().getInt64TypeBuilder();
    } else if (parameter instanceof Double number) {
      value.setFloatValue(number).getTypeBuilder().getFloat64TypeBuilder();
    } else if (parameter instanceof String text) {
      value.setStringValue(text).getTypeBuilder().getStringTypeBuilder();
    } else if (parameter instanceof ByteString bytes) {
      value.setBytesValue(bytes).getTypeBuilder().getBytesTypeBuilder();
    } else if (parameter instanceof Instant time) {
      value
          .getTimestampValueBuilder()
          .setSeconds(time.getEpochSecond())
          .setNanos(time.getNano() / 1000 * 1000);
      value.getTypeBuilder().getTimestampTypeBuilder();
    } else if (parameter instanceof LocalDate date) {
      value
          .getDateValueBuilder()
          .setYear(date.getYear())
          .setMonth(date.getMonthValue())
          .setDay(date.getDayOfMonth());
      value.getTypeBuilder().getDateTypeBuilder();
    } else if (parameter instanceof Collection<?> elements && !elements.isEmpty()) {
      for (Object element : elements) {
        Value encodedElement = encodeParameter(element);
        value.getTypeBuilder().getArrayTypeBuilder().setElementType(encodedElement.getType());
        value.getArrayValueBuilder().addValues(encodedElement.toBuilder().clearType());
      }
    } else {
      throw new IllegalArgumentException(
          "parameter=" + parameter + " has no SQL type; pass a Value with its type");
    }
    return value.build();
  }

  /**
   * Returns null, a Boolean, Long, Double, String, ByteString, Instant or LocalDate, a Map for a
   * map, or a List for an array or a struct.
   */
  public static @Nullable Object decodeValue(Type type, Value value) {
    return switch (value.getKindCase()) {
      case BOOL_VALUE -> value.getBoolValue();
      case INT_VALUE -> value.getIntValue();
      case FLOAT_VALUE -> value.getFloatValue();
      case STRING_VALUE -> value.getStringValue();
      case BYTES_VALUE -> value.getBytesValue();
      case TIMESTAMP_VALUE ->
          Instant.ofEpochSecond(
              value.getTimestampValue().getSeconds(), value.getTimestampValue().getNanos());
      case DATE_VALUE ->
          LocalDate.of(
              value.getDateValue().getYear(),
              value.getDateValue().getMonth(),
              value.getDateValue().getDay());
      case ARRAY_VALUE ->
          type.hasMapType()
              ? decodeMap(type.getMapType(), value.getArrayValue())
              : decodeList(type, value.getArrayValue());
      case KIND_NOT_SET -> null;
      case RAW_VALUE, RAW_TIMESTAMP_MICROS ->
          throw new IllegalArgumentException("a query has no value of kind=" + value.getKindCase());
    };
  }

  private static Map<Object, Object> decodeMap(Type.Map type, ArrayValue entries) {
    Map<Object, Object> map = new LinkedHashMap<>();
    for (Value entry : entries.getValuesList()) {
      map.put(
          decodeValue(type.getKeyType(), entry.getArrayValue().getValues(0)),
          decodeValue(type.getValueType(), entry.getArrayValue().getValues(1)));
    }
    return map;
  }

  private static List<Object> decodeList(Type type, ArrayValue elements) {
    List<Object> list = new ArrayList<>();
    for (Value element : elements.getValuesList()) {
      list.add(
          decodeValue(
              type.hasStructType()
                  ? type.getStructType().getFields(list.size()).getType()
                  : type.getArrayType().getElementType(),
              element));
    }
    return list;
  }
}
