package io.froe.sql.aggregate;

import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** SUM and AVG of floating-point numbers. */
final class FloatSumAccumulator implements Accumulator {
  private final boolean isAverage;
  private long count;
  private double sum;

  FloatSumAccumulator(boolean isAverage) {
    this.isAverage = isAverage;
  }

  @Override
  public void addValue(Object value) {
    count++;
    sum += (Double) value;
  }

  @Override
  public void addWords(long[] words, int startIndex, int endIndex, boolean isFloat) {
    count += endIndex - startIndex;
    for (int index = startIndex; index < endIndex; index++) {
      sum += Double.longBitsToDouble(words[index]);
    }
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeLong(count);
    writer.writeDouble(sum);
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    count += reader.readLong();
    sum += reader.readDouble();
  }

  @Override
  public @Nullable Object getResult() {
    return count == 0 ? null : sum / (isAverage ? count : 1);
  }
}
