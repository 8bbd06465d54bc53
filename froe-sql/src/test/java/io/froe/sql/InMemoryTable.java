package io.froe.sql;

import com.google.bigtable.admin.v2.Type;
import com.google.bigtable.v2.Value;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.protocol.BoundQuery;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.RowKeySchema;
import io.froe.protocol.keys.RowKeys;
import io.froe.sql.api.ApiTypes;
import io.froe.sql.api.ApiValues;
import io.froe.sql.api.QueryCompiler;
import io.froe.sql.execution.CellReceiver;
import io.froe.sql.execution.MergeExecution;
import io.froe.sql.execution.PageExecution;
import io.froe.sql.execution.RowBuilder;
import io.froe.sql.function.ValueText;
import io.froe.sql.plan.CellBounds;
import io.froe.sql.plan.QueryPlan;
import io.froe.sql.plan.TableScan;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs queries on cells in memory, in pages and through checkpoints, as servers do. */
final class InMemoryTable {
  static final long CURRENT_MICROS = 1_800_000_000_000_000L;

  private record ColumnId(int familyId, ByteString qualifier) {}

  private final QueryCompiler compiler = new QueryCompiler();
  private final TableDescriptor.Builder table = TableDescriptor.newBuilder().setName("tables/t");
  private final NavigableMap<ByteString, Map<ColumnId, Map<Long, byte[]>>> rows =
      new TreeMap<>(RowKeys::compareKeys);

  int rowsPerPage = 2;

  /** Has the families m and s, of which s is an aggregate family. */
  private boolean isPreviousDialect;

  InMemoryTable(String... keyFieldNames) {
    table.addFamiliesBuilder().setId(1).setName("m");
    table
        .addFamiliesBuilder()
        .setId(2)
        .setName("s")
        .getValueTypeBuilder()
        .getAggregateTypeBuilder()
        .getSumBuilder();
    if (keyFieldNames.length > 0) {
      setKeySchema(
          RowKeySchema.describeDelimitedKey(List.of(keyFieldNames), ByteString.copyFromUtf8("#")));
    }
  }

  /** Returns a meter that allows 32 MB and 2 million steps. */
  static QueryMeter createMeter() {
    return new QueryMeter(
        new QueryMeter.Limits() {
          private long remainingBytes = 32 << 20;
          private long remainingStepCount = 2_000_000;

          @Override
          public void reserveBytes(long byteCount) {
            remainingBytes -= byteCount;
            if (remainingBytes < 0) {
              throw new QueryException(Code.RESOURCE_EXHAUSTED, "memory limit");
            }
          }

          @Override
          public void consumeSteps(long stepCount) {
            remainingStepCount -= stepCount;
            if (remainingStepCount < 0) {
              throw new QueryException(Code.RESOURCE_EXHAUSTED, "step limit");
            }
          }
        });
  }

  void setKeySchema(Type.Struct schema) {
    table.setRowKeySchema(schema);
  }

  void putCell(ByteString key, String family, String qualifier, long micros, byte[] value) {
    rows.computeIfAbsent(
            key,
            unused ->
                new TreeMap<>(
                    Comparator.comparing(ColumnId::familyId)
                        .thenComparing(ColumnId::qualifier, RowKeys::compareKeys)))
        .computeIfAbsent(
            new ColumnId(family.equals("m") ? 1 : 2, ByteString.copyFromUtf8(qualifier)),
            unused -> new TreeMap<>(Comparator.reverseOrder()))
        .put(micros, value);
  }

  void usePreviousDialect() {
    isPreviousDialect = true;
  }

  QueryPlan compileQuery(String text, Map<String, Value> parameters) {
    return compiler.compileQuery(
        BoundQuery.newBuilder()
            .setText(text)
            .putAllParameters(parameters)
            .setCurrentMicros(CURRENT_MICROS)
            .setTable(table)
            .build(),
        isPreviousDialect,
        createMeter());
  }

  /** Returns the rows as literals, separated by semicolons. */
  String formatResult(String text) {
    QueryPlan plan = compileQuery(text, Map.of());
    return executePlan(plan).stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(
                        index ->
                            ValueText.formatLiteral(
                                plan.columns().get(index).type(), row.get(index)))
                    .collect(Collectors.joining(", ")))
        .collect(Collectors.joining("; "));
  }

  List<List<Object>> executeQuery(String text) {
    return executePlan(compileQuery(text, Map.of()));
  }

  List<List<Object>> executePlan(QueryPlan plan) {
    List<List<Object>> result = new ArrayList<>();
    QueryMeter meter = createMeter();
    Consumer<Object[]> consumer =
        row -> {
          for (int index = 0; index < row.length; index++) {
            ApiValues.encodeValue(plan.columns().get(index).type(), row[index], meter);
          }
          result.add(Arrays.asList(row.clone()));
        };
    ApiTypes.describeColumns(plan.columns(), meter);
    MergeExecution merge = new MergeExecution(plan, createMeter(), consumer);
    try {
      for (List<ByteString> keys : Lists.partition(listKeys(plan.scan()), rowsPerPage)) {
        if (!merge.addPage(readPage(plan, keys))) {
          break;
        }
        ByteString checkpoint = merge.createCheckpoint();
        merge = new MergeExecution(plan, createMeter(), consumer);
        merge.restoreCheckpoint(checkpoint);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    merge.finishInput();
    return result;
  }

  List<ByteString> listKeys(TableScan scan) {
    if (scan == null) {
      return List.of();
    }
    return scan.intervals().stream()
        .flatMap(
            interval ->
                (scan.isReversed() ? rows.descendingKeySet() : rows.keySet())
                    .stream()
                        .filter(
                            key ->
                                interval.getIsSingleRow()
                                    ? key.equals(interval.getStartKey())
                                    : RowKeys.compareKeys(key, interval.getStartKey()) >= 0
                                        && RowKeys.isBeforeEnd(key, interval.getEndKey())))
        .toList();
  }

  ByteString readPage(QueryPlan plan, List<ByteString> keys) {
    PageExecution page = new PageExecution(plan, createMeter());
    RowBuilder builder = page.getRowBuilder();
    CellReceiver receiver = page.getCellReceiver();
    CellBounds bounds = plan.scan().bounds();
    ByteString nextKey = ByteString.EMPTY;
    for (ByteString key : keys) {
      if (RowKeys.compareKeys(key, nextKey) < 0) {
        continue;
      }
      if (!plan.scan().isReversed() && !receiver.acceptsKey(key)) {
        nextKey = Objects.requireNonNullElse(plan.scan().keySkipper().findNextKey(key), key);
      }
      rows.get(key)
          .forEach(
              (column, versions) -> {
                List<Long> timestamps =
                    versions.keySet().stream()
                        .filter(
                            micros -> micros >= bounds.startMicros() && micros < bounds.endMicros())
                        .limit(bounds.maxVersions())
                        .toList();
                RowBuilder.UsedColumn usedColumn =
                    builder.findColumn(column.familyId, column.qualifier);
                if (!timestamps.isEmpty()
                    && receiver.acceptsKey(key)
                    && (plan.scan().needsEveryRow() || usedColumn != null)) {
                  receiver.startColumn(usedColumn);
                  timestamps.forEach(
                      micros ->
                          receiver.addCell(
                              micros, versions.get(micros), 0, versions.get(micros).length));
                }
              });
      if (!page.finishRow(key)) {
        break;
      }
    }
    return page.finishPage();
  }
}
