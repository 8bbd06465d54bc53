package io.froe.hdfs.client;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReplicaCount;
import io.froe.runtime.filestore.ReplicaReport;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/**
 * One run of {@link FileStore#countReplicas}. It costs one NameNode call for each page of a
 * directory, one ping for each DataNode, and one call for each replica of an open file.
 *
 * <p>Blocks, and is confined to one thread.
 */
final class ReplicaScan {
  /** A file can be closed before all of its DataNodes have told the NameNode of their replicas. */
  private static final Duration RECOUNT_DELAY = Duration.ofMillis(500);

  private static final int MAX_RECOUNTED_FILE_COUNT = 100;

  private final DFSClient client;
  private final DataNodeClient dataNodeClient;
  private final DataNodeProber prober;
  private final Executor executor;
  private final String root;
  private final Map<String, CompletableFuture<Boolean>> pingsByUuid = new HashMap<>();
  private final List<String> recountedPaths = new ArrayList<>();

  ReplicaScan(
      DFSClient client,
      DataNodeClient dataNodeClient,
      DataNodeProber prober,
      Executor executor,
      String root) {
    this.client = client;
    this.dataNodeClient = dataNodeClient;
    this.prober = prober;
    this.executor = executor;
    this.root = root;
  }

  /** Pings {@code liveNodes} first, so that the timeouts of a silent rack overlap. */
  void countReplicas(
      String directory, List<DatanodeInfo> liveNodes, Consumer<ReplicaCount> consumer)
      throws IOException {
    liveNodes.forEach(this::pingOnce);
    scanDirectory(directory, consumer);
    if (!recountedPaths.isEmpty()) {
      Uninterruptibles.sleepUninterruptibly(RECOUNT_DELAY);
    }
    for (String path : recountedPaths) {
      try {
        consumer.accept(countFile(path, client.getLocatedBlocks(root + path, 0, Long.MAX_VALUE)));
      } catch (FileNotFoundException e) {
        // It was deleted or renamed after the listing.
      }
    }
  }

  private void scanDirectory(String directory, Consumer<ReplicaCount> consumer) throws IOException {
    List<HdfsFileStatus> entries;
    try {
      entries = PlainHdfsStore.listStatuses(client, root + directory, /* needsBlocks= */ true);
    } catch (FileNotFoundException e) {
      return;
    }
    for (HdfsFileStatus entry : entries) {
      String path = directory + "/" + entry.getLocalName();
      if (entry.isDirectory()) {
        scanDirectory(path, consumer);
      } else if (entry.getLen() > 0) {
        ReplicaCount count = countFile(path, ((HdfsLocatedFileStatus) entry).getLocatedBlocks());
        if (!count.isSufficient() && recountedPaths.size() < MAX_RECOUNTED_FILE_COUNT) {
          recountedPaths.add(path);
        } else {
          consumer.accept(count);
        }
      } else if (!((HdfsLocatedFileStatus) entry).getLocatedBlocks().isUnderConstruction()) {
        consumer.accept(new ReplicaCount(path, /* isClosed= */ true, FileStore.REPLICA_COUNT));
      }
    }
  }

  private ReplicaCount countFile(String path, LocatedBlocks blocks) {
    LocatedBlock last = blocks.getLastLocatedBlock();
    int usableCount = countBlock(last, blocks.isLastBlockComplete());
    for (LocatedBlock block : blocks.getLocatedBlocks()) {
      if (block.getStartOffset() < last.getStartOffset()) {
        usableCount = Math.min(usableCount, countBlock(block, /* isComplete= */ true));
      }
    }
    return new ReplicaCount(path, !blocks.isUnderConstruction(), usableCount);
  }

  /** The locations of an incomplete block are only those that the NameNode once chose for it. */
  private int countBlock(LocatedBlock block, boolean isComplete) {
    List<CompletableFuture<Boolean>> responses =
        LogPipelines.removeDuplicates(Arrays.asList(block.getLocations())).stream()
            .filter(node -> node.isInService() && !block.isCorrupt())
            .map(node -> isComplete ? pingOnce(node) : checkOpenReplica(node, block))
            .toList();
    return (int) responses.stream().filter(CompletableFuture::join).count();
  }

  private CompletableFuture<Boolean> checkOpenReplica(DatanodeInfo node, LocatedBlock block) {
    return pingOnce(node)
        .thenCompose(
            hasAnswered ->
                Environment.submitTask(executor, () -> hasAnswered && hasSyncedBytes(node, block)))
        .exceptionally(failure -> false);
  }

  private boolean hasSyncedBytes(DatanodeInfo node, LocatedBlock block) throws IOException {
    ReplicaReport report = dataNodeClient.inspectReplica(node, block);
    return !report.isTruncated() && report.readableLength() >= block.getBlockSize();
  }

  private CompletableFuture<Boolean> pingOnce(DatanodeInfo node) {
    return pingsByUuid.computeIfAbsent(node.getDatanodeUuid(), unused -> prober.pingNode(node));
  }
}
