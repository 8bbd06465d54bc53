package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Selects among the readings of one sample, of which each has another delimiter. */
final class DelimiterChoice {
  private DelimiterChoice() {}

  /**
   * Returns the reading with the earliest header that fits the lines below it, because a later
   * header is usually a row whose values contain another delimiter.
   *
   * @throws IllegalArgumentException if another reading is plausible too
   */
  static CsvTable selectTable(List<CsvTable> tables, Predicate<CsvSample.Entry> namesKey) {
    List<CsvTable> candidates =
        tables.stream()
            .filter(table -> 2 * table.countMatchingRows() >= table.rows().size())
            .filter(table -> tables.stream().noneMatch(other -> isRuledOut(table, other)))
            .sorted(Comparator.comparingInt(table -> table.header().lineNumber()))
            .toList();
    if (candidates.isEmpty()) {
      // The import reports the lines that do not fit.
      return Collections.max(
          tables,
          Comparator.comparingLong(CsvTable::countMatchingRows)
              .thenComparingInt(table -> -table.header().lineNumber()));
    }

    List<CsvTable> preferred =
        candidates.stream()
            .filter(
                table ->
                    candidates.stream()
                        .noneMatch(rival -> isPreferred(rival, /* other= */ table, namesKey)))
            .toList();
    checkArgument(
        preferred.size() == 1
            && tables.stream()
                .noneMatch(
                    other -> hasTableBelowTitle(other, preferred.get(0).header().lineNumber())),
        "several delimiters fit the file; name one with --delimiter");
    return preferred.get(0);
  }

  /**
   * Returns whether the record above {@code lineNumber} can be a header that a title has hidden.
   */
  private static boolean hasTableBelowTitle(CsvTable reading, int lineNumber) {
    List<CsvSample.Entry> rows = reading.rows();
    int precedingCount = (int) rows.stream().filter(row -> row.lineNumber() < lineNumber).count();
    if (precedingCount == 0) {
      return false;
    }
    CsvTable hidden =
        CsvTable.createTable(reading.format(), rows.subList(precedingCount - 1, rows.size()));
    return hidden.header().countValues() > 1
        && 2 * hidden.countMatchingRows() > hidden.rows().size();
  }

  private static boolean isRuledOut(CsvTable table, CsvTable other) {
    int otherLineNumber = other.header().lineNumber();
    if (table.header().lineNumber() == otherLineNumber) {
      return table.countMatchingRows() < other.countMatchingRows();
    }
    if (table.header().lineNumber() > otherLineNumber) {
      return table.countMatchingRows() == 0
          || 2 * table.countMatchingRows() < other.countMatchingRows();
    }
    // A title that contains a delimiter does not fit the real header.
    return other.countMatchingRows() > 0
        && other.countMatchingRows() >= table.countMatchingRows()
        && table.rows().stream()
            .noneMatch(row -> row.lineNumber() == otherLineNumber && table.matchesRow(row));
  }

  private static boolean isPreferred(
      CsvTable table, CsvTable other, Predicate<CsvSample.Entry> namesKey) {
    if (namesKey.test(other.header())) {
      return false;
    }
    boolean hasKey = namesKey.test(table.header());
    if (table.header().lineNumber() == other.header().lineNumber()) {
      return table.getFieldCount() > other.getFieldCount()
          && (hasKey || isFieldCountDecisive(table, other));
    }
    return hasKey
        || (table.header().lineNumber() < other.header().lineNumber()
            && (other.hasValueInHeader() || !other.hasTextAboveNumbers()));
  }

  /**
   * Keys and lists can contain any delimiter but a tab. One before a space, in an inner field, is
   * punctuation.
   */
  private static boolean isFieldCountDecisive(CsvTable table, CsvTable other) {
    return table.format().getDelimiterString().equals("\t")
        || (other.format().getIgnoreSurroundingSpaces()
            && IntStream.of(0, table.getFieldCount() - 1)
                .mapToObj(table.header()::getField)
                .noneMatch(name -> name.contains(other.format().getDelimiterString())));
  }
}
