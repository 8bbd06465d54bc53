package io.froe.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import java.util.Arrays;

/** Reads the tokens of InfluxDB's line protocol, without allocating for valid ones. */
final class LineScanner {
  private static final int MAX_EXCERPT_BYTES = 40;
  private static final long MAX_UNSIGNED_TENTH = Long.divideUnsigned(-1, 10);
  private static final byte[][] TRUE_NAMES = encodeNames("t", "T", "true", "True", "TRUE");
  private static final byte[][] FALSE_NAMES = encodeNames("f", "F", "false", "False", "FALSE");
  private static final byte[][] BYTE_ORDER_MARK = encodeNames("\uFEFF");

  // Sets of characters below 64, as bit masks.
  static final long VALUE_DELIMITERS = 1L << ',' | 1L << ' ' | 1L << '\n';
  static final long KEY_DELIMITERS = VALUE_DELIMITERS | 1L << '=';
  private static final long BLANKS = 1L << ' ' | 1L << '\t' | 1L << '\r';
  static final long TAG_ESCAPES = 1L << ',' | 1L << ' ' | 1L << '=';
  static final long NAME_ESCAPES = TAG_ESCAPES | 1L << '"';

  /** The cause for which a line is invalid. It has no stack trace, because each line may throw. */
  static final class InvalidLineException extends Exception {
    private static final long serialVersionUID = 1;

    InvalidLineException(String message) {
      super(
          message,
          /* cause= */ null,
          /* enableSuppression= */ false,
          /* writableStackTrace= */ false);
    }
  }

  private final byte[] input;
  private final int limit;
  private int position;
  private int lineNumber = 1;
  private boolean hasEscapes;

  /** The start of the current line's last string that {@link #isCutText} suspects, or -1. */
  private int cutTextStart = -1;

  private int cutTextLineNumber;

  LineScanner(byte[] input, int limit) {
    this.input = input;
    this.limit = limit;
    position = limit >= 3 && matchesAny(BYTE_ORDER_MARK, 0, 3) ? 3 : 0;
  }

  int getPosition() {
    return position;
  }

  int getLineNumber() {
    return lineNumber;
  }

  /** Returns whether a name of the current line has an escape. */
  boolean hasEscapes() {
    return hasEscapes;
  }

  /** Skips blank lines and comments, and returns false at the end of the input. */
  boolean findLine() {
    hasEscapes = false;
    cutTextStart = -1;
    boolean isComment = false;
    for (; position < limit; position++) {
      byte next = input[position];
      if (next == '\n') {
        lineNumber++;
        isComment = false;
      } else if (next == '#') {
        isComment = true;
      } else if (!isComment && !isIn(BLANKS, next)) {
        return true;
      }
    }
    return false;
  }

  /** Skips blanks, and returns whether the line ends there. */
  boolean skipToLineEnd() {
    while (position < limit && isIn(BLANKS, input[position])) {
      position++;
    }
    return position == limit || input[position] == '\n';
  }

  boolean consumeCharacter(char expected) {
    if (position < limit && input[position] == expected) {
      position++;
      return true;
    }
    return false;
  }

  /** Advances to the first unescaped one of {@code delimiters}, and returns that position. */
  int scanName(long delimiters, String description) throws InvalidLineException {
    int start = position;
    int index = start;
    for (; index < limit; index++) {
      byte next = input[index];
      if (isIn(KEY_DELIMITERS | NAME_ESCAPES, next)) {
        if (index > start && input[index - 1] == '\\' && next != '\n') {
          hasEscapes = true;
        } else if (isIn(delimiters, next)) {
          break;
        }
      }
    }
    if (index == start) {
      throw createError("expected " + description, start);
    }
    position = index;
    return index;
  }

  /** Advances over a number or a boolean, and returns its end. */
  int scanValue() throws InvalidLineException {
    int index = position;
    while (index < limit && !isIn(VALUE_DELIMITERS | BLANKS, input[index])) {
      index++;
    }
    if (index == position) {
      throw createError("expected a value", index);
    }
    position = index;
    return index;
  }

  /** Advances from behind an opening quote to behind the closing one, and returns its position. */
  int scanText() throws InvalidLineException {
    int end = findClosingQuote(position);
    if (end < 0) {
      throw createError("a string does not end with a quote", position - 1);
    }
    if (isCutText(position, end)) {
      cutTextStart = position;
      cutTextLineNumber = lineNumber;
    }
    advanceTo(end + 1);
    return end;
  }

  /**
   * Skips the rest of an invalid line. A line break in one of its strings does not end it, unless
   * that string was cut.
   */
  void skipLine() {
    if (cutTextStart >= 0) {
      position = cutTextStart;
      lineNumber = cutTextLineNumber;
    }
    while (position < limit && input[position] != '\n') {
      boolean isText = input[position] == '"' && position > 0 && input[position - 1] == '=';
      int end = isText ? findClosingQuote(position + 1) : -1;
      advanceTo((end < 0 || isCutText(position + 1, end) ? position : end) + 1);
    }
  }

