package io.froe.storage.series;

import java.util.Arrays;

/** A list of byte strings that lie in one buffer. Not thread-safe. */
final class Slices {
  private final byte[] buffer;

  /** The start and the end of each string. */
  private int[] bounds;

  private int count;

  Slices(byte[] buffer, int expectedCount) {
    this.buffer = buffer;
    bounds = new int[2 * Math.max(1, expectedCount)];
  }

  void addSlice(int start, int end) {
    if (2 * count == bounds.length) {
      bounds = Arrays.copyOf(bounds, 4 * count);
    }
    bounds[2 * count] = start;
    bounds[2 * count + 1] = end;
    count++;
  }

  byte[] getBuffer() {
    return buffer;
  }

  int getCount() {
    return count;
  }

  int getStart(int index) {
    return bounds[2 * index];
  }

  int getEnd(int index) {
    return bounds[2 * index + 1];
  }

  int getLength(int index) {
    return getEnd(index) - getStart(index);
  }

  int getTotalLength() {
    int length = 0;
    for (int i = 0; i < count; i++) {
      length += getLength(i);
    }
    return length;
  }

  /** Copies one string to {@code target}, and returns the offset after it. */
  int copySlice(int index, byte[] target, int offset) {
    int length = getLength(index);
    System.arraycopy(buffer, getStart(index), target, offset, length);
    return offset + length;
  }
}
