package io.froe.sql.execution;

import io.froe.sql.plan.Operator.Limit;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;

/** LIMIT and OFFSET. */
final class LimitStage implements Stage {
  private final Limit limit;
  private final Stage next;
  private long rowCount;

  LimitStage(Limit limit, Stage next) {
    this.limit = limit;
    this.next = next;
  }

  @Override
  public boolean addRow(Object[] row) {
    long rowIndex = rowCount++;
    boolean isSkipped = rowIndex < limit.startIndex() || rowIndex >= limit.endIndex();
    return (isSkipped || next.addRow(row)) && rowCount < limit.endIndex();
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeLong(rowCount);
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    rowCount += reader.readLong();
  }
}
