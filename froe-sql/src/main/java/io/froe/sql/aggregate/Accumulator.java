package io.froe.sql.aggregate;

import io.froe.sql.value.ValueReader;
import io.froe.sql.value.ValueWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate function for one group. It never receives NULL. Not thread-safe. */
public interface Accumulator {
  void addValue(Object value);

  /** Adds a nonempty batch of longs, or of the bits of doubles if {@code isFloat}. */
  default void addWords(long[] words, int startIndex, int endIndex, boolean isFloat) {
    for (int index = startIndex; index < endIndex; index++) {
      addValue(isFloat ? (Object) Double.longBitsToDouble(words[index]) : (Object) words[index]);
    }
  }

  void writeState(ValueWriter writer);

  /** Adds the values of the accumulator that wrote the next state of {@code reader}. */
  void mergeState(ValueReader reader) throws IOException;

  @Nullable Object getResult();
}
