package io.froe.cli.transfer;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.froe.cli.command.ByteText;
import io.froe.cli.command.Report;
import io.froe.cli.data.CellWriter;
import io.froe.cli.transfer.InputOptions.DuplicateHandling;
import io.froe.protocol.TableDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The file of an import. After {@link #checkRows}, every pass over it yields the same mutations.
 */
final class InputFile implements AutoCloseable {
  private static final int MAX_REPORTED_ERRORS = 20;

  /** Receives the valid rows that have cells. */
  interface RowConsumer {
    void acceptRow(MutateRowsRequest.Entry row, long lineNumber) throws IOException;
  }

  /**
   * What an import of the file stores.
   *
   * @param collectedCellCount the cells that the table's GC rules remove at once, if it has no
   *     other versions and no cell repeats
   * @param needsReadBack whether other versions or repeated cells can change that count
   */
  record CheckResult(Report summary, long collectedCellCount, boolean needsReadBack) {}

  private final StableFile file;
  private final String fileName;
  private final InputOptions options;
  private final TableDescriptor table;
  private final RowMapping mapping;
  private final Optional<CsvRowCountFile> rowCountFile;
  private boolean isChecked;

  /** {@code fileName} is the name that the user gave. */
  InputFile(Path file, String fileName, InputOptions options, TableDescriptor table)
      throws IOException {
    this.fileName = fileName;
    this.options = options;
    this.table = table;
    options.csv.validateOptions();
    CellWriter cellWriter = new CellWriter(table);
    mapping =
        new RowMapping(
            options.key,
            new TimestampParser(options.timestamps, cellWriter.getTimestampStep()),
            new RepeatedTimeResolver(options.timestamps.repeatedTime),
            new ColumnNames(cellWriter.getFamilyNames(), options.family),
            cellWriter);
    rowCountFile =
        isCsv() && !options.allowsPartialExport
            ? CsvRowCountFile.readRowCount(file)
            : Optional.empty();
    this.file = new StableFile(file);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /**
   * Checks every line, and that none overwrites a value of another.
   *
   * @throws IllegalArgumentException with the invalid lines and their causes
   */
  CheckResult checkRows() throws IOException {
    try (FingerprintCounter cells = new FingerprintCounter();
        RetentionCheck retention =
            new RetentionCheck(table, mapping.cellWriter().getDefaultTimestamp())) {
      Report summary =
          readRows(
              "Checking",
              (row, lineNumber) -> {
                for (InputCell cell : InputCell.listCells(row)) {
                  cells.addFingerprint(cell.hashCoordinates().asLong());
                  retention.addCell(cell);
                }
              });
      if (mapping.repeatedTimes().needsOrder()) {
        mapping
            .repeatedTimes()
            .recordOrder(() -> readRows("Ordering repeated times", (row, lineNumber) -> {}));
        return checkRows();
      }
      DuplicateCheck duplicates = new DuplicateCheck(cells);
      if (duplicates.getDuplicateCount() > 0 && options.duplicates == DuplicateHandling.REFUSE) {
        readRows(
            "Comparing duplicates",
            (row, lineNumber) ->
                InputCell.listCells(row).forEach(cell -> duplicates.checkCell(cell, lineNumber)));
      }
      long collectedCellCount = retention.countCollectedCells();
      summary.addField("duplicate_cell_count", duplicates.getDuplicateCount());
      isChecked = true;
      return new CheckResult(
          summary,
          collectedCellCount,
          retention.hasVersionLimits()
              || (collectedCellCount > 0 && duplicates.getDuplicateCount() > 0));
    }
  }

  /**
   * Passes the rows to {@code consumer}, and returns a summary.
   *
   * @throws IllegalArgumentException with the invalid lines and their causes
   */
  @CanIgnoreReturnValue
  Report readRows(String progressLabel, RowConsumer consumer) throws IOException {
    double fileLength = (double) file.getLength();
    List<String> errors = new ArrayList<>();
    Report summary = new Report();
    long rowCount = 0;
    long emptyRowCount = 0;
    try (TextInput input = TextInput.openFile(file, options.charset);
        ProgressBar progress = new ProgressBar(progressLabel)) {
      RowSource source = openSource(input);
      for (boolean hasMore = true; hasMore && errors.size() < MAX_REPORTED_ERRORS; ) {
        MutateRowsRequest.Entry row = null;
        try {
          row = source.readRow();
          hasMore = row != null;
        } catch (IllegalArgumentException | IOException e) {
          errors.add(fileName + ", line " + source.getLineNumber() + ": " + escapeMessage(e));
          hasMore = e instanceof IllegalArgumentException;
        }
        if (row != null && row.getMutationsCount() == 0) {
          emptyRowCount++;
        } else if (row != null) {
          consumer.acceptRow(row, source.getLineNumber());
          progress.showProgress(++rowCount, () -> input.getPosition() / fileLength);
        }
      }
      if (errors.isEmpty() && !isChecked && !input.endsWithLineFeed() && file.hasGrown()) {
        errors.add(fileName + ": its last line is still being written");
      }
      if (errors.isEmpty() && !options.allowsPartialExport) {
        long totalRowCount = rowCount + emptyRowCount;
        source
            .findTruncation()
            .or(() -> rowCountFile.flatMap(expected -> expected.findTruncation(totalRowCount)))
            .map(this::describeTruncation)
            .ifPresent(errors::add);
      }
      source.describeLayout(summary.addField("imported_row_count", rowCount));
    } catch (IllegalArgumentException e) {
      errors.add(fileName + ": " + escapeMessage(e));
    }
    if (!errors.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", errors));
    }
    return summary.addField("empty_row_count", emptyRowCount);
  }

  private RowSource openSource(TextInput input) throws IOException {
    if (!isCsv()) {
      return new JsonRowSource(input, mapping, options.aggregateText);
    }
    try (TextInput sampleInput = TextInput.openFile(file, options.charset)) {
      CsvLayoutDetector detector =
          new CsvLayoutDetector(
              new CsvSample(sampleInput, options.csv.getFirstLineNumber()),
              options.csv,
              options.key,
              options.timestamps.columns,
              mapping.columnNames(),
              findLastLineNumber());
      CsvLayout layout = detector.detectLayout();
      // With --columns, an export's header is not read.
      boolean mayBeExport = layout.isExport() || !options.csv.columns.isEmpty();
      CsvRowSource source =
          new CsvRowSource(
              input,
              layout,
              mapping,
              options.csv.spaces,
              options.aggregateText == null && !mayBeExport
                  ? InputOptions.AggregateText.DECIMAL
                  : options.aggregateText);
      return options.csv.footerLineCount == null ? new CsvFooterFilter(source) : source;
    }
  }

  private boolean isCsv() {
    return FileFormat.selectFormat(options.format, fileName) == FileFormat.CSV;
  }

  private long findLastLineNumber() throws IOException {
    Integer footerLineCount = options.csv.footerLineCount;
    if (footerLineCount == null || footerLineCount == 0) {
      return Long.MAX_VALUE;
    }
    try (TextInput input = TextInput.openFile(file, options.charset)) {
      return input.countLines() - footerLineCount;
    }
  }

  private String describeTruncation(String evidence) {
    return "%s is an incomplete export: %s. To import it as it is, pass --allow-partial"
        .formatted(fileName, evidence);
  }

  /** Keeps the file's control characters from the terminal. */
  private static String escapeMessage(Exception failure) {
    return ByteText.formatBytes(ByteString.copyFromUtf8("" + failure.getMessage()));
  }
}
