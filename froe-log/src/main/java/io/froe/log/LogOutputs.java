package io.froe.log;

import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.Set;

/** Decides whether a writer's new file is a segment or an HDFS file. */
public final class LogOutputs {
  private LogOutputs() {}

  public static boolean usesSegments(Environment environment, Settings settings) {
    return environment.getClusterVersion().isFinalized() || settings.get(LogSettings.USE_SEGMENTS);
  }

  public static Quorum getQuorum(Settings settings) {
    int replicaCount = settings.get(LogSettings.SEGMENT_REPLICAS);
    return new Quorum(
        Math.min(settings.get(LogSettings.SEGMENT_ACKNOWLEDGMENTS), replicaCount), replicaCount);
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
    return usesSegments(environment, settings)
        ? fileStore.createSegment(path, maxLength, getQuorum(settings), avoidedNodes)
        : fileStore.createLogFile(path, maxLength, avoidedNodes);
  }

  /** Like {@link #createOutput}, on exactly {@code nodes}. See {@link LogStore#createProbeFile}. */
  public static WritableFile createProbeOutput(
      Environment environment, LogStore fileStore, String path, long maxLength, Set<String> nodes)
      throws IOException {
    return environment.getClusterVersion().isFinalized()
        ? fileStore.createProbeSegment(path, maxLength, nodes)
        : fileStore.createProbeFile(path, maxLength, nodes);
  }
}
