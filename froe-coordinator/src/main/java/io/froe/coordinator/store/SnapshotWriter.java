package io.froe.coordinator.store;

import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.log.LogFileNames;
import io.froe.log.write.LogWriter;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes snapshots of one term's catalog, one at a time, and deletes what they supersede.
 *
 * <p>A snapshot holds only durable records and gets its name by a rename when it is complete, so it
 * needs no record of its own. The event loop only copies references; the file operations run on
 * {@code executor}, and touch no mutable state.
 */
final class SnapshotWriter {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotWriter.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final int SNAPSHOT_TO_LOG_RATIO = 8;

  /** Each file that a takeover has to open costs about as much as replaying this many bytes. */
  static final long BYTES_PER_LOG_FILE = 128 << 10;

  private final Environment environment;
  private final FileStore fileStore;
  private final Executor executor;
  private final CatalogDirectory directory;
  private final LogWriter writer;
  private final long minLogBytes;
  private long dueReplayBytes;
  private boolean isWriting;

  /** {@code inheritedBytes} is the cost of replaying the earlier terms since their snapshot. */
  SnapshotWriter(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      Executor executor,
      CatalogDirectory directory,
      LogWriter writer,
      long inheritedBytes) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.executor = executor;
    this.directory = directory;
    this.writer = writer;
    minLogBytes = settings.get(CatalogSettings.SNAPSHOT_LOG_SIZE);
    dueReplayBytes = minLogBytes - inheritedBytes;
  }

  void markSnapshotDue() {
    dueReplayBytes = 0;
  }

  void startSnapshotIfDue(CatalogLog log, Supplier<CatalogSnapshot> state) {
    long replayBytes =
        writer.getAppendPosition()
            + (writer.getCurrentFileNumber() - LogFileNames.FIRST_FILE_NUMBER) * getFileCost();
    if (isWriting || replayBytes < dueReplayBytes) {
      return;
    }
    isWriting = true;
    CatalogSnapshot snapshot =
        state.get().withFirstLogFileNumber(writer.getFileNumber(writer.getAppendPosition()));
    log.runWhenDurable(
        () -> executor.execute(() -> writeSnapshot(snapshot, replayBytes, log.getLoop())));
  }

  private long getFileCost() {
    return Math.min(BYTES_PER_LOG_FILE, minLogBytes / 16);
  }

  private void writeSnapshot(CatalogSnapshot snapshot, long replayBytes, EventLoop loop) {
    long index = snapshot.header().getVersion().getIndex();
    String path = directory.getSnapshotFile(index);
    try {
      String temporaryPath = path + ".tmp-" + Long.toHexString(environment.nextRandomLong());
      long length = SnapshotFile.writeSnapshot(fileStore, temporaryPath, snapshot);
      environment.reachProbe("catalog.snapshot-written");
      if (!fileStore.confirmDurable(path)) {
        fileStore.rename(temporaryPath, path);
      }
      environment.reachProbe("catalog.snapshot-renamed");
      // The next snapshot can then delete the current file.
      writer.roll();
      deleteSupersededFiles(path, snapshot.header().getFirstLogFileNumber());
      logger.info("Wrote catalog snapshot index={} of length={}", index, length);
      loop.execute(
          () -> {
            dueReplayBytes = replayBytes + Math.max(minLogBytes, length / SNAPSHOT_TO_LOG_RATIO);
            isWriting = false;
          });
    } catch (IOException e) {
      logger.warn("Cannot write snapshot={}; the log keeps its records: {}", path, e.toString());
      loop.schedule(RETRY_DELAY, () -> isWriting = false);
    }
  }

  private void deleteSupersededFiles(String snapshotPath, long firstLogFileNumber)
      throws IOException {
    String logDirectory = directory.getLogDirectory(directory.term());
    for (FileEntry entry : fileStore.listDirectory(directory.path())) {
      String path = directory.resolvePath(entry.name());
      if (!path.equals(snapshotPath) && !path.equals(logDirectory)) {
        fileStore.delete(path);
      }
    }
    for (FileEntry entry : fileStore.listDirectory(logDirectory)) {
      if (LogFileNames.isTrimmed(entry.name(), firstLogFileNumber)) {
        fileStore.delete(logDirectory + "/" + entry.name());
      }
    }
    environment.reachProbe("catalog.log-trimmed");
  }
}
