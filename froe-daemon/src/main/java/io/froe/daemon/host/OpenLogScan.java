package io.froe.daemon.host;

import io.froe.log.LogFileNames;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ListedFile;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.UnlistedReplicasException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;

/** Finds the replicas of the open files under some directories. It asks no DataNode. Blocks. */
record OpenLogScan(Environment environment, Executor executor, FileStore fileStore) {
  /** Returns the replicas by path. It can miss the files of a directory that is being renamed. */
  Map<String, List<LogReplica>> listOpenFiles(List<String> roots) throws IOException {
    Map<String, List<LogReplica>> replicasByPath = new ConcurrentSkipListMap<>();
    for (List<String> directories = roots; !directories.isEmpty(); ) {
      List<CompletableFuture<List<String>>> scans =
          directories.stream()
              .map(
                  path ->
                      Environment.submitTask(executor, () -> scanDirectory(path, replicasByPath)))
              .toList();
      directories = new ArrayList<>();
      for (CompletableFuture<List<String>> scan : scans) {
        directories.addAll(environment.await(scan));
      }
    }
    return replicasByPath;
  }

  /** Returns the subdirectories. */
  private List<String> scanDirectory(String directory, Map<String, List<LogReplica>> replicasByPath)
      throws IOException {
    List<String> subdirectories = new ArrayList<>();
    try {
      for (ListedFile file : fileStore.listLogFiles(directory)) {
        FileEntry entry = file.getEntry();
        String path = directory + "/" + entry.name();
        if (entry.isDirectory()) {
          subdirectories.add(path);
        } else if (LogFileNames.parseFileNumber(entry.name()).isPresent() && !file.isClosed()) {
          replicasByPath.put(path, listReplicas(file));
        }
      }
      return subdirectories;
    } catch (FileNotFoundException e) {
      return List.of();
    }
  }

  private static List<LogReplica> listReplicas(ListedFile file) throws IOException {
    try {
      return file.listReplicas();
    } catch (FileNotFoundException | UnlistedReplicasException e) {
      return List.of();
    }
  }
}
