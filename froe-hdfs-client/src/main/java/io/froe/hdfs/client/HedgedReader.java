package io.froe.hdfs.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads from the first replica that delivers. The calling thread reads into the caller's buffer, so
 * a normal read costs no copy and no thread switch. While a read is overdue, further replicas are
 * read on other threads into private buffers, and the first to finish interrupts the caller's own
 * attempt. Thread-safe.
 *
 * @param <R> identifies a replica
 */
final class HedgedReader<R> {
  /** A longer read must be split, so that its hedges fit their memory. */
  static final int MAX_READ_LENGTH = 8 << 20;

  private static final int HEDGE_MEMORY_BYTES = 4 * MAX_READ_LENGTH;

  /** Charged for each hedge, which bounds their threads. */
  private static final int MIN_HEDGE_BYTES = HEDGE_MEMORY_BYTES / 128;

  /** A large read is allowed the time to transfer its bytes at 25 MB/s. */
  private static final long NANOS_PER_BYTE = 40;

  private static final int CHECKS_PER_DELAY = 5;

  /** Fills {@code output} from one replica. An interrupt must harm nothing but this call. */
  interface ReplicaRead<R> {
    void readReplica(R replica, ByteBuffer output) throws IOException;
  }

  private final long delayNanos;
  private final Executor executor;
  private final Consumer<R> onOverdue;
  private final Semaphore hedgeMemory = new Semaphore(HEDGE_MEMORY_BYTES);
  private final Set<Read> activeReads = Sets.newConcurrentHashSet();

  /** {@code onOverdue} gets each replica that has not delivered within {@code delay}. */
  HedgedReader(Duration delay, Executor executor, Consumer<R> onOverdue) {
    delayNanos = delay.toNanos();
    this.executor = executor;
    this.onOverdue = onOverdue;
  }

  /** One periodic check serves all reads, instead of a timer for each. */
  void startChecks(ScheduledExecutorService timer) {
    long intervalNanos = Math.max(1_000_000, delayNanos / CHECKS_PER_DELAY);
    timer.scheduleWithFixedDelay(
        () -> activeReads.forEach(Read::hedgeIfOverdue), 0, intervalNanos, NANOSECONDS);
  }

  /**
   * Fills {@code output} from its start, trying {@code replicas} in order. Blocks.
   *
   * @param onFailure gets each failed attempt, on any thread
   * @return false if all replicas failed
   */
  boolean readAnyReplica(
      List<R> replicas,
      ByteBuffer output,
      ReplicaRead<R> source,
      BiConsumer<R, IOException> onFailure)
      throws InterruptedIOException {
    Read read = new Read(replicas, output, source, onFailure);
    activeReads.add(read);
    try {
      return read.readOnCallingThread();
    } finally {
      activeReads.remove(read);
    }
  }

  private final class Read {
    private final List<R> replicas;
    private final ByteBuffer output;
    private final int length;
    private final ReplicaRead<R> source;
    private final BiConsumer<R, IOException> onFailure;

    // Guarded by this.
    private int startedCount;
    private int runningHedgeCount;
    private long overdueNanos;
    private @Nullable Thread readingCaller;
    private @Nullable ByteBuffer hedgeResult;

    Read(
        List<R> replicas,
        ByteBuffer output,
        ReplicaRead<R> source,
        BiConsumer<R, IOException> onFailure) {
      this.replicas = replicas;
      this.output = output;
      this.source = source;
      this.onFailure = onFailure;
      length = output.capacity();
    }

    boolean readOnCallingThread() throws InterruptedIOException {
      for (R replica = beginAttempt(); replica != null; replica = beginAttempt()) {
        IOException failure;
        boolean wasInterrupted;
        try {
          source.readReplica(replica, output.clear());
          return true;
        } catch (IOException e) {
          failure = e;
        } finally {
          wasInterrupted = endAttempt();
        }
        if (!wasInterrupted) {
          onFailure.accept(replica, failure);
        }
      }
      return awaitHedges();
    }

    synchronized void hedgeIfOverdue() {
      int memoryBytes = Math.max(length, MIN_HEDGE_BYTES);
      if ((readingCaller == null && runningHedgeCount == 0)
          || !hasUntriedReplica()
          || System.nanoTime() - overdueNanos < 0
          || !hedgeMemory.tryAcquire(memoryBytes)) {
        return;
      }
      onOverdue.accept(replicas.get(startedCount - 1));
      R replica = takeReplica();
      runningHedgeCount++;
      executor.execute(() -> runHedge(replica, memoryBytes));
    }

    private void runHedge(R replica, int memoryBytes) {
      ByteBuffer result = null;
      try {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        source.readReplica(replica, buffer);
        result = buffer;
      } catch (IOException e) {
        onFailure.accept(replica, e);
      } finally {
        hedgeMemory.release(memoryBytes);
        endHedge(result);
      }
    }

    private synchronized void endHedge(@Nullable ByteBuffer result) {
      runningHedgeCount--;
      if (result == null) {
        overdueNanos = System.nanoTime();
      } else if (hedgeResult == null) {
        hedgeResult = result;
        if (readingCaller != null) {
          readingCaller.interrupt();
        }
      }
      notifyAll();
    }

    private synchronized @Nullable R beginAttempt() {
      if (!hasUntriedReplica()) {
        return null;
      }
      readingCaller = Thread.currentThread();
      return takeReplica();
    }

    /** Returns whether a hedge has interrupted the attempt, and clears that interrupt. */
    private synchronized boolean endAttempt() {
      readingCaller = null;
      if (hedgeResult != null) {
        Thread.interrupted();
      }
      return hedgeResult != null;
    }

    private synchronized boolean awaitHedges() throws InterruptedIOException {
      try {
        while (hedgeResult == null && runningHedgeCount > 0) {
          wait();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("a read of length=" + length + " was interrupted");
      }
      if (hedgeResult != null) {
        output.clear().put(hedgeResult.clear());
      }
      return hedgeResult != null;
    }

    private boolean hasUntriedReplica() {
      return hedgeResult == null && startedCount < replicas.size();
    }

    private R takeReplica() {
      overdueNanos = System.nanoTime() + delayNanos + length * NANOS_PER_BYTE;
      return replicas.get(startedCount++);
    }
  }
}