  /** Copies a name without its escapes, and returns the end in {@code output}. */
  int copyName(int start, int end, long escapes, byte[] output, int outputOffset) {
    if (!hasEscapes) {
      System.arraycopy(input, start, output, outputOffset, end - start);
      return outputOffset + end - start;
    }
    int outputIndex = outputOffset;
    for (int index = start; index < end; index++) {
      if (input[index] != '\\' || index + 1 == end || !isIn(escapes, input[index + 1])) {
        output[outputIndex++] = input[index];
      }
    }
    return outputIndex;
  }

  /** Removes the escapes of a string in place, and returns its new end. */
  int unescapeText(int start, int end) {
    int outputIndex = start;
    for (int index = start; index < end; index++) {
      if (input[index] == '\\' && (input[index + 1] == '"' || input[index + 1] == '\\')) {
        index++;
      }
      input[outputIndex++] = input[index];
    }
    return outputIndex;
  }

  /** Parses a finite decimal number, or a boolean as 1 or 0. */
  double parseDouble(int start, int end) throws InvalidLineException {
    if (input[start] > '9') {
      if (matchesAny(TRUE_NAMES, start, end)) {
        return 1;
      }
      if (matchesAny(FALSE_NAMES, start, end)) {
        return 0;
      }
    }
    // The library also accepts Java's hexadecimal form, type suffixes and padding.
    for (int index = start; index < end; index++) {
      byte next = input[index];
      if (next < '+' || (next > '9' && next != 'e' && next != 'E')) {
        throw createError("expected a number, a boolean or a quoted string", start);
      }
    }
    double value;
    try {
      value = JavaDoubleParser.parseDouble(input, start, end - start);
    } catch (NumberFormatException e) {
      throw createError("invalid number", start);
    }
    if (Double.isInfinite(value)) {
      throw createError("the number is out of range", start);
    }
    return value;
  }

  long parseSigned(int start, int end) throws InvalidLineException {
    boolean isNegative = input[start] == '-';
    long magnitude = parseUnsigned(isNegative ? start + 1 : start, end);
    if (magnitude < 0 && !(isNegative && magnitude == Long.MIN_VALUE)) {
      throw createError("the integer is out of range", start);
    }
    return isNegative ? -magnitude : magnitude;
  }

  long parseUnsigned(int start, int end) throws InvalidLineException {
    if (start == end) {
      throw createError("expected an integer", start);
    }
    long value = 0;
    for (int index = start; index < end; index++) {
      int digit = input[index] - '0';
      if (digit < 0 || digit > 9) {
        throw createError("expected an integer", start);
      }
      if (value < 0 || value > MAX_UNSIGNED_TENTH || (value == MAX_UNSIGNED_TENTH && digit > 5)) {
        throw createError("the integer is out of range", start);
      }
      value = 10 * value + digit;
    }
    return value;
  }

  InvalidLineException createError(String problem, int start) {
    int end = start;
    while (end < limit && end - start < MAX_EXCERPT_BYTES && input[end] != '\n') {
      end++;
    }
    return new InvalidLineException(
        problem
            + (end == start
                ? " at the end of the line"
                : " at '" + new String(input, start, end - start, UTF_8) + "'"));
  }

  /** Returns -1 unless the first unescaped quote ends a field. */
  private int findClosingQuote(int start) {
    int index = start;
    while (index < limit && input[index] != '"') {
      index += input[index] == '\\' ? 2 : 1;
    }
    boolean endsField =
        index + 1 == limit
            || (index + 1 < limit && isIn(VALUE_DELIMITERS | BLANKS, input[index + 1]));
    return endsField ? index : -1;
  }

  /** Returns whether the quote at {@code end} can as well open a string of a later line. */
  private boolean isCutText(int start, int end) {
    if (input[end - 1] != '=') {
      return false;
    }
    for (int index = start; index < end; index++) {
      if (input[index] == '\n') {
        return findClosingQuote(end + 1) >= 0;
      }
    }
    return false;
  }

  private void advanceTo(int newPosition) {
    for (; position < newPosition; position++) {
      lineNumber += input[position] == '\n' ? 1 : 0;
    }
  }

  private boolean matchesAny(byte[][] names, int start, int end) {
    for (byte[] name : names) {
      if (Arrays.equals(name, 0, name.length, input, start, end)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isIn(long characters, byte character) {
    return (character & 0xC0) == 0 && ((characters >>> character) & 1) != 0;
  }

  private static byte[][] encodeNames(String... names) {
    return Arrays.stream(names).map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
  }
}
