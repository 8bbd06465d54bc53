package io.froe.storage.series;

import com.google.protobuf.ByteString;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes blocks of entries as separate streams; {@link SeriesDecoder} restores each by itself. One
 * instance serves one file, and keeps what it inferred about the columns. Not thread-safe.
 */
public final class SeriesEncoder {
  private static final int MAX_RETAINED_COLUMNS = 256;

  private final StreamWriter output = new StreamWriter();

  /** Keyed by the column's hash: a collision costs only a new inference. */
  private final Map<Integer, ValueCodec> valueCodecs = new HashMap<>();

  private int entriesPerColumn;

  /** The entries of a block that have one type, family and qualifier. */
  private record Column(int index, Entry firstEntry, int hash) {}

  /** The fields of a block's entries, each in its own array. */
  private static final class Block {
    final byte[] content;
    final Slices rows;
    final Slices values;
    final List<Column> columns = new ArrayList<>();
    final Map<ByteString, Column> columnsByName = new HashMap<>();
    final long[] timestamps;
    final long[] epochs;
    final long[] counters;
    final long[] mutationIndexes;
    final LongList runCounts = new LongList();
    final LongList entryCounts;
    final LongList columnIndexes;

    Block(byte[] content, int entryCount) {
      this.content = content;
      rows = new Slices(content, 64);
      values = new Slices(content, entryCount);
      timestamps = new long[entryCount];
      epochs = new long[entryCount];
      counters = new long[entryCount];
      mutationIndexes = new long[entryCount];
      entryCounts = new LongList(entryCount);
      columnIndexes = new LongList(entryCount);
      Entry entry = Entry.of(content, 0);
      Entry rowEntry = new Entry();
      int columnIndex = -1;
      for (int i = 0; i < entryCount; i++) {
        boolean startsRow = i == 0 || !entry.hasSameRow(rowEntry);
        if (startsRow) {
          rowEntry.moveTo(entry);
          rows.addSlice(entry.getRowOffset(), getNameOffset(entry));
          runCounts.addValue(0);
        }
        if (startsRow || !isInColumn(entry, columnIndex)) {
          columnIndex = findColumnIndex(entry, columnIndex);
          columnIndexes.addValue(columnIndex);
          runCounts.incrementLastValue();
          entryCounts.addValue(0);
        }
        entryCounts.incrementLastValue();
        addFields(i, entry);
        entry.wrap(content, values.getEnd(i));
      }
    }

    private void addFields(int index, Entry entry) {
      int offset = entry.getQualifierOffset() + entry.getQualifierLength();
      timestamps[index] = Bytes.getLong(content, offset);
      offset += Long.BYTES;
      epochs[index] = Bytes.getVarint(content, offset);
      offset = Bytes.skipVarint(content, offset);
      counters[index] = Bytes.getVarint(content, offset);
      offset = Bytes.skipVarint(content, offset);
      mutationIndexes[index] = Bytes.getVarint(content, offset);
      values.addSlice(Bytes.skipVarint(content, offset), entry.getOffset() + entry.getLength());
    }

    private boolean isInColumn(Entry entry, int columnIndex) {
      Entry other = columns.get(columnIndex).firstEntry;
      int length = getNameLength(entry);
      return length == getNameLength(other)
          && Bytes.compare(
                  content, getNameOffset(entry), length, content, getNameOffset(other), length)
              == 0;
    }

    private int findColumnIndex(Entry entry, int previousIndex) {
      int expectedIndex = previousIndex + 1 == columns.size() ? 0 : previousIndex + 1;
      if (!columns.isEmpty() && isInColumn(entry, expectedIndex)) {
        return expectedIndex;
      }
      ByteString name = ByteString.copyFrom(content, getNameOffset(entry), getNameLength(entry));
      Column column = columnsByName.get(name);
      if (column == null) {
        column = new Column(columns.size(), entry.duplicate(), name.hashCode());
        columnsByName.put(name, column);
        columns.add(column);
      }
      return column.index;
    }

    /** A column's name is its type, family id and qualifier, which are adjacent in an entry. */
    private static int getNameOffset(Entry entry) {
      return entry.getQualifierOffset() - Entries.QUALIFIER_OFFSET;
    }

