package io.froe.storage.series;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdException;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryType;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/** Restores the entries of one block that a {@link SeriesEncoder} encoded. */
public final class SeriesDecoder {
  private static final int MAX_KEY_LENGTH = 0xFFFF;

  private final Runs runs;
  private final Slices rows;

  /** The part of an entry between its row and its timestamp, for each column. */
  private final Slices columnNames;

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
    columnNames = readColumnNames(input, columnCount);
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

  private static Slices readColumnNames(StreamReader input, int count) {
    long[] familiesAndTypes = IntegerCodec.readIntegers(input, count);
    Slices qualifiers = KeyCodec.readKeys(input, count);
    Slices names =
        Slices.allocateSlices(
            count * Entries.QUALIFIER_OFFSET + qualifiers.getTotalLength(), count);
    byte[] buffer = names.getBuffer();
    int offset = 0;
    for (int column = 0; column < count; column++) {
      int start = offset;
      Bytes.putLong(buffer, start, familiesAndTypes[column]);
      checkArgument(EntryType.isValidCode(buffer[start]), "unknown entryType=%s", buffer[start]);
      Bytes.putShort(
          buffer, start + Entries.QUALIFIER_LENGTH_OFFSET, getKeyLength(qualifiers, column));
      offset = qualifiers.copySlice(column, buffer, start + Entries.QUALIFIER_OFFSET);
      names.addSlice(start, offset);
    }
    return names;
  }

  private static int getKeyLength(Slices keys, int index) {
    return StreamReader.checkCount(keys.getLength(index), MAX_KEY_LENGTH);
  }

  /**
   * Fills all of {@code content} with well-formed entries and returns their offsets, or throws. Its
   * length bounds the time and the memory.
   */
  public static int[] decodeBlock(byte[] payload, int offset, int length, byte[] content)
      throws DataFormatException {
    try {
      StreamReader input = new StreamReader(payload, offset, length, content.length);
      return new SeriesDecoder(input, content.length).putEntries(content);
    } catch (IllegalArgumentException | IndexOutOfBoundsException | ZstdException e) {
      throw new DataFormatException("malformed series block: " + e);
    }
  }

  /**
   * Decodes only the row keys, and returns the first that is not below the row of {@code target}.
   */
  public static byte @Nullable [] findRow(byte[] payload, int contentLength, Entry target)
      throws DataFormatException {
    Slices rows;
    try {
      StreamReader input = new StreamReader(payload, 0, payload.length, contentLength);
      rows =
          KeyCodec.readKeys(
              input, Runs.readRuns(input, contentLength / Entries.FIXED_LENGTH).getRowCount());
    } catch (IllegalArgumentException | IndexOutOfBoundsException | ZstdException e) {
      throw new DataFormatException("malformed row keys in a series block: " + e);
    }
    for (int i = 0; i < rows.getCount(); i++) {
      if (Bytes.compare(
              rows.getBuffer(),
              rows.getStart(i),
              rows.getLength(i),
              target.getBuffer(),
              target.getRowOffset(),
              target.getRowLength())
          >= 0) {
        return rows.getLength(i) > MAX_KEY_LENGTH
            ? null
            : Arrays.copyOfRange(rows.getBuffer(), rows.getStart(i), rows.getEnd(i));
      }
    }
    return null;
  }

  private int[] putEntries(byte[] content) {
    int[] offsets = new int[timestamps.length];
    int offset = 0;
    int row = -1;
    int rowLength = 0;
    int run = -1;
    for (int i = 0; i < offsets.length; i++) {
      if (i == runs.getFirstEntry(run + 1) && ++run == runs.getFirstRun(row + 1)) {
        rowLength = getKeyLength(rows, ++row);
      }
      int start = offset;
      int column = (int) columnIndexes[run];
      Bytes.putShort(content, start + Entries.ROW_LENGTH_OFFSET, rowLength);
      offset = rows.copySlice(row, content, start + Entries.ROW_OFFSET);
      offset = columnNames.copySlice(column, content, offset);
      Bytes.putLong(content, offset, timestamps[i]);
      offset = Bytes.putVarint(content, offset + Long.BYTES, epochs[i]);
      offset = Bytes.putVarint(content, offset, counters[i]);
      Series series = seriesByColumn[column];
      offset = Bytes.putVarint(content, offset, series.mutationIndexes[series.nextIndex]);
      offset = series.values.copySlice(series.nextIndex++, content, offset);
      Bytes.putInt(content, start, offset - start);
      offsets[i] = start;
    }
    checkArgument(
        offset == content.length, "expectedLength=%s, but actualLength=%s", content.length, offset);
    return offsets;
  }
}
