package io.froe.storage.benchmark;

import com.google.common.hash.Hashing;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.cell.EntryType;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** Generates telemetry samples: a key of hashed device and inverted time, and a 100-byte value. */
final class TelemetryEntries {
  static final int DEVICES_PER_RANGE = 2500;

  private static final byte[] QUALIFIER = {'v'};

  private final SplittableRandom random = new SplittableRandom(1);
  private final EntryEncoder encoder = new EntryEncoder(256);
  private final ByteBuffer row;
  private final ByteBuffer value = ByteBuffer.allocate(100);

  /** Creates a generator whose keys start with {@code prefixLength} constant bytes. */
  TelemetryEntries(int prefixLength) {
    row = ByteBuffer.allocate(prefixLength + 16);
  }

  /** Returns the key of sample {@code counter} of a range, in a reused array. */
  byte[] getRow(int rangeIndex, long counter) {
    int deviceIndex =
        Math.floorMod(Hashing.murmur3_32_fixed().hashLong(counter).asInt(), DEVICES_PER_RANGE);
    row.putLong(
        row.capacity() - 16, (long) rangeIndex << 53 | (deviceIndex * 0x9E3779B97F4A7C15L) >>> 11);
    row.putLong(row.capacity() - 8, Long.MAX_VALUE - getTimestamp(counter));
    return row.array();
  }

  private static long getTimestamp(long counter) {
    return 1_800_000_000_000_000L + counter * 1000;
  }

  /** Returns a reused buffer that starts with the entry of sample {@code counter}. */
  byte[] encodeEntry(int rangeIndex, long counter) {
    for (int offset = 0; offset < 48; offset += Long.BYTES) {
      value.putLong(offset, random.nextLong());
    }
    value.putShort(48, (short) random.nextInt());
    encoder.clear();
    encoder
        .setRow(getRow(rangeIndex, counter), 0, row.capacity())
        .setSequence(1000, counter, 0)
        .addEntry(EntryType.PUT, 1, QUALIFIER, 0, 1, getTimestamp(counter), value.array(), 0, 100);
    return encoder.getBuffer();
  }
}
