package io.froe.sql.aggregate;

import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.ValueOrder;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the least, the greatest or the first input. NaN is both the least and the greatest. */
final class ExtremumAccumulator implements Accumulator {
  private final SqlType type;
  private final int sign;
  private final boolean hasOrderingField;
  private final QueryMeter meter;
  private @Nullable Object extremum;
  private long retainedBytes;

  /**
   * Creates an accumulator.
   *
   * @param sign -1 for the least input, 1 for the greatest, and 0 for the first
   * @param hasOrderingField whether an input is a struct of a result and its ordering key
   */
  ExtremumAccumulator(SqlType type, int sign, boolean hasOrderingField, QueryMeter meter) {
    this.type = type;
    this.sign = sign;
    this.hasOrderingField = hasOrderingField;
    this.meter = meter;
  }

  @Override
  public void addValue(Object value) {
    if (getField(value, 1) == null) {
      return;
    }
    if (extremum == null
        || (sign != 0 && isMoreExtreme(getField(value, 1), getField(extremum, 1)))) {
      meter.retainBytes(-retainedBytes);
      retainedBytes = meter.retainValue(value);
      extremum = value;
    }
  }

  @Override
  public void addWords(long[] words, int startIndex, int endIndex, boolean isFloat) {
    if (isFloat) {
      double result = Double.longBitsToDouble(words[startIndex]);
      for (int index = startIndex + 1; index < endIndex; index++) {
        double value = Double.longBitsToDouble(words[index]);
        result = sign < 0 ? Math.min(result, value) : Math.max(result, value);
      }
      addValue(result);
    } else {
      long result = words[startIndex];
      for (int index = startIndex + 1; index < endIndex; index++) {
        result = sign < 0 ? Math.min(result, words[index]) : Math.max(result, words[index]);
      }
      addValue(result);
    }
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeValue(extremum);
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    Object value = reader.readValue(type);
    if (value != null) {

      addValue(value);
    }
  }

  @Override
  public @Nullable Object getResult() {
    return extremum == null ? null : getField(extremum, 0);
  }

  private Object getField(Object input, int fieldIndex) {
    return hasOrderingField ? ((List<?>) input).get(fieldIndex) : input;
  }

  private boolean isMoreExtreme(Object key, Object currentKey) {
    return !ValueOrder.isNan(currentKey)
        && (ValueOrder.isNan(key) || sign * ValueOrder.compareValues(key, currentKey) > 0);
  }
}
