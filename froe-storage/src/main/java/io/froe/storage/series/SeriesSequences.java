package io.froe.storage.series;

import io.froe.storage.cell.Sequence;
import java.util.Arrays;

/** The sequences of all entries of a series block. Immutable. */
final class SeriesSequences {
  private final long[] epochs;
  private final long[] counters;
  private final long[][] mutationIndexesBySeries;

  SeriesSequences(SeriesDirectory directory, int[] valueCounts) {
    SeriesKeys keys = directory.readKeys();
    StreamReader input = directory.openPart(SeriesDirectory.SEQUENCES);
    epochs = keys.readSequenceNumbers(input);
    counters = keys.readSequenceNumbers(input);
    mutationIndexesBySeries = new long[valueCounts.length][];
    Arrays.setAll(
        mutationIndexesBySeries,
        series ->
            IntegerCodec.readIntegers(
                directory.openPart(SeriesDirectory.FIRST_SERIES + series), valueCounts[series]));
  }

  Sequence getSequence(int entryIndex, int series, int valueIndex) {
    return new Sequence(
        epochs[entryIndex],
        counters[entryIndex],
        (int) mutationIndexesBySeries[series][valueIndex]);
  }
}
