package io.froe.cli.transfer;

import com.google.bigtable.v2.Row;
import io.froe.cli.data.CellWriter;
import io.froe.cli.data.RowFormats;
import io.froe.protocol.TableDescriptor;
import java.io.IOException;
import java.io.Writer;

/**
 * Writes one row on each line. The first line also has {@link #VERSION_FIELD} and the last one
 * {@link #ROW_COUNT_FIELD}, so that a truncation is detectable although every line is a row.
 */
final class JsonExportWriter {
  static final String VERSION_FIELD = "export_version";
  static final String ROW_COUNT_FIELD = "export_row_count";
  static final int VERSION = 1;

  private final Writer writer;
  private final CellWriter cellWriter;
  private long rowCount;

  JsonExportWriter(Writer writer, TableDescriptor table) {
    this.writer = writer;
    this.cellWriter = new CellWriter(table);
  }

  /** Leaves the row's object open, because it may be the last. */
  void writeRow(Row row) throws IOException {
    if (rowCount++ > 0) {
      writer.write("}\n");
    }
    String json = RowFormats.formatJson(row, cellWriter::isAggregateText);
    writer.write(json, 0, json.length() - "}".length());
    if (rowCount == 1) {
      writeField(VERSION_FIELD, VERSION);
    }
  }

  void finishExport() throws IOException {
    if (rowCount > 0) {
      writeField(ROW_COUNT_FIELD, rowCount);
      writer.write("}\n");
    }
  }

  private void writeField(String name, long value) throws IOException {
    writer.write(",\"" + name + "\":" + value);
  }
}
