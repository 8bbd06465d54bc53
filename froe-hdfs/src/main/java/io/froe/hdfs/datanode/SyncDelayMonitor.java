package io.froe.hdfs.datanode;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Ticker;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures how long this DataNode's small fsyncs take. A client sees only that a pipeline of three
 * nodes is slow, and a node with a stalled disk still answers pings. Thread-safe.
 */
final class SyncDelayMonitor {
  /** A disk must be fast for this long before it is reported as fast. */
  static final Duration WINDOW = Duration.ofSeconds(5);

  /** The delay that stands for a failed write. */
  static final Duration FAILURE_DELAY = Duration.ofMinutes(1);

  private static final Logger logger = LoggerFactory.getLogger(SyncDelayMonitor.class);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final String PROBE_FILE_NAME = "froe-sync-probe";

  interface Sync {
    void runSync() throws IOException;
  }

  private record RunningSync(Thread thread, long startNanos) {}

  private record FinishedSync(long delayNanos, long endNanos) {}

  private final Ticker ticker;
  private final Set<RunningSync> runningSyncs = Sets.newConcurrentHashSet();

  /** Each is newer and shorter than its predecessor. Guarded by this. */
  private final Deque<FinishedSync> finishedSyncs = new ArrayDeque<>();

  SyncDelayMonitor(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Keeps measuring {@code volume}, which gets no other writes while clients avoid this node. */
  void startProbing(Path volume) {
    DaemonThreads.startThread(
        "froe-sync-probe",
        () -> {
          while (true) {
            probeVolume(volume);
            Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
          }
        });
  }

  void measureSync(Sync sync) throws IOException {
    RunningSync runningSync = new RunningSync(Thread.currentThread(), ticker.read());
    runningSyncs.add(runningSync);
    try {
      sync.runSync();
    } finally {
      recordFinishedSync(runningSync.startNanos());
      runningSyncs.remove(runningSync);
    }
  }

  /** Makes clients avoid this node, whose disk is full or broken, for {@link #WINDOW}. */
  void recordFailure() {
    recordFinishedSync(ticker.read() - FAILURE_DELAY.toNanos());
  }

  /** Returns the duration of the longest sync that is running or ended within {@link #WINDOW}. */
  synchronized long getDelayNanos() {
    long nowNanos = ticker.read();
    removeExpiredSyncs(nowNanos);
    long delayNanos = finishedSyncs.isEmpty() ? 0 : finishedSyncs.getFirst().delayNanos();
    for (RunningSync sync : runningSyncs) {
      delayNanos = Math.max(delayNanos, nowNanos - sync.startNanos());
    }
    return delayNanos;
  }

  private synchronized void recordFinishedSync(long startNanos) {
    long nowNanos = ticker.read();
    removeExpiredSyncs(nowNanos);
    long delayNanos = nowNanos - startNanos;
    while (!finishedSyncs.isEmpty() && finishedSyncs.getLast().delayNanos() <= delayNanos) {
      finishedSyncs.removeLast();
    }
    finishedSyncs.addLast(new FinishedSync(delayNanos, nowNanos));
  }

  private void removeExpiredSyncs(long nowNanos) {
    while (!finishedSyncs.isEmpty()
        && nowNanos - finishedSyncs.getFirst().endNanos() > WINDOW.toNanos()) {
      finishedSyncs.removeFirst();
    }
  }

  void probeVolume(Path volume) {
    try {
      measureSync(
          () -> {
            try (FileChannel file =
                FileChannel.open(volume.resolve(PROBE_FILE_NAME), CREATE, WRITE)) {
              file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, ticker.read()));
              file.force(/* metaData= */ true);
            }
          });
    } catch (IOException e) {
      logger.debug("Cannot probe volume={}", volume, e);
      recordFailure();
    }
  }
}
