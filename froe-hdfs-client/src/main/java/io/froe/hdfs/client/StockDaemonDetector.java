package io.froe.hdfs.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/** Keeps logs off HDFS daemons that {@code bin/froe} has not started. Thread-safe. */
public final class StockDaemonDetector {
  /** A NameNode publishes this value among its server defaults, and no writer uses it. */
  private static final int MARKER_PACKET_SIZE = 0xF20E;

  private final DFSClient client;
  private final DataNodeClient dataNodeClient;
  private final CompletableFuture<String> refusal = new CompletableFuture<>();
  private volatile boolean hasVerifiedPipeline;

  StockDaemonDetector(DFSClient client, DataNodeClient dataNodeClient) {
    this.client = client;
    this.dataNodeClient = dataNodeClient;
  }

  public static void markNameNode(Configuration configuration) {
    configuration.setInt("dfs.client-write-packet-size", MARKER_PACKET_SIZE);
  }

  /**
   * Completes with a message if this process starts on a stock NameNode, or on a pipeline of only
   * stock DataNodes. Those rank last, so that pipeline is chosen only if no other node responds.
   */
  public CompletableFuture<String> getRefusal() {
    return refusal;
  }

  /** Blocks, except while Hadoop has the NameNode's defaults cached. */
  void checkNameNode() throws IOException {
    if (client.getServerDefaults().getWritePacketSize() != MARKER_PACKET_SIZE) {
      throw recordRefusal(new StockDaemonException("NameNode", "namenode", /* cause= */ null));
    }
  }

  /** Blocks for one call to each node that has not answered a ping yet. */
  void checkPipeline(List<DatanodeInfo> nodes) throws IOException {
    checkNameNode();
    List<StockDaemonException> failures = new ArrayList<>();
    for (DatanodeInfo node : nodes) {
      if (!dataNodeClient.isKnownToHaveExtension(node)) {
        try {
          var unused = dataNodeClient.requestSyncDelay(node);
        } catch (StockDaemonException e) {
          failures.add(e);
        }
      }
    }
    if (!failures.isEmpty()) {
      throw failures.size() == nodes.size() ? recordRefusal(failures.get(0)) : failures.get(0);
    }
    hasVerifiedPipeline = true;
  }

  private StockDaemonException recordRefusal(StockDaemonException failure) {
    if (!hasVerifiedPipeline) {
      refusal.complete(failure.getMessage());
    }
    return failure;
  }
}
