package io.froe.cli.transfer;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Invalid quoting in a CSV file.
 *
 * @param isUnclosed whether the text ends inside the quoted field
 * @param lineNumber the file's line with the opening quote if so, and else with the invalid text
 */
record CsvQuoteError(boolean isUnclosed, long lineNumber) {
  private static final Pattern PARSER_MESSAGE =
      Pattern.compile("\\((start)?line (\\d+)\\) .*encapsulated token");

  /** Commons CSV has the position only in its message, counted from {@code firstLineNumber}. */
  static Optional<CsvQuoteError> parseFailure(Exception failure, long firstLineNumber) {
    Matcher matcher = PARSER_MESSAGE.matcher(String.valueOf(failure.getMessage()));
    return matcher.find()
        ? Optional.of(
            new CsvQuoteError(
                matcher.group(1) != null, firstLineNumber - 1 + Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  /** Returns the message for the record that starts at {@code recordLineNumber}. */
  String formatMessage(long recordLineNumber) {
    String position = lineNumber == recordLineNumber ? "" : " at line " + lineNumber;
    return isUnclosed
        ? "the opening quote of a field" + position + " has no closing quote"
        : "text follows the closing quote of a field"
            + position
            + "; write each quote inside a quoted field twice, or pass --backslash-escapes";
  }
}
