package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.cli.transfer.CsvSample.Entry;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;

/**
 * One interpretation of a {@link CsvSample}: a header candidate, and the non-blank records below
 * it.
 */
record CsvTable(CSVFormat format, Entry header, List<Entry> rows) {
  private static final int MAX_PREAMBLE_RECORD_COUNT = 30;
  private static final int MIN_RULE_WIDTH = 3;

  CsvTable {
    rows = rows.stream().filter(row -> row.countValues() > 0).toList();
  }

  /** Takes the first of {@code entries} as the header. */
  static CsvTable createTable(CSVFormat format, List<Entry> entries) {
    return new CsvTable(format, entries.get(0), entries.subList(1, entries.size()));
  }

  int getFieldCount() {
    return header.fields().size();
  }

  long countMatchingRows() {
    return rows.stream().filter(this::matchesRow).count();
  }

  /** Ignores delimiters at the end of the header or the row. */
  boolean matchesRow(Entry row) {
    return Stream.concat(
            row.fields().stream().skip(getFieldCount()),
            header.fields().stream().skip(row.fields().size()))
        .allMatch(String::isBlank);
  }

  /** Returns whether the first column has values and no name, as in the layout of cbt. */
  boolean hasUnnamedFirstColumn() {
    return header.getField(0).isEmpty() && !streamColumn(rows, 0).allMatch(String::isEmpty);
  }

  /** Returns whether the header is a rule, or has a number, a time or a value of its column. */
  boolean hasValueInHeader() {
    if (FieldPatterns.isRule(header.fields())) {
      return true;
    }
    List<Entry> otherRows =
        rows.stream().filter(row -> !row.fields().equals(header.fields())).toList();
    return IntStream.range(0, getFieldCount())
        .filter(index -> !header.getField(index).isEmpty())
        .anyMatch(
            index ->
                FieldPatterns.isNumberOrTime(header.getField(index))
                    || streamColumn(otherRows, index).anyMatch(header.getField(index)::equals));
  }

  /** Returns whether a column has text in the header, and numbers or times below it. */
  boolean hasTextAboveNumbers() {
    return IntStream.range(0, getFieldCount())
        .filter(index -> FieldPatterns.isText(header.getField(index)))
        .anyMatch(index -> streamColumn(rows, index).anyMatch(FieldPatterns::isNumberOrTime));
  }

  /**
   * Returns the line after the header, its rule and its lines of units.
   *
   * @param isHeaderCertain whether no line below the header can be the real header
   * @throws IllegalArgumentException if a line may or may not be a row
   */
  int findDataLineNumber(int keyIndex, boolean isHeaderCertain) {
    if (startsWithRule(keyIndex)) {
      return skipRule().findDataLineNumber(keyIndex, isHeaderCertain);
    }
    int lineNumber = findLineNumberAfterUnits(keyIndex, isHeaderCertain);
    CsvTable rest =
        new CsvTable(
            format, header, rows.stream().filter(row -> row.lineNumber() >= lineNumber).toList());
    return rest.startsWithRule(keyIndex)
        ? rest.findDataLineNumber(keyIndex, isHeaderCertain)
        : lineNumber;
  }

  private boolean startsWithRule(int keyIndex) {
    return !rows.isEmpty()
        && !rows.get(0).getField(keyIndex).isEmpty()
        && FieldPatterns.isRule(rows.get(0).fields());
  }

  private int findLineNumberAfterUnits(int keyIndex, boolean isHeaderCertain) {
    int recordCount =
        IntStream.range(0, getFieldCount()).map(this::measurePreamble).max().orElse(0);
    if (recordCount == 0) {
      // A dash is the unit of a dimensionless quantity.
      boolean hasDashLine =
          !rows.isEmpty()
              && rows.get(0).getField(keyIndex).isEmpty()
              && String.join("", rows.get(0).fields()).matches("[- ]+");
      return (hasDashLine ? rows.get(0) : header).nextLineNumber();
    }
    List<Entry> preamble = rows.subList(0, recordCount);
    Entry firstRow = rows.get(recordCount);
    boolean hasUnits = preamble.stream().anyMatch(entry -> hasUnit(entry, keyIndex));
    if (hasUnits && preamble.stream().allMatch(entry -> isAnnotation(entry, keyIndex, firstRow))) {
      return firstRow.lineNumber();
    }
    checkArgument(
        isHeaderCertain
            && !hasUnits
            && preamble.stream()
                .noneMatch(entry -> FieldPatterns.isUnitsLabel(entry.getField(keyIndex)))
            && !resemblesUnits(preamble.get(recordCount - 1), firstRow),
        "line %s may be units, a header or a row: a column has text above line %s, and only"
            + " numbers or times from there. Pass --data-line %s to skip the text, --data-line %s"
            + " to import it, or --header-line N",
        rows.get(0).lineNumber(),
        firstRow.lineNumber(),
        firstRow.lineNumber(),
        rows.get(0).lineNumber());
    return header.nextLineNumber();
  }

