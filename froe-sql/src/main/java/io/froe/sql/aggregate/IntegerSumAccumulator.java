package io.froe.sql.aggregate;

import io.froe.sql.value.QueryException;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * SUM and AVG of integers. The sum has 128 bits, so an overflow does not depend on the order of the
 * values.
 */
final class IntegerSumAccumulator implements Accumulator {
  private final boolean isAverage;
  private long count;

  // The sum is wrappedSum + wrapCount * 2^64.
  private long wrappedSum;
  private long wrapCount;

  IntegerSumAccumulator(boolean isAverage) {
    this.isAverage = isAverage;
  }

  @Override
  public void addValue(Object value) {
    count++;
    addToSum((Long) value);
  }

  @Override
  public void addWords(long[] words, int startIndex, int endIndex, boolean isFloat) {
    count += endIndex - startIndex;
    for (int index = startIndex; index < endIndex; index++) {
      addToSum(words[index]);
    }
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeLong(count);
    writer.writeLong(wrapCount);
    writer.writeLong(wrappedSum);
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    count += reader.readLong();
    wrapCount += reader.readLong();
    addToSum(reader.readLong());
  }

  @Override
  public @Nullable Object getResult() {
    if (count == 0) {
      return null;
    }
    if (isAverage) {
      return (wrappedSum + wrapCount * 0x1p64) / count;
    }
    if (wrapCount != 0) {
      throw QueryException.createEvaluationError("SUM is outside the range of INT64");
    }
    return wrappedSum;
  }

  private void addToSum(long value) {
    long newSum = wrappedSum + value;
    if (((wrappedSum ^ newSum) & (value ^ newSum)) < 0) {
      wrapCount += Long.signum(value);
    }
    wrappedSum = newSum;
  }
}
