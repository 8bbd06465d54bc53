package io.froe.cli.transfer;

import com.google.bigtable.v2.Mutation;
import io.froe.cli.data.CellWriter;
import java.util.List;

/** Converts the fields of a line to a row key, a timestamp and mutations, in any file format. */
record RowMapping(
    KeyOptions key, TimestampParser timestamps, ColumnNames columnNames, CellWriter cellWriter) {

  /** Returns the timestamp of a line, given the fields of its timestamp columns, if any. */
  long parseTimestamp(List<String> fields) {
    return fields.isEmpty() ? cellWriter.getDefaultTimestamp() : timestamps.parseTimestamp(fields);
  }

  List<Mutation> buildMutations(ColumnNames.Column column, long timestamp, String value) {
    return cellWriter.buildMutations(
        column.family(),
        column.qualifier(),
        timestamp,
        cellWriter.parseValue(column.family(), TextInput.encodeText(value)));
  }
}
