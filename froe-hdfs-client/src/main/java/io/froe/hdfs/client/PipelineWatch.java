package io.froe.hdfs.client;

import java.util.List;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/** Compares the DataNodes of one file with their state at its creation. Thread-safe. */
final class PipelineWatch {
  private final DataNodeProber prober;

  /** No better nodes were available, so another file would have this level too. */
  private final int initialDegradationLevel;

  PipelineWatch(DataNodeProber prober, List<DatanodeInfo> chosenNodes) {
    this.prober = prober;
    initialDegradationLevel =
        chosenNodes.stream().mapToInt(prober::getDegradationLevel).max().orElse(0);
  }

  boolean hasUnresponsiveNode(List<DatanodeInfo> nodes) {
    return !prober.findSilentNodes(nodes).isEmpty()
        || nodes.stream().anyMatch(this::hasBecomeDegraded);
  }

  boolean hasBecomeDegraded(DatanodeInfo node) {
    return prober.getDegradationLevel(node) > initialDegradationLevel;
  }
}
