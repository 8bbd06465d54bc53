package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.cli.transfer.CsvSample.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;

/**
 * Finds the delimiter, the header and the first row of a CSV file. Where the sample allows several
 * layouts, it throws an {@link IllegalArgumentException} that names the deciding option.
 */
final class CsvLayoutDetector {
  private static final int MAX_RECORD_COUNT = 100;

  private final CsvSample sample;
  private final CsvOptions options;
  private final KeyOptions key;
  private final List<String> timestampColumns;
  private final ColumnNames columnNames;
  private final long lastLineNumber;

  /** Later lines are no evidence for the layout. */
  private final long lastTableLineNumber;

  CsvLayoutDetector(
      CsvSample sample,
      CsvOptions options,
      KeyOptions key,
      List<String> timestampColumns,
      ColumnNames columnNames,
      long lastLineNumber) {
    this.sample = sample;
    this.options = options;
    this.key = key;
    this.timestampColumns = timestampColumns;
    this.columnNames = columnNames;
    this.lastLineNumber = lastLineNumber;
    lastTableLineNumber =
        options.footerLineCount == null
            ? sample.findLastTableLine(options.getDelimiters())
            : lastLineNumber;
  }

  CsvLayout detectLayout() throws IOException {
    int firstLineNumber = sample.getFirstLineNumber();
    checkArgument(sample.hasLine(firstLineNumber), "the file has no line %s", firstLineNumber);
    checkArgument(
        lastLineNumber >= firstLineNumber,
        "--footer-lines is %s, which leaves no line",
        options.footerLineCount);
    List<CsvTable> tables = new ArrayList<>();
    for (char delimiter : options.getDelimiters().toCharArray()) {
      if (!options.columns.isEmpty()) {
        tables.add(createHeaderlessTable(delimiter));
        continue;
      }
      Optional<CsvTable> export = findExport(delimiter);
      if (export.isPresent()) {
        return createLayout(export.get(), /* isExport= */ true);
      }
      findTable(delimiter).ifPresent(tables::add);
    }
    checkArgument(
        !startsWithNullCharacters(tables),
        "the file is not text in its encoding; name that with --encoding, such as UTF-16LE");
    checkArgument(
        !tables.isEmpty(),
        "found no header line with a row key column and another column; see --delimiter and"
            + " --header-line");
    if (tables.stream()
        .anyMatch(
            table ->
                table.header().lineNumber() < lastTableLineNumber
                    && table.countMatchingRows() > 0)) {
      tables.removeIf(table -> table.header().lineNumber() >= lastTableLineNumber);
    }
    return createLayout(
        applyFamilyLine(DelimiterChoice.selectTable(tables, this::namesKey)),
        /* isExport= */ false);
  }

  /** UTF-16 has them in every line. The bytes of an aggregate have them too, but follow a key. */
  private boolean startsWithNullCharacters(List<CsvTable> tables) {
    return sample.getLine(sample.getFirstLineNumber()).contains("\0")
        && (options.columns.isEmpty()
            || tables.stream()
                .allMatch(
                    table ->
                        table.rows().isEmpty()
                            || table.rows().stream()
                                .limit(2)
                                .anyMatch(row -> row.getField(0).contains("\0"))));
  }

  /** Keeps a header with invalid quoting from being skipped as a title. */
  private void checkQuotingAboveHeader(CsvTable table) {
    int lineNumber = table.header().lineNumber() - 1;
    checkArgument(
        !sample.hasLine(lineNumber)
            || sample.getLine(lineNumber).startsWith("#")
            || sample.splitLine(lineNumber, table.format()).stream()
                    .filter(field -> !field.isEmpty())
                    .count()
                < table.getFieldCount()
            || !sample.parseEntries(lineNumber, table.format(), 1).isEmpty(),
        "line %s has invalid quotes. If it is the header, write each quote inside a quoted field twice, or pass --backslash-escapes; otherwise pass --header-line N",
        lineNumber);
  }

