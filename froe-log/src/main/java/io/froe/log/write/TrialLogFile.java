package io.froe.log.write;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Maps;
import io.froe.log.LogFileNames;
import io.froe.log.LogOutputs;
import io.froe.log.format.LogFile;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests whether the file store accepts a new log file. The sync of an open one does not show that,
 * because its space is reserved.
 */
public final class TrialLogFile {
  private static final Logger logger = LoggerFactory.getLogger(TrialLogFile.class);

  private TrialLogFile() {}

  /** Returns a bounded queue for the {@code failedPipelines} of a series of trials. */
  public static Queue<Set<String>> createPipelineQueue() {
    return EvictingQueue.create(LogFileSupplier.MAX_FAILED_PIPELINE_COUNT);
  }

  /**
   * Returns whether a temporary file with the block size of a log file could be synced. Blocks.
   *
   * @param avoidedHosts hosts whose storage nodes are left out where enough others exist
   * @param failedPipelines the nodes of earlier failed trials, whose suspects are left out too. A
   *     failure adds to it
   */
  public static boolean tryWriteFile(
      Environment environment,
      LogStore fileStore,
      Settings settings,
      Set<String> avoidedHosts,
      Queue<Set<String>> failedPipelines) {
    try {
      Set<String> avoidedNodes =
          new TreeSet<>(
              Maps.filterValues(fileStore.listStorageNodes(), avoidedHosts::contains).keySet());
      if (!failedPipelines.isEmpty()) {
        avoidedNodes.addAll(LogFileSupplier.findSuspects(failedPipelines));
      }
      return tryWriteFile(
          environment,
          fileStore,
          settings,
          /* isForCatalog= */ false,
          avoidedNodes,
          failedPipelines::add);
    } catch (IOException e) {
      logger.warn("Cannot list the storage nodes for a new log file: {}", e.toString());
      return false;
    }
  }

  /** {@code failureListener} gets the nodes of a file that was created, and could not be synced. */
  static boolean tryWriteFile(
      Environment environment,
      LogStore fileStore,
      Settings settings,
      boolean isForCatalog,
      Set<String> avoidedNodes,
      Consumer<Set<String>> failureListener) {
    String prefix =
        isForCatalog ? StorePaths.CATALOG_TRIAL_PREFIX : StorePaths.PROBE_ROOT + "/trial-";
    String path = prefix + Long.toHexString(environment.nextRandomLong());
    try {
      fileStore.createDirectories(StorePaths.PROBE_ROOT);
      WritableFile file =
          LogOutputs.createOutput(
              environment,
              fileStore,
              settings,
              path,
              LogFileSupplier.computeMaxFileLength(settings),
              avoidedNodes);
      try {
        new LogFile(path, LogFileNames.FIRST_FILE_NUMBER, file).writeFileHeader(settings);
        file.sync();
        file.close();
        return true;
      } catch (IOException e) {
        failureListener.accept(file.getPipelineNodes());
        file.abort();
        throw e;
      } finally {
        fileStore.delete(path);
      }
    } catch (IOException e) {
      logger.warn("The file store accepts no new log file: {}", e.toString());
      return false;
    }
  }
}
