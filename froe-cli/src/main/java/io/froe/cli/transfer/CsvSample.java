package io.froe.cli.transfer;

import com.google.common.base.Splitter;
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

  /** Returns up to {@code maxCount} records from {@code lineNumber} on. */
  List<Entry> parseEntries(int lineNumber, CSVFormat format, int maxCount) {
    List<Entry> entries = new ArrayList<>();
    if (!hasLine(lineNumber)) {
      return entries;
    }
    try (CSVParser parser = format.parse(new CharSequenceReader(text, getOffset(lineNumber)))) {
      int start = lineNumber;
      for (CSVRecord record : parser) {
        int end = lineNumber + (int) parser.getCurrentLineNumber();
        Entry entry = new Entry(start, Math.max(end, start + 1), record.toList());
        start = entry.nextLineNumber();
        if (reachesEndOfFile || hasLine(start)) {
          entries.add(entry);
        }
        if (entries.size() == maxCount) {
          break;
        }
      }
    } catch (IOException | UncheckedIOException e) {
      // The sample may end inside a quoted field. The import itself reports invalid quoting.
    }
    return entries;
  }

  private int getOffset(int lineNumber) {
    return lineOffsets.get(lineNumber - firstLineNumber);
  }
}
