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
 */
public record RowFormat(long seed, int valueBytes, int randomBytes) {
  public static final int KEY_BYTES = 16;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  public byte[] createKey(int device, long time) {
    return ByteBuffer.allocate(KEY_BYTES).putLong(hashDevice(device)).putLong(~time).array();
  }

  public byte[] createValue(byte[] key) {
    ByteBuffer keyBuffer = ByteBuffer.wrap(key);
    long state = keyBuffer.getLong(0) ^ mixBits(keyBuffer.getLong(Long.BYTES));
    ByteBuffer value = ByteBuffer.allocate(valueBytes);
    while (value.position() + Long.BYTES <= randomBytes) {
      state += GOLDEN_RATIO;
      value.putLong(mixBits(state));
    }
    for (long bits = mixBits(~state); value.position() < randomBytes; bits >>>= Byte.SIZE) {
      value.put((byte) bits);
    }
    Arrays.fill(value.array(), randomBytes, valueBytes, (byte) 'x');
    return value.array();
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
  private static long mixBits(long input) {
    long bits = (input ^ (input >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
