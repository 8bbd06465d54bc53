package io.froe.hdfs.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ticker;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.PlacementPreference;
import io.froe.runtime.filestore.PlacementPreference.Candidate;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/**
 * Chooses the DataNodes of a new file, and pings them first: a pipeline through a silent DataNode
 * blocks for 7 to 17 s. The choice is a hint to the NameNode. Thread-safe; methods block.
 */
final class ReplicaPlacer {
  private static final int MAX_QUICK_ROUND_COUNT = 3;

  private final DFSClient client;
  private final DataNodeProber prober;
  private final Duration responseTimeout;
  private final String writerHost;
  private final String writerRack;
  private final DataNodeReportCache reports;

  ReplicaPlacer(DFSClient client, DataNodeProber prober, Settings settings) {
    this.client = client;
    this.prober = prober;
    responseTimeout = settings.get(HdfsSettings.DATANODE_RESPONSE_TIMEOUT);
    writerHost = settings.get(RuntimeSettings.NODE_HOST);
    writerRack = settings.get(RuntimeSettings.NODE_RACK);
    reports = new DataNodeReportCache(client, responseTimeout, Ticker.systemTicker());
  }

  /**
   * Returns three to {@code maxCount} responsive DataNodes, or none if this user may not list
   * DataNodes.
   *
   * @throws IOException if fewer than three answer
   */
  List<DatanodeInfo> chooseNodes(PlacementPreference preference, long blockSize, int maxCount)
      throws IOException {
    if (isReportDenied()) {
      return List.of();
    }
    List<DatanodeInfo> candidates = getCandidates(blockSize);
    for (int round = 0; round < MAX_QUICK_ROUND_COUNT; round++) {
      candidates.removeIf(prober::isSuspect);
      List<DatanodeInfo> selected = selectNodes(preference, candidates, maxCount);
      if (selected.size() < FileStore.REPLICA_COUNT) {
        break;
      }
      List<DatanodeInfo> responsive =
          findResponsiveNodes(selected, responseTimeout, selected.size());
      // The pings may have revealed a slow disk.
      if (responsive.size() == selected.size()
          && selected.equals(selectNodes(preference, candidates, maxCount))) {
        return selected;
      }
      List<DatanodeInfo> silentNodes =
          selected.stream().filter(node -> !responsive.contains(node)).toList();
      silentNodes.forEach(prober::suspectNode);
      // If the whole rack is lost, each further round would find only one more of its nodes.
      List<String> racks = silentNodes.stream().map(DatanodeInfo::getNetworkLocation).toList();
      suspectSilentNodes(
          candidates.stream()
              .filter(node -> racks.contains(node.getNetworkLocation()) && !selected.contains(node))
              .toList());
    }
    return chooseAmongAllNodes(preference, blockSize, maxCount);
  }

  /** Returns the live DataNodes of a recent report, or none if this user may not list them. */
  List<DatanodeInfo> listLiveNodes() throws IOException {
    return reports.getReport().nodes();
  }

  /** Suspects the silent DataNodes of the last report. It needs no NameNode. */
  void probeKnownNodes() {
    suspectSilentNodes(reports.getLastReport().nodes());
  }

  /** Returns the number of racks with a DataNode that a new file would readily use. */
  int countHealthyRacks() throws IOException {
    reports.getReport();
    return (int)
        getCandidates(/* blockSize= */ 1).stream()
            .filter(node -> !prober.isSuspect(node) && prober.getDegradationLevel(node) == 0)
            .map(DatanodeInfo::getNetworkLocation)
            .distinct()
            .count();
  }

  /** Makes the next use of the report fetch a new one. */
  void expireReport() {
    reports.invalidateReport();
  }

  /** Returns whether this user may not list DataNodes. */
  boolean isReportDenied() throws IOException {
    return reports.getReport().isDenied();
  }

  /** Returns the DataNodes of a new report that are in service and answer. */
  List<DatanodeInfo> listResponsiveNodes() throws IOException {
    refreshReport();
    List<DatanodeInfo> nodes = getCandidates(/* blockSize= */ 0);
    return findResponsiveNodes(
        nodes, Duration.ofMillis(client.getConf().getSocketTimeout()), nodes.size());
  }

