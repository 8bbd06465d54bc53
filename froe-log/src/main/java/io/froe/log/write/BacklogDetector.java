package io.froe.log.write;

import java.time.Duration;

/**
 * Detects a file that cannot keep up with the writes, although each sync meets its timeout. Not
 * thread-safe.
 */
final class BacklogDetector {
  private static final int MIN_SLOW_SYNC_COUNT = 10;

  /** A sync is slow above this part of the timeout, plus the time to transfer its bytes. */
  private static final int TIMEOUT_DIVISOR = 4;

  private final long slowSyncNanos;
  private long slowSyncCount;
  private long requiredSyncCount = MIN_SLOW_SYNC_COUNT;

  BacklogDetector(Duration syncTimeout) {
    slowSyncNanos = syncTimeout.toNanos() / TIMEOUT_DIVISOR;
  }

  /** {@code hasBacklog} is whether more records wait than one sync can write. */
  void recordSync(long durationNanos, long recordBytes, boolean hasBacklog) {
    boolean isSlow = durationNanos > slowSyncNanos + recordBytes * SyncTimeout.NANOS_PER_BYTE;
    slowSyncCount = hasBacklog && isSlow ? slowSyncCount + 1 : 0;
    if (!hasBacklog) {
      requiredSyncCount = MIN_SLOW_SYNC_COUNT;
    }
  }

  boolean isSwitchDue() {
    return slowSyncCount >= requiredSyncCount;
  }

  /** Every DataNode may be slow, so each further switch within one backlog waits twice as long. */
  void recordSwitch() {
    requiredSyncCount *= isSwitchDue() ? 2 : 1;
    slowSyncCount = 0;
  }
}
