package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.Row;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.froe.cli.command.ByteText;
import io.froe.cli.data.CellWriter;
import io.froe.protocol.TableDescriptor;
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
  private final CellWriter cellWriter;
  private final CSVFormat format;

  /** The writer takes a lock in each call, so it gets whole lines. */
  private final StringBuilder line = new StringBuilder();

  /** Writes the header of {@code columns}, which must be complete. */
  CsvExportWriter(Writer writer, TableDescriptor table, CsvColumns columns, char delimiter)
      throws IOException {
    this.writer = writer;
    this.columns = columns;
    cellWriter = new CellWriter(table);
    format = CsvLayout.createFormat(delimiter);
    writeLine(columns.finishHeader().toArray(String[]::new), CsvSample.MAX_CHARACTER_COUNT / 2);
  }

  void writeRow(Row row) throws IOException {
    String[] fields = columns.formatRow(row);
    checkAggregateValues(row);
    writeLine(fields, CsvRowSource.MAX_RECORD_BYTES);
  }

  void finishExport() throws IOException {
    writer.append(line);
  }

  /** Refuses the 8 bytes of an aggregate if the import would parse them as decimal text. */
  private void checkAggregateValues(Row row) {
    for (Family family : row.getFamiliesList()) {
      for (Column column : family.getColumnsList()) {
        ByteString value = column.getCells(0).getValue();
        if (value.size() == Long.BYTES && cellWriter.isAggregateText(family.getName(), value)) {
          throw new IllegalArgumentException(
              "row '%s' holds the integer %s in the aggregate family '%s', whose 8 bytes CSV cannot distinguish from text; use --format jsonl"
                  .formatted(
                      ByteText.formatBytes(row.getKey()),
                      value.asReadOnlyByteBuffer().getLong(),
                      family.getName()));
        }
      }
    }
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
