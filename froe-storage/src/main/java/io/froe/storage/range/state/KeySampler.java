package io.froe.storage.range.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Keeps the row keys of a sample of the most recent requests. Thread-safe. */
public final class KeySampler {
  private static final int CAPACITY = 128;
  private static final int INTERVAL_BITS = 6;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final byte[][] keys = new byte[CAPACITY][];
  private int nextIndex;

  /**
   * Considers the key of request {@code requestNumber}. The first requests are all kept. Later ones
   * are chosen by a hash, because a fixed interval can match the period of a workload.
   */
  public void offerKey(long requestNumber, byte[] buffer, int offset, int length) {
    if (requestNumber <= CAPACITY
        || (requestNumber * GOLDEN_RATIO) >>> (Long.SIZE - INTERVAL_BITS) == 0) {
      addKey(Arrays.copyOfRange(buffer, offset, offset + length));
    }
  }

  public synchronized List<byte[]> getKeys() {
    List<byte[]> sample = new ArrayList<>(Arrays.asList(keys));
    sample.removeIf(Objects::isNull);
    return sample;
  }

  private synchronized void addKey(byte[] key) {
    keys[nextIndex] = key;
    nextIndex = (nextIndex + 1) % CAPACITY;
  }
}
