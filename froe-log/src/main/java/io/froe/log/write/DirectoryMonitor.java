package io.froe.log.write;

import io.froe.log.LogSettings;
import io.froe.log.WriterTimeLimit;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.LogStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the NameNode repeatedly whether the log's directory still exists, in a namespace that has
 * not been restored from an old disk since the log started.
 *
 * <p>Invariant: while {@link #isCheckValid} holds, less than the validity has passed since any
 * rename of the directory or restore. That is {@link WriterTimeLimit#getInitialValidity} until
 * {@link #extendValidity}. Thread-safe.
 */
final class DirectoryMonitor {
  private static final Logger logger = LoggerFactory.getLogger(DirectoryMonitor.class);

  /** An outage can begin just before a renewal, and then has this much less than the validity. */
  private static final long MAX_RENEWAL_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final Environment environment;
  private final LogStore fileStore;
  private final String directory;
  private final Duration interval;
  private final long extendedValidityNanos;
  private final Executor executor;
  private final Runnable onPresent;
  private final Consumer<LogFencedException> onFenced;

  private volatile long validityNanos;

  /** The start of the last check that the active NameNode has confirmed. */
  private volatile long renewalNanos;

  private volatile long lastAnswerNanos;
  private volatile boolean isStopped;
  private boolean isFailing;
  private long initialRestoreId;

  DirectoryMonitor(
      Environment environment,
      LogStore fileStore,
      Settings settings,
      String directory,
      Runnable onPresent,
      Consumer<LogFencedException> onFenced) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.directory = directory;
    this.onPresent = onPresent;
    this.onFenced = onFenced;
    interval = settings.get(LogSettings.DIRECTORY_CHECK_INTERVAL);
    validityNanos = WriterTimeLimit.getInitialValidity(settings).toNanos();
    extendedValidityNanos = settings.get(LogSettings.DIRECTORY_CHECK_VALIDITY).toNanos();
    if (interval.isZero() || validityNanos <= interval.toNanos()) {
      throw new IllegalArgumentException(
          String.format(
              "%s must be positive and below %s, or no write is ever acknowledged",
              LogSettings.DIRECTORY_CHECK_INTERVAL.key(),
              LogSettings.DIRECTORY_CHECK_VALIDITY.key()));
    }
    WriterTimeLimit.checkSettings(settings);
    executor = environment.createExecutor("log-directory-check", 1);
    lastAnswerNanos = environment.getMonotonicNanos();
    renewalNanos = lastAnswerNanos - extendedValidityNanos;
  }

  /**
   * Must precede the creation of the log's first file. Blocks, and retries through any outage.
   *
   * @return the start of the successful call, for {@link #startChecks}
   */
  long readInitialRestoreId() {
    while (true) {
      try {
        long startNanos = environment.getMonotonicNanos();
        initialRestoreId = fileStore.getRestoreId();
        return startNanos;
      } catch (IOException e) {
        recordFailure(e);
        environment.sleep(interval);
      }
    }
  }

  /**
   * Follows the creation of the first file, which has confirmed the directory. That and the read of
   * the restore ID at {@code firstCheckNanos} are the two calls of a check, so no sync waits for
   * one.
   */
  void startChecks(long firstCheckNanos) {
    renewalNanos = firstCheckNanos;
    lastAnswerNanos = environment.getMonotonicNanos();
    submitCheck();
  }

  private void submitCheck() {
    executor.execute(this::runCheck);
  }

  void stopChecks() {
    isStopped = true;
  }

  boolean isCheckValid() {
    return environment.getMonotonicNanos() - renewalNanos < validityNanos;
  }

  /** See {@link LogWriter#extendValidity}. */
  void extendValidity() {
    validityNanos = extendedValidityNanos;
  }

  /** Returns by how much the next answer of the NameNode is overdue. */
  Duration getNameNodeSilence() {
    return Duration.ofNanos(
        Math.max(0, environment.getMonotonicNanos() - lastAnswerNanos - interval.toNanos()));
  }

  private void runCheck() {
    if (isStopped) {
      return;
    }
    long startNanos = environment.getMonotonicNanos();
    try {
      // Only the expensive check extends the validity; the others notice a fence early.
      boolean isRenewal =
          isFailing
              || startNanos - renewalNanos
                  > Math.min(validityNanos / 10, MAX_RENEWAL_INTERVAL_NANOS);
      if (!(isRenewal ? fileStore.confirmExists(directory) : fileStore.exists(directory))) {
        onFenced.accept(new LogFencedException(directory, "no longer exists"));
        return;
      }
      if (isRenewal) {
        long restoreId = fileStore.getRestoreId();
        if (restoreId != 0 && restoreId != initialRestoreId) {
          onFenced.accept(
              new LogFencedException(directory, "predates the NameNode's start on an old disk"));
          return;
        }
        renewalNanos = startNanos;
      }
      lastAnswerNanos = environment.getMonotonicNanos();
      isFailing = false;
      onPresent.run();
    } catch (IOException e) {
      recordFailure(e);
    }
    environment.schedule(interval, this::submitCheck);
  }

  private void recordFailure(IOException cause) {
    if (!isFailing) {
      logger.warn("Cannot check logDirectory={}; retrying: {}", directory, cause.toString());
    }
    isFailing = true;
  }
}
