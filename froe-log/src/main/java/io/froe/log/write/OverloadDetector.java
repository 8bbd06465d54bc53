package io.froe.log.write;

import io.froe.log.format.LogFile;
import io.froe.runtime.filestore.PipelinedFile;
import java.time.Duration;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Detects that a log's syncs are slow in every file, so that a new file would only add to the load.
 * One fast sync ends that state. Thread-safe.
 */
final class OverloadDetector {
  /** Within this many files, a log has left out each node of a slow pipeline once. */
  private static final int FILE_COUNT = 4;

  private static final int TIMEOUT_FACTOR = 4;

  /** After this time, the nodes of one segment may all have failed. */
  private static final Duration MAX_COMMON_STALL = Duration.ofSeconds(4);

  private final long slowSyncNanos;
  private final NavigableMap<Long, Long> lastSyncNanosByFileNumber = new TreeMap<>();

  OverloadDetector(Duration slowSyncTimeout) {
    slowSyncNanos = slowSyncTimeout.toNanos();
  }

  /**
   * Returns whether no replica of {@code file} answers. They span several racks, so the cause is
   * likely the writer's own host or one that all disks share, which another file would have too.
   */
  static boolean hasCommonStall(LogFile file) {
    return file.getOutput() instanceof PipelinedFile segment
        && segment.isStalledOnAllReplicas(MAX_COMMON_STALL);
  }

  /** Records a successful sync, also one that was abandoned, without its transfer time. */
  synchronized void recordSync(long fileNumber, long durationNanos, long byteCount) {
    long delayNanos = durationNanos - byteCount * SyncTimeout.NANOS_PER_BYTE;
    lastSyncNanosByFileNumber.put(fileNumber, delayNanos);
    if (delayNanos <= slowSyncNanos) {
      lastSyncNanosByFileNumber.clear();
    } else if (lastSyncNanosByFileNumber.size() > FILE_COUNT) {
      lastSyncNanosByFileNumber.pollFirstEntry();
    }
  }

  /** Returns the time before which no sync is abandoned; zero without an overload. */
  synchronized Duration getMinTimeout() {
    return lastSyncNanosByFileNumber.size() < FILE_COUNT
        ? Duration.ZERO
        : Duration.ofNanos(
            Math.min(
                TIMEOUT_FACTOR * Collections.min(lastSyncNanosByFileNumber.values()),
                slowSyncNanos << SyncTimeout.MAX_DOUBLING_COUNT));
  }
}
