package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.LineNumberReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The delimiter and the header of a CSV file. The header is the first line that has two values;
 * lines above it are titles or comments.
 *
 * @param format ignores spaces around fields if the header has one after every delimiter
 * @param skippedLineCount the lines above the header
 * @param matchingRecordCount the sampled records that have as many fields as the header
 */
record CsvLayout(CSVFormat format, int skippedLineCount, int fieldCount, int matchingRecordCount) {
  private static final String DELIMITERS = ",;\t|";
  private static final int SAMPLE_LINE_COUNT = 100;
  private static final Comparator<CsvLayout> BY_FIT =
      Comparator.comparingInt(CsvLayout::matchingRecordCount)
          .thenComparingInt(CsvLayout::fieldCount);

  /** Chooses among {@code delimiterOption}, or if that is empty among the usual delimiters. */
  static CsvLayout detectLayout(TextInput input, String delimiterOption, int minSkippedLineCount) {
    List<String> lines =
        new LineNumberReader(input)
            .lines()
            .skip(minSkippedLineCount)
            .limit(SAMPLE_LINE_COUNT)
            .toList();
    checkArgument(
        lines.stream().limit(1).noneMatch(line -> line.indexOf('\0') >= 0),
        "the file is not text in its encoding; name that with --encoding, such as UTF-16LE");
    List<CsvLayout> layouts = new ArrayList<>();
    for (char delimiter :
        (delimiterOption.isEmpty() ? DELIMITERS : delimiterOption).toCharArray()) {
      findLayout(lines, delimiter, minSkippedLineCount).ifPresent(layouts::add);
    }
    checkArgument(
        !layouts.isEmpty(), "found no header line with a row key column and another column");
    layouts.sort(BY_FIT.reversed());
    CsvLayout best = layouts.get(0);
    checkArgument(
        layouts.size() == 1 || BY_FIT.compare(best, layouts.get(1)) != 0,
        "several delimiters fit the file; name one with --delimiter");
    return best;
  }

  static CSVFormat createFormat(char delimiter) {
    return CSVFormat.RFC4180.builder().setDelimiter(delimiter).build();
  }

  private static Optional<CsvLayout> findLayout(
      List<String> lines, char delimiter, int lineOffset) {
    for (int index = 0; index < lines.size(); index++) {
      if (lines.get(index).startsWith("# ")) {
        continue;
      }
      List<String> fields = Splitter.on(delimiter).splitToList(lines.get(index));
      boolean isPadded = fields.stream().skip(1).allMatch(field -> field.startsWith(" "));
      CSVFormat format =
          createFormat(delimiter).builder().setIgnoreSurroundingSpaces(isPadded).build();
      List<CSVRecord> records = parseSample(lines.subList(index, lines.size()), format);
      if (!records.isEmpty()
          && records.get(0).stream().filter(name -> !name.isBlank()).count() > 1) {
        int fieldCount = records.get(0).size();
        int matchCount = (int) records.stream().filter(row -> row.size() == fieldCount).count();
        return Optional.of(new CsvLayout(format, lineOffset + index, fieldCount, matchCount));
      }
    }
    return Optional.empty();
  }

  private static List<CSVRecord> parseSample(List<String> lines, CSVFormat format) {
    List<CSVRecord> records = new ArrayList<>();
    try (CSVParser parser = CSVParser.parse(String.join("\n", lines), format)) {
      parser.forEach(records::add);
    } catch (IOException | UncheckedIOException e) {
      // The sample may end inside a quoted field. The import itself reports invalid quoting.
    }
    return records;
  }
}
