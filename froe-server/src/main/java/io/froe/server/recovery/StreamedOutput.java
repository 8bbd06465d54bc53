package io.froe.server.recovery;

import io.froe.protocol.SplitTask;
import io.froe.runtime.Environment;
import io.froe.storage.wal.RecordConsumer;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * An attempt whose blocks go straight to the fetches that wait for it, and are not kept. It starts
 * once every epoch has a fetch, or after a timeout; a later fetch fails. Thread-safe.
 */
final class StreamedOutput {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(3);

  private final Environment environment;
  private final SplitTask task;
  private final Map<Long, RecordConsumer> consumersByEpoch = new HashMap<>();
  private final CompletableFuture<Void> allAttached = new CompletableFuture<>();
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private boolean isStarted;

  StreamedOutput(Environment environment, SplitTask task) {
    this.environment = environment;
    this.task = task;
  }

  /** Blocks until the attempt has passed all blocks of {@code request} to {@code consumer}. */
  void readBlocks(SplitTask request, RecordConsumer consumer) throws IOException {
    boolean isLast;
    synchronized (this) {
      for (Map.Entry<Long, Long> entry : request.getFlushedCountersMap().entrySet()) {
        if (isStarted
            || consumersByEpoch.containsKey(entry.getKey())
            || task.getFlushedCountersOrDefault(entry.getKey(), Long.MAX_VALUE)
                > entry.getValue()) {
          throw new IOException("the stream cannot deliver the edits of epoch=" + entry.getKey());
        }
      }
      request
          .getFlushedCountersMap()
          .keySet()
          .forEach(epoch -> consumersByEpoch.put(epoch, consumer));
      isLast = consumersByEpoch.size() == task.getFlushedCountersCount();
    }
    if (isLast) {
      allAttached.complete(null);
    }
    environment.await(end);
  }

  /** Blocks. A failure is reported to the fetches. */
  void runAttempt(TaskRunner runner) throws IOException {
    environment.await(
        allAttached.acceptEither(environment.createDelay(START_TIMEOUT), unused -> {}));
    synchronized (this) {
      isStarted = true;
    }
    try {
      runner.partitionSpan(
          task,
          (epoch, block, length) -> {
            RecordConsumer consumer = consumersByEpoch.get(epoch);
            if (consumer != null) {
              consumer.acceptRecord(block, 0, length);
            }
          });
      end.complete(null);
    } catch (IOException e) {
      end.completeExceptionally(e);
    }
  }
}
