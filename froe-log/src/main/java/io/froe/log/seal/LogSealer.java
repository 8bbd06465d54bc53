package io.froe.log.seal;

import io.froe.log.LogFileNames;
import io.froe.log.copy.PrefixCopier;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.LogStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the writer of a log, and fixes the log's content.
 *
 * <p>When sealing returns, the writer acknowledges no later sync, its read lease ends within {@link
 * LogSettings#READ_LEASE}, and every byte of the result has been synced on three replicas. Sealing
 * can be repeated after any failure. Two results may differ in records that were never
 * acknowledged, so the caller records one of them durably before it acts.
 *
 * <p>Thread-safe; every method that returns no future blocks.
 */
public final class LogSealer {
  private static final Logger logger = LoggerFactory.getLogger(LogSealer.class);

  /** A rack's logs have 600 closed files, and each that is an HDFS file costs round trips. */
  private static final int THREAD_COUNT = 64;

  /**
   * A copy holds megabytes of buffers. A rack's logs need not wait, but those of a cold start do.
   */
  private static final int COPY_THREAD_COUNT = 24;

  /** Three replicas of two open files for each server of a rack, and some to spare. */
  private static final int FENCE_THREAD_COUNT = 160;

  /** Four replicas for each server of a rack. Each read holds the tail, or at most 2 MB of it. */
  private static final int VERIFICATION_THREAD_COUNT = 80;

  private static final Duration RENAME_RETRY_DELAY = Duration.ofMillis(100);

  private final Environment environment;
  private final LogStore fileStore;
  private final SealContext context;

  public LogSealer(Environment environment, LogStore fileStore, Settings settings) {
    this.environment = environment;
    this.fileStore = fileStore;
    context =
        new SealContext(
            environment,
            fileStore,
            settings,
            environment.createExecutor("log-seal", THREAD_COUNT),
            environment.createExecutor("log-fence", FENCE_THREAD_COUNT),
            environment.createExecutor("log-verify", VERIFICATION_THREAD_COUNT),
            environment.createExecutor("log-copy", COPY_THREAD_COUNT),
            new PrefixCopier(environment, fileStore),
            new LastReplicaWait(environment));
  }

  /**
   * Returns how long to wait until {@code duration} has passed on a clock that is a tenth slower.
   */
  public static Duration addClockMargin(Duration duration) {
    return duration.plus(duration.dividedBy(10));
  }

  /** Returns the copier for the extents of a result, once the caller has recorded it. */
  public PrefixCopier getPrefixCopier() {
    return context.prefixCopier();
  }

  /** Calls {@link #renameDirectory}, then {@link #sealRenamed}. */
  public SealedLog seal(
      String directory, String sealedDirectory, long firstFileNumber, SealListener listener)
      throws IOException {
    renameDirectory(directory, sealedDirectory);
    listener.markRenamed();
    return sealRenamed(sealedDirectory, firstFileNumber, listener);
  }

  /**
   * Renames a log's directory, so that its writer can create no file. It retries until the outcome
   * is known. Among callers with different destinations, at most one succeeds.
   *
   * @throws FileNotFoundException if neither directory exists
   */
  public void renameDirectory(String directory, String sealedDirectory) throws IOException {
    while (!tryRename(directory, sealedDirectory)) {
      environment.sleep(RENAME_RETRY_DELAY);
    }
    environment.reachProbe("wal.seal-renamed");
  }

  /**
   * Seals a log whose directory has been renamed to {@code sealedDirectory}.
   *
   * @param firstFileNumber lower files have been trimmed, and are left out
   * @throws CorruptLogException if a file is missing, truncated or corrupt
   */
  public SealedLog sealRenamed(String sealedDirectory, long firstFileNumber, SealListener listener)
      throws IOException {
    return new SealAttempt(context, sealedDirectory, listener)
        .sealFiles(Math.max(firstFileNumber, LogFileNames.FIRST_FILE_NUMBER));
  }

  /**
   * Makes the writer of a renamed log acknowledge no later sync, and leaves the log unsealed.
   *
   * @return the writer's read lease, which ends within that time of the completion; a failure if
   *     the writer may not be fenced
   */
  public CompletableFuture<Duration> fenceRenamed(String sealedDirectory, long firstFileNumber) {
    long firstNumber = Math.max(firstFileNumber, LogFileNames.FIRST_FILE_NUMBER);
    return Environment.submitTask(
        context.readExecutor(),
        () -> new LogFencer(context).fenceFiles(sealedDirectory, firstNumber));
  }

  private boolean tryRename(String source, String destination) throws FileNotFoundException {
    IOException failure;
    try {
      fileStore.rename(source, destination);
      return true;
    } catch (IOException e) {
      failure = e;
    }
    try {
      if (fileStore.confirmDurable(destination)) {
        environment.reachProbe("wal.seal-found-renamed");
        return true;
      }
    } catch (IOException e) {
      logger.warn("Cannot check logDirectory={}; retrying: {}", destination, e.toString());
      return false;
    }
    if (failure instanceof FileNotFoundException notFound) {
      throw notFound;
    }
    logger.warn("Cannot rename logDirectory={}; retrying: {}", source, failure.toString());
    return false;
  }
}
