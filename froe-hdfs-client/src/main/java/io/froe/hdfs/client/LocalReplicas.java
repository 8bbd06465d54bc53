package io.froe.hdfs.client;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.Environment;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.io.IOUtils;
import org.apache.hadoop.net.NetUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the block files of DataNodes on this machine, and limits reads of them. Thread-safe. */
final class LocalReplicas {
  private static final Logger logger = LoggerFactory.getLogger(LocalReplicas.class);

  /**
   * A system call cannot be cancelled, so a stalled disk may hold this many threads of the read
   * executor. Further reads go through the DataNodes, where they are hedged.
   */
  private static final int MAX_CONCURRENT_READS = 12;

  /** After a stalled read, local reads stop for this many times its timeout. */
  private static final int BYPASS_FACTOR = 10;

  /** The JDK reads through a direct buffer of the read's size, which each thread then keeps. */
  private static final int MAX_BYTES_PER_CALL = 256 << 10;

  /** As {@link FileChannel#read(ByteBuffer, long)}. */
  interface BlockFile {
    int readBytes(ByteBuffer output, long position) throws IOException;
  }

  private final DataNodeProber prober;
  private final Duration readTimeout;
  private final Executor executor;
  private final Executor readExecutor;
  private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS);
  private final AtomicBoolean hasLoggedFailure = new AtomicBoolean();
  private volatile long bypassEndNanos = System.nanoTime();

  LocalReplicas(
      DataNodeProber prober, Duration responseTimeout, Executor executor, Executor readExecutor) {
    // Longer than a hedged read through the DataNodes takes when the first one is stalled.
    readTimeout = responseTimeout.multipliedBy(2);
    this.prober = prober;
    this.executor = executor;
    this.readExecutor = readExecutor;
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

  /** Fills {@code output}, or returns false if the disk is stalled or too many reads run. */
  boolean tryRead(BlockFile file, long position, ByteBuffer output) throws IOException {
    while (output.hasRemaining()) {
      if (System.nanoTime() - bypassEndNanos < 0 || !readPermits.tryAcquire()) {
        return false;
      }
      long start = position + output.position();
      int length = Math.min(output.remaining(), MAX_BYTES_PER_CALL);
      Future<ByteBuffer> read =
          Environment.submitTask(readExecutor, () -> readBytes(file, start, length));
      try {
        output.put(Uninterruptibles.getUninterruptibly(read, readTimeout));
      } catch (TimeoutException e) {
        bypassEndNanos = System.nanoTime() + BYPASS_FACTOR * readTimeout.toNanos();
        return false;
      } catch (ExecutionException e) {
        throw new IOException("cannot read a block file at position=" + start, e);
      }
    }
    return true;
  }

  /** Returns at once, because a close waits for the channel's stalled reads. */
  void closeBlockFile(@Nullable FileChannel channel) {
    readExecutor.execute(() -> IOUtils.cleanupWithLogger(logger, channel));
  }

  /** Uses a buffer of its own, because the caller may have left. */
  private ByteBuffer readBytes(BlockFile file, long position, int length) throws IOException {
    try {
      ByteBuffer buffer = ByteBuffer.allocate(length);
      while (buffer.hasRemaining()) {
        if (file.readBytes(buffer, position + buffer.position()) < 0) {
          throw new EOFException("the block file ends before position=" + (position + length));
        }
      }
      return buffer.flip();
    } finally {
      readPermits.release();
    }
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
