package io.froe.simulation;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaCount;
import io.froe.runtime.filestore.ReplicaVerification;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The client of one process for a {@link SimulatedHdfs}. */
final class SimulatedFileStore implements FileStore {
  private final SimulatedHdfs hdfs;
  private final Namespace namespace;
  private final FileCalls calls;
  private Set<String> unhealthyNodes = Set.of();

  SimulatedFileStore(SimulatedHdfs hdfs, FileCalls calls) {
    this.hdfs = hdfs;
    this.namespace = hdfs.namespace;
    this.calls = calls;
  }

  @Override
  public long getRestoreId() {
    return hdfs.restoreId;
  }

  @Override
  public void createDirectories(String path) throws IOException {
    calls.call(
        FileOperation.CREATE_DIRECTORIES,
        path,
        () -> {
          namespace.createDirectories(path);
          return true;
        });
    calls.awaitNameNodeCalls(path, NameNodeCall.SET_TIMES);
  }

  @Override
  public WritableFile createLogFile(String path, long maxLength, Set<String> avoidedNodes)
      throws IOException {
    StoredFile file = calls.call(FileOperation.CREATE_FILE, path, () -> namespace.createFile(path));
    return new SimulatedWritableFile(
        hdfs, calls, path, file, maxLength, addUnhealthyNodes(avoidedNodes));
  }

  @Override
  public WritableFile createProbeFile(String path, long maxLength, Set<String> nodes)
      throws IOException {
    if (!listResponsiveNodes().containsAll(nodes)) {
      throw new IOException("one of nodes=" + nodes + " does not answer");
    }
    StoredFile file = calls.call(FileOperation.CREATE_FILE, path, () -> namespace.createFile(path));
    return new SimulatedWritableFile(
        hdfs, calls, path, file, maxLength, Sets.difference(listStorageNodes().keySet(), nodes));
  }

  @Override
  public Map<String, String> listStorageNodes() {
    return Maps.toMap(hdfs.getNodes().stream().map(StorageNode::getHost).toList(), host -> host);
  }

  @Override
  public void setUnhealthyNodes(Set<String> nodes) {
    unhealthyNodes = nodes;
  }

  /**
   * Avoids reported slow disks, suspects, unhealthy nodes and then {@code avoidedNodes}, as far as
   * three others remain.
   */
  Set<String> addUnhealthyNodes(Set<String> avoidedNodes) {
    List<String> slowNodes =
        hdfs.getNodes().stream()
            .filter(StorageNode::reportsSlowDisk)
            .map(StorageNode::getHost)
            .toList();
    if (slowNodes.isEmpty() && unhealthyNodes.isEmpty()) {
      return Set.copyOf(avoidedNodes);
    }
    List<String> nodes = listResponsiveNodes();
    Set<String> suspects = avoidedNodes.size() < REPLICA_COUNT ? avoidedNodes : Set.of();
    return Stream.of(slowNodes, suspects, unhealthyNodes, avoidedNodes)
        .flatMap(group -> nodes.stream().filter(group::contains))
        .distinct()
        .limit(Math.max(0, nodes.size() - REPLICA_COUNT))
        .collect(Collectors.toSet());
  }

  /** See {@link io.froe.runtime.filestore.PlacementPreference.Candidate}. */
  int getDegradationLevel(StorageNode node) {
    return node.reportsSlowDisk() ? 2 : unhealthyNodes.contains(node.getHost()) ? 1 : 0;
  }

  private List<String> listResponsiveNodes() {
    return hdfs.getNodes().stream()
        .filter(StorageNode::isResponsive)
        .map(StorageNode::getHost)
        .toList();
  }

  @Override
  public WritableFile createDataFile(String path) throws IOException {
    return createLogFile(path, SimulatedWritableFile.DATA_FILE_LENGTH, Set.of());
  }

  @Override
  public ReadableFile openFile(String path) throws IOException {
    return calls.call(
        FileOperation.OPEN,
        path,
        () -> {
          StoredFile file = namespace.getFile(path);
          long length = file.findVisibleLength(path, hdfs.simulation.getRandom().nextInt(6));
          return new SimulatedReadableFile(hdfs, calls, path, file, length, null);
        });
  }

