package io.froe.simulation;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Feeds a parser with seeded mutations of valid input. The parser must succeed or throw an {@link
 * IOException}, within a bound on its allocations. {@code -Dfroe.fuzz-scale=N} runs N times the
 * seeds.
 */
public final class Fuzzer {
  private static final long MAX_ALLOCATED_BYTES = 32 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** Parses one input. */
  public interface Attempt {
    void parseInput() throws IOException;
  }

  /** Creates the input of one seed. */
  public interface Generator {
    Attempt createAttempt(Random random) throws IOException;
  }

  private Fuzzer() {}

  /** Also fails unless some inputs are accepted and some are rejected. */
  public static void runSeeds(int seedCount, Generator generator) throws IOException {
    long totalCount = (long) seedCount * Integer.getInteger("froe.fuzz-scale", 1);
    long rejectedCount = 0;
    for (long seed = 0; seed < totalCount; seed++) {
      Attempt attempt = generator.createAttempt(new Random(new SplittableRandom(seed).nextLong()));
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      try {
        attempt.parseInput();
      } catch (IOException e) {
        rejectedCount++;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("the parser failed at seed=" + seed + ": " + e, e);
      }
      long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      if (allocatedBytes > MAX_ALLOCATED_BYTES) {
        throw new AssertionError("seed=" + seed + " has allocatedBytes=" + allocatedBytes);
      }
    }
    if (rejectedCount == 0 || rejectedCount == totalCount) {
      throw new AssertionError("rejectedCount=" + rejectedCount + " of seedCount=" + totalCount);
    }
  }

  /** Returns a copy of {@code input}, of the same length, with one to three mutations. */
  public static byte[] mutateBytes(byte[] input, Random random) {
    byte[] bytes = input.clone();
    for (int count = random.nextInt(1, 4); count > 0 && bytes.length > 0; count--) {
      // Headers and trailers hold most lengths.
      int distance =
          random.nextInt(random.nextInt(3) == 0 ? Math.min(40, bytes.length) : bytes.length);
      int offset = random.nextBoolean() ? distance : bytes.length - 1 - distance;
      int length = 1 + random.nextInt(Math.min(64, bytes.length - offset));
      switch (random.nextInt(6)) {
        case 0 -> bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        case 1 -> bytes[offset] = (byte) random.nextInt();
        case 2 -> bytes[offset] = (byte) random.nextInt(10);
        case 3 -> Arrays.fill(bytes, offset, offset + length, (byte) -random.nextInt(2));
        case 4 ->
            System.arraycopy(
                input, random.nextInt(input.length - length + 1), bytes, offset, length);
        default ->
            System.arraycopy(
                createInteger(random),
                0,
                bytes,
                offset,
                Math.min(Integer.BYTES, bytes.length - offset));
      }
    }
    return bytes;
  }

  /** Like {@link #mutateBytes}, and sometimes also removes the end. */
  public static byte[] mutateOrTruncateBytes(byte[] input, Random random) {
    byte[] bytes = mutateBytes(input, random);
    return random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length + 1)) : bytes;
  }

  private static byte[] createInteger(Random random) {
    return ByteBuffer.allocate(Integer.BYTES)
        .order(random.nextBoolean() ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN)
        .putInt(random.nextInt() >> random.nextInt(Integer.SIZE))
        .array();
  }
}
