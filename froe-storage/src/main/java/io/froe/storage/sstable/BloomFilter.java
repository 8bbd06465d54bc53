package io.froe.storage.sstable;

/** A filter of row keys that keeps all bits of a key in one 64-byte line. Immutable. */
final class BloomFilter implements CachedBlock {
  private static final int LINE_BYTES = 64;
  private static final int PROBE_COUNT = 6;
  private static final int PROBE_MULTIPLIER = 0x9E3779B9;

  private final byte[] bits;

  BloomFilter(byte[] bits) throws CorruptBlockException {
    if (bits.length == 0 || bits.length % LINE_BYTES != 0) {
      throw new CorruptBlockException("filterLength=" + bits.length + " is not a multiple of 64");
    }
    this.bits = bits;
  }

  /** Returns the content of a filter of {@code hashes[0, hashCount)}. */
  static byte[] encode(long[] hashes, int hashCount, int bitsPerRow) {
    int lineCount = Math.toIntExact((long) hashCount * bitsPerRow / (8 * LINE_BYTES) + 1);
    byte[] bits = new byte[lineCount * LINE_BYTES];
    for (int i = 0; i < hashCount; i++) {
      int lineOffset = getLineOffset(bits, hashes[i]);
      int probe = (int) hashes[i];
      for (int j = 0; j < PROBE_COUNT; j++, probe *= PROBE_MULTIPLIER) {
        bits[lineOffset + (probe >>> 26)] |= (byte) getBitMask(probe);
      }
    }
    return bits;
  }

  boolean mayContain(long hash) {
    int lineOffset = getLineOffset(bits, hash);
    int probe = (int) hash;
    for (int j = 0; j < PROBE_COUNT; j++, probe *= PROBE_MULTIPLIER) {
      if ((bits[lineOffset + (probe >>> 26)] & getBitMask(probe)) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int getLineOffset(byte[] bits, long hash) {
    return (int) (((hash >>> 32) * (bits.length / LINE_BYTES)) >>> 32) * LINE_BYTES;
  }

  private static int getBitMask(int probe) {
    return 1 << ((probe >>> 23) & 7);
  }

  @Override
  public int getMemoryBytes() {
    return bits.length;
  }
}
