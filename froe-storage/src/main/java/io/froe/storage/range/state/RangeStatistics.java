package io.froe.storage.range.state;

/**
 * The sizes and counters of a range. They are read without its lock, so each may lack the latest
 * edit.
 *
 * @param memoryBytes the memory that a flush frees: memtables and the recovered run
 * @param unflushedEdits the edits of this epoch that only the log makes durable
 * @param unflushedBytes the size of their log records
 * @param oldestLogPosition the log position of the first of them, or {@link #NO_LOG_POSITION}
 * @param throttledFileCount the files without those that this epoch's replay has spilled, which
 *     appear at once, and do not show that compactions are behind
 * @param fileBytes the estimated size of the range's part of its files
 * @param writeCount the edits of this epoch
 * @param readCount the row reads and scans of this epoch
 * @param hasRecoveredRun whether replayed edits await their flush
 */
public record RangeStatistics(
    long memoryBytes,
    long unflushedEdits,
    long unflushedBytes,
    long oldestLogPosition,
    int fileCount,
    int throttledFileCount,
    long fileBytes,
    long writeCount,
    long readCount,
    boolean hasRecoveredRun) {

  public static final long NO_LOG_POSITION = Long.MAX_VALUE;

  public static final RangeStatistics RELEASED =
      new RangeStatistics(0, 0, 0, NO_LOG_POSITION, 0, 0, 0, 0, 0, false);
}
