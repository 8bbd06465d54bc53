package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import io.froe.cli.command.ByteText;
import io.froe.cli.data.CellWriter;
import io.froe.cli.transfer.InputOptions.AggregateText;
import io.froe.cli.transfer.RepeatedTimeResolver.Series;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Converts the fields of a line to a row key, a timestamp and mutations, in any file format. */
record RowMapping(
    KeyOptions key,
    TimestampParser timestamps,
    RepeatedTimeResolver repeatedTimes,
    ColumnNames columnNames,
    CellWriter cellWriter) {

  /** Returns the timestamp of a line, given the fields of its timestamp columns, if any. */
  long parseTimestamp(List<String> fields, long lineNumber, Supplier<Series> series) {
    return fields.isEmpty()
        ? cellWriter.getDefaultTimestamp()
        : repeatedTimes.resolveMicros(timestamps.parseTimestamp(fields), lineNumber, series);
  }

  List<Mutation> buildMutations(ColumnNames.Column column, long timestamp, String value) {
    return cellWriter.buildMutations(
        column.family(),
        column.qualifier(),
        timestamp,
        cellWriter.parseValue(column.family(), TextInput.encodeText(value)));
  }

  /**
   * Earlier releases exported the 8 bytes of an aggregate as a string, if they were valid UTF-8.
   */
  boolean isDecimalString(String family, ByteString value, @Nullable AggregateText aggregateText) {
    if (!cellWriter.isAggregateText(family, value)) {
      return false;
    }
    if (value.size() != Long.BYTES) {
      return true;
    }
    checkArgument(
        aggregateText != null,
        "the value '%s' of the aggregate family '%s' may be text or the 8 bytes of an integer; pass --aggregate-text decimal or bytes",
        ByteText.formatBytes(value),
        family);
    return aggregateText == AggregateText.DECIMAL;
  }
}
