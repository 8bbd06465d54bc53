package io.froe.log.seal;

import io.froe.runtime.Environment;
import java.time.Duration;

/**
 * The time that a sealer gives the DataNodes of a restarted cluster to report their replicas.
 *
 * <p>Files that lack a replica in close succession share one wait, because they lack it for the
 * same cause. The files of a log, and the logs of the catalog, are sealed one after another, so a
 * wait for each would add up to more than P4 allows. Thread-safe.
 */
final class LastReplicaWait {
  static final long DURATION_NANOS = Duration.ofSeconds(6).toNanos();

  private final Environment environment;
  private long startNanos;
  private long lastPollNanos;

  LastReplicaWait(Environment environment) {
    this.environment = environment;
    lastPollNanos = environment.getMonotonicNanos() - DURATION_NANOS;
  }

  /**
   * Returns the start of the wait of a file that has lacked a replica since {@code sinceNanos}, and
   * keeps the shared wait alive for the next file.
   */
  synchronized long joinWait(long sinceNanos) {
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - lastPollNanos >= DURATION_NANOS) {
      startNanos = nowNanos;
    }
    lastPollNanos = nowNanos;
    return sinceNanos - startNanos < 0 ? sinceNanos : startNanos;
  }
}
