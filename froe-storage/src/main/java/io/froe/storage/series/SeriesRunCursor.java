package io.froe.storage.series;

import static com.google.common.base.Preconditions.checkArgument;
import static io.froe.storage.series.MalformedSeriesException.decodeChecked;

import io.froe.storage.cell.CellRun;
import io.froe.storage.cell.ColumnName;
import io.froe.storage.cell.EntryType;
import io.froe.storage.cell.RunCursor;
import io.froe.storage.cell.RunRequest;
import io.froe.storage.cell.Sequence;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one series block. It decodes a column's values at their first use, and sequences only
 * if two sources have written one cell. In a dense block, no work depends on the unselected
 * columns. Not thread-safe.
 */
public final class SeriesRunCursor implements RunCursor {
  private final SeriesDirectory directory;
  private final Slices rows;
  private final ColumnNames columnNames;

  /** One for each row in a dense block, and otherwise for each entry. */
  private final long[] timestamps;

  /** Null in a dense block. */
  private final @Nullable SeriesKeys keys;

  /** For each series, the number of its values, and the index of the next run's first one. */
  private final int[] valueCounts;

  private final int[] nextValueIndexes;
  private final @Nullable Slices[] valuesBySeries;
  private final CellRun run = new CellRun();
  private final long minMicros;
  private final long maxMicros;
  private final int startRow;
  private final int endRow;
  private @Nullable ColumnName[] selectedNames = {};

  /** For each column, the first selected one from there on, or the column count. */
  private int[] nextSelectedColumns = {};

  private @Nullable SeriesSequences sequences;
  private int row;

  /** The next column of the row in a dense block, and otherwise the next run. */
  private int nextIndex;

  // Of the current run.
  private int series;
  private int firstEntry;
  private int firstValue;

  private SeriesRunCursor(Payload payload, RunRequest request) {
    directory = new SeriesDirectory(payload);
    int seriesCount = directory.getSeriesCount();
    if (directory.isDense()) {
      keys = null;
      StreamReader input = directory.openPart(SeriesDirectory.ROW_KEYS);
      rows = KeyCodec.readRowKeys(input, directory.readRowCount());
      columnNames = ColumnNames.readNames(input, seriesCount);
      input = directory.openPart(SeriesDirectory.TIMESTAMPS);
      timestamps = RunNumbers.readRowNumbers(input, KeyTimes.readPredictions(input, rows));
      valueCounts = new int[seriesCount];
      Arrays.fill(valueCounts, rows.getCount());
    } else {
      keys = directory.readKeys();
      rows = keys.rows();
      columnNames = keys.columnNames();
      timestamps = keys.timestamps();
      valueCounts = seriesCount == 1 ? new int[] {timestamps.length} : keys.countEntriesByColumn();
      checkArgument(valueCounts.length == seriesCount, "unexpected seriesCount=%s", seriesCount);
    }
    nextValueIndexes = new int[seriesCount];
    valuesBySeries = new Slices[seriesCount];
    minMicros = request.selection().minMicros();
    maxMicros = request.selection().maxMicros();
    startRow = rows.findLowerBound(request.startKey());
    endRow = rows.findEnd(request.endKey());
    row = keys == null ? startRow : 0;
  }

  public static RunCursor openCursor(Payload payload, RunRequest request) throws IOException {
    SeriesRunCursor cursor = decodeChecked(() -> new SeriesRunCursor(payload, request));
    cursor.selectColumns(request);
    return cursor;
  }

  private void selectColumns(RunRequest request) throws IOException {
    selectedNames = columnNames.selectNames(request.selection());
    nextSelectedColumns = new int[selectedNames.length + 1];
    nextSelectedColumns[selectedNames.length] = selectedNames.length;
    for (int column = selectedNames.length - 1; column >= 0; column--) {
      nextSelectedColumns[column] =
          selectedNames[column] != null ? column : nextSelectedColumns[column + 1];
    }
  }

  @Override
  public @Nullable CellRun nextRun(boolean skipsColumn) {
    if (!(keys == null ? moveInDenseBlock() : moveInSparseBlock(keys))) {
      return null;
    }
    run.setRow(rows.getBuffer(), rows.getStart(row), rows.getLength(row));
    return run;
  }

  private boolean moveInDenseBlock() {
    for (; row < endRow; row++, nextIndex = 0) {
      series = nextSelectedColumns[nextIndex];
      ColumnName name = series < selectedNames.length ? selectedNames[series] : null;
      if (name != null && timestamps[row] >= minMicros && timestamps[row] <= maxMicros) {
        nextIndex = series + 1;
        firstEntry = row * selectedNames.length + series;
        firstValue = row;
        run.setCells(name, timestamps, row, 1);
        return true;
      }
    }
    return false;
  }

  private boolean moveInSparseBlock(SeriesKeys allKeys) {
    Runs runs = allKeys.runs();
    for (; row < endRow; row++) {
      while (nextIndex < runs.getFirstRun(row + 1)) {
        int column = (int) allKeys.columnIndexes()[nextIndex];
        firstEntry = runs.getFirstEntry(nextIndex++);
        int count = runs.getFirstEntry(nextIndex) - firstEntry;
        series = valueCounts.length == 1 ? 0 : column;
        firstValue = nextValueIndexes[series];
        nextValueIndexes[series] += count;
        ColumnName name = selectedNames[column];
        if (name == null || row < startRow) {
          continue;
        }
        if (columnNames.getType(column) != EntryType.PUT) {
          run.setPosition(name, /* hasOtherEntries= */ true);
          return true;
        }
        if (timestamps[firstEntry] >= minMicros
            && timestamps[firstEntry + count - 1] <= maxMicros) {
          run.setCells(name, timestamps, firstEntry, count);
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public void loadValues() throws IOException {
    Slices values = valuesBySeries[series];
    if (values == null) {
      values = decodeChecked(this::readValues);
      valuesBySeries[series] = values;
    }
    values.setValuesOf(run, firstValue);
  }

  private Slices readValues() {
    StreamReader input = directory.openPart(SeriesDirectory.FIRST_SERIES + series);
    return ValueCodec.readValues(
        input, IntegerCodec.readIntegers(input, valueCounts[series]).length);
  }

  @Override
  public Sequence getSequence(int index) throws IOException {
    return decodeChecked(
        () -> {
          if (sequences == null) {
            sequences = new SeriesSequences(directory, valueCounts);
          }
          return sequences.getSequence(firstEntry + index, series, firstValue + index);
        });
  }
}
