package io.froe.storage.range;

import io.froe.protocol.DataFile;
import io.froe.protocol.FileId;
import io.froe.protocol.StandbyRange;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.file.OpenFiles;
import io.froe.storage.sstable.SsTable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the data files of other servers' ranges open, with their locations and root indexes in
 * memory, so that a standby's first reads need no call to the NameNode. Thread-safe; never blocks.
 */
public final class WarmFiles {
  private static final Logger logger = LoggerFactory.getLogger(WarmFiles.class);

  private final OpenFiles openFiles;
  private final Executor loadThread;
  private final Map<Long, Map<Long, List<DataFile>>> filesByOwnerAndEpoch = new TreeMap<>();
  private final Map<FileId, SsTable> unloadedTables = new LinkedHashMap<>();
  private boolean isLoading;

  public WarmFiles(RangeContext context) {
    openFiles = context.getOpenFiles();
    loadThread = context.getEnvironment().createBackgroundExecutor("standby-files", 1);
  }

  /** Applies the changed file lists of {@code ranges}, and releases the owner's other ranges. */
  public synchronized void updateRanges(long owner, List<StandbyRange> ranges) {
    Map<Long, List<DataFile>> oldFiles = filesByOwnerAndEpoch.getOrDefault(owner, new TreeMap<>());
    Map<Long, List<DataFile>> newFiles = new TreeMap<>();
    for (StandbyRange range : ranges) {
      long epoch = range.getEpoch();
      if (range.hasFiles()) {
        List<DataFile> files = range.getFiles().getFilesList();
        files.forEach(file -> unloadedTables.put(file.getId(), openFiles.retainFile(file)));
        newFiles.put(epoch, files);
      } else if (oldFiles.containsKey(epoch)) {
        newFiles.put(epoch, oldFiles.remove(epoch));
      }
    }
    oldFiles.values().forEach(files -> files.forEach(file -> openFiles.releaseFile(file.getId())));
    filesByOwnerAndEpoch.compute(owner, (key, unused) -> newFiles.isEmpty() ? null : newFiles);
    if (!isLoading && !unloadedTables.isEmpty()) {
      isLoading = true;
      loadThread.execute(this::loadTables);
    }
  }

  public synchronized void releaseRange(long owner, long epoch) {
    List<DataFile> files = filesByOwnerAndEpoch.getOrDefault(owner, new TreeMap<>()).remove(epoch);
    if (files != null) {
      files.forEach(file -> openFiles.releaseFile(file.getId()));
    }
  }

  private void loadTables() {
    for (SsTable table = takeUnloadedTable(); table != null; table = takeUnloadedTable()) {
      try {
        table.loadStandbyOverview();
      } catch (IOException | RuntimeException e) {
        logger.debug("Cannot open a file ahead of a recovery; the first read tries again", e);
      }
    }
  }

  private synchronized @Nullable SsTable takeUnloadedTable() {
    isLoading = !unloadedTables.isEmpty();
    return isLoading ? unloadedTables.remove(unloadedTables.keySet().iterator().next()) : null;
  }
}
