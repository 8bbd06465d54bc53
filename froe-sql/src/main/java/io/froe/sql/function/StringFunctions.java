package io.froe.sql.function;

import static io.froe.sql.value.SqlType.BOOL;
import static io.froe.sql.value.SqlType.BYTES;
import static io.froe.sql.value.SqlType.INT64;
import static io.froe.sql.value.SqlType.STRING;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Functions of STRING and BYTES. One implementation serves both, with a character for each byte.
 */
final class StringFunctions {
  private static final int COMPARISONS_PER_STEP = 64;

  private StringFunctions() {}

  static void addFunctions(FunctionCatalog catalog) {
    catalog.addUnary("LENGTH", STRING, INT64, (String text) -> (long) countCharacters(text));
    catalog.addUnary("LENGTH", BYTES, INT64, (ByteString bytes) -> (long) bytes.size());
    catalog.addOverload(
        "LOWER",
        Overload.createStrict(
            List.of(STRING),
            STRING,
            (values, meter) -> CaseMapping.convertToLowerCase((String) values[0], meter)));
    catalog.addOverload(
        "UPPER",
        Overload.createStrict(
            List.of(STRING),
            STRING,
            (values, meter) -> CaseMapping.convertToUpperCase((String) values[0], meter)));
    catalog.addOverload(
        "TRIM",
        Overload.createUnary(
                STRING, STRING, (String text) -> CharMatcher.whitespace().trimFrom(text))
            .reserveArgumentCopies());
    for (SqlType type : List.of(STRING, BYTES)) {
      List<SqlType> pair = List.of(type, type);
      catalog.addOverload(
          "STARTS_WITH",
          createOverload(
              pair, BOOL, (values, meter) -> ((String) values[0]).startsWith((String) values[1])));
      catalog.addOverload(
          "ENDS_WITH",
          createOverload(
              pair, BOOL, (values, meter) -> ((String) values[0]).endsWith((String) values[1])));
      catalog.addOverload(
          "LIKE",
          createOverload(
              pair,
              BOOL,
              (values, meter) ->
                  LikePatterns.matchesPattern((String) values[0], (String) values[1], meter)));
      catalog.addOverload("STRPOS", createOverload(pair, INT64, StringFunctions::findPosition));
      catalog.addOverload(
          "REPLACE", createOverload(List.of(type, type, type), type, StringFunctions::replaceText));
      catalog.addWithDefault(
          "SUBSTR",
          Long.MAX_VALUE,
          createOverload(
              List.of(type, INT64, INT64),
              type,
              (values, meter) ->
                  getSubstring((String) values[0], (Long) values[1], (Long) values[2], meter)));
      catalog.addWithDefault(
          "SPLIT",
          type.equals(STRING) ? "," : ByteString.copyFromUtf8(","),
          createOverload(
              pair,
              SqlType.createArray(type),
              (values, meter) -> splitText((String) values[0], (String) values[1], meter)));
      for (String name : List.of("CONCAT", "||")) {
        catalog.addGeneric(
            name,
            types ->
                createOverload(
                    Collections.nCopies(types.size(), type),
                    type,
                    (values, meter) -> joinParts(Arrays.asList(values), "", meter)));
      }
    }
    catalog.addOverload(
        "ARRAY_TO_STRING",
        Overload.createStrict(
            List.of(SqlType.createArray(STRING), STRING),
            STRING,
            (values, meter) -> joinParts((List<?>) values[0], (String) values[1], meter)));
  }

  private static Overload createOverload(
      List<SqlType> parameterTypes, SqlType resultType, Overload.StrictBody body) {
    if (parameterTypes.get(0).equals(STRING)) {
      return Overload.createStrict(parameterTypes, resultType, body);
    }
    return Overload.createStrict(
        parameterTypes,
        resultType,
        (values, meter) -> {
          for (int index = 0; index < values.length; index++) {
            if (values[index] instanceof ByteString bytes) {
              meter.allocateBytes(bytes.size());
              values[index] = bytes.toString(ISO_8859_1);
            }
          }
          return convertToBytes(body.computeResult(values, meter), meter);
        });
  }

  private static @Nullable Object convertToBytes(@Nullable Object result, QueryMeter meter) {
    if (result instanceof String text) {
      meter.allocateBytes((long) QueryMeter.OBJECT_BYTES + text.length());
      return ByteString.copyFrom(text, ISO_8859_1);
    }
    return result instanceof List<?> parts
        ? parts.stream().map(part -> convertToBytes(part, meter)).toList()
        : result;
  }

  private static int countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Unlike {@link String#indexOf(String)}, whose time can be quadratic, this can be cancelled. */
  private static int findText(String text, String part, int startIndex, QueryMeter meter) {
    if (part.isEmpty()) {
      return startIndex;
    }
    int index = text.indexOf(part.charAt(0), startIndex);
    while (index >= 0 && !text.startsWith(part, index)) {
      meter.consumeSteps(1L + part.length() / COMPARISONS_PER_STEP);
      index = text.indexOf(part.charAt(0), index + 1);
    }
    return index;
  }

  private static Object findPosition(Object[] values, QueryMeter meter) {
    String text = (String) values[0];
    int index = findText(text, (String) values[1], 0, meter);
    return index < 0 ? 0L : text.codePointCount(0, index) + 1L;
  }

  private static Object replaceText(Object[] values, QueryMeter meter) {
    String part = (String) values[1];
    return part.isEmpty()
        ? values[0]
        : joinParts(splitText((String) values[0], part, meter), (String) values[2], meter);
  }

  private static String getSubstring(String text, long position, long length, QueryMeter meter) {
    if (length < 0) {
      throw QueryException.createEvaluationError("SUBSTR has the negative length=" + length);
    }
    int count = countCharacters(text);
    int skippedCount =
        (int) Longs.constrainToRange(position < 0 ? count + position : position - 1, 0, count);
    int startIndex = text.offsetByCodePoints(0, skippedCount);
    int endIndex =
        text.offsetByCodePoints(startIndex, (int) Math.min(length, count - skippedCount));
    meter.reserveCharacters(endIndex - startIndex);
    return text.substring(startIndex, endIndex);
  }

  private static List<String> splitText(String text, String delimiter, QueryMeter meter) {
    if (delimiter.isEmpty()) {
      meter.allocateBytes((long) QueryMeter.OBJECT_BYTES * text.length());
      return text.isEmpty()
          ? List.of("")
          : text.codePoints().mapToObj(Character::toString).toList();
    }
    meter.allocateBytes(QueryMeter.estimateShallowBytes(text));
    List<String> parts = new ArrayList<>();
    int startIndex = 0;
    for (int index;
        (index = findText(text, delimiter, startIndex, meter)) >= 0;
        startIndex = index + delimiter.length()) {
      meter.allocateBytes(QueryMeter.OBJECT_BYTES);
      parts.add(text.substring(startIndex, index));
    }
    parts.add(text.substring(startIndex));
    return parts;
  }

  private static String joinParts(List<?> parts, String delimiter, QueryMeter meter) {
    StringJoiner joiner = new StringJoiner(delimiter);
    for (Object part : parts) {
      if (part instanceof String text) {
        meter.allocateBytes(2L * text.length() + 2L * delimiter.length());
        joiner.add(text);
      }
    }
    return joiner.toString();
  }
}
