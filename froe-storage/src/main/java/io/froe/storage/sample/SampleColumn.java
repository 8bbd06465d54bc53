package io.froe.storage.sample;

import io.froe.storage.cell.ColumnName;
import java.util.Arrays;

/**
 * The segments that have one column of a row, in ascending time. One thread adds, and any reads.
 */
final class SampleColumn {
  private final ColumnName name;
  private volatile SampleSegment[] segments;
  private volatile int segmentCount = 1;

  SampleColumn(ColumnName name, SampleSegment first) {
    this.name = name;
    segments = new SampleSegment[] {first};
  }

  void addSegment(SampleSegment segment) {
    getLastSegment().close();
    int count = segmentCount;
    SampleSegment[] array =
        count == segments.length ? Arrays.copyOf(segments, 2 * count) : segments;
    array[count] = segment;
    segments = array;
    segmentCount = count + 1;
  }

  ColumnName getName() {
    return name;
  }

  int getSegmentCount() {
    return segmentCount;
  }

  SampleSegment getSegment(int index) {
    return segments[index];
  }

  SampleSegment getLastSegment() {
    return getSegment(segmentCount - 1);
  }
}
