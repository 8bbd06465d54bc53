package io.froe.sql.aggregate;

import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;

/** COUNT and COUNTIF. */
final class CountAccumulator implements Accumulator {
  private final boolean isConditional;
  private long count;

  CountAccumulator(boolean isConditional) {
    this.isConditional = isConditional;
  }

  @Override
  public void addValue(Object value) {
    count += !isConditional || (Boolean) value ? 1 : 0;
  }

  @Override
  public void addWords(long[] words, int startIndex, int endIndex, boolean isFloat) {
    count += endIndex - startIndex;
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeLong(count);
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    count += reader.readLong();
  }

  @Override
  public Object getResult() {
    return count;
  }
}
