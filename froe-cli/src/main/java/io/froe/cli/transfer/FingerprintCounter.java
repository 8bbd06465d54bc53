package io.froe.cli.transfer;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Counts the occurrences of 64-bit fingerprints. It spills them to temporary files by partition,
 * and loads one partition at a time. Not thread-safe.
 */
final class FingerprintCounter implements AutoCloseable {
  private static final int PARTITION_COUNT = 256;
  private static final int BUFFER_BYTES = 16 << 10;

  interface CountVisitor {
    void visitCount(long fingerprint, int count);
  }

  // Elements are created on first use.
  private final ByteBuffer[] buffers = new ByteBuffer[PARTITION_COUNT];
  private final Path[] files = new Path[PARTITION_COUNT];

  void addFingerprint(long fingerprint) throws IOException {
    int index = Math.floorMod(fingerprint, PARTITION_COUNT);
    if (buffers[index] == null) {
      buffers[index] = ByteBuffer.allocate(BUFFER_BYTES);
    }
    if (!buffers[index].putLong(fingerprint).hasRemaining()) {
      if (files[index] == null) {
        files[index] = Files.createTempFile("froe-import", ".fingerprints");
        files[index].toFile().deleteOnExit();
      }
      Files.write(files[index], buffers[index].clear().array(), APPEND);
    }
  }

  /** Visits each distinct fingerprint once. */
  void visitCounts(CountVisitor visitor) throws IOException {
    for (int index = 0; index < PARTITION_COUNT; index++) {
      long[] fingerprints = loadPartition(index);
      Arrays.sort(fingerprints);
      int start = 0;
      for (int end = 1; end <= fingerprints.length; end++) {
        if (end == fingerprints.length || fingerprints[end] != fingerprints[start]) {
          visitor.visitCount(fingerprints[start], end - start);
          start = end;
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Path file : files) {
      if (file != null) {
        Files.delete(file);
      }
    }
  }

  private long[] loadPartition(int index) throws IOException {
    if (buffers[index] == null) {
      return new long[0];
    }
    byte[] content = files[index] == null ? new byte[0] : Files.readAllBytes(files[index]);
    LongBuffer spilled = ByteBuffer.wrap(content).asLongBuffer();
    LongBuffer buffered = buffers[index].duplicate().flip().asLongBuffer();
    long[] fingerprints = new long[spilled.remaining() + buffered.remaining()];
    LongBuffer.wrap(fingerprints).put(spilled).put(buffered);
    return fingerprints;
  }
}
