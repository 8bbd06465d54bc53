package io.froe.storage.range;

import io.froe.storage.wal.LogWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The log records of a range's writes before the end of its replay.
 *
 * <p>Such a range cannot flush, so it frees old log files by appending the records again with the
 * same sequence numbers. Guarded by the range lock, except for {@link #appendAgain}.
 */
final class EarlyWrites {
  private final RangeCore core;
  private final RangeContext context;
  private final List<byte[]> records = new ArrayList<>();
  private long recordBytes;

  EarlyWrites(RangeCore core) {
    this.core = core;
    context = core.context;
  }

  /** Returns whether the server's budget has room for a record of {@code length} bytes. */
  boolean hasCapacity(int length) {
    return context.earlyWriteBytes.get() + length <= context.maxEarlyWriteBytes;
  }

  void addRecord(byte[] buffer, int offset, int length) {
    records.add(Arrays.copyOfRange(buffer, offset, offset + length));
    recordBytes += length;
    context.earlyWriteBytes.addAndGet(length);
    context.environment.reachProbe("range.early-write");
  }

  void clear() {
    context.earlyWriteBytes.addAndGet(-recordBytes);
    recordBytes = 0;
    records.clear();
  }

  /**
   * Blocks until the range needs no log file before the current one. The caller excludes flushes.
   *
   * @return false if it already needed none
   */
  boolean appendAgain() throws IOException {
    LogWriter log = context.log;
    WriteBuffer buffer;
    long firstPosition = RangeStatistics.NO_LOG_POSITION;
    long lastPosition = 0;
    synchronized (core) {
      buffer = core.layers.getActiveBuffer();
      if (records.isEmpty()
          || log.getFileNumber(buffer.oldestLogPosition) >= log.getCurrentFileNumber()) {
        return false;
      }
      for (byte[] record : records) {
        lastPosition = log.append(record, 0, record.length);
        firstPosition = Math.min(firstPosition, lastPosition);
      }
    }
    context.environment.reachProbe("range.early-writes-appended-again");
    context.environment.await(log.awaitDurable(lastPosition));
    synchronized (core) {
      buffer.oldestLogPosition = firstPosition;
    }
    return true;
  }
}