  /** Makes the first row a part of the header, if it is too wide for a row of missing values. */
  private CsvTable skipRule() {
    Entry rule = rows.get(0);
    checkArgument(
        rule.fields().stream().anyMatch(field -> field.strip().length() >= MIN_RULE_WIDTH)
            && IntStream.range(0, getFieldCount())
                .allMatch(
                    index -> rule.getField(index).length() >= header.getField(index).length()),
        "line %s may be a rule below the header, or a row. Pass --data-line %s to skip it, or"
            + " --data-line %s to import it",
        rule.lineNumber(),
        rule.nextLineNumber(),
        rule.lineNumber());
    return new CsvTable(
        format,
        new Entry(header.lineNumber(), rule.nextLineNumber(), header.fields()),
        rows.subList(1, rows.size()));
  }

  /** Returns the number of records after which a column changes from text to numbers, or 0. */
  private int measurePreamble(int columnIndex) {
    int count =
        (int)
            streamColumn(rows, columnIndex)
                .limit(MAX_PREAMBLE_RECORD_COUNT + 1)
                .takeWhile(field -> !FieldPatterns.isNumberOrTime(field))
                .count();
    if (count == 0 || count == rows.size() || count > MAX_PREAMBLE_RECORD_COUNT) {
      return 0;
    }
    List<String> lastFields = rows.get(count - 1).fields();
    boolean isPreamble =
        (lastFields.stream().noneMatch(FieldPatterns::isNumberOrTime)
                || FieldPatterns.isUnitsLabel(lastFields.get(0)))
            && streamColumn(rows, columnIndex).limit(count).anyMatch(FieldPatterns::isText)
            && streamColumn(rows, columnIndex).skip(count).noneMatch(FieldPatterns::isText);
    return isPreamble ? count : 0;
  }

  /** Returns whether {@code entry} has text above a time, or different texts above numbers. */
  private static boolean resemblesUnits(Entry entry, Entry nextRow) {
    List<Integer> textIndexes =
        IntStream.range(0, nextRow.fields().size())
            .filter(index -> FieldPatterns.isText(entry.getField(index)))
            .boxed()
            .toList();
    return textIndexes.stream().map(nextRow::getField).anyMatch(FieldPatterns::isTime)
        || textIndexes.stream()
                .filter(index -> FieldPatterns.isNumberOrTime(nextRow.getField(index)))
                .map(entry::getField)
                .distinct()
                .count()
            > 1;
  }

  /** Any text in a column named "key" may be a row key. */
  private boolean isAnnotation(Entry entry, int keyIndex, Entry firstRow) {
    String key = entry.getField(keyIndex);
    if (key.matches("m?s") && FieldPatterns.isText(firstRow.getField(keyIndex))) {
      return false;
    }
    return entry.fields().stream().noneMatch(FieldPatterns::isNumberOrTime)
        && (key.isEmpty()
            || (!header.getField(keyIndex).equalsIgnoreCase("key")
                && FieldPatterns.isUnitsLabel(key)
                && hasUnit(entry, keyIndex)));
  }

  private static boolean hasUnit(Entry entry, int keyIndex) {
    return IntStream.range(0, entry.fields().size())
        .anyMatch(index -> index != keyIndex && FieldPatterns.isUnit(entry.getField(index)));
  }

  private static Stream<String> streamColumn(List<Entry> entries, int columnIndex) {
    return entries.stream().map(entry -> entry.getField(columnIndex));
  }
}
