package io.froe.log.seal;

import io.froe.log.LogFileNames;
import io.froe.log.LogOutputs;
import io.froe.log.LogSettings;
import io.froe.log.format.BatchHeader;
import io.froe.log.format.Chunks;
import io.froe.log.format.FileLink;
import io.froe.log.format.LogFile;
import io.froe.log.format.RecordBatch;
import io.froe.log.read.LogReader;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.TemporaryFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals small logs of its own, so that the first real recovery finds the code of this process, of
 * the NameNode and of some DataNodes loaded.
 */
public final class SealWarmUp {
  private static final Logger logger = LoggerFactory.getLogger(SealWarmUp.class);
  private static final int ROUND_COUNT = 6;
  private static final Duration START_DELAY = Duration.ofSeconds(10);

  private final Environment environment;
  private final LogStore fileStore;
  private final Settings settings;
  private final LogSealer sealer;
  private final Executor executor;
  private final String directory;
  private Set<String> lastNodes = Set.of();
  private int logCount;

  SealWarmUp(Environment environment, LogStore fileStore, Settings settings, String nodeName) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.settings = settings;
    sealer = new LogSealer(environment, fileStore, settings);
    executor = environment.createExecutor("seal-warm-up", 1);
    directory = StorePaths.getWarmUpDirectory(nodeName);
  }

  /** Runs in the background, once the process has had time to start. A failure is retried. */
  public static void scheduleWarmUp(
      Environment environment, LogStore fileStore, Settings settings, String nodeName) {
    new SealWarmUp(environment, fileStore, settings, nodeName).scheduleRounds(START_DELAY);
  }

  private void scheduleRounds(Duration delay) {
    Runnable attempt =
        () -> {
          // HDFS may start later than the coordinator.
          if (!tryRounds()) {
            scheduleRounds(delay.multipliedBy(2));
          }
        };
    environment.schedule(delay, () -> executor.execute(attempt));
  }

  private boolean tryRounds() {
    try {
      fileStore.delete(directory);
      for (int round = 0; round < ROUND_COUNT; round++) {
        writeAndSealLog(directory + "/" + logCount++);
      }
      return true;
    } catch (IOException e) {
      logger.warn("Postponing the warm-up in directory={}: {}", directory, e.toString());
      return false;
    } finally {
      TemporaryFiles.deleteDirectory(environment, fileStore, directory);
    }
  }

  private void writeAndSealLog(String logDirectory) throws IOException {
    fileStore.createDirectories(logDirectory);
    long number = LogFileNames.FIRST_FILE_NUMBER;
    String path = LogFileNames.getPath(logDirectory, number);
    LogFile file =
        new LogFile(
            path,
            number,
            LogOutputs.createOutput(
                environment, fileStore, settings, path, 4 * Chunks.LENGTH, lastNodes));
    try {
      file.writeFileHeader(settings);
      file.writeControlBatch(BatchHeader.Type.LINK, FileLink.NO_PREDECESSOR.encodePayload());
      file.writeRecordBatches(
          List.of(new RecordBatch(new byte[1024], 0, 0, settings.get(LogSettings.CODEC))));
      file.syncBatches();
      lastNodes = file.getOutput().getPipelineNodes();
      SealedLog log = sealer.seal(logDirectory, logDirectory + "-sealed", number, extent -> {});
      LogReader.readAll(fileStore, log, (bytes, offset, length) -> {});
    } finally {
      file.getOutput().abort();
    }
  }
}
