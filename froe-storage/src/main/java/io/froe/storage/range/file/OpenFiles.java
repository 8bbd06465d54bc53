package io.froe.storage.range.file;

import io.froe.protocol.DataFile;
import io.froe.protocol.FileId;
import io.froe.runtime.filestore.DataFileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.sstable.SsTable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Counts the references to each data file on one server, whose ranges share files after a split.
 *
 * <p>Invariant: a compaction input is reported to the catalog as released only when no view of any
 * range refers to it. Thread-safe; never blocks.
 */
public final class OpenFiles {
  /** Smaller files are mostly merged before any read. */
  private static final long MIN_PRELOADED_FILE_BYTES = 1 << 20;

  /** An estimate for a file's stream, block locations and summary. */
  private static final long BYTES_PER_FILE = 6 << 10;

  /** These fit in the reserved memory. */
  private static final int UNCOUNTED_FILE_COUNT = 4096;

  private static final class OpenFile {
    final SsTable table;
    int referenceCount;
    boolean isReplaced;

    OpenFile(SsTable table) {
      this.table = table;
    }
  }

  private final BlockCache blockCache;
  private final DataFileStore fileStore;
  private final RangeCatalog catalog;
  private final MemoryBudget budget;
  private final Map<String, OpenFile> filesByPath = new HashMap<>();
  private final FileOpenQueue openQueue;

  public OpenFiles(
      BlockCache blockCache,
      DataFileStore fileStore,
      RangeCatalog catalog,
      MemoryBudget budget,
      Executor openThread) {
    this.budget = budget;
    openQueue = new FileOpenQueue(fileStore, openThread, OpenFiles::loadTable);
    this.blockCache = blockCache;
    this.fileStore = fileStore;
    this.catalog = catalog;
  }

  /** Adds a reference, which {@link #releaseFile} removes. */
  public synchronized SsTable retainFile(DataFile file) {
    OpenFile openFile =
        filesByPath.computeIfAbsent(
            getPath(file.getId()),
            path -> new OpenFile(new SsTable(blockCache, fileStore, path, file.getLength())));
    if (openFile.referenceCount++ == 0 && filesByPath.size() > UNCOUNTED_FILE_COUNT) {
      budget.addUsedBytes(BYTES_PER_FILE);
    }
    return openFile.table;
  }

  /**
   * Opens a retained file soon, so that its reads continue while no NameNode answers. It also loads
   * the root index of a large one, whose first read then costs no more than the others.
   */
  void scheduleOpen(SsTable table) {
    openQueue.addTable(table);
  }

  /** Records that a committed compaction replaced a file, to which the caller has a reference. */
  public synchronized void markReplaced(FileId id) {
    getOpenFile(id).isReplaced = true;
  }

  public void releaseFile(FileId id) {
    OpenFile openFile;
    synchronized (this) {
      openFile = getOpenFile(id);
      if (--openFile.referenceCount > 0) {
        return;
      }
      if (filesByPath.size() > UNCOUNTED_FILE_COUNT) {
        budget.releaseBytes(BYTES_PER_FILE);
      }
      filesByPath.remove(getPath(id));
      openQueue.removeTable(openFile.table);
    }
    openFile.table.close();
    if (openFile.isReplaced) {
      openFile.table.evictCachedBlocks();
      catalog.releaseFiles(List.of(id));
    }
  }

  private static void loadTable(SsTable table) throws IOException {
    table.openFile();
    if (table.getFileLength() >= MIN_PRELOADED_FILE_BYTES) {
      table.loadOverview();
    }
  }

  private OpenFile getOpenFile(FileId id) {
    OpenFile openFile = filesByPath.get(getPath(id));
    if (openFile == null) {
      throw new IllegalStateException("file=" + getPath(id) + " has no reference");
    }
    return openFile;
  }

  private static String getPath(FileId id) {
    return StorePaths.getDataFile(id.getIncarnation(), id.getNumber());
  }
}
