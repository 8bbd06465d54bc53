package io.froe.sql.function;

import static io.froe.sql.value.SqlType.STRING;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * JSON_VALUE: the scalar at a path. It is NULL if there is none, or if the document is malformed
 * before it.
 */
final class JsonValueEvaluator implements Evaluator {
  private static final Pattern PATH_STEP =
      Pattern.compile("\\.([^.\\[\\]\"*]+)|\\.\"([^\"]*)\"|\\[(\\d{1,9})]");

  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final CharMatcher NUMBER_TERMINATORS = CharMatcher.anyOf(",]} \t\r\n");
  private static final int MAX_DEPTH = 1000;

  /** No number is converted and no name is cached, so only the depth needs a limit. */
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private final Evaluator[] arguments;
  private final QueryMeter meter;

  /** The member names and array indexes of a constant path, once a row has needed them. */
  private @Nullable List<Object> fixedSteps;

  JsonValueEvaluator(Evaluator[] arguments, QueryMeter meter) {
    this.arguments = arguments;
    this.meter = meter;
  }

  @Override
  public @Nullable Object evaluateRow(Object[] row) {
    Object document = arguments[0].evaluateRow(row);
    if (document == null || !(arguments[1].evaluateRow(row) instanceof String currentPath)) {
      return null;
    }
    List<Object> steps = fixedSteps == null ? parseSteps(currentPath) : fixedSteps;
    meter.consumeValue(document);
    meter.allocateBytes(2 * QueryMeter.estimateShallowBytes(document));
    meter.reserveCopies(document);
    String text = document instanceof ByteString bytes ? bytes.toStringUtf8() : (String) document;
    try {
      return findScalar(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text, steps);
    } catch (StreamConstraintsException e) {
      throw QueryException.createEvaluationError(
          "the JSON document is nested deeper than maxJsonDepth=" + MAX_DEPTH);
    } catch (IOException e) {
      return null;
    }
  }

  private static @Nullable String findScalar(String text, List<Object> steps) throws IOException {
    try (JsonParser parser = PARSERS.createParser(text)) {
      parser.nextToken();
      for (Object step : steps) {
        if (!(step instanceof Integer index
            ? seekElement(parser, index)
            : seekMember(parser, (String) step))) {
          return null;
        }
      }
      JsonToken token = parser.currentToken();
      if (token == null || !token.isScalarValue() || token == JsonToken.VALUE_NULL) {
        return null;
      }
      String value = parser.getText();
      // The parser takes the 12 of 12x as a number, and would fail only at the next token.
      long endOffset = parser.currentTokenLocation().getCharOffset() + value.length();
      return token.isNumeric()
              && endOffset < text.length()
              && !NUMBER_TERMINATORS.matches(text.charAt((int) endOffset))
          ? null
          : value;
    }
  }

  private List<Object> parseSteps(String path) {
    long byteCount = (long) QueryMeter.OBJECT_BYTES * path.length();
    if (!(arguments[1] instanceof Evaluator.Fixed)) {
      meter.allocateBytes(byteCount);
      return parsePath(path);
    }
    meter.retainBytes(byteCount);
    fixedSteps = parsePath(path);
    return fixedSteps;
  }

  private static List<Object> parsePath(String path) {
    List<Object> steps = new ArrayList<>();
    Matcher step = PATH_STEP.matcher(path);
    int offset = 1;
    while (offset < path.length() && step.region(offset, path.length()).lookingAt()) {
      steps.add(
          step.group(3) == null
              ? Objects.requireNonNullElse(step.group(1), step.group(2))
              : Integer.valueOf(step.group(3)));
      offset = step.end();
    }
    if (!path.startsWith("$") || offset != path.length()) {
      throw QueryException.createEvaluationError(
          "the JSON path "
              + ValueText.formatLiteral(STRING, path)
              + " is invalid, expected a form such as $.a.\"b c\"[0]");
    }
    return steps;
  }

  /** Moves from the first token of a value to that of its element. */
  private static boolean seekElement(JsonParser parser, int index) throws IOException {
    if (!parser.isExpectedStartArrayToken()) {
      return false;
    }
    for (int count = 0; parser.nextToken() != JsonToken.END_ARRAY; count++) {
      if (count == index) {
        return true;
      }
      parser.skipChildren();
    }
    return false;
  }

  private static boolean seekMember(JsonParser parser, String name) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      return false;
    }
    for (String member; (member = parser.nextFieldName()) != null; parser.skipChildren()) {
      parser.nextToken();
      if (member.equals(name)) {
        return true;
      }
    }
    return false;
  }
}
