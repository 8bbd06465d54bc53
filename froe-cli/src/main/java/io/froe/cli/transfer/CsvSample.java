package io.froe.cli.transfer;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.CharSequenceReader;

/** The first lines of a CSV file, which can be parsed from any of them in any format. */
final class CsvSample {
  static final int MAX_CHARACTER_COUNT = 8 << 20;
  private static final int MAX_LINE_COUNT = 1000;

  /** A record, which starts at {@code lineNumber} and ends before {@code nextLineNumber}. */
  record Entry(int lineNumber, int nextLineNumber, List<String> fields) {
    /** Returns the field without surrounding spaces, or "" if the record is shorter. */
    String getField(int index) {
      return index < fields.size() ? fields.get(index).strip() : "";
    }

    long countValues() {
      return fields.stream().filter(field -> !field.isBlank()).count();
    }
  }

  private final StringBuilder text = new StringBuilder();
  private final List<Integer> lineOffsets = new ArrayList<>();
  private final int firstLineNumber;
  private final boolean reachesEndOfFile;

  CsvSample(TextInput input, int firstLineNumber) throws IOException {
    this.firstLineNumber = firstLineNumber;
    BufferedReader reader = input.skipLines(firstLineNumber - 1);
    int previous = '\n';
    int character = reader.read();
    while (character >= 0 && text.length() < MAX_CHARACTER_COUNT) {
      if (previous == '\n' || (previous == '\r' && character != '\n')) {
        if (lineOffsets.size() == MAX_LINE_COUNT) {
          break;
        }
        lineOffsets.add(text.length());
      }
      text.append((char) character);
      previous = character;
      character = reader.read();
    }
    lineOffsets.add(text.length());
    reachesEndOfFile = character < 0;
  }

  int getFirstLineNumber() {
    return firstLineNumber;
  }

  boolean hasLine(int lineNumber) {
    return lineNumber >= firstLineNumber && lineNumber - firstLineNumber < lineOffsets.size() - 1;
  }

  /** Returns the line with its terminator. */
  String getLine(int lineNumber) {
    return text.substring(getOffset(lineNumber), getOffset(lineNumber + 1));
  }

  boolean lacksFinalTerminator() {
    return reachesEndOfFile && !text.isEmpty() && text.charAt(text.length() - 1) != '\n';
  }

  boolean startsWith(String prefix) {
    return text.lastIndexOf(prefix, 0) == 0;
  }

  /** Returns a format that ignores spaces around fields if one follows each delimiter of a line. */
  CSVFormat createFormat(int lineNumber, char delimiter) {
    List<String> fields = Splitter.on(delimiter).splitToList(getLine(lineNumber));
    boolean isPadded =
        fields.size() > 1 && fields.stream().skip(1).allMatch(field -> field.startsWith(" "));
    return CsvLayout.createFormat(delimiter).builder().setIgnoreSurroundingSpaces(isPadded).build();
  }

  /**
   * Returns up to {@code maxCount} records from {@code lineNumber} on, or none if the first has
   * invalid quoting. The quotes of later such records are ignored; the import reports them.
   */
  List<Entry> parseEntries(int lineNumber, CSVFormat format, int maxCount) {
    List<Entry> entries = new ArrayList<>();
    for (int start = lineNumber; hasLine(start); start++) {
      int parserLineNumber = start;
      try (CSVParser parser = format.parse(new CharSequenceReader(text, getOffset(start)))) {
        for (CSVRecord record : Iterables.limit(parser, maxCount - entries.size())) {
          int end = parserLineNumber + (int) parser.getCurrentLineNumber();
          Entry entry = new Entry(start, Math.max(end, start + 1), record.toList());
          start = entry.nextLineNumber();
          if (reachesEndOfFile || hasLine(start)) {
            entries.add(entry);
          }
        }
        break;
      } catch (IOException | UncheckedIOException e) {
        boolean endsInsideField =
            !reachesEndOfFile
                && CsvQuoteError.parseFailure(e, parserLineNumber)
                    .map(CsvQuoteError::isUnclosed)
                    .orElse(true);
        if (entries.isEmpty() || endsInsideField) {
          break;
        }
        entries.add(new Entry(start, start + 1, splitLine(start, format)));
      }
    }
    return entries;
  }

  /** Returns the fields of a line without regard to quotes. */
  List<String> splitLine(int lineNumber, CSVFormat format) {
    return Splitter.on(format.getDelimiterString()).trimResults().splitToList(getLine(lineNumber));
  }

  /** Returns the last line that resembles a footer with none of {@code delimiters}. */
  long findLastTableLine(String delimiters) {
    if (!reachesEndOfFile) {
      return Long.MAX_VALUE;
    }
    int lineNumber = firstLineNumber + lineOffsets.size() - 2;
    while (hasLine(lineNumber) && resemblesFooter(getLine(lineNumber), delimiters)) {
      lineNumber--;
    }
    return lineNumber;
  }

  private static boolean resemblesFooter(String line, String delimiters) {
    if (line.length() > FooterPatterns.MAX_LINE_LENGTH) {
      return false;
    }
    String unquotedLine = line.replace("\"", "");
    return delimiters
        .chars()
        .anyMatch(
            delimiter ->
                FooterPatterns.resemblesFooter(
                    Splitter.on((char) delimiter).splitToList(unquotedLine)));
  }

  private int getOffset(int lineNumber) {
    return lineOffsets.get(lineNumber - firstLineNumber);
  }
}
