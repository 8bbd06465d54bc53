package io.froe.storage.range.file;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.runtime.filestore.DataFileStore;
import io.froe.storage.sstable.SsTable;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens data files ahead of their reads, many at a time. Thread-safe; never blocks. */
public final class FileOpenQueue {
  private static final Logger logger = LoggerFactory.getLogger(FileOpenQueue.class);

  private static final int BATCH_SIZE = 100;

  /** Opens a table's file unless it is open, and loads what its first read needs. */
  @FunctionalInterface
  public interface TableLoader {
    void loadTable(SsTable table) throws IOException;
  }

  private final DataFileStore fileStore;
  private final Executor thread;
  private final TableLoader loader;

  // Guarded by this.
  private final Set<SsTable> queuedTables = new LinkedHashSet<>();
  private boolean isRunning;

  public FileOpenQueue(DataFileStore fileStore, Executor thread, TableLoader loader) {
    this.fileStore = fileStore;
    this.thread = thread;
    this.loader = loader;
  }

  public synchronized void addTable(SsTable table) {
    queuedTables.add(table);
    if (!isRunning) {
      isRunning = true;
      thread.execute(this::loadTables);
    }
  }

  /** Returns whether the table was still queued. */
  @CanIgnoreReturnValue
  synchronized boolean removeTable(SsTable table) {
    return queuedTables.remove(table);
  }

  private void loadTables() {
    for (List<SsTable> batch = peekBatch(); !batch.isEmpty(); batch = peekBatch()) {
      try {
        SsTable.openFiles(fileStore, batch);
      } catch (IOException | RuntimeException e) {
        logger.debug("Cannot open fileCount={} together; each is opened alone", batch.size(), e);
      }
      for (SsTable table : batch) {
        try {
          if (removeTable(table)) {
            loader.loadTable(table);
          }
        } catch (IOException | RuntimeException e) {
          logger.debug("Cannot open a file ahead of its reads; the first read tries again", e);
        }
      }
    }
  }

  private synchronized List<SsTable> peekBatch() {
    isRunning = !queuedTables.isEmpty();
    return ImmutableList.copyOf(Iterables.limit(queuedTables, BATCH_SIZE));
  }
}
