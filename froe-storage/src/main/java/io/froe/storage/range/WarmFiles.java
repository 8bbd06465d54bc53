package io.froe.storage.range;

import io.froe.protocol.DataFile;
import io.froe.protocol.StandbyRange;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.file.FileOpenQueue;
import io.froe.storage.range.file.OpenFiles;
import io.froe.storage.sstable.SsTable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the data files of other servers' ranges open, with their locations and root indexes in
 * memory, so that a standby's first reads need no call to the NameNode. Thread-safe; never blocks.
 */
public final class WarmFiles {
  private final OpenFiles openFiles;
  private final FileOpenQueue openQueue;
  private final Map<Long, Map<Long, List<DataFile>>> filesByOwnerAndEpoch = new TreeMap<>();

  public WarmFiles(RangeContext context) {
    openFiles = context.getOpenFiles();
    openQueue =
        new FileOpenQueue(
            context.getFileStore(),
            context.getEnvironment().createBackgroundExecutor("standby-files", 1),
            SsTable::loadStandbyOverview);
  }

  /** Applies the changed file lists of {@code ranges}, and releases the owner's other ranges. */
  public synchronized void updateRanges(long owner, List<StandbyRange> ranges) {
    Map<Long, List<DataFile>> oldFiles = filesByOwnerAndEpoch.getOrDefault(owner, new TreeMap<>());
    Map<Long, List<DataFile>> newFiles = new TreeMap<>();
    for (StandbyRange range : ranges) {
      long epoch = range.getEpoch();
      if (range.hasFiles()) {
        List<DataFile> files = range.getFiles().getFilesList();
        files.forEach(file -> openQueue.addTable(openFiles.retainFile(file)));
        newFiles.put(epoch, files);
      } else if (oldFiles.containsKey(epoch)) {
        newFiles.put(epoch, oldFiles.remove(epoch));
      }
    }
    oldFiles.values().forEach(files -> files.forEach(file -> openFiles.releaseFile(file.getId())));
    filesByOwnerAndEpoch.compute(owner, (key, unused) -> newFiles.isEmpty() ? null : newFiles);
  }

  public synchronized void releaseRange(long owner, long epoch) {
    List<DataFile> files = filesByOwnerAndEpoch.getOrDefault(owner, new TreeMap<>()).remove(epoch);
    if (files != null) {
      files.forEach(file -> openFiles.releaseFile(file.getId()));
    }
  }
}
