package io.froe.storage.filestore;

import java.io.IOException;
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
   * Completes with a message if the first daemons that this process uses are stock ones. A stock
   * DataNode that joins later only fails the log files that are placed on it.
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
    for (DatanodeInfo node : nodes) {
      if (!dataNodeClient.isKnownToHaveExtension(node)) {
        try {
          var unused = dataNodeClient.requestSyncDelay(node);
        } catch (StockDaemonException e) {
          throw recordRefusal(e);
        }
      }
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
