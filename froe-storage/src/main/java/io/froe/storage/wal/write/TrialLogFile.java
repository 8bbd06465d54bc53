package io.froe.storage.wal.write;

import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.Set;

/**
 * Tests whether the file store accepts a new log file. The sync of an open one does not show that,
 * because its space is reserved.
 */
public final class TrialLogFile {
  private TrialLogFile() {}

  /** Creates, syncs and deletes a temporary file with the block size of a log file. Blocks. */
  public static void writeFile(
      Environment environment, FileStore fileStore, Settings settings, Set<String> avoidedNodes)
      throws IOException {
    String path =
        StorePaths.PROBE_ROOT + "/trial-" + Long.toHexString(environment.nextRandomLong());
    fileStore.createDirectories(StorePaths.PROBE_ROOT);
    WritableFile file =
        fileStore.createLogFile(path, LogFileSupplier.computeMaxFileLength(settings), avoidedNodes);
    try {
      file.write(new byte[1], 0, 1);
      file.sync();
      file.close();
    } catch (IOException e) {
      file.abort();
      throw e;
    } finally {
      fileStore.delete(path);
    }
  }
}