  private CsvLayout createLayout(CsvTable table, boolean isExport) {
    Entry header = table.header();
    boolean hasHeader = options.columns.isEmpty();
    boolean isHeaderCertain = options.headerLineNumber != null || (hasHeader && namesKey(header));
    if (!isHeaderCertain && (table.hasValueInHeader() || !table.hasTextAboveNumbers())) {
      checkQuotingAboveHeader(table);
    }
    checkArgument(
        isExport || isHeaderCertain || !hasHeader || !table.hasValueInHeader(),
        "line %s may be a row and not the header. Pass --header-line N, or --columns NAME,NAME,..."
            + " if the file has no header",
        header.lineNumber());
    List<String> names =
        header.fields().stream()
            .map(name -> CsvText.parseField(isExport ? name : name.strip()))
            .toList();
    List<Integer> keyIndexes =
        key.hasColumnOption() || namesKey(header)
            ? findIndexes(header, key.getColumns(), "--key-column")
            : List.of(findDefaultKeyIndex(table));
    int dataLineNumber = header.nextLineNumber();
    if (options.dataLineNumber != null) {
      checkArgument(
          options.dataLineNumber >= dataLineNumber,
          "--data-line is %s, but the header is at line %s; see --header-line and --columns",
          options.dataLineNumber,
          header.lineNumber());
      dataLineNumber = options.dataLineNumber;
    } else if (!isExport) {
      dataLineNumber = table.findDataLineNumber(keyIndexes.get(0), isHeaderCertain);
    }
    return new CsvLayout(
        table.format(),
        header.lineNumber(),
        names,
        keyIndexes,
        findIndexes(header, timestampColumns, "--timestamp-column"),
        dataLineNumber,
        lastLineNumber,
        isExport);
  }

  private CsvTable createHeaderlessTable(char delimiter) {
    int lineNumber = sample.getFirstLineNumber();
    CSVFormat format = createFormat(lineNumber, delimiter);
    return new CsvTable(
        format, new Entry(0, lineNumber, options.columns), parseEntries(lineNumber, format));
  }

  private CSVFormat createFormat(int lineNumber, char delimiter) {
    CSVFormat format = sample.createFormat(lineNumber, delimiter);
    return options.hasBackslashEscapes ? format.builder().setEscape('\\').build() : format;
  }

  /** Omits the footer's notes, unless they are all that follows {@code lineNumber}. */
  private List<Entry> parseEntries(int lineNumber, CSVFormat format) {
    return sample.parseEntries(lineNumber, format, MAX_RECORD_COUNT).stream()
        .filter(entry -> entry.lineNumber() <= lastLineNumber)
        .filter(
            entry ->
                lineNumber >= lastTableLineNumber
                    || entry.lineNumber() <= lastTableLineNumber
                    || entry.fields().stream().anyMatch(FieldPatterns::isNumberOrTime))
        .toList();
  }

  /** Recognizes an export by its header, and by its exact quoting and line terminators. */
  private Optional<CsvTable> findExport(char delimiter) throws IOException {
    CSVFormat format = CsvLayout.createFormat(delimiter);
    List<Entry> entries = sample.parseEntries(1, format, MAX_RECORD_COUNT);
    if (entries.isEmpty()
        || options.hasBackslashEscapes
        || (delimiter != ',' && delimiter != '\t')
        || !CsvColumns.isExportHeader(entries.get(0).fields())) {
      return Optional.empty();
    }
    StringBuilder expected = new StringBuilder();
    // A truncation can change the quoting of the last record, and removes its terminator.
    boolean isTruncated =
        sample.lacksFinalTerminator()
            && !sample.hasLine(entries.get(entries.size() - 1).nextLineNumber());
    for (Entry entry : entries.subList(0, entries.size() - (isTruncated ? 1 : 0))) {
      format.printRecord(expected, entry.fields().toArray());
    }
    return sample.startsWith(expected.toString())
        ? Optional.of(CsvTable.createTable(format, entries))
        : Optional.empty();
  }

  /** Takes the first line that is neither a title nor a comment as the header. */
  private Optional<CsvTable> findTable(char delimiter) {
    int lineNumber = sample.getFirstLineNumber();
    if (options.headerLineNumber != null) {
      return parseTable(lineNumber, delimiter).filter(table -> table.getFieldCount() > 1);
    }
    List<CsvTable> commentedTables = new ArrayList<>();
    for (; sample.hasLine(lineNumber); lineNumber++) {
      CsvTable table = parseTable(lineNumber, delimiter).orElse(null);
      if (table == null || isTitle(table)) {
        continue;
      }
      if (!sample.getLine(lineNumber).startsWith("#")) {
        return Optional.of(selectHeader(commentedTables, table));
      }
      commentedTables.add(table);
    }
    return Optional.empty();
  }

  private Optional<CsvTable> parseTable(int lineNumber, char delimiter) {
    String line = sample.getLine(lineNumber);
    if (line.indexOf(delimiter) < 0 && !line.startsWith("\"")) {
      return Optional.empty();
    }
    CSVFormat format = createFormat(lineNumber, delimiter);
    List<Entry> entries = parseEntries(lineNumber, format);
    return entries.isEmpty() || entries.get(0).countValues() == 0
        ? Optional.empty()
        : Optional.of(CsvTable.createTable(format, entries));
  }

