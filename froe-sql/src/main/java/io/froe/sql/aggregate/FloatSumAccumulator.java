package io.froe.sql.aggregate;

import io.froe.sql.value.QueryException;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** SUM and AVG of floating-point numbers. */
final class FloatSumAccumulator implements Accumulator {
  private final boolean isAverage;
  private long count;
  private double sum;
  private boolean hasNonFiniteInput;

  FloatSumAccumulator(boolean isAverage) {
    this.isAverage = isAverage;
  }

  @Override
  public void addValue(Object value) {
    count++;
    sum += (Double) value;
    hasNonFiniteInput |= !Double.isFinite((Double) value);
  }

  @Override
  public void addWords(long[] words, int startIndex, int endIndex, boolean isFloat) {
    count += endIndex - startIndex;
    for (int index = startIndex; index < endIndex; index++) {
      sum += Double.longBitsToDouble(words[index]);
    }
    for (int index = startIndex; !Double.isFinite(sum) && index < endIndex; index++) {
      hasNonFiniteInput |= !Double.isFinite(Double.longBitsToDouble(words[index]));
    }
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeLong(count);
    writer.writeDouble(sum);
    writer.writeLong(hasNonFiniteInput ? 1 : 0);
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    count += reader.readLong();
    sum += reader.readDouble();
    hasNonFiniteInput |= reader.readLong() != 0;
  }

  @Override
  public @Nullable Object getResult() {
    if (!Double.isFinite(sum) && !hasNonFiniteInput) {
      throw QueryException.createEvaluationError("the sum is outside the range of FLOAT64");
    }
    return count == 0 ? null : sum / (isAverage ? count : 1);
  }
}
