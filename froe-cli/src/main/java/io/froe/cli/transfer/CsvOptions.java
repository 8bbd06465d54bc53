package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that override the detected layout of a CSV file. Line numbers start at 1. */
final class CsvOptions {
  /** What to do with spaces around a field. */
  enum SpaceHandling {
    KEEP,
    STRIP
  }

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "CSV delimiter (default: the one of comma, semicolon, tab and | that fits).")
  private String delimiter = "";

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description = "Lines to skip before the search for the CSV header.")
  private int skippedLineCount;

  @Option(names = "--header-line", paramLabel = "N", description = "Line of the CSV header.")
  @Nullable Integer headerLineNumber;

  @Option(names = "--data-line", paramLabel = "N", description = "Line of the first CSV row.")
  @Nullable Integer dataLineNumber;

  @Option(
      names = "--footer-lines",
      paramLabel = "N",
      description = "Lines to skip at the end of a CSV file (default: notes and totals).")
  @Nullable Integer footerLineCount;

  @Option(
      names = "--backslash-escapes",
      description = "A backslash escapes a quote or a delimiter in a CSV field.")
  boolean hasBackslashEscapes;

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ",",
      description = "Column names of a CSV file without a header, or in place of --header-line.")
  List<String> columns = new ArrayList<>();

  @Option(
      names = "--spaces",
      paramLabel = "keep|strip",
      description = "Spaces around CSV fields (default: keep them, but refuse them in a row key).")
  @Nullable SpaceHandling spaces;

  void validateOptions() {
    checkArgument(
        delimiter.isEmpty() || getDelimiters().length() == 1,
        "--delimiter is '%s', expected one character",
        delimiter);
    checkArgument(
        skippedLineCount >= 0, "--skip-lines is %s, expected 0 or more", skippedLineCount);
    checkArgument(
        headerLineNumber == null || headerLineNumber > skippedLineCount,
        "--header-line is %s, expected more than %s",
        headerLineNumber,
        skippedLineCount);
    checkArgument(
        footerLineCount == null || footerLineCount >= 0,
        "--footer-lines is %s, expected 0 or more",
        footerLineCount);
    int precedingLineCount = headerLineNumber == null ? skippedLineCount : headerLineNumber;
    checkArgument(
        dataLineNumber == null || dataLineNumber > precedingLineCount,
        "--data-line is %s, expected more than %s",
        dataLineNumber,
        precedingLineCount);
  }

  /** Returns the candidates for the delimiter. */
  String getDelimiters() {
    return delimiter.isEmpty() ? ",;\t|" : delimiter.replace("\\t", "\t");
  }

  /** Returns the first line that is parsed. With {@link #columns}, that is the first row. */
  int getFirstLineNumber() {
    if (!columns.isEmpty() && dataLineNumber != null) {
      return dataLineNumber;
    }
    if (headerLineNumber != null) {
      return columns.isEmpty() ? headerLineNumber : headerLineNumber + 1;
    }
    return skippedLineCount + 1;
  }
}
