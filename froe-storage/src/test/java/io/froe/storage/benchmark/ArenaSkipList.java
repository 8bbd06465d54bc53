package io.froe.storage.benchmark;

import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** A skip list in byte chunks, with each node's links just before its entry. Single-threaded. */
final class ArenaSkipList implements MemtableBenchmark.Design {
  private static final int CHUNK_BITS = 18;
  private static final int OFFSET_MASK = (1 << CHUNK_BITS) - 1;
  private static final int MAX_HEIGHT = 10;
  private static final int HEAD = 4 * MAX_HEIGHT;

  private final int[] predecessors = new int[MAX_HEIGHT];
  private byte[][] chunks = {new byte[1 << CHUNK_BITS]};
  private int chunkLength = HEAD;

  private int getLink(int node, int level) {
    return Bytes.getInt(chunks[node >>> CHUNK_BITS], (node & OFFSET_MASK) - 4 - 4 * level);
  }

  private void setLink(int node, int level, int next) {
    Bytes.putInt(chunks[node >>> CHUNK_BITS], (node & OFFSET_MASK) - 4 - 4 * level, next);
  }

  private void findPredecessors(byte[] target) {
    int node = HEAD;
    for (int level = MAX_HEIGHT - 1; level >= 0; level--) {
      for (int next = getLink(node, level);
          next != 0
              && Entries.compare(chunks[next >>> CHUNK_BITS], next & OFFSET_MASK, target, 0) < 0;
          next = getLink(node, level)) {
        node = next;
      }
      predecessors[level] = node;
    }
  }

  @Override
  public void add(byte[] entry) {
    int height =
        Math.min(
            MAX_HEIGHT,
            1 + Integer.numberOfTrailingZeros(ThreadLocalRandom.current().nextInt()) / 2);
    int length = Entries.getLength(entry, 0);
    if (chunkLength + 4 * height + length > OFFSET_MASK) {
      chunks = Arrays.copyOf(chunks, chunks.length + 1);
      chunks[chunks.length - 1] = new byte[1 << CHUNK_BITS];
      chunkLength = 0;
    }
    chunkLength += 4 * height;
    int node = (chunks.length - 1) << CHUNK_BITS | chunkLength;
    System.arraycopy(entry, 0, chunks[chunks.length - 1], chunkLength, length);
    chunkLength += length;
    findPredecessors(entry);
    for (int level = 0; level < height; level++) {
      setLink(node, level, getLink(predecessors[level], level));
      setLink(predecessors[level], level, node);
    }
  }

  @Override
  public long scan(Entry target, int limit) {
    findPredecessors(target.getBuffer());
    long length = 0;
    for (int node = getLink(predecessors[0], 0);
        node != 0 && limit-- > 0;
        node = getLink(node, 0)) {
      length += Entries.getLength(chunks[node >>> CHUNK_BITS], node & OFFSET_MASK);
    }
    return length;
  }
}