    private static int getNameLength(Entry entry) {
      return Entries.QUALIFIER_OFFSET + entry.getQualifierLength();
    }
  }

  /**
   * Encodes the first {@code entryCount} entries of {@code content}, at least one.
   *
   * @param payload has room for Zstandard's worst case on {@code contentLength} bytes
   * @return the payload's length, or {@code contentLength} if it is not shorter and was not written
   */
  public int encodeBlock(byte[] content, int contentLength, int entryCount, byte[] payload) {
    Block block = new Block(content, entryCount);
    entriesPerColumn = entryCount / block.columns.size();
    output.truncateTo(StreamWriter.Position.START);
    Runs runs = Runs.writeRuns(output, block.runCounts.toArray(), block.entryCounts.toArray());
    KeyCodec.writeKeys(output, block.rows);
    writeColumnNames(block);
    long[] columnIndexes = block.columnIndexes.toArray();
    ColumnOrder.writeColumnIndexes(output, columnIndexes, block.columns.size());
    RunNumbers.writeNumbers(
        output,
        runs,
        block.timestamps,
        KeyTimes.writeFactor(output, block.rows, runs, block.timestamps));
    long[] noPredictions = new long[runs.getRowCount()];
    RunNumbers.writeNumbers(output, runs, block.epochs, noPredictions);
    RunNumbers.writeNumbers(output, runs, block.counters, noPredictions);
    // Where the qualifier is itself data, such as a time, all values are one series.
    boolean isSingleSeries = entriesPerColumn < ValueCodec.MIN_VALUE_COUNT;
    output.writeFlag(isSingleSeries);
    if (isSingleSeries) {
      writeSeries(0, block.mutationIndexes, block.values);
    } else {
      writeColumnSeries(block, runs, columnIndexes);
    }
    return output.getMaxPayloadLength() < contentLength
        ? output.writePayload(payload)
        : contentLength;
  }

  /** Returns the mean number of entries in a column of the last block. */
  public int getEntriesPerColumn() {
    return entriesPerColumn;
  }

  private void writeColumnNames(Block block) {
    Slices qualifiers = new Slices(block.content, block.columns.size());
    long[] familiesAndTypes = new long[block.columns.size()];
    for (Column column : block.columns) {
      Entry entry = column.firstEntry;
      int offset = entry.getQualifierOffset();
      qualifiers.addSlice(offset, offset + entry.getQualifierLength());
      familiesAndTypes[column.index] =
          ((long) entry.getFamilyId() << Byte.SIZE) | entry.getType().getCode();
    }
    output.writeUnsigned(familiesAndTypes.length);
    IntegerCodec.writeIntegers(output, familiesAndTypes);
    KeyCodec.writeKeys(output, qualifiers);
  }

  private void writeColumnSeries(Block block, Runs runs, long[] columnIndexes) {
    int[] counts = runs.countEntriesByColumn(columnIndexes, block.columns.size());
    Slices[] values = new Slices[counts.length];
    long[][] mutationIndexes = new long[counts.length][];
    for (int column = 0; column < counts.length; column++) {
      values[column] = new Slices(block.content, counts[column]);
      mutationIndexes[column] = new long[counts[column]];
    }
    for (int run = 0; run < columnIndexes.length; run++) {
      int column = (int) columnIndexes[run];
      for (int i = runs.getFirstEntry(run); i < runs.getFirstEntry(run + 1); i++) {
        mutationIndexes[column][values[column].getCount()] = block.mutationIndexes[i];
        values[column].addSlice(block.values.getStart(i), block.values.getEnd(i));
      }
    }
    for (Column column : block.columns) {
      writeSeries(column.hash, mutationIndexes[column.index], values[column.index]);
    }
    if (valueCodecs.size() > Math.max(MAX_RETAINED_COLUMNS, counts.length + 1)) {
      valueCodecs.clear();
    }
  }

  private void writeSeries(int columnHash, long[] mutationIndexes, Slices values) {
    IntegerCodec.writeIntegers(output, mutationIndexes);
    valueCodecs.computeIfAbsent(columnHash, hash -> new ValueCodec()).writeValues(output, values);
  }
}
