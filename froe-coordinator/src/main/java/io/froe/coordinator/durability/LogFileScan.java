package io.froe.coordinator.durability;

import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.store.CatalogFiles;
import io.froe.coordinator.store.CatalogLog;
import io.froe.coordinator.store.MirrorDirectory;
import io.froe.log.LogFileNames;
import io.froe.log.copy.PrefixCopy;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReplicaCount;
import io.froe.runtime.filestore.StorePaths;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Counts the replicas of the servers' logs, the catalog and its mirror. An open log file counts
 * only until its {@link PrefixCopy} exists.
 */
final class LogFileScan implements FileScan {
  private final CatalogFiles catalogFiles;
  private final List<ReplicaCount> insufficientCounts = new ArrayList<>();
  private final Set<PrefixCopy> copies = new HashSet<>();
  private final Set<String> copiedPaths = new HashSet<>();

  LogFileScan(CatalogFiles catalogFiles) {
    this.catalogFiles = catalogFiles;
  }

  static String getParent(String path) {
    return path.substring(0, path.lastIndexOf('/'));
  }

  static List<String> listDirectories(CatalogFiles catalogFiles) {
    return List.of(
        catalogFiles.getDirectory(),
        MirrorDirectory.ROOT,
        StorePaths.MIRROR_LOG_ROOT,
        StorePaths.LOG_ROOT);
  }

  @Override
  public void countReplicas(FileStore fileStore) throws IOException {
    for (String directory : listDirectories(catalogFiles)) {
      fileStore.countReplicas(directory, this::addCount);
    }
  }

  @Override
  public List<ReplicaCount> findDeficits(CatalogLog log) {
    if (insufficientCounts.isEmpty()) {
      return List.of();
    }
    Set<String> sealedPaths = new HashSet<>();
    Map<String, Long> firstNumbersByDirectory = new HashMap<>();
    catalogFiles.listAdoptedExtentPaths().forEach(path -> sealedPaths.add(resolveExtent(path)));
    firstNumbersByDirectory.put(catalogFiles.getLogDirectory(), LogFileNames.FIRST_FILE_NUMBER);
    for (CatalogServer server : log.getCatalog().getServers()) {
      long incarnation = server.getIncarnation();
      if (!server.hasSealedLog()) {
        long firstNumber = server.getFirstLogFileNumber();
        firstNumbersByDirectory.put(StorePaths.getLogDirectory(incarnation), firstNumber);
        firstNumbersByDirectory.put(StorePaths.getSealedLogDirectory(incarnation), firstNumber);
      } else if (!server.isRetired()) {
        server
            .getDeath()
            .getLog()
            .getExtentsList()
            .forEach(extent -> sealedPaths.add(resolveExtent(extent.getPath())));
      }
    }
    return insufficientCounts.stream()
        .filter(
            count ->
                sealedPaths.contains(count.path())
                    || MirrorDirectory.isMirrorFile(count.path())
                    || isClosedMirrorLogFile(count)
                    || catalogFiles.isSnapshot(count.path())
                    || isInUnsealedLog(count, firstNumbersByDirectory))
        .toList();
  }

  /** The writer of the mirror's log replaces and copies an open file by itself. */
  private static boolean isClosedMirrorLogFile(ReplicaCount count) {
    String path =
        PrefixCopy.parsePath(count.path()).map(PrefixCopy::sourcePath).orElse(count.path());
    return count.isClosed()
        && path.startsWith(StorePaths.MIRROR_LOG_ROOT + "/")
        && LogFileNames.parseFileNumber(path.substring(getParent(path).length() + 1)).isPresent();
  }

  private void addCount(ReplicaCount count) {
    PrefixCopy.parsePath(count.path())
        .ifPresent(
            copy -> {
              copies.add(copy);
              copiedPaths.add(copy.sourcePath());
            });
    if (!count.isSufficient()) {
      insufficientCounts.add(count);
    }
  }

  /** Returns the file that a reader of the extent opens. */
  private String resolveExtent(String extentPath) {
    return PrefixCopy.parsePath(extentPath)
        .filter(copy -> !copies.contains(copy))
        .map(PrefixCopy::sourcePath)
        .orElse(extentPath);
  }

  private boolean isInUnsealedLog(ReplicaCount count, Map<String, Long> firstNumbersByDirectory) {
    String path = count.path();
    String directory = getParent(path);
    Long firstNumber = firstNumbersByDirectory.get(directory);
    if (firstNumber == null || (copiedPaths.contains(path) && !count.isClosed())) {
      return false;
    }
    String sourcePath = PrefixCopy.parsePath(path).map(PrefixCopy::sourcePath).orElse(path);
    return LogFileNames.parseFileNumber(sourcePath.substring(directory.length() + 1)).orElse(-1)
        >= firstNumber;
  }
}
