package io.froe.hdfs.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/**
 * Combines a process's concurrent requests for the blocks of data files into few NameNode calls.
 * After a restart, all servers need those of all files. Thread-safe; never blocks.
 */
final class DataFileLocator {
  /** The default of Hadoop's {@code dfs.batched.ls.limit}. */
  static final int MAX_BATCH_SIZE = 100;

  /** Makes one NameNode call. It may omit any path. */
  @FunctionalInterface
  interface BatchCall {
    Map<String, LocatedBlocks> locateFiles(List<String> paths) throws IOException;
  }

  private final BatchCall batchCall;
  private final Executor executor;
  private final Duration maxQueueTime;

  // Guarded by this.
  private final Map<String, CompletableFuture<Optional<LocatedBlocks>>> queuedRequests =
      new LinkedHashMap<>();
  private CompletableFuture<Void> nextCallPermit = CompletableFuture.completedFuture(null);
  private boolean isCallScheduled;

  /** A call starts when the previous one ends, or has run for {@code maxQueueTime}. */
  DataFileLocator(BatchCall batchCall, Executor executor, Duration maxQueueTime) {
    this.batchCall = batchCall;
    this.executor = executor;
    this.maxQueueTime = maxQueueTime;
  }

  /** Returns a result for each path, from a call that starts after this one. */
  synchronized List<CompletableFuture<Optional<LocatedBlocks>>> locateFiles(List<String> paths) {
    List<CompletableFuture<Optional<LocatedBlocks>>> results =
        paths.stream()
            .map(path -> queuedRequests.computeIfAbsent(path, unused -> new CompletableFuture<>()))
            .toList();
    scheduleCall();
    return results;
  }

  private void scheduleCall() {
    if (!isCallScheduled && !queuedRequests.isEmpty()) {
      isCallScheduled = true;
      nextCallPermit.thenRunAsync(this::runCall, executor);
    }
  }

  private void runCall() {
    Map<String, CompletableFuture<Optional<LocatedBlocks>>> batch = new LinkedHashMap<>();
    CompletableFuture<Void> permit = new CompletableFuture<>();
    synchronized (this) {
      queuedRequests.entrySet().stream()
          .limit(MAX_BATCH_SIZE)
          .forEach(request -> batch.put(request.getKey(), request.getValue()));
      batch.keySet().forEach(queuedRequests::remove);
      nextCallPermit = permit.completeOnTimeout(null, maxQueueTime.toMillis(), MILLISECONDS);
      isCallScheduled = false;
      scheduleCall();
    }
    try {
      Map<String, LocatedBlocks> blocksByPath = batchCall.locateFiles(List.copyOf(batch.keySet()));
      batch.forEach((path, result) -> result.complete(Optional.ofNullable(blocksByPath.get(path))));
    } catch (IOException | RuntimeException e) {
      batch.values().forEach(result -> result.completeExceptionally(e));
    } finally {
      permit.complete(null);
    }
  }
}