  /** Returns the DataNodes at {@code addresses}, or throws unless all of them answer. */
  List<DatanodeInfo> getResponsiveNodes(Set<String> addresses) throws IOException {
    List<DatanodeInfo> nodes =
        findResponsiveNodes(
            listLiveNodes().stream()
                .filter(node -> addresses.contains(node.getXferAddr()))
                .toList(),
            Duration.ofMillis(client.getConf().getSocketTimeout()),
            addresses.size());
    if (nodes.size() < addresses.size()) {
      throw new IOException("only nodes=" + nodes + " of " + addresses + " answer");
    }
    return nodes;
  }

  private List<DatanodeInfo> chooseAmongAllNodes(
      PlacementPreference preference, long blockSize, int maxCount) throws IOException {
    refreshReport();
    List<DatanodeInfo> candidates = getCandidates(blockSize);
    Duration socketTimeout = Duration.ofMillis(client.getConf().getSocketTimeout());
    List<DatanodeInfo> responsiveNodes = findResponsiveNodes(candidates, socketTimeout);
    int responsiveCount = responsiveNodes.size();
    if (responsiveCount < FileStore.REPLICA_COUNT) {
      throw new IOException(
          String.format(
              "three DataNodes are required: liveCount=%d, with room for blockSize=%d: %d,"
                  + " responsiveCount=%d",
              reports.getLastReport().nodes().size(),
              blockSize,
              candidates.size(),
              responsiveCount));
    }
    // Three nodes have answered. The others get a moment, so that the racks can still differ.
    candidates.removeAll(prober.findSilentNodes(candidates));
    List<DatanodeInfo> promptNodes =
        findResponsiveNodes(candidates, responseTimeout, candidates.size());
    // Under overload, fewer than three answer within that moment.
    return selectNodes(
        preference,
        promptNodes.size() < FileStore.REPLICA_COUNT ? responsiveNodes : promptNodes,
        maxCount);
  }

  private List<DatanodeInfo> selectNodes(
      PlacementPreference preference, List<DatanodeInfo> nodes, int maxCount) {
    return preference.selectNodes(nodes.stream().map(this::createCandidate).toList(), maxCount);
  }

  private Candidate<DatanodeInfo> createCandidate(DatanodeInfo node) {
    boolean isSameRack = node.getNetworkLocation().endsWith("/" + writerRack);
    boolean isSameHost =
        node.getHostName().equals(writerHost) || node.getIpAddr().equals(writerHost);
    return new Candidate<>(
        node,
        node.getXferAddr(),
        node.getNetworkLocation(),
        (isSameRack ? 0 : 1) + (isSameHost ? 0 : 1),
        prober.getDegradationLevel(node));
  }

  /** Pings {@code nodes} at once, and suspects those that miss the response timeout. */
  private void suspectSilentNodes(List<DatanodeInfo> nodes) {
    if (!nodes.isEmpty()) {
      findResponsiveNodes(nodes, responseTimeout, nodes.size());
      prober.findSilentNodes(nodes);
    }
  }

  /** Returns as soon as three of {@code nodes} have answered. */
  private List<DatanodeInfo> findResponsiveNodes(List<DatanodeInfo> nodes, Duration timeout) {
    return findResponsiveNodes(nodes, timeout, FileStore.REPLICA_COUNT);
  }

  /** Waits until {@code enoughCount} nodes have answered, all pings have ended, or the timeout. */
  private List<DatanodeInfo> findResponsiveNodes(
      List<DatanodeInfo> nodes, Duration timeout, int enoughCount) {
    List<DatanodeInfo> responsive = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    List<CompletableFuture<?>> pings = new ArrayList<>();
    for (DatanodeInfo node : nodes) {
      pings.add(
          prober
              .pingNode(node)
              .thenAccept(
                  hasAnswered -> {
                    if (hasAnswered && responsive.add(node) && responsive.size() >= enoughCount) {
                      finished.complete(true);
                    }
                  }));
    }
    CompletableFuture.allOf(pings.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> finished.complete(true));
    finished.completeOnTimeout(false, timeout.toNanos(), NANOSECONDS).join();
    return nodes.stream().filter(responsive::contains).toList();
  }

  private List<DatanodeInfo> getCandidates(long blockSize) {
    List<DatanodeInfo> candidates = new ArrayList<>(reports.getLastReport().nodes());
    candidates.removeIf(node -> !node.isInService() || node.getRemaining() < blockSize);
    Collections.shuffle(candidates);
    return candidates;
  }

  private void refreshReport() throws IOException {
    reports.invalidateReport();
    reports.getReport();
  }
}