  /** A single value is a title, unless it follows an unnamed key column. */
  private static boolean isTitle(CsvTable table) {
    return table.header().countValues() < 2
        && !(table.hasUnnamedFirstColumn() && (table.getFieldCount() == 2 || hasFamilyLine(table)));
  }

  /** Some programs write the header as a comment, so that {@code table} starts with a row. */
  private CsvTable selectHeader(List<CsvTable> commentedTables, CsvTable table) {
    List<CsvTable> alternatives =
        commentedTables.stream()
            .filter(other -> other.getFieldCount() == table.getFieldCount())
            .filter(other -> other.format().equals(table.format()))
            .toList();
    if (alternatives.isEmpty() || namesKey(table.header())) {
      return table;
    }
    CsvTable last = alternatives.get(alternatives.size() - 1);
    if (namesKey(last.header())
        || (alternatives.size() == 1 && table.hasValueInHeader() && !table.hasTextAboveNumbers())) {
      return last;
    }
    checkArgument(
        table.hasTextAboveNumbers() && !table.hasValueInHeader(),
        "line %s may be a comment or the header. Pass --header-line %s or --header-line %s, or"
            + " --columns NAME,NAME,... with --data-line N if the file has no header",
        last.header().lineNumber(),
        last.header().lineNumber(),
        table.header().lineNumber());
    return table;
  }

  /** The layout of cbt may have a line of families above the line of qualifiers. */
  private static boolean hasFamilyLine(CsvTable table) {
    return table.hasUnnamedFirstColumn()
        && !table.header().getField(1).isEmpty()
        && table.rows().get(0).getField(0).isEmpty();
  }

  /** Joins cbt's two header lines. An empty family is that of the previous column. */
  private CsvTable applyFamilyLine(CsvTable table) {
    if (!hasFamilyLine(table) || !columnNames.hasFamily(table.header().getField(1))) {
      return table;
    }
    List<Entry> entries = new ArrayList<>(table.rows());
    Entry qualifiers = entries.get(0);
    if (qualifiers.fields().stream().anyMatch(FieldPatterns::isNumberOrTime)) {
      return table;
    }
    List<String> names = new ArrayList<>(List.of(""));
    String family = "";
    for (int index = 1; index < qualifiers.fields().size(); index++) {
      if (!table.header().getField(index).isEmpty()) {
        family = columnNames.findFamily(table.header().getField(index));
      }
      String qualifier = qualifiers.getField(index);
      names.add(qualifier.isEmpty() ? "" : family + ":" + qualifier);
    }
    entries.set(0, new Entry(qualifiers.lineNumber(), qualifiers.nextLineNumber(), names));
    return CsvTable.createTable(table.format(), entries);
  }

  private boolean namesKey(Entry header) {
    return key.getColumns().stream().noneMatch(name -> findMatches(header, name).isEmpty());
  }

  private int findDefaultKeyIndex(CsvTable table) {
    if (table.hasUnnamedFirstColumn()) {
      return 0;
    }
    Entry header = table.header();
    return IntStream.range(0, table.getFieldCount())
        .filter(index -> !header.getField(index).isEmpty())
        .filter(index -> !columnNames.isQualified(header.getField(index)))
        .findFirst()
        .orElseThrow(() -> createMissingColumnError(header, "key", "--key-column"));
  }

  private static List<Integer> findIndexes(Entry header, List<String> names, String option) {
    List<Integer> indexes = new ArrayList<>();
    for (String name : names) {
      List<Integer> matches = findMatches(header, name);
      if (matches.isEmpty()) {
        throw createMissingColumnError(header, name, option);
      }
      indexes.add(
          matches.stream()
              .filter(index -> header.getField(index).equals(name))
              .findFirst()
              .orElse(matches.get(0)));
    }
    return indexes;
  }

  /** Ignores letter case, and the comment character of a header. */
  private static List<Integer> findMatches(Entry header, String name) {
    String firstName = header.getField(0).replaceFirst("^#\\s*", "");
    return IntStream.range(0, header.fields().size())
        .filter(
            index ->
                header.getField(index).equalsIgnoreCase(name)
                    || (index == 0 && firstName.equalsIgnoreCase(name)))
        .boxed()
        .toList();
  }

  private static IllegalArgumentException createMissingColumnError(
      Entry header, String name, String option) {
    return new IllegalArgumentException(
        "%s has no column '%s' among %s; pass %s once for each column, or --header-line"
            .formatted(
                CsvLayout.describeHeader(header.lineNumber()), name, header.fields(), option));
  }
}
