package io.froe.log;

import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.Set;

/** Decides whether a writer's new file is a segment or an HDFS file. */
public final class LogOutputs {
  private LogOutputs() {}

  public static boolean usesSegments(Environment environment, Settings settings) {
    return environment.getClusterVersion().isFinalized() && settings.get(LogSettings.USE_SEGMENTS);
  }

  /** Creates a file that accepts only valid chunks. See {@link LogStore#createLogFile}. */
  public static WritableFile createOutput(
      Environment environment,
      LogStore fileStore,
      Settings settings,
      String path,
      long maxLength,
      Set<String> avoidedNodes)
      throws IOException {
    Quorum quorum = new Quorum(FileStore.REPLICA_COUNT, settings.get(LogSettings.SEGMENT_REPLICAS));
    return usesSegments(environment, settings)
        ? fileStore.createSegment(path, maxLength, quorum, avoidedNodes)
        : fileStore.createLogFile(path, maxLength, avoidedNodes);
  }
}
