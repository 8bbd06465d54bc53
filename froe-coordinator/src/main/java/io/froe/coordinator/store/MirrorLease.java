package io.froe.coordinator.store;

import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Proves without a NameNode call that no restore has begun to read the {@link MirrorLogs}. A
 * restore renames the catalog's directory and then waits for {@link #RESTORE_DELAY}. The lease is
 * renewed in the background, by a check of that directory. Confined to the event loop.
 */
final class MirrorLease {
  /** A constant of the protocol, because a restore can have other settings. */
  private static final Duration VALIDITY = Duration.ofSeconds(5);

  /** Allows for the drift of the clocks. */
  static final Duration RESTORE_DELAY = VALIDITY.plus(VALIDITY.dividedBy(8));

  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  private final Environment environment;
  private final FileStore fileStore;
  private final Executor executor;
  private final CatalogDirectory directory;
  private long expiryNanos;

  MirrorLease(
      Environment environment, FileStore fileStore, Executor executor, CatalogDirectory directory) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.executor = executor;
    this.directory = directory;
    expiryNanos = environment.getMonotonicNanos();
  }

  boolean isValid() {
    return expiryNanos - environment.getMonotonicNanos() > 0;
  }

  /** Renews the lease until the term ends, and runs {@code onRenewal} after each success. */
  void startRenewals(EventLoop loop, Runnable onRenewal) {
    long startNanos = environment.getMonotonicNanos();
    Environment.submitTask(executor, () -> fileStore.confirmExists(directory.path()))
        .whenCompleteAsync(
            (isPresent, failure) -> {
              if (failure == null && isPresent) {
                expiryNanos = startNanos + VALIDITY.toNanos();
                onRenewal.run();
              }
              loop.schedule(RENEWAL_INTERVAL, () -> startRenewals(loop, onRenewal));
            },
            loop);
  }
}
