package io.froe.storage.wal;

import com.google.common.collect.Comparators;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the lease recovery of one open file.
 *
 * <p>Each {@code recoverLease} call cancels the running attempt, so the calls come with doubling
 * delays, and {@code isFileClosed} is polled in between. The first repeat serves to replace a
 * failed DataNode as the leader of the attempt, and is left out if all of them answer: under the
 * load of a rack's recovery, a working attempt can outlast the first delay. Not thread-safe.
 */
final class LeaseRecovery {
  private static final Logger logger = LoggerFactory.getLogger(LeaseRecovery.class);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(32);

  private final Environment environment;
  private final FileStore fileStore;
  private final String path;
  private Duration retryDelay;
  private long nextAttemptNanos;
  private int attemptCount;
  private boolean isClosed;
  private boolean isFailing;

  LeaseRecovery(Environment environment, FileStore fileStore, Settings settings, String path) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.path = path;
    retryDelay = settings.get(LogSettings.LEASE_RECOVERY_RETRY_DELAY);
    nextAttemptNanos = environment.getMonotonicNanos();
  }

  /** Returns the pause between polls: a small fraction of the time already spent. */
  static Duration getPollInterval(Duration elapsed) {
    return Comparators.min(
        Comparators.max(elapsed.dividedBy(40), MIN_POLL_INTERVAL), MAX_POLL_INTERVAL);
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Does not wait for the recovery, and returns whether the file is known to be closed. */
  boolean pollClosed() throws FileNotFoundException {
    if (isClosed) {
      return true;
    }
    try {
      isClosed =
          environment.getMonotonicNanos() - nextAttemptNanos >= 0
              ? startAttempt()
              : fileStore.isFileClosed(path);
    } catch (FileNotFoundException e) {
      throw e;
    } catch (IOException e) {
      if (!isFailing) {
        logger.warn("Lease recovery of logFile={} is delayed: {}", path, e.toString());
      }
      isFailing = true;
    }
    return isClosed;
  }

  private boolean startAttempt() throws IOException {
    try {
      boolean wasClosed = false;
      if (attemptCount == 1 && fileStore.areReplicasResponsive(path)) {
        environment.reachProbe("wal.recover-lease-continued");
      } else {
        environment.reachProbe("wal.recover-lease");
        wasClosed = fileStore.recoverLease(path);
      }
      attemptCount++;
      nextAttemptNanos = environment.getMonotonicNanos() + retryDelay.toNanos();
      retryDelay = Comparators.min(retryDelay.multipliedBy(2), MAX_RETRY_DELAY);
      return wasClosed;
    } catch (IOException e) {
      // The delay does not double, so that a long outage adds no long wait after its end.
      nextAttemptNanos = environment.getMonotonicNanos() + retryDelay.toNanos();
      throw e;
    }
  }
}
