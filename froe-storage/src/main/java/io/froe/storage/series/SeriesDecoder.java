package io.froe.storage.series;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdException;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.Entries;
import java.util.zip.DataFormatException;

/** Restores the entries of one block that a {@link SeriesEncoder} encoded. */
public final class SeriesDecoder {
  private final Runs runs;
  private final Slices rows;
  private final long[] familiesAndTypes;
  private final Slices qualifiers;
  private final long[] columnIndexes;
  private final long[] timestamps;
  private final long[] epochs;
  private final long[] counters;

  /** The series of each column; all are one object if the block has a single series. */
  private final Series[] seriesByColumn;

  private static final class Series {
    final long[] mutationIndexes;
    final Slices values;
    int nextIndex;

    Series(StreamReader input, int count) {
      mutationIndexes = IntegerCodec.readIntegers(input, count);
      values = ValueCodec.readValues(input, count);
    }
  }

  private SeriesDecoder(StreamReader input, int contentLength) {
    runs = Runs.readRuns(input, contentLength / Entries.FIXED_LENGTH);
    rows = KeyCodec.readKeys(input, runs.getRowCount());
    int columnCount = input.readCount(runs.getRunCount());
    familiesAndTypes = IntegerCodec.readIntegers(input, columnCount);
    qualifiers = KeyCodec.readKeys(input, columnCount);
    columnIndexes = ColumnOrder.readColumnIndexes(input, runs.getRunCount(), columnCount);
    timestamps = RunNumbers.readNumbers(input, runs, KeyTimes.readPredictions(input, rows));
    long[] noPredictions = new long[runs.getRowCount()];
    epochs = RunNumbers.readNumbers(input, runs, noPredictions);
    counters = RunNumbers.readNumbers(input, runs, noPredictions);
    seriesByColumn = new Series[columnCount];
    Series single = input.readFlag() ? new Series(input, runs.getEntryCount()) : null;
    int[] counts = runs.countEntriesByColumn(columnIndexes, columnCount);
    for (int column = 0; column < columnCount; column++) {
      seriesByColumn[column] = single != null ? single : new Series(input, counts[column]);
    }
  }

  /** Fills all of {@code content}, or throws. Its length bounds the time and the memory. */
  public static void decodeBlock(byte[] payload, int offset, int length, byte[] content)
      throws DataFormatException {
    try {
      StreamReader input = new StreamReader(payload, offset, length, content.length);
      int actualLength = new SeriesDecoder(input, content.length).putEntries(content);
      checkArgument(
          actualLength == content.length,
          "expectedLength=%s, but actualLength=%s",
          content.length,
          actualLength);
    } catch (IllegalArgumentException | IndexOutOfBoundsException | ZstdException e) {
      throw new DataFormatException("malformed series block: " + e);
    }
  }

  private int putEntries(byte[] content) {
    int offset = 0;
    int row = -1;
    int run = -1;
    for (int i = 0; i < timestamps.length; i++) {
      if (i == runs.getFirstEntry(run + 1) && ++run == runs.getFirstRun(row + 1)) {
        row++;
      }
      offset = putEntry(content, offset, row, (int) columnIndexes[run], i);
    }
    return offset;
  }

  private int putEntry(byte[] content, int start, int row, int column, int index) {
    Bytes.putShort(content, start + Entries.ROW_LENGTH_OFFSET, rows.getLength(row));
    int offset = rows.copySlice(row, content, start + Entries.ROW_OFFSET);
    Bytes.putLong(content, offset, familiesAndTypes[column]);
    Bytes.putShort(content, offset + Entries.QUALIFIER_LENGTH_OFFSET, qualifiers.getLength(column));
    offset = qualifiers.copySlice(column, content, offset + Entries.QUALIFIER_OFFSET);
    Bytes.putLong(content, offset, timestamps[index]);
    offset = Bytes.putVarint(content, offset + Long.BYTES, epochs[index]);
    offset = Bytes.putVarint(content, offset, counters[index]);
    Series series = seriesByColumn[column];
    offset = Bytes.putVarint(content, offset, series.mutationIndexes[series.nextIndex]);
    offset = series.values.copySlice(series.nextIndex++, content, offset);
    Bytes.putInt(content, start, offset - start);
    return offset;
  }
}
