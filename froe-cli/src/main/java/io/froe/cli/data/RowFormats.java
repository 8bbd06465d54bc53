package io.froe.cli.data;

import com.google.bigtable.v2.Cell;
import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.Row;
import io.froe.cli.command.ByteText;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** The printed forms of a row. */
public final class RowFormats {
  private RowFormats() {}

  /** Returns one line of JSON with every byte of the row, which {@code froe import} reads. */
  public static String formatJson(Row row) {
    List<Report> cells = new ArrayList<>();
    for (Family family : row.getFamiliesList()) {
      for (Column column : family.getColumnsList()) {
        for (Cell cell : column.getCellsList()) {
          cells.add(
              new Report()
                  .addJsonField("family", family.getName())
                  .addBytesField("qualifier", column.getQualifier())
                  .addJsonField("timestamp_micros", cell.getTimestampMicros())
                  .addBytesField("value", cell.getValue()));
        }
      }
    }
    return OutputOptions.formatJson(
        new Report().addBytesField("key", row.getKey()).addJsonList("cells", cells));
  }

  /** Returns a line with the key, and an indented line for each cell. */
  static String formatText(Row row) {
    StringBuilder text = new StringBuilder(ByteText.formatBytes(row.getKey())).append('\n');
    for (Family family : row.getFamiliesList()) {
      for (Column column : family.getColumnsList()) {
        for (Cell cell : column.getCellsList()) {
          text.append(
              "  %-30s @ %-24s  \"%s\"\n"
                  .formatted(
                      family.getName() + ":" + ByteText.formatBytes(column.getQualifier()),
                      Instant.EPOCH.plus(cell.getTimestampMicros(), ChronoUnit.MICROS),
                      ByteText.formatBytes(cell.getValue())));
        }
      }
    }
    return text.toString();
  }
}
