package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.Row;
import com.google.common.base.Utf8;
import java.io.IOException;
import java.io.Writer;
import org.apache.commons.csv.CSVFormat;

/**
 * Writes a header and rows as CSV. A line gets its terminator only with the next line or at the
 * end, so the output of a failed export has none, and the import refuses it.
 */
final class CsvExportWriter {
  private final Writer writer;
  private final CsvColumns columns;
  private final CSVFormat format;

  /** The writer takes a lock in each call, so it gets whole lines. */
  private final StringBuilder line = new StringBuilder();

  /** Writes the header of {@code columns}, which must be complete. */
  CsvExportWriter(Writer writer, CsvColumns columns, char delimiter) throws IOException {
    this.writer = writer;
    this.columns = columns;
    format = CsvLayout.createFormat(delimiter);
    writeLine(columns.finishHeader().toArray(String[]::new), CsvSample.MAX_CHARACTER_COUNT / 2);
  }

  void writeRow(Row row) throws IOException {
    writeLine(columns.formatRow(row), CsvRowSource.MAX_RECORD_BYTES);
  }

  void finishExport() throws IOException {
    writer.append(line);
  }

  private void writeLine(String[] fields, int maxBytes) throws IOException {
    for (int index = 0; index < fields.length; index++) {
      format.print(fields[index], line, /* newRecord= */ index == 0);
    }
    checkArgument(
        Utf8.encodedLength(line) <= maxBytes,
        "a CSV line exceeds the limit of %s bytes; use --column or --format jsonl",
        maxBytes);
    writer.append(line);
    line.setLength(0);
    format.println(line);
  }
}
