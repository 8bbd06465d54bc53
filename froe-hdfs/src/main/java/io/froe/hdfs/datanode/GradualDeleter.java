package io.froe.hdfs.datanode;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of large deleted block files in small steps. Freeing a whole log file at once
 * holds up every sync on a disk that discards freed blocks, and logs are deleted as fast as they
 * are written. {@code journal/decisions/write-throughput.md} has the measurements.
 *
 * <p>A block file gets a second name just before HDFS deletes it. Invariant: a file is truncated
 * only while that is its last name, so a replica that HDFS keeps, or has linked elsewhere, stays
 * intact. Thread-safe; one thread calls {@link #deleteNextFile}.
 */
final class GradualDeleter {
  private static final Logger logger = LoggerFactory.getLogger(GradualDeleter.class);
  private static final String DIRECTORY_NAME = "froe-deleted";
  private static final int MAX_PENDING_FILE_COUNT = 10_000;
  private static final long MIN_STEP_BYTES = 1 << 20;
  private static final long MIN_FILE_BYTES = 4 * MIN_STEP_BYTES;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(20);

  /** HDFS unlinks a file in the background, and reads that had it open end meanwhile. */
  private static final Duration UNLINK_WAIT = Duration.ofMillis(500);

  private record PendingFile(Path link, long length, long dueNanos) {}

  private final long stepCount;
  private final BlockingQueue<PendingFile> files =
      new LinkedBlockingQueue<>(MAX_PENDING_FILE_COUNT);
  private final AtomicLong pendingBytes = new AtomicLong();

  /** Creates a deleter whose rate would free all pending files within {@code period}. */
  GradualDeleter(Duration period) {
    stepCount = period.dividedBy(STEP_INTERVAL);
  }

  /** Deletes the files that an earlier process left in a volume. */
  static void deleteRemainingFiles(Path volume) {
    Path directory = volume.resolve(DIRECTORY_NAME);
    if (!Files.isDirectory(directory)) {
      return;
    }
    try (DirectoryStream<Path> links = Files.newDirectoryStream(directory)) {
      for (Path link : links) {
        Files.delete(link);
      }
    } catch (IOException e) {
      logger.warn("Cannot empty directory={}, whose files are garbage", directory, e);
    }
  }

  /** Starts the thread that deletes the files. */
  void startDeleting() {
    Thread thread =
        new Thread(
            () -> {
              while (true) {
                deleteNextFile();
              }
            },
            "froe-deleter");
    thread.setDaemon(true);
    thread.start();
  }

  /** Takes over a file that HDFS is about to delete, unless it is small or space is short. */
  void addFile(Path volume, Path blockFile) {
    try {
      long length = Files.size(blockFile);
      if (stepCount == 0
          || length < MIN_FILE_BYTES
          || pendingBytes.get() + length > volume.toFile().getUsableSpace()) {
        return;
      }
      Path link =
          Files.createDirectories(volume.resolve(DIRECTORY_NAME))
              .resolve(UUID.randomUUID().toString());
      Files.createLink(link, blockFile);
      if (files.offer(new PendingFile(link, length, System.nanoTime() + UNLINK_WAIT.toNanos()))) {
        pendingBytes.addAndGet(length);
      } else {
        Files.delete(link);
      }
    } catch (IOException e) {
      logger.debug("blockFile={} is deleted at once", blockFile, e);
    }
  }

  /** Blocks until a file is pending, and until it is deleted. */
  void deleteNextFile() {
    PendingFile file = Uninterruptibles.takeUninterruptibly(files);
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(file.dueNanos() - System.nanoTime()));
    try {
      if (Files.getAttribute(file.link(), "unix:nlink").equals(1)) {
        truncateGradually(file);
      }
      Files.delete(file.link());
    } catch (IOException e) {
      logger.warn("Cannot delete file={}, which stays until the next start", file.link(), e);
    }
    pendingBytes.addAndGet(-file.length());
  }

  private void truncateGradually(PendingFile file) throws IOException {
    try (FileChannel channel = FileChannel.open(file.link(), StandardOpenOption.WRITE)) {
      for (long length = file.length(); length > 0; ) {
        length = Math.max(0, length - Math.max(MIN_STEP_BYTES, pendingBytes.get() / stepCount));
        channel.truncate(length);
        Uninterruptibles.sleepUninterruptibly(STEP_INTERVAL);
      }
    }
  }
}
