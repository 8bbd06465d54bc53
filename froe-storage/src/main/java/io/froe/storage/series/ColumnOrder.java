package io.froe.storage.series;

import java.util.Arrays;

/** Encodes the column of each run, relative to the one that last followed the previous column. */
final class ColumnOrder {
  private ColumnOrder() {}

  /** Element 0 predicts the first run, and element {@code i + 1} the run after column i. */
  private static long[] createSuccessors(int columnCount) {
    long[] successors = new long[columnCount + 1];
    Arrays.setAll(successors, index -> index == columnCount ? 0 : index);
    return successors;
  }

  static void writeColumnIndexes(StreamWriter output, long[] columnIndexes, int columnCount) {
    long[] successors = createSuccessors(columnCount);
    long[] residuals = new long[columnIndexes.length];
    int context = 0;
    for (int run = 0; run < residuals.length; run++) {
      residuals[run] = columnIndexes[run] - successors[context];
      successors[context] = columnIndexes[run];
      context = (int) columnIndexes[run] + 1;
    }
    IntegerCodec.writeIntegers(output, residuals);
  }

  static long[] readColumnIndexes(StreamReader input, int runCount, int columnCount) {
    long[] successors = createSuccessors(columnCount);
    long[] columnIndexes = IntegerCodec.readIntegers(input, runCount);
    int context = 0;
    for (int run = 0; run < runCount; run++) {
      columnIndexes[run] += successors[context];
      successors[context] = columnIndexes[run];
      context = (int) columnIndexes[run] + 1;
    }
    return columnIndexes;
  }
}
