package io.froe.coordinator.store;

import io.froe.coordinator.catalog.Catalog;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evidence, outside the catalog, of how far the catalog has got. The end of a log cannot show that
 * records are missing after it, as in a copy of a running cluster's files or an old backup.
 *
 * <p>The mark is the name of an empty directory, so it needs no DataNode and no file length. It
 * follows the durable index in the background, and never exceeds it. Thread-safe.
 */
final class IndexMark {
  static final String ROOT = "/catalog-index";

  private static final Logger logger = LoggerFactory.getLogger(IndexMark.class);
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(250);

  private final Environment environment;
  private final FileStore fileStore;
  private final Executor executor;

  // Guarded by this.
  private long durableIndex;
  private long markedIndex;
  private boolean isUpdating;

  IndexMark(Environment environment, FileStore fileStore) {
    this.environment = environment;
    this.fileStore = fileStore;
    executor = environment.createExecutor("catalog-mark", 1);
  }

  /**
   * Throws if the mark or a server's directory proves records that {@code catalog} lacks. Blocks.
   */
  void checkComplete(Catalog catalog) throws IOException {
    NavigableSet<Long> indexes = listIndexes();
    if (!indexes.isEmpty() && indexes.last() > catalog.getIndex()) {
      throw createTruncationError(catalog, ROOT + "/" + indexes.last());
    }
    for (String root : List.of(StorePaths.DATA_ROOT, StorePaths.LOG_ROOT)) {
      for (FileEntry entry : listIfPresent(root)) {
        if (StorePaths.parseIncarnation(entry.name()).orElse(0) >= catalog.getNextIncarnation()) {
          throw createTruncationError(catalog, root + "/" + entry.name());
        }
      }
    }
  }

  /** Has the mark advance to {@code index}, which is durable. Does not block. */
  synchronized void advanceMark(long index) {
    durableIndex = Math.max(durableIndex, index);
    if (!isUpdating && durableIndex > markedIndex) {
      isUpdating = true;
      long newIndex = durableIndex;
      executor.execute(() -> writeMark(newIndex));
    }
  }

  private void writeMark(long index) {
    try {
      fileStore.createDirectories(ROOT + "/" + index);
      for (long olderIndex : listIndexes().headSet(index)) {
        fileStore.delete(ROOT + "/" + olderIndex);
      }
      environment.schedule(UPDATE_INTERVAL, () -> endUpdate(index));
    } catch (IOException e) {
      logger.debug("Cannot mark catalog index={}; retrying: {}", index, e.toString());
      environment.schedule(UPDATE_INTERVAL, () -> endUpdate(0));
    }
  }

  private synchronized void endUpdate(long index) {
    markedIndex = Math.max(markedIndex, index);
    isUpdating = false;
    advanceMark(index);
  }

  private NavigableSet<Long> listIndexes() throws IOException {
    return CatalogDirectory.parseNumbers(listIfPresent(ROOT), "");
  }

  private List<FileEntry> listIfPresent(String directory) throws IOException {
    try {
      return fileStore.listDirectory(directory);
    } catch (FileNotFoundException e) {
      return List.of();
    }
  }

  private IOException createTruncationError(Catalog catalog, String evidencePath) {
    environment.reachProbe("catalog.truncation-found");
    return new IOException(
        String.format(
            "the catalog in directory=%s ends at index=%d, but directory=%s proves later records: the catalog is truncated, or an old copy",
            CatalogDirectory.ROOT, catalog.getIndex(), evidencePath));
  }
}
