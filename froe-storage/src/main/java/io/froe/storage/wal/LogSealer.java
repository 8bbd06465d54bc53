package io.froe.storage.wal;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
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
 * <p>Thread-safe; every method blocks.
 */
public final class LogSealer {
  private static final Logger logger = LoggerFactory.getLogger(LogSealer.class);

  /** A rack's logs have 600 closed files, and each costs several round trips. */
  private static final int THREAD_COUNT = 64;

  /**
   * A copy holds megabytes of buffers. A rack's logs need not wait, but those of a cold start do.
   */
  private static final int COPY_THREAD_COUNT = 24;

  private static final int MAX_EARLY_WHOLE_COPY_COUNT = 4;
  private static final int MAX_NOTED_DIRECTORY_COUNT = 10_000;
  private static final Duration RENAME_RETRY_DELAY = Duration.ofMillis(100);

  private final Environment environment;
  private final FileStore fileStore;
  private final Settings settings;
  private final Executor executor;
  private final Executor copyExecutor;
  private final Semaphore copyPermits = new Semaphore(MAX_EARLY_WHOLE_COPY_COUNT);
  private final Cache<String, Long> renameNanosByDirectory =
      CacheBuilder.newBuilder().maximumSize(MAX_NOTED_DIRECTORY_COUNT).build();

  public LogSealer(Environment environment, FileStore fileStore, Settings settings) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.settings = settings;
    executor = environment.createExecutor("log-seal", THREAD_COUNT);
    copyExecutor = environment.createExecutor("log-copy", COPY_THREAD_COUNT);
  }

  /** Seals the log of a writer that may be alive. */
  public SealedLog seal(
      String directory, String sealedDirectory, long firstFileNumber, SealListener listener)
      throws IOException {
    return seal(directory, sealedDirectory, firstFileNumber, WriterState.POSSIBLY_ALIVE, listener);
  }

  /** Calls {@link #renameDirectory}, then {@link #sealRenamed}. */
  public SealedLog seal(
      String directory,
      String sealedDirectory,
      long firstFileNumber,
      WriterState writerState,
      SealListener listener)
      throws IOException {
    renameDirectory(directory, sealedDirectory);
    return sealRenamed(sealedDirectory, firstFileNumber, writerState, listener);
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
   * Notes that a log directory has been durably renamed to {@code sealedDirectory}, so that the
   * wait for a file that cannot be closed counts from now, not from a later attempt to seal it.
   * Never blocks.
   *
   * @return the time since the first such note
   */
  @CanIgnoreReturnValue
  public Duration noteRenamed(String sealedDirectory) {
    long now = environment.getMonotonicNanos();
    Long firstNanos = renameNanosByDirectory.asMap().putIfAbsent(sealedDirectory, now);
    return Duration.ofNanos(firstNanos == null ? 0 : now - firstNanos);
  }

  /** Notes a rename that a listing showed, unless a NameNode failover could still undo it. */
  public void noteListedRename(String sealedDirectory) throws IOException {
    if (fileStore.confirmDurable(sealedDirectory)) {
      noteRenamed(sealedDirectory);
    }
  }

  /**
   * Seals a log whose directory has been renamed to {@code sealedDirectory}.
   *
   * @param firstFileNumber lower files have been trimmed, and are left out
   * @throws CorruptLogException if a file is missing, truncated or corrupt
   */
  public SealedLog sealRenamed(
      String sealedDirectory, long firstFileNumber, WriterState writerState, SealListener listener)
      throws IOException {
    return new SealAttempt(
            environment,
            fileStore,
            settings,
            executor,
            copyExecutor,
            copyPermits,
            sealedDirectory,
            listener)
        .sealFiles(
            Math.max(firstFileNumber, LogFileNames.FIRST_FILE_NUMBER),
            writerState,
            noteRenamed(sealedDirectory));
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
