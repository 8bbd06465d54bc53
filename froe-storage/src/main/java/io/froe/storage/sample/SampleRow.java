package io.froe.storage.sample;

import com.google.common.collect.ObjectArrays;
import io.froe.storage.cell.ColumnName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one row, in each of which the timestamps ascend. One thread adds, and any reads.
 */
final class SampleRow {
  private static final int MAX_COLUMN_COUNT = 1024;
  private static final int BYTES_PER_COLUMN = 56;
  private static final int BYTES_PER_SEGMENT_REFERENCE = 8;

  private final byte[] key;

  /** Sorted, and replaced for each change. */
  private volatile SampleColumn[] columns = {};

  private @Nullable SampleSegment lastSegment;

  /**
   * Each repeated column allows a new one. Qualifiers that never repeat, such as times, would take
   * more memory here than as entries.
   */
  private int newColumnAllowance = 4;

  SampleRow(byte[] key) {
    this.key = key;
  }

  byte[] getKey() {
    return key;
  }

  SampleColumn[] getColumns() {
    return columns;
  }

  /** Adds a sample and returns the growth in bytes, or returns -1 and changes nothing. */
  int tryAddSample(Sample sample, ColumnLists columnLists) {
    SampleSegment segment = findOpenSegment(sample);
    if (segment == null) {
      ColumnName[] names = acceptsColumns(sample) ? columnLists.internColumns(sample) : null;
      return names == null ? -1 : addSegment(names, sample, 1);
    }
    if (sample.getTimestamp() <= segment.getLastTimestamp()) {
      return -1;
    }
    newColumnAllowance = Math.min(newColumnAllowance + sample.getCellCount(), MAX_COLUMN_COUNT);
    if (!segment.hasRoomFor(sample)) {
      return addSegment(segment.getColumns(), sample, segment.getSampleCount() * 5 / 4 + 2);
    }
    segment.appendSample(sample);
    return 0;
  }

  private @Nullable SampleSegment findOpenSegment(Sample sample) {
    if (lastSegment != null && lastSegment.isOpenFor(sample)) {
      return lastSegment;
    }
    SampleColumn column = findColumn(sample, 0);
    return column != null && column.getLastSegment().isOpenFor(sample)
        ? column.getLastSegment()
        : null;
  }

  private boolean acceptsColumns(Sample sample) {
    int newCount = 0;
    for (int cell = 0; cell < sample.getCellCount(); cell++) {
      SampleColumn column = findColumn(sample, cell);
      if (column == null) {
        newCount++;
      } else if (sample.getTimestamp() <= column.getLastSegment().getLastTimestamp()) {
        return false;
      }
    }
    return columns.length == 0
        || newCount <= Math.min(newColumnAllowance, MAX_COLUMN_COUNT - columns.length);
  }

  private int addSegment(ColumnName[] names, Sample sample, int capacity) {
    SampleSegment segment = new SampleSegment(names, sample, capacity);
    List<SampleColumn> newColumns = new ArrayList<>();
    for (int cell = 0; cell < names.length; cell++) {
      SampleColumn column = findColumn(sample, cell);
      if (column == null) {
        newColumns.add(new SampleColumn(names[cell], segment));
      } else {
        column.addSegment(segment);
      }
    }
    if (!newColumns.isEmpty()) {
      newColumnAllowance -= columns.length == 0 ? 0 : newColumns.size();
      SampleColumn[] merged =
          ObjectArrays.concat(columns, newColumns.toArray(SampleColumn[]::new), SampleColumn.class);
      Arrays.sort(merged, (left, right) -> left.getName().compareName(right.getName()));
      columns = merged;
    }
    lastSegment = segment;
    return segment.getMemoryBytes()
        + BYTES_PER_SEGMENT_REFERENCE * names.length
        + BYTES_PER_COLUMN * newColumns.size();
  }

  private @Nullable SampleColumn findColumn(Sample sample, int cell) {
    SampleColumn[] current = columns;
    int index =
        BinarySearch.findFirstMatch(
            current.length, i -> sample.compareWithColumn(current[i].getName(), cell) >= 0);
    return index < current.length && sample.compareWithColumn(current[index].getName(), cell) == 0
        ? current[index]
        : null;
  }
}
