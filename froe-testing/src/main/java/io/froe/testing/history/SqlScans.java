package io.froe.testing.history;

import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.bigtable.v2.RowRange;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.cli.command.TableName;
import io.froe.client.FroeClient;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Answers a scan of the workload with a SQL query, so that the history's checks apply to it. A
 * reversed scan streams its rows, and a forward one passes through partial aggregates.
 */
final class SqlScans {
  private SqlScans() {}

  static CompletableFuture<List<Row>> readRows(FroeClient client, ReadRowsRequest request) {
    TableName table = TableName.parseName(request.getTableName(), TableName.DEFAULT_PARENT);
    boolean isStreamed = request.getReversed();
    String sql =
        "SELECT _key, %s, %s FROM `%s`(with_history => TRUE) WHERE _key >= @start AND _key < @end %s"
            .formatted(
                isStreamed ? "1" : "COUNT(*)",
                RowCodec.FAMILIES.stream()
                    .map(family -> (isStreamed ? "" : "ANY_VALUE") + "(`" + family + "`)")
                    .collect(Collectors.joining(", ")),
                table.tableId(),
                isStreamed ? "ORDER BY _key DESC" : "GROUP BY _key ORDER BY _key");
    RowRange range = request.getRows().getRowRanges(0);
    return client
        .executeQuery(
            table.parent(),
            sql,
            Map.of("start", range.getStartKeyClosed(), "end", range.getEndKeyOpen()))
        .thenApply(
            result ->
                result.rows().stream()
                    .flatMap(
                        values ->
                            Collections.nCopies(
                                ((Long) values.get(1)).intValue(), convertRow(values))
                                .stream())
                    .toList());
  }

  private static Row convertRow(List<Object> values) {
    Row.Builder row = Row.newBuilder().setKey((ByteString) values.get(0));
    for (int index = 0; index < RowCodec.FAMILIES.size(); index++) {
      Family.Builder family = Family.newBuilder().setName(RowCodec.FAMILIES.get(index));
      ((Map<?, ?>) values.get(2 + index))
          .forEach(
              (qualifier, history) ->
                  addCells(
                      family.addColumnsBuilder().setQualifier((ByteString) qualifier),
                      (List<?>) history));
      if (family.getColumnsCount() > 0) {
        row.addFamilies(family);
      }
    }
    return row.build();
  }

  private static void addCells(Column.Builder column, List<?> history) {
    for (Object cell : history) {
      Object value = ((List<?>) cell).get(1);
      column
          .addCellsBuilder()
          .setTimestampMicros(
              TimeUnit.MICROSECONDS.convert(
                  Duration.between(Instant.EPOCH, (Instant) ((List<?>) cell).get(0))))
          .setValue(
              value instanceof Long sum
                  ? ByteString.copyFrom(Longs.toByteArray(sum))
                  : (ByteString) value);
    }
  }
}
