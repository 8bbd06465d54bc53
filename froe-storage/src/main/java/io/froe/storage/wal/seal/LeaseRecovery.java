package io.froe.storage.wal.seal;

import io.froe.runtime.Backoff;
import io.froe.runtime.Environment;
import io.froe.storage.wal.LogSettings;
import java.io.IOException;
import java.time.Duration;

/**
 * Has a stock HDFS close an open file of which no replica is readable.
 *
 * <p>Each {@code recoverLease} call cancels the running attempt, so the calls come with growing
 * delays, and {@code isFileClosed} is polled in between. Not thread-safe.
 */
final class LeaseRecovery {
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(32);

  private final SealContext context;
  private final String path;
  private long nextAttemptNanos;
  private int attemptCount;
  private boolean isClosed;

  LeaseRecovery(SealContext context, String path) {
    this.context = context;
    this.path = path;
    nextAttemptNanos = context.environment().getMonotonicNanos();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Makes one call to the NameNode, and does not wait for the recovery. */
  void pollClosed() throws IOException {
    Environment environment = context.environment();
    if (environment.getMonotonicNanos() - nextAttemptNanos < 0) {
      isClosed = context.fileStore().isFileClosed(path);
      return;
    }
    environment.reachProbe("wal.recover-lease");
    isClosed = context.fileStore().recoverLease(path);
    Duration minDelay = context.settings().get(LogSettings.LEASE_RECOVERY_RETRY_DELAY);
    Duration delay = Backoff.computeDelay(environment, minDelay, MAX_RETRY_DELAY, ++attemptCount);
    nextAttemptNanos = environment.getMonotonicNanos() + delay.toNanos();
  }
}
