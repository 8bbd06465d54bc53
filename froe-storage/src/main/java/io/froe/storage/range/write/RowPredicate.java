package io.froe.storage.range.write;

import io.froe.storage.row.Row;
import java.io.IOException;

/** The condition of a {@code CheckAndMutateRow}. It runs without a lock, and may run repeatedly. */
public interface RowPredicate {
  /** An exception ends the attempt, which then applies nothing. */
  boolean matchesRow(Row row) throws IOException;
}
