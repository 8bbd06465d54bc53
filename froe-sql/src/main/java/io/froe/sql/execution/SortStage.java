package io.froe.sql.execution;

import com.google.common.collect.Iterables;
import io.froe.sql.plan.Operator.Sort;
import io.froe.sql.plan.Operator.SortKey;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.ValueOrder;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** ORDER BY. With a limit, it holds at most twice that many rows. */
final class SortStage implements Stage {
  private record RetainedRow(Object[] values, long byteCount) {}

  private final Sort sort;
  private final List<SqlType> types;
  private final Stage next;
  private final QueryMeter meter;
  private final List<RetainedRow> rows = new ArrayList<>();

  /** The last row within the limit when the rows were last truncated. */
  private @Nullable RetainedRow threshold;

  SortStage(Sort sort, List<SqlType> types, Stage next, QueryMeter meter) {
    this.sort = sort;
    this.types = types;
    this.next = next;
    this.meter = meter;
  }

  @Override
  public boolean addRow(Object[] row) {
    if (sort.maxRowCount() > 0 && (threshold == null || compareRows(row, threshold.values) < 0)) {
      rows.add(new RetainedRow(row.clone(), meter.retainValue(Arrays.asList(row))));
      if (rows.size() / 2 >= sort.maxRowCount()) {
        sortAndTruncateRows();
      }
    }
    return true;
  }

  @Override
  public void finishInput() {
    sortAndTruncateRows();
    Collections.reverse(rows);
    boolean needsMoreRows = true;
    while (needsMoreRows && !rows.isEmpty()) {
      needsMoreRows = Stages.emitRow(next, removeLastRow(), meter);
    }
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeLong(rows.size());
    rows.forEach(row -> writer.writeRow(row.values));
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    for (long count = reader.readLong(); count > 0; count--) {
      Stages.emitRow(this, reader.readRow(types), meter);
    }
  }

  private void sortAndTruncateRows() {
    rows.sort((left, right) -> compareRows(left.values, right.values));
    while (rows.size() > sort.maxRowCount()) {
      removeLastRow();
      threshold = Iterables.getLast(rows);
    }
  }

  private Object[] removeLastRow() {
    RetainedRow row = rows.remove(rows.size() - 1);
    meter.retainBytes(-row.byteCount);
    return row.values;
  }

  private int compareRows(Object[] leftRow, Object[] rightRow) {
    for (SortKey key : sort.keys()) {
      Object left = leftRow[key.column().index()];
      Object right = rightRow[key.column().index()];
      meter.consumeValue(left);
      int order =
          left == null || right == null
              ? Boolean.compare(left == null, right == null) * (key.hasNullsFirst() ? -1 : 1)
              : ValueOrder.compareValues(left, right) * (key.isDescending() ? -1 : 1);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