  @Override
  public ReadableFile openFilePrefix(String path, long length) throws IOException {
    return calls.call(
        FileOperation.OPEN,
        path,
        () -> new SimulatedReadableFile(hdfs, calls, path, namespace.getFile(path), length, null));
  }

  @Override
  public List<LogReplica> listLogReplicas(String path) throws IOException {
    calls.awaitNameNodeCalls(path, NameNodeCall.GET_ATTRIBUTES);
    return calls.call(
        FileOperation.GET_REPLICAS,
        path,
        () -> {
          StoredFile file = namespace.getFile(path);
          if (file.reportedLength == 0) {
            return List.of();
          }
          return file.pipeline.stream()
              .<LogReplica>map(node -> new SimulatedLogReplica(hdfs, calls, path, file, node))
              .toList();
        });
  }

  @Override
  public List<String> listUnresponsiveNodes() {
    return hdfs.getNodes().stream()
        .filter(node -> !node.isResponsive())
        .map(StorageNode::getHost)
        .toList();
  }

  @Override
  public List<FileEntry> listDirectory(String path) throws IOException {
    return calls.call(FileOperation.LIST, path, () -> namespace.listDirectory(path));
  }

  @Override
  public boolean exists(String path) throws IOException {
    return calls.call(FileOperation.EXISTS, path, () -> namespace.filesByPath.containsKey(path));
  }

  @Override
  public void rename(String source, String destination) throws IOException {
    calls.call(
        FileOperation.RENAME,
        source,
        () -> {
          namespace.rename(source, destination);
          return true;
        });
  }

  @Override
  public void delete(String path) throws IOException {
    calls.call(
        FileOperation.DELETE,
        path,
        () -> {
          namespace.delete(path);
          return true;
        });
  }

  @Override
  public Set<String> listClosedFiles(String path) throws IOException {
    return calls.call(FileOperation.IS_CLOSED, path, () -> namespace.listClosedFiles(path));
  }

  @Override
  public boolean isFileClosed(String path) throws IOException {
    return calls.call(FileOperation.IS_CLOSED, path, () -> namespace.getFile(path).isClosed);
  }

  @Override
  public void countReplicas(String directory, Consumer<ReplicaCount> consumer) throws IOException {
    calls
        .call(
            FileOperation.GET_REPLICAS,
            directory,
            () ->
                namespace.filesByPath.entrySet().stream()
                    .filter(entry -> entry.getKey().startsWith(directory + "/"))
                    .filter(
                        entry -> entry.getValue().isClosed || entry.getValue().reportedLength > 0)
                    .map(entry -> countFileReplicas(entry.getKey(), entry.getValue()))
                    .toList())
        .forEach(consumer);
  }

  private static ReplicaCount countFileReplicas(String path, StoredFile file) {
    long usableCount =
        file.getResponsiveReplicas().stream()
            .filter(replica -> !replica.isReportedCorrupt)
            .filter(replica -> file.isClosed || replica.length >= replica.notedLength.orElse(0))
            .count();
    return new ReplicaCount(
        path, file.isClosed, file.reportedLength == 0 ? REPLICA_COUNT : (int) usableCount);
  }

  @Override
  public List<ReplicaVerification> verifyReplicas(
      String path, Predicate<String> nodeFilter, long bytesPerSecond) throws IOException {
    return calls.call(
        FileOperation.GET_REPLICAS,
        path,
        () -> {
          List<ReplicaVerification> results = new ArrayList<>();
          for (Replica replica : namespace.getFile(path).getResponsiveReplicas()) {
            if (nodeFilter.test(replica.node.getHost())) {
              replica.isReportedCorrupt = replica.corruptOffset >= 0 && !replica.isCorruptionSilent;
              results.add(
                  ReplicaVerification.createResult(
                      replica.node.getHost(), !replica.isReportedCorrupt));
            }
          }
          return results;
        });
  }

  @Override
  public List<String> getReplicaHosts(String path) throws IOException {
    return calls.call(
        FileOperation.GET_REPLICAS,
        path,
        () -> hdfs.getReplicaNodes(path).stream().map(StorageNode::getHost).toList());
  }
}
