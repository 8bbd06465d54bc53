package io.froe.storage.range.maintenance;

import io.froe.runtime.Environment;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Limits the rate at which a file is written, and syncs it in small parts. A single sync at the
 * close would put the whole file in the disks' queues, ahead of every log sync. Not thread-safe.
 */
final class PacedFile implements WritableFile {
  private static final int SYNCS_PER_SECOND = 32;

  private final Environment environment;
  private final WritableFile file;
  private final LongSupplier bytesPerSecond;
  private long unsyncedBytes;
  private long partStartNanos;

  /** Creates a wrapper that has no effect while {@code bytesPerSecond} returns 0. */
  PacedFile(Environment environment, WritableFile file, LongSupplier bytesPerSecond) {
    this.environment = environment;
    this.file = file;
    this.bytesPerSecond = bytesPerSecond;
    partStartNanos = environment.getMonotonicNanos();
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    file.write(bytes, offset, length);
    unsyncedBytes += length;
    long rate = bytesPerSecond.getAsLong();
    if (rate > 0 && unsyncedBytes >= rate / SYNCS_PER_SECOND) {
      long partEndNanos = partStartNanos + (long) (1e9 * unsyncedBytes / rate);
      environment.reachProbe("flush.paced");
      sync();
      environment.sleep(
          Duration.ofNanos(Math.max(0, partEndNanos - environment.getMonotonicNanos())));
      partStartNanos = environment.getMonotonicNanos();
    }
  }

  @Override
  public void sync() throws IOException {
    file.sync();
    unsyncedBytes = 0;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  @Override
  public void abort() {
    file.abort();
  }

  @Override
  public Set<String> getPipelineNodes() {
    return file.getPipelineNodes();
  }
}
