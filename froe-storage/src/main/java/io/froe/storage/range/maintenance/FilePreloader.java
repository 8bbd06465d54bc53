package io.froe.storage.range.maintenance;

import io.froe.protocol.DataFile;
import io.froe.storage.range.file.OpenFiles;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.sstable.SsTable;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a range's new files before its reads see them. Each concurrent read would otherwise wait
 * for the NameNode and load the same index. Not thread-safe.
 */
final class FilePreloader {
  private static final Logger logger = LoggerFactory.getLogger(FilePreloader.class);

  private final RangeCore core;
  private long lastReadCount;

  FilePreloader(RangeCore core) {
    this.core = core;
  }

  /** Returns whether the range was read since the last call. */
  boolean pollReads() {
    long previousCount = lastReadCount;
    lastReadCount = core.getReadCount();
    return lastReadCount > previousCount;
  }

  /** Opens {@code files}, and keeps them open while {@code commit} runs. Blocks. */
  void runWithOpenFiles(List<DataFile> files, boolean loadsIndexes, TaskMutex.Task commit)
      throws IOException {
    OpenFiles openFiles = core.getContext().getOpenFiles();
    for (DataFile file : files) {
      try {
        SsTable table = openFiles.retainFile(file);
        table.openFile();
        if (loadsIndexes) {
          table.sampleRowKeys();
        }
      } catch (IOException | RuntimeException e) {
        logger.warn("{} cannot open its new file; the first read tries again", core, e);
      }
    }
    try {
      commit.run();
    } finally {
      files.forEach(file -> openFiles.releaseFile(file.getId()));
    }
  }
}
