package io.froe.hdfs.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks DataNodes directly about themselves and their replicas, and remembers which ones did not
 * answer or have a slow disk. The NameNode needs seconds to notice the same.
 *
 * <p>Suspicion only orders choices, and never affects safety. Thread-safe.
 */
final class DataNodeProber {
  private static final Logger logger = LoggerFactory.getLogger(DataNodeProber.class);
  private static final long RECHECK_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final AvoidedRacks avoidedRacks = new AvoidedRacks();
  private final DataNodeClient client;
  private final long responseTimeoutNanos;
  private final DiskRanking diskRanking;
  private final Executor executor;
  private final Map<String, Long> recheckNanosBySuspect = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Boolean>> pingsByAddress = new ConcurrentHashMap<>();
  private final Map<String, Long> firstUnansweredPingNanosByAddress = new ConcurrentHashMap<>();
  private final Map<String, Long> responseNanosByStockAddress = new ConcurrentHashMap<>();
  private volatile Set<String> unhealthyAddresses = Set.of();

  DataNodeProber(DataNodeClient client, Duration responseTimeout, Executor executor) {
    this.client = client;
    responseTimeoutNanos = responseTimeout.toNanos();
    diskRanking = new DiskRanking(responseTimeout);
    this.executor = executor;
  }

  AvoidedRacks getAvoidedRacks() {
    return avoidedRacks;
  }

  void setUnhealthyNodes(Set<String> addresses) {
    unhealthyAddresses = Set.copyOf(addresses);
  }

  void suspectNode(DatanodeInfo node) {
    recheckNanosBySuspect.put(node.getXferAddr(), System.nanoTime() + RECHECK_INTERVAL_NANOS);
  }

  /** Returns whether to avoid {@code node}. A suspect is pinged in the background now and then. */
  boolean isSuspect(DatanodeInfo node) {
    Long recheckNanos =
        recheckNanosBySuspect.isEmpty() ? null : recheckNanosBySuspect.get(node.getXferAddr());
    if (recheckNanos != null && System.nanoTime() - recheckNanos > 0) {
      suspectNode(node);
      pingNode(node);
    }
    return recheckNanos != null;
  }

  /** Starts no ping, unlike {@link #isSuspect}. */
  boolean isSilentOrEvicted(String address) {
    return recheckNanosBySuspect.containsKey(address) || unhealthyAddresses.contains(address);
  }

  /**
   * Returns 3 for a stock DataNode, 2 for a node that reports a slow or failing disk, 1 for one
   * that is only evicted and may be repaired already, and otherwise 0. Nodes with a lower level are
   * used first.
   */
  int getDegradationLevel(DatanodeInfo node) {
    long nowNanos = System.nanoTime();
    Long stockResponseNanos = responseNanosByStockAddress.get(node.getXferAddr());
    if (stockResponseNanos != null) {
      if (nowNanos - stockResponseNanos > RECHECK_INTERVAL_NANOS) {
        pingNode(node);
      }
      return 3;
    }
    boolean isSlow = diskRanking.isSlow(node.getXferAddr(), nowNanos);
    if (isSlow && diskRanking.getAgeNanos(node.getXferAddr(), nowNanos) > RECHECK_INTERVAL_NANOS) {
      pingNode(node);
    }
    return isSlow ? 2 : unhealthyAddresses.contains(node.getXferAddr()) ? 1 : 0;
  }

  /** Pings {@code nodes}, and returns and suspects those whose answer is already overdue. */
  List<DatanodeInfo> findSilentNodes(List<DatanodeInfo> nodes) {
    long nowNanos = System.nanoTime();
    List<DatanodeInfo> silentNodes =
        nodes.stream()
            .filter(
                node ->
                    nowNanos
                            - firstUnansweredPingNanosByAddress.getOrDefault(
                                node.getXferAddr(), nowNanos)
                        >= responseTimeoutNanos)
            .toList();
    silentNodes.forEach(this::suspectNode);
    nodes.forEach(this::pingNode);
    return silentNodes;
  }

  /** Completes with whether {@code node} answered within the socket timeout. */
  CompletableFuture<Boolean> pingNode(DatanodeInfo node) {
    CompletableFuture<Boolean> ping = new CompletableFuture<>();
    CompletableFuture<Boolean> outstanding = pingsByAddress.putIfAbsent(node.getXferAddr(), ping);
    if (outstanding != null) {
      return outstanding;
    }
    firstUnansweredPingNanosByAddress.putIfAbsent(node.getXferAddr(), System.nanoTime());
    Environment.submitTask(executor, () -> client.requestSyncDelay(node))
        .whenComplete(
            (syncDelay, failure) -> {
              boolean hasAnswered = failure == null || isFromRunningNode(failure);
              diskRanking.recordDelay(
                  node.getXferAddr(), failure == null ? syncDelay : null, System.nanoTime());
              if (failure instanceof StockDaemonException) {
                if (responseNanosByStockAddress.put(node.getXferAddr(), System.nanoTime())
                    == null) {
                  logger.warn("New files avoid a DataNode: {}", failure.getMessage());
                }
              } else {
                responseNanosByStockAddress.remove(node.getXferAddr());
              }
              if (hasAnswered) {
                recheckNanosBySuspect.remove(node.getXferAddr());
                firstUnansweredPingNanosByAddress.remove(node.getXferAddr());
              } else {
                suspectNode(node);
              }
              pingsByAddress.remove(node.getXferAddr());
              ping.complete(hasAnswered);
            });
    return ping;
  }

  /**
   * Asks all replicas of an unfinished block at once, and returns the first visible length. A
   * replica that may be incomplete reports a negative one, which does not count. Blocks.
   */
  OptionalLong findVisibleLength(LocatedBlock block) {
    CompletableFuture<OptionalLong> result = new CompletableFuture<>();
    List<CompletableFuture<?>> replies = new ArrayList<>();
    for (DatanodeInfo node : block.getLocations()) {
      replies.add(
          Environment.submitTask(executor, () -> client.requestVisibleLength(node, block))
              .thenAccept(
                  length -> {
                    if (length >= 0) {
                      result.complete(OptionalLong.of(length));
                    }
                  }));
    }
    CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .whenComplete((unused, failure) -> result.complete(OptionalLong.empty()));
    return result.join();
  }

  /**
   * Returns the greatest length of {@code block}, or throws unless three replicas report one. The
   * NameNode does not list those of DataNodes that it counts as dead, and they may be longer.
   */
  long findLongestLength(LocatedBlock block) throws IOException {
    LongSummaryStatistics lengths = new LongSummaryStatistics();
    for (DatanodeInfo node : block.getLocations()) {
      lengths.accept(client.requestVisibleLength(node, block));
    }
    if (lengths.getCount() < FileStore.REPLICA_COUNT || lengths.getMin() < 0) {
      throw new IOException("a replica of block=" + block.getBlock() + " has no known length");
    }
    return lengths.getMax();
  }

  /** A running DataNode may reject the call. One that is still starting asks for a retry. */
  private static boolean isFromRunningNode(Throwable failure) {
    return failure instanceof StockDaemonException
        || (failure instanceof RemoteException remote
            && !remote.getClassName().equals(RetriableException.class.getName()));
  }

  /** Returns the path of the block file on the machine of {@code node}. Blocks. */
  String requestBlockPath(DatanodeInfo node, LocatedBlock block) throws IOException {
    return client.requestBlockPath(node, block);
  }
}
