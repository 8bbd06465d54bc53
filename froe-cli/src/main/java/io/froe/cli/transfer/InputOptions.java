package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.froe.cli.command.ByteText;
import io.froe.cli.command.Report;
import io.froe.cli.data.CellWriter;
import io.froe.storage.edit.ApiLimits;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe an input file, and the reading of one. */
final class InputOptions {
  private static final int MAX_REPORTED_ERRORS = 20;

  /** Receives the valid rows that have cells. */
  interface RowConsumer {
    void acceptRow(MutateRowsRequest.Entry row, long lineNumber) throws IOException;
  }

  @Option(names = "--format", paramLabel = "csv|jsonl", description = FileFormat.DESCRIPTION)
  private @Nullable FileFormat format;

  @Option(
      names = "--family",
      paramLabel = "NAME",
      description = "Family of the columns that name none (default: the table's only family).")
  private String family = "";

  @Option(
      names = "--key-column",
      paramLabel = "NAME",
      description = "Column of the row key (default: key, or else the first CSV column).")
  private String keyColumn = "";

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description = "CSV delimiter (default: the one of comma, semicolon, tab and | that fits).")
  private String delimiter = "";

  @Option(names = "--skip-lines", paramLabel = "N", description = "Lines above the CSV header.")
  private int skippedLineCount;

  @Option(
      names = "--spaces",
      paramLabel = "keep|strip",
      description = "Spaces around CSV fields (default: keep them, but refuse them in a row key).")
  private CsvRowSource.@Nullable SpaceHandling spaces;

  @Option(names = "--encoding", paramLabel = "NAME", description = "Encoding (default: UTF-8).")
  private Charset charset = StandardCharsets.UTF_8;

  /**
   * Passes the rows of {@code file} to {@code consumer}, and returns a summary.
   *
   * @param fileName the name that the user gave
   * @throws IllegalArgumentException after the last line, with the invalid lines and their causes
   */
  @CanIgnoreReturnValue
  Report readRows(
      Path file, String fileName, CellWriter cellWriter, String progressLabel, RowConsumer consumer)
      throws IOException {
    double fileLength = (double) Files.size(file);
    List<String> errors = new ArrayList<>();
    long rowCount = 0;
    try (TextInput input = TextInput.openFile(file, charset);
        ProgressBar progress = new ProgressBar(progressLabel)) {
      RowSource source = openSource(input, file, fileName, cellWriter);
      for (boolean hasMore = true; hasMore && errors.size() < MAX_REPORTED_ERRORS; ) {
        MutateRowsRequest.Entry row = null;
        try {
          input.startRow();
          row = readValidRow(source);
          hasMore = row != null;
        } catch (IllegalArgumentException | IOException e) {
          String cause = ByteText.formatBytes(ByteString.copyFromUtf8("" + e.getMessage()));
          errors.add(fileName + ", line " + source.getLineNumber() + ": " + cause);
          hasMore = e instanceof IllegalArgumentException;
        }
        if (row != null && row.getMutationsCount() > 0) {
          consumer.acceptRow(row, source.getLineNumber());
          progress.showProgress(++rowCount, () -> input.getPosition() / fileLength);
        }
      }
      checkArgument(errors.isEmpty(), "%s", String.join("\n", errors));
      return new Report()
          .addField("imported_row_count", rowCount)
          .addBytesField("key_column", ByteString.copyFromUtf8(source.getKeyColumn()));
    }
  }

  private static MutateRowsRequest.@Nullable Entry readValidRow(RowSource source)
      throws IOException {
    MutateRowsRequest.Entry row = source.readRow();
    if (row != null) {
      checkArgument(!row.getRowKey().isEmpty(), "the row key is empty");
      CellWriter.checkSize("row key", row.getRowKey(), ApiLimits.MAX_ROW_KEY_BYTES);
      checkArgument(
          row.getMutationsCount() <= ApiLimits.MAX_MUTATION_COUNT,
          "the line has %s cells; the limit is %s",
          row.getMutationsCount(),
          ApiLimits.MAX_MUTATION_COUNT);
    }
    return row;
  }

  private RowSource openSource(TextInput input, Path file, String fileName, CellWriter cellWriter)
      throws IOException {
    ColumnNames columnNames = new ColumnNames(cellWriter.getFamilyNames(), family);
    if (FileFormat.selectFormat(format, fileName) == FileFormat.JSONL) {
      return new JsonRowSource(input, columnNames, cellWriter, keyColumn);
    }
    String delimiters = delimiter.replace("\\t", "\t");
    checkArgument(
        delimiters.length() <= 1, "--delimiter is '%s', expected one character", delimiter);
    checkArgument(
        skippedLineCount >= 0, "--skip-lines is %s, expected 0 or more", skippedLineCount);
    try (TextInput sample = TextInput.openFile(file, charset)) {
      CsvLayout layout = CsvLayout.detectLayout(sample, delimiters, skippedLineCount);
      return new CsvRowSource(input, layout, columnNames, cellWriter, keyColumn, spaces);
    }
  }
}
