package io.froe.coordinator.durability;

import com.google.common.collect.Comparators;
import io.froe.coordinator.store.CatalogLog;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReplicaCount;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats one kind of {@link FileScan}, one at a time, and remembers since when each deficit lasts.
 * Confined to the event loop.
 */
final class ScanCycle {
  private static final Logger logger = LoggerFactory.getLogger(ScanCycle.class);
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(10);
  private static final Duration MAX_INTERVAL = Duration.ofMinutes(5);

  /** Bounds the share of a core that the scans take here and in the NameNode. */
  private static final int INTERVAL_PER_SCAN_DURATION = 10;

  private static final int DEFICIT_INTERVAL_PER_SCAN_DURATION = 3;

  /** The times are the ends of the first and the last of the consecutive scans that found it. */
  record Deficit(ReplicaCount count, long firstNanos, long lastNanos) {
    Duration getAge() {
      return Duration.ofNanos(lastNanos - firstNanos);
    }
  }

  private final Environment environment;
  private final FileStore fileStore;
  private final CatalogLog log;
  private final Executor executor;
  private final Supplier<FileScan> scanFactory;
  private final Consumer<List<Deficit>> listener;
  private List<Deficit> deficits = List.of();
  // Computed once for each scan, because every verdict needs them.
  private int minReplicaCount = FileStore.REPLICA_COUNT;
  private long maxAgeSeconds;
  private long lastSuccessNanos;
  private long previousDurationNanos;
  private long startedCount;
  private boolean isRunning;
  private boolean hasScanned;
  private @Nullable CompletableFuture<Void> queuedScan;

  /** {@code listener} gets the deficits after each scan. */
  ScanCycle(
      Environment environment,
      FileStore fileStore,
      CatalogLog log,
      Executor executor,
      Supplier<FileScan> scanFactory,
      Consumer<List<Deficit>> listener) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.log = log;
    this.executor = executor;
    this.scanFactory = scanFactory;
    this.listener = listener;
    lastSuccessNanos = environment.getMonotonicNanos();
  }

  List<Deficit> getDeficits() {
    return deficits;
  }

  int getMinReplicaCount() {
    return minReplicaCount;
  }

  long getMaxAgeSeconds() {
    return maxAgeSeconds;
  }

  boolean hasScanned() {
    return hasScanned;
  }

  long getLastSuccessNanos() {
    return lastSuccessNanos;
  }

  /** Starts a scan after {@code delay}, unless another one starts earlier. */
  void scheduleScan(Duration delay) {
    long expectedCount = startedCount;
    log.getLoop()
        .schedule(
            delay,
            () -> {
              if (startedCount == expectedCount) {
                requestScan();
              }
            });
  }

  /** Completes on the event loop, after a scan that starts no earlier than this call. */
  CompletableFuture<Void> requestScan() {
    CompletableFuture<Void> result = queuedScan == null ? new CompletableFuture<>() : queuedScan;
    queuedScan = isRunning ? result : null;
    if (!isRunning) {
      startScan(result);
    }
    return result;
  }

  private void startScan(CompletableFuture<Void> result) {
    isRunning = true;
    startedCount++;
    long startNanos = environment.getMonotonicNanos();
    FileScan scan = scanFactory.get();
    Environment.submitTask(
            executor,
            () -> {
              scan.countReplicas(fileStore);
              return true;
            })
        .whenComplete(
            (unused, failure) ->
                log.getLoop().execute(() -> finishScan(scan, startNanos, failure, result)));
  }

  private void finishScan(
      FileScan scan, long startNanos, @Nullable Throwable failure, CompletableFuture<Void> result) {
    isRunning = false;
    if (failure == null) {
      hasScanned = true;
      lastSuccessNanos = environment.getMonotonicNanos();
      replaceDeficits(scan.findDeficits(log));
      long durationNanos = lastSuccessNanos - startNanos;
      // One long scan has probably waited through an outage, after which the next is most needed.
      Duration interval =
          Duration.ofNanos(Math.min(durationNanos, previousDurationNanos))
              .multipliedBy(
                  deficits.isEmpty()
                      ? INTERVAL_PER_SCAN_DURATION
                      : DEFICIT_INTERVAL_PER_SCAN_DURATION);
      previousDurationNanos = durationNanos;
      scheduleScan(Comparators.min(Comparators.max(interval, MIN_INTERVAL), MAX_INTERVAL));
      listener.accept(deficits);
      result.complete(null);
    } else {
      logger.warn("Cannot count replicas: {}", failure.toString());
      scheduleScan(MIN_INTERVAL);
      result.completeExceptionally(failure);
    }
    if (queuedScan != null) {
      requestScan();
    }
  }

  private void replaceDeficits(List<ReplicaCount> counts) {
    if (counts.size() != deficits.size()) {
      logger.warn("fileCount={} have fewer than three usable replicas", counts.size());
    }
    Map<String, Long> firstNanosByPath = new HashMap<>();
    deficits.forEach(deficit -> firstNanosByPath.put(deficit.count.path(), deficit.firstNanos));
    deficits =
        counts.stream()
            .map(
                count ->
                    new Deficit(
                        count,
                        firstNanosByPath.getOrDefault(count.path(), lastSuccessNanos),
                        lastSuccessNanos))
            .toList();
    minReplicaCount =
        counts.stream().mapToInt(ReplicaCount::usableCount).min().orElse(FileStore.REPLICA_COUNT);
    maxAgeSeconds =
        deficits.stream().mapToLong(deficit -> deficit.getAge().toSeconds()).max().orElse(0);
  }
}
