package io.froe.coordinator.store;

import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.protocol.CatalogRecord;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one term's durable records to the {@link MirrorDirectory} in the background. No commit
 * waits for it, but every deletion does, so the mirror never refers to a deleted file.
 *
 * <p>Confined to the event loop. The file operations run on {@code executor}, one write at a time.
 */
final class MirrorWriter {
  private static final Logger logger = LoggerFactory.getLogger(MirrorWriter.class);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private static final int MAX_PENDING_RECORD_COUNT = 100_000;
  private static final int MAX_RECORD_FILE_COUNT = 500;

  private interface Content {
    void writeTo(String path) throws IOException;
  }

  private final Environment environment;
  private final FileStore fileStore;
  private final Executor executor;
  private final CatalogDirectory directory;
  private final List<CatalogRecord> pendingRecords = new ArrayList<>();

  private final Queue<CatalogLog.Waiter> waiters = new ArrayDeque<>();
  private long mirroredIndex;
  private int recordFileCount;
  private boolean needsState = true;
  private boolean isWriting;
  private boolean isUrgent;
  private CompletableFuture<Void> pause = CompletableFuture.completedFuture(null);

  MirrorWriter(
      Environment environment, FileStore fileStore, Executor executor, CatalogDirectory directory) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.executor = executor;
    this.directory = directory;
  }

  void addRecord(CatalogRecord record) {
    needsState |= pendingRecords.size() >= MAX_PENDING_RECORD_COUNT;
    if (!needsState) {
      pendingRecords.add(record);
    }
  }

  void runWhenMirrored(long index, Runnable action) {
    waiters.add(new CatalogLog.Waiter(index, action));
    CatalogLog.runWaiters(waiters, mirroredIndex);
  }

  /** Has the next write start without a pause. */
  void skipPause(CatalogLog log) {
    isUrgent = true;
    startWriteIfDue(log);
  }

  void startWriteIfDue(CatalogLog log) {
    long index = log.getCatalog().getIndex();
    if (isWriting || index == mirroredIndex || !(isUrgent || pause.isDone())) {
      return;
    }
    isWriting = true;
    isUrgent = false;
    boolean isState = needsState || recordFileCount >= MAX_RECORD_FILE_COUNT;
    Content content;
    if (isState) {
      CatalogSnapshot snapshot = log.getCatalog().createSnapshot();
      content = path -> SnapshotFile.writeSnapshot(fileStore, path, snapshot);
    } else {
      List<CatalogRecord> records = List.copyOf(pendingRecords);
      content = path -> SnapshotFile.writeRecords(fileStore, path, records);
    }
    pendingRecords.clear();
    needsState = false;
    recordFileCount = isState ? 0 : recordFileCount + 1;
    log.runWhenDurable(
        () ->
            executor.execute(
                () -> {
                  boolean isWritten = tryWriteFile(isState, index, content);
                  log.getLoop().execute(() -> endWrite(log, index, isWritten));
                }));
  }

  private boolean tryWriteFile(boolean isState, long index, Content content) {
    String path =
        MirrorDirectory.getPath(
            isState ? MirrorDirectory.STATE_PREFIX : MirrorDirectory.RECORDS_PREFIX, index);
    String temporaryPath = path + ".tmp-" + Long.toHexString(environment.nextRandomLong());
    try {
      if (isState) {
        fileStore.createDirectories(MirrorDirectory.ROOT);
      }
      // Only a state is ever written again under the same index.
      if (!isState || !fileStore.confirmDurable(path)) {
        content.writeTo(temporaryPath);
        fileStore.rename(temporaryPath, path);
      }
      // A restore renames the catalog before it reads the mirror, so it will see this file.
      if (!fileStore.confirmExists(directory.path())) {
        return false;
      }
      if (isState) {
        new MirrorDirectory(fileStore).deleteOlderFiles(index);
      }
      return true;
    } catch (IOException e) {
      logger.warn(
          "Cannot write file={} of the catalog's mirror; deletions wait for it: {}",
          path,
          e.toString());
      return false;
    }
  }

  private void endWrite(CatalogLog log, long index, boolean isWritten) {
    isWriting = false;
    if (isWritten) {
      mirroredIndex = index;
    } else {
      needsState = true;
    }
    pause = environment.createDelay(isWritten ? WRITE_INTERVAL : RETRY_DELAY);
    pause.thenRun(() -> log.getLoop().execute(() -> startWriteIfDue(log)));
    CatalogLog.runWaiters(waiters, mirroredIndex);
    startWriteIfDue(log);
  }
}
