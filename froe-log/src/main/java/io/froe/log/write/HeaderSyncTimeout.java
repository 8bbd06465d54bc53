package io.froe.log.write;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * Decides how long the header sync of an unused file may take, with the set-up of its pipeline. The
 * timeout grows while files are abandoned, and applies to later files until a header sync is fast.
 * If it started again for each file, a log would add several files to an overload for each one that
 * it needs. Not thread-safe.
 */
final class HeaderSyncTimeout {
  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(2);
  private static final int SLOW_SYNC_FACTOR = 4;

  /** Each node of a pipeline must have been left out once before a stalled server is fenced. */
  private static final int FILES_PER_DOUBLING = 2;

  private final Duration slowSyncTimeout;
  private Duration timeout;
  private int abandonedCount;

  HeaderSyncTimeout(Duration slowSyncTimeout) {
    this.slowSyncTimeout = slowSyncTimeout;
    timeout = getBaseTimeout();
  }

  Duration getBaseTimeout() {
    return slowSyncTimeout.multipliedBy(2);
  }

  Duration getTimeout() {
    return timeout;
  }

  void recordAbandonedFile() {
    if (++abandonedCount % FILES_PER_DOUBLING == 0) {
      timeout = Comparators.min(timeout.multipliedBy(2), MAX_TIMEOUT);
    }
  }

  void recordSuccess(Duration duration) {
    if (duration.compareTo(slowSyncTimeout) <= 0) {
      abandonedCount = 0;
      timeout = getBaseTimeout();
    } else if (abandonedCount >= FILES_PER_DOUBLING) {
      timeout =
          Comparators.min(
              duration.multipliedBy(SLOW_SYNC_FACTOR),
              slowSyncTimeout.multipliedBy(1 << SyncTimeout.MAX_DOUBLING_COUNT));
    }
  }
}
