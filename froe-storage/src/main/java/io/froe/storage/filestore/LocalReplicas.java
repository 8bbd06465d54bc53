package io.froe.storage.filestore;

import io.froe.runtime.Environment;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.net.NetUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the block files of DataNodes on this machine, and limits reads of them. Thread-safe. */
final class LocalReplicas {
  private static final Logger logger = LoggerFactory.getLogger(LocalReplicas.class);

  /**
   * A local read has no timeout, so a stalled disk may hold this many threads. Further reads go
   * through the DataNodes, where they are hedged.
   */
  private static final int MAX_CONCURRENT_READS = 12;

  /** After a stalled read, local reads stop for this many times its duration. */
  private static final int BYPASS_FACTOR = 10;

  private static final long MAX_BYPASS_NANOS = Duration.ofSeconds(30).toNanos();

  private final DataNodeProber prober;
  private final long stallNanos;
  private final Executor executor;
  private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS);
  private final AtomicBoolean hasLoggedFailure = new AtomicBoolean();
  private volatile long bypassEndNanos = System.nanoTime();

  LocalReplicas(DataNodeProber prober, Duration responseTimeout, Executor executor) {
    // Longer than a hedged read through the DataNodes takes when the first one is stalled.
    stallNanos = 2 * responseTimeout.toNanos();
    this.prober = prober;
    this.executor = executor;
  }

  /** Completes with null if no replica of {@code block} is local and readable. Never fails. */
  CompletableFuture<@Nullable FileChannel> openBlockFile(LocatedBlock block) {
    return Environment.<@Nullable FileChannel>submitTask(
            executor, () -> openFirstLocalReplica(block))
        .exceptionally(
            failure -> {
              logFailure(block, failure);
              return null;
            });
  }

  boolean tryStartRead(long nowNanos) {
    return nowNanos - bypassEndNanos >= 0 && readPermits.tryAcquire();
  }

  void finishRead(long startNanos, long nowNanos) {
    long nanos = nowNanos - startNanos;
    if (nanos > stallNanos) {
      bypassEndNanos = nowNanos + Math.min(BYPASS_FACTOR * nanos, MAX_BYPASS_NANOS);
    }
    readPermits.release();
  }

  private @Nullable FileChannel openFirstLocalReplica(LocatedBlock block) {
    for (DatanodeInfo node : block.getLocations()) {
      try {
        if (DFSUtilClient.isLocalAddress(NetUtils.createSocketAddr(node.getXferAddr()))
            && !prober.isSuspect(node)) {
          return FileChannel.open(Path.of(prober.requestBlockPath(node, block)));
        }
      } catch (IOException e) {
        logFailure(block, e);
      }
    }
    return null;
  }

  private void logFailure(LocatedBlock block, Throwable failure) {
    if (!hasLoggedFailure.getAndSet(true)) {
      logger.info(
          "Cannot open a local replica of block={}: {}. Such blocks are read through DataNodes, which is slower; see {}",
          block.getBlock(),
          failure,
          HdfsSettings.LOCAL_READS.key());
    }
  }
}
