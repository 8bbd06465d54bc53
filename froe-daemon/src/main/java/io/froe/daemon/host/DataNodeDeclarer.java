package io.froe.daemon.host;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.froe.coordinator.store.CatalogDirectory;
import io.froe.coordinator.store.VersionMarkers;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.DataNodeRegistry;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.protocol.LostHostReport;
import io.froe.protocol.LostNode;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.NodeIdentity;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.StorePaths;
import io.grpc.Status;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Declares DataNode identities lost in the {@link DataNodeRegistry}. Thread-safe; it blocks. */
record DataNodeDeclarer(Environment environment, Executor executor, HdfsFileStore fileStore) {
  /** What has been found of the selected hosts' DataNodes. */
  record Findings(List<NodeIdentity> absentNodes, Map<String, List<LogReplica>> replicasByPath) {}

  /** Finds the selected identities that no process has, and adds the others to {@code report}. */
  Findings findAbsentNodes(HostSelection hosts, LostHostReport.Builder report) throws IOException {
    Map<String, List<LogReplica>> replicasByPath =
        new OpenLogScan(environment, executor, fileStore)
            .listOpenFiles(List.of(StorePaths.LOG_ROOT, CatalogDirectory.ROOT));
    // Later sources have later addresses. A DataNode of an earlier release is not in the registry.
    Map<String, NodeIdentity> nodesById = new TreeMap<>();
    replicasByPath.values().stream()
        .flatMap(List::stream)
        .map(LogReplica::getIdentity)
        .forEach(node -> nodesById.put(node.id(), node));
    fileStore
        .getRegistry()
        .listIdentities(executor)
        .forEach(node -> nodesById.put(node.id(), node));
    List<NodeIdentity> registeredNodes = fileStore.getRegistry().listLiveIdentities();
    registeredNodes.forEach(node -> nodesById.put(node.id(), node));
    nodesById.values().removeIf(node -> !hosts.selectNode(node.name(), node.host()));

    DataNodePresence presence = DataNodePresence.probeNodes(nodesById.values(), registeredNodes);
    presence
        .runningAddresses()
        .forEach(address -> report.addRunningNodes(Role.DATANODE + " " + address));
    if (!presence.absentNodes().isEmpty()
        && VersionMarkers.findVersion(fileStore) < ClusterVersion.NEWEST) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "clusterVersion=5 has no declarations: start empty DataNodes at the lost addresses, or restart the remaining ones once with datanode.trust-unverified-replicas=true")
          .asRuntimeException();
    }
    return new Findings(presence.absentNodes(), replicasByPath);
  }

  /** Adds the absent nodes to {@code report}, and declares those in {@code confirmedIds}. */
  void declareNodes(Findings findings, Set<String> confirmedIds, LostHostReport.Builder report)
      throws IOException {
    Multiset<String> fileCountsById = HashMultiset.create();
    findings.replicasByPath.values().stream()
        .flatMap(List::stream)
        .forEach(replica -> fileCountsById.add(replica.getIdentity().id()));
    Set<String> absentIds =
        findings.absentNodes.stream().map(NodeIdentity::id).collect(Collectors.toSet());
    Map<String, List<LogReplica>> affectedFiles =
        Maps.filterValues(
            findings.replicasByPath,
            replicas -> listNodeIds(replicas).stream().anyMatch(absentIds::contains));
    Set<String> nodeIds = new HashSet<>(absentIds);
    affectedFiles.values().forEach(replicas -> nodeIds.addAll(listNodeIds(replicas)));
    Set<String> declaredIds =
        updateDeclarations(nodeIds, Sets.intersection(absentIds, confirmedIds));
    for (NodeIdentity node : findings.absentNodes) {
      report.addNodes(
          LostNode.newBuilder()
              .setRole(Role.DATANODE.toString())
              .setAddress(node.name())
              .setId(node.id())
              .setOpenLogFileCount(fileCountsById.count(node.id()))
              .setIsDeclared(declaredIds.contains(node.id())));
    }
    affectedFiles.forEach(
        (path, replicas) -> {
          long remainingCount =
              listNodeIds(replicas).stream()
                  .filter(id -> !absentIds.contains(id) && !declaredIds.contains(id))
                  .count();
          if (remainingCount < Quorum.getQuorumOf(replicas).getFenceCount()) {
            report.addEndangeredFiles(path);
          }
        });
  }

  /** Declares {@code lostIds}, and returns all declared ones among {@code nodeIds}. */
  private Set<String> updateDeclarations(Set<String> nodeIds, Set<String> lostIds)
      throws IOException {
    DataNodeRegistry registry = fileStore.getRegistry();
    Map<String, CompletableFuture<Boolean>> resultsById = new TreeMap<>();
    for (String id : nodeIds) {
      resultsById.put(
          id,
          Environment.submitTask(
              executor,
              () -> {
                if (lostIds.contains(id)) {
                  registry.declareLost(id);
                }
                return registry.isDeclaredLost(id);
              }));
    }
    Set<String> declaredIds = new HashSet<>();
    for (var result : resultsById.entrySet()) {
      if (environment.await(result.getValue())) {
        declaredIds.add(result.getKey());
      }
    }
    return declaredIds;
  }

  private static List<String> listNodeIds(List<LogReplica> replicas) {
    return replicas.stream().map(replica -> replica.getIdentity().id()).toList();
  }
}
