package io.froe.log.copy;

import io.froe.log.LogFileNames;
import io.froe.log.format.BatchReader;
import io.froe.log.format.Chunks;
import io.froe.runtime.Backoff;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.WritableFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes {@link PrefixCopy} files, so that the content of a log file that stays open regains any
 * replica that it loses. The open file is left as it is (I11).
 *
 * <p>Thread-safe. Any number of processes may write the same copy.
 */
public final class PrefixCopier {
  private static final Logger logger = LoggerFactory.getLogger(PrefixCopier.class);

  /** Keeps the copies out of the recovery that the same failure has started. */
  public static final Duration START_DELAY = Duration.ofSeconds(3);

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(8);
  private static final int THREAD_COUNT = 4;

  /** One sync of a whole copy would stall the logs that share its disks. */
  private static final int SYNC_LENGTH = 1 << 20;

  private final Environment environment;
  private final LogStore fileStore;
  private final Executor executor;

  public PrefixCopier(Environment environment, LogStore fileStore) {
    this.environment = environment;
    this.fileStore = fileStore;
    executor = environment.createExecutor("log-prefix-copy", THREAD_COUNT);
  }

  /** Writes the file of a sealed log's extent in the background, if that is a prefix copy. */
  public void scheduleCopy(String extentPath, BooleanSupplier isCancelled) {
    PrefixCopy.parsePath(extentPath).ifPresent(copy -> scheduleCopy(copy, isCancelled));
  }

  /** Retries in the background until the copy exists, its source is gone, or it is cancelled. */
  public void scheduleCopy(PrefixCopy copy, BooleanSupplier isCancelled) {
    environment.schedule(
        START_DELAY, () -> executor.execute(() -> runAttempt(copy, isCancelled, 0)));
  }

  /**
   * Makes one attempt to replace a closed segment by an HDFS file, which regains lost replicas by
   * itself.
   *
   * @param isNeeded is called on another thread when the copy leaves its queue
   * @return completes with false if the file is no closed segment, or needs no copy any more
   */
  public CompletableFuture<Boolean> replaceSegment(String path, BooleanSupplier isNeeded) {
    return Environment.submitTask(
        executor,
        () -> {
          if (!isNeeded.getAsBoolean()
              || !fileStore.isSegment(path)
              || !fileStore.isFileClosed(path)) {
            return false;
          }
          try (ReadableFile source = fileStore.openSelfCheckedFile(path)) {
            String copyPath = writeTemporaryCopy(source, path);
            try {
              fileStore.replaceSegment(path, copyPath);
            } catch (FileNotFoundException e) {
              fileStore.delete(copyPath);
              throw e;
            }
          }
          environment.reachProbe("wal.segment-replaced");
          logger.info("Copied the closed segment logFile={}, which lacked replicas", path);
          return true;
        });
  }

  /** Returns once the copy exists. Blocks. */
  private void writeCopy(PrefixCopy copy) throws IOException {
    if (fileStore.confirmDurable(copy.getPath())) {
      return;
    }
    try (ReadableFile source = fileStore.openFilePrefix(copy.sourcePath(), copy.length())) {
      fileStore.rename(writeTemporaryCopy(source, copy.sourcePath()), copy.getPath());
    }
    logger.info("Copied length={} of the open logFile={}", copy.length(), copy.sourcePath());
  }

  private String writeTemporaryCopy(ReadableFile source, String sourcePath) throws IOException {
    BatchReader reader = new BatchReader(source, sourcePath, source.getLength());
    // The retries for an unreadable source must not each leave a file behind.
    reader.readChunks((bytes, offset, position) -> {});
    String path = LogFileNames.getCopyPath(sourcePath, environment.nextRandomLong());
    writeChunks(
        reader, fileStore.createLogFile(path, source.getLength() + Chunks.LENGTH, Set.of()));
    environment.reachProbe("wal.prefix-copy-written");
    return path;
  }

  private static void writeChunks(BatchReader reader, WritableFile output) throws IOException {
    try {
      reader.readChunks(
          (bytes, offset, position) -> {
            output.write(bytes, offset, Chunks.LENGTH);
            if ((position + Chunks.LENGTH) % SYNC_LENGTH == 0) {
              output.sync();
            }
          });
      output.close();
    } catch (IOException e) {
      output.abort();
      throw e;
    }
  }

  private void writeCopyIfSourceExists(PrefixCopy copy) throws IOException {
    try {
      writeCopy(copy);
    } catch (FileNotFoundException e) {
      // The missing file can also be the unfinished copy, whose creation a failover has undone.
      if (fileStore.confirmExists(copy.sourcePath())) {
        throw e;
      }
      logger.debug("logFile={} was deleted or renamed before its copy", copy.sourcePath(), e);
    }
  }

  private void runAttempt(PrefixCopy copy, BooleanSupplier isCancelled, int failureCount) {
    try {
      if (!isCancelled.getAsBoolean()) {
        writeCopyIfSourceExists(copy);
      }
    } catch (IOException e) {
      logger.warn("Cannot write logFile={}; retrying: {}", copy.getPath(), e.toString());
      environment.schedule(
          Backoff.computeDelay(environment, MIN_RETRY_DELAY, MAX_RETRY_DELAY, failureCount),
          () -> executor.execute(() -> runAttempt(copy, isCancelled, failureCount + 1)));
    }
  }
}
