package io.froe.bench.load;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of the telemetry table. A key is the hash of a device, then the inverted time. The time
 * is a number unique to the write, and the value is a function of the key, so each row can be
 * verified without storing it.
 *
 * @param seed makes the keys and values of one run different from those of every other
 * @param randomBytes the number of leading value bytes that are random; the others are constant
 * @param maxValueBytes if above {@code valueBytes}, lengths vary between the two: a value is longer
 *     than {@code n} times the minimum with a probability of {@code 1 / sqrt(n)}
 */
public record RowFormat(long seed, int valueBytes, int randomBytes, int maxValueBytes) {
  public static final int KEY_BYTES = 16;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  public RowFormat(long seed, int valueBytes, int randomBytes) {
    this(seed, valueBytes, randomBytes, valueBytes);
  }

  public byte[] createKey(int device, long time) {
    return ByteBuffer.allocate(KEY_BYTES).putLong(hashDevice(device)).putLong(~time).array();
  }

  public byte[] createValue(byte[] key) {
    ByteBuffer keyBuffer = ByteBuffer.wrap(key);
    long state = keyBuffer.getLong(0) ^ mixBits(keyBuffer.getLong(Long.BYTES));
    int length = computeValueLength(state);
    int randomLength =
        length == valueBytes ? randomBytes : (int) ((long) length * randomBytes / valueBytes);
    ByteBuffer value = ByteBuffer.allocate(length);
    while (value.position() + Long.BYTES <= randomLength) {
      state += GOLDEN_RATIO;
      value.putLong(mixBits(state));
    }
    for (long bits = mixBits(~state); value.position() < randomLength; bits >>>= Byte.SIZE) {
      value.put((byte) bits);
    }
    Arrays.fill(value.array(), randomLength, length, (byte) 'x');
    return value.array();
  }

  private int computeValueLength(long state) {
    if (maxValueBytes <= valueBytes) {
      return valueBytes;
    }
    double uniform = (double) (mixBits(state) >>> 11) * 0x1p-53;
    return (int) Math.min(maxValueBytes, valueBytes / (uniform * uniform));
  }

  public boolean isCorrect(byte[] key, byte[] value) {
    return key.length == KEY_BYTES && Arrays.equals(value, createValue(key));
  }

  public static long getTime(byte[] key) {
    return ~ByteBuffer.wrap(key).getLong(Long.BYTES);
  }

  /** Returns the range of {@code device} in a table split by {@link #createSplitKeys}. */
  public int getRangeIndex(int device, int rangeCount) {
    return (int) (((hashDevice(device) >>> Integer.SIZE) * rangeCount) >>> Integer.SIZE);
  }

  /** Returns the keys that split the key space into {@code rangeCount} equal ranges. */
  public static List<byte[]> createSplitKeys(int rangeCount) {
    List<byte[]> keys = new ArrayList<>();
    for (long index = 1; index < rangeCount; index++) {
      long boundary = ((index << Integer.SIZE) + rangeCount - 1) / rangeCount;
      keys.add(ByteBuffer.allocate(Integer.BYTES).putInt((int) boundary).array());
    }
    return keys;
  }

  private long hashDevice(int device) {
    return mixBits(seed + device * GOLDEN_RATIO);
  }

  /** The SplitMix64 finalizer, a bijection. */
  public static long mixBits(long input) {
    long bits = (input ^ (input >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
