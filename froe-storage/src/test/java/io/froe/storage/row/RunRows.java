package io.froe.storage.row;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.froe.storage.cell.CellRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads both kinds of cursor into comparable rows. */
public final class RunRows {
  private RunRows() {}

  public static List<Row> readRows(RowCursor cursor) throws IOException {
    try (cursor) {
      List<Row> rows = new ArrayList<>();
      for (Row row = cursor.nextRow(); row != null; row = cursor.nextRow()) {
        rows.add(row);
      }
      return rows;
    }
  }

  public static List<Row> readRows(RowRunCursor cursor, TableSchema schema) throws IOException {
    try (cursor) {
      List<Row> rows = new ArrayList<>();
      for (CellRun row = cursor.nextRow(); row != null; row = cursor.nextRow()) {
        ByteString key = row.getRow();
        List<Cell> cells = new ArrayList<>();
        for (CellRun run = cursor.nextRun(); run != null; run = cursor.nextRun()) {
          assertThat(run.getCount()).isPositive();
          for (int i = 0; i < run.getCount(); i++) {
            cells.add(
                new Cell(
                    schema.findFamily(run.getColumn().getFamilyId()).name(),
                    run.getColumn().getQualifier(),
                    run.getTimestamp(i),
                    ByteString.copyFrom(
                        run.getValueBuffer(), run.getValueOffset(i), run.getValueLength(i))));
          }
        }
        if (!cells.isEmpty()) {
          rows.add(new Row(key, cells));
        }
      }
      return rows;
    }
  }
}
