package io.froe.sql.aggregate;

import io.froe.sql.value.QueryException;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** SUM and AVG of floating-point numbers. Only the result can overflow, and no partial sum. */
final class FloatSumAccumulator implements Accumulator {
  private static final double SCALE = 0x1p64;

  private final boolean isAverage;
  private long count;

  // The total is sum + scaledSum * SCALE. Only an input that is not finite makes scaledSum so.
  private double sum;
  private double scaledSum;

  FloatSumAccumulator(boolean isAverage) {
    this.isAverage = isAverage;
  }

  @Override
  public void addValue(Object value) {
    count++;
    addToSum((Double) value);
  }

  @Override
  public void addWords(long[] words, int startIndex, int endIndex, boolean isFloat) {
    count += endIndex - startIndex;
    double newSum = sum;
    for (int index = startIndex; index < endIndex; index++) {
      newSum += Double.longBitsToDouble(words[index]);
    }
    if (Double.isFinite(newSum)) {
      sum = newSum;
      return;
    }
    for (int index = startIndex; index < endIndex; index++) {
      addToSum(Double.longBitsToDouble(words[index]));
    }
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeLong(count);
    if (writer.isPreviousDialect()) {
      // The total, which may overflow, and whether an input is not finite.
      writer.writeDouble(scaledSum == 0 ? sum : (scaledSum + sum / SCALE) * SCALE);
      writer.writeLong(Double.isFinite(scaledSum) ? 0 : 1);
    } else {
      writer.writeDouble(sum);
      writer.writeDouble(scaledSum);
    }
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    count += reader.readLong();
    double addend = reader.readDouble();
    addToSum(addend);
    if (!reader.isPreviousDialect()) {
      scaledSum += reader.readDouble();
    } else if (reader.readLong() == 0 && !Double.isFinite(addend)) {
      throw createOverflowError();
    }
  }

  @Override
  public @Nullable Object getResult() {
    if (count == 0) {
      return null;
    }
    long divisor = isAverage ? count : 1;
    if (scaledSum == 0) {
      return sum / divisor;
    }
    double scaledResult = (scaledSum + sum / SCALE) / divisor;
    if (Double.isFinite(scaledResult) && !Double.isFinite(scaledResult * SCALE)) {
      throw createOverflowError();
    }
    return scaledResult * SCALE;
  }

  private static QueryException createOverflowError() {
    return QueryException.createEvaluationError("the sum is outside the range of FLOAT64");
  }

  private void addToSum(double value) {
    if (Double.isFinite(sum + value)) {
      sum += value;
    } else {
      scaledSum += value / SCALE;
    }
  }
}
