package io.froe.storage.range.state;

import io.froe.log.write.LogWriter;
import io.froe.storage.edit.EditReader;
import io.froe.storage.range.context.RangeContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log records of a range's writes before the end of its replay.
 *
 * <p>Such a range cannot flush, so it frees old log files by appending the records again with the
 * same sequence numbers. Not thread-safe.
 */
public final class EarlyWrites {
  /** The log positions of the records of {@code buffer} that were appended again. */
  public record Copy(WriteBuffer buffer, long firstPosition, long lastPosition) {}

  private final RangeContext context;
  private final List<byte[]> records = new ArrayList<>();
  private long chargedBytes;

  EarlyWrites(RangeContext context) {
    this.context = context;
  }

  /** Returns whether the server's budget has room for a record of {@code length} bytes. */
  boolean hasCapacity(int length) {
    return context.getEarlyWriteBudget().getUsedBytes() + length <= context.getMaxEarlyWriteBytes();
  }

  /** Charges the edit's entries, which repeat its row key, because the range cannot flush them. */
  void addRecord(byte[] buffer, int offset, int length) {
    records.add(Arrays.copyOfRange(buffer, offset, offset + length));
    EditReader reader = new EditReader();
    reader.reset(buffer, offset, length);
    long byteCount = Math.max(length, reader.skipRemainingEntries());
    chargedBytes += byteCount;
    context.getEarlyWriteBudget().addUsedBytes(byteCount);
    context.getEnvironment().reachProbe("range.early-write");
  }

  void clear() {
    context.getEarlyWriteBudget().releaseBytes(chargedBytes);
    chargedBytes = 0;
    records.clear();
  }

  /** Appends the records again; returns null if they keep no log file before the current one. */
  @Nullable Copy appendAgain(WriteBuffer buffer) {
    LogWriter log = context.getLog();
    if (records.isEmpty()
        || log.getFileNumber(buffer.getOldestLogPosition()) >= log.getCurrentFileNumber()) {
      return null;
    }
    long firstPosition = RangeStatistics.NO_LOG_POSITION;
    long lastPosition = 0;
    for (byte[] record : records) {
      lastPosition = log.append(record, 0, record.length);
      firstPosition = Math.min(firstPosition, lastPosition);
    }
    return new Copy(buffer, firstPosition, lastPosition);
  }
}
