package io.froe.sql.aggregate;

import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.ValueOrder;
import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes each distinct value to another accumulator once. Its state is the set of values. */
final class DistinctAccumulator implements Accumulator {
  private final Set<Object> values = new LinkedHashSet<>();
  private final SqlType type;
  private final Accumulator delegate;
  private final QueryMeter meter;

  DistinctAccumulator(SqlType type, Accumulator delegate, QueryMeter meter) {
    this.type = type;
    this.delegate = delegate;
    this.meter = meter;
    meter.retainBytes(4L * QueryMeter.OBJECT_BYTES);
  }

  @Override
  public void addValue(Object value) {
    if (values.add(ValueOrder.normalizeValue(value))) {
      meter.retainBytes(QueryMeter.OBJECT_BYTES);
      meter.retainValue(value);
      delegate.addValue(value);
    }
  }

  @Override
  public void writeState(ValueWriter writer) {
    writer.writeLong(values.size());
    values.forEach(writer::writeValue);
  }

  @Override
  public void mergeState(ValueReader reader) throws IOException {
    for (long count = reader.readLong(); count > 0; count--) {
      addValue(reader.readNonNullValue(type));
    }
  }

  @Override
  public @Nullable Object getResult() {
    return delegate.getResult();
  }
}
