package io.froe.storage.benchmark;

import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import java.util.Arrays;

/**
 * An in-memory LSM tree of (16-byte key head, address) triples: one sorted run per level, each up
 * to 8 times the one before. Single-threaded.
 */
final class SortedRuns implements MemtableBenchmark.Design {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int WIDTH = 3;
  private static final int LEVEL_COUNT = 8;

  private final long[][] runs = new long[LEVEL_COUNT][0];
  private final int[] lengths = new int[LEVEL_COUNT];
  private byte[][] chunks = {};
  private int chunkLength = CHUNK_BYTES;

  SortedRuns() {
    runs[0] = new long[32 * WIDTH];
  }

  private static long getHeadWord(byte[] entry, int start) {
    return Bytes.getPrefix(
        entry, Entries.ROW_OFFSET + start, Entries.getRowLength(entry, 0) - start);
  }

  private int compareHeads(long[] run, int index, long firstWord, long secondWord) {
    return run[index] != firstWord
        ? Long.compareUnsigned(run[index], firstWord)
        : Long.compareUnsigned(run[index + 1], secondWord);
  }

  private int compareSlots(long[] left, int leftIndex, long[] right, int rightIndex) {
    int order = compareHeads(left, leftIndex, right[rightIndex], right[rightIndex + 1]);
    long address = right[rightIndex + 2];
    return order != 0 ? order : compareEntry(left[leftIndex + 2], getChunk(address), (int) address);
  }

  private int compareEntry(long address, byte[] buffer, int offset) {
    return Entries.compare(getChunk(address), (int) address, buffer, offset);
  }

  private byte[] getChunk(long address) {
    return chunks[(int) (address >>> 32)];
  }

  private int findLowerBound(int level, byte[] target) {
    long firstWord = getHeadWord(target, 0);
    long secondWord = getHeadWord(target, 8);
    int low = 0;
    int high = lengths[level] / WIDTH;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = compareHeads(runs[level], middle * WIDTH, firstWord, secondWord);
      if ((order != 0 ? order : compareEntry(runs[level][middle * WIDTH + 2], target, 0)) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * WIDTH;
  }

  @Override
  public void add(byte[] entry) {
    int length = Entries.getLength(entry, 0);
    if (chunkLength + length > CHUNK_BYTES) {
      chunks = Arrays.copyOf(chunks, chunks.length + 1);
      chunks[chunks.length - 1] = new byte[CHUNK_BYTES];
      chunkLength = 0;
    }
    System.arraycopy(entry, 0, chunks[chunks.length - 1], chunkLength, length);
    int index = findLowerBound(0, entry);
    System.arraycopy(runs[0], index, runs[0], index + WIDTH, lengths[0] - index);
    runs[0][index] = getHeadWord(entry, 0);
    runs[0][index + 1] = getHeadWord(entry, 8);
    runs[0][index + 2] = (long) (chunks.length - 1) << 32 | chunkLength;
    lengths[0] += WIDTH;
    chunkLength += length;
    for (int level = 0; lengths[level] >= (32 * WIDTH) << (3 * level); level++) {
      mergeDown(level);
    }
  }

  private void mergeDown(int level) {
    long[] upper = runs[level];
    long[] lower = runs[level + 1];
    long[] merged = new long[upper.length + lower.length];
    int lowerIndex = 0;
    for (int upperIndex = 0; upperIndex < upper.length; upperIndex += WIDTH) {
      int start = lowerIndex;
      while (lowerIndex < lower.length && compareSlots(lower, lowerIndex, upper, upperIndex) < 0) {
        lowerIndex += WIDTH;
      }
      System.arraycopy(lower, start, merged, start + upperIndex, lowerIndex - start);
      System.arraycopy(upper, upperIndex, merged, lowerIndex + upperIndex, WIDTH);
    }
    System.arraycopy(
        lower, lowerIndex, merged, lowerIndex + upper.length, lower.length - lowerIndex);
    runs[level + 1] = merged;
    lengths[level + 1] = merged.length;
    runs[level] = level == 0 ? upper : new long[0];
    lengths[level] = 0;
  }

  @Override
  public long scan(Entry target, int limit) {
    int[] indexes = new int[LEVEL_COUNT];
    Arrays.setAll(indexes, level -> findLowerBound(level, target.getBuffer()));
    long length = 0;
    while (limit-- > 0) {
      int best = -1;
      for (int level = 0; level < LEVEL_COUNT; level++) {
        if (indexes[level] < lengths[level]
            && (best < 0
                || compareSlots(runs[level], indexes[level], runs[best], indexes[best]) < 0)) {
          best = level;
        }
      }
      if (best < 0) {
        break;
      }
      long address = runs[best][indexes[best] + 2];
      length += Entries.getLength(getChunk(address), (int) address);
      indexes[best] += WIDTH;
    }
    return length;
  }
}
