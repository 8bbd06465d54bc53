package io.froe.bench.distributed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Writes to each server in a closed loop of its own, so that a slow one does not hold the others
 * back. All generators together keep the same number of rows in flight to a server, whatever their
 * number. Its methods are confined to one thread; the loops run in the common pool.
 */
final class ServerLoops {
  private static final int BATCH_SIZE = 500;
  private static final int BATCHES_PER_SERVER = 80;

  private final TableSlice slice;
  private final int concurrency;
  private final List<CompletableFuture<Void>> completions = new ArrayList<>();
  private final LongAdder acknowledgedCount = new LongAdder();
  private volatile boolean isStopped;

  ServerLoops(TableSlice slice, int generatorCount) {
    this.slice = slice;
    concurrency = Math.max(1, Math.round((float) BATCHES_PER_SERVER / generatorCount));
  }

  /** Starts to write about {@code rowCount} rows for the devices of one server. */
  void startLoop(int[] devices, long rowCount) {
    AtomicLong remainingCount = new AtomicLong(rowCount);
    for (int index = 0; index < concurrency; index++) {
      CompletableFuture<Void> completion = new CompletableFuture<>();
      completions.add(completion);
      writeBatch(devices, remainingCount, completion);
    }
  }

  long getAcknowledgedCount() {
    return acknowledgedCount.sum();
  }

  void stopLoops() {
    isStopped = true;
    awaitCompletion();
  }

  void awaitCompletion() {
    completions.forEach(CompletableFuture::join);
  }

  private void writeBatch(
      int[] devices, AtomicLong remainingCount, CompletableFuture<Void> completion) {
    if (isStopped || remainingCount.getAndAdd(-BATCH_SIZE) <= 0) {
      completion.complete(null);
      return;
    }
    int[] batch = new int[BATCH_SIZE];
    Arrays.setAll(batch, row -> devices[ThreadLocalRandom.current().nextInt(devices.length)]);
    slice
        .writeRows(batch, row -> {})
        .thenAcceptAsync(
            rowCount -> {
              acknowledgedCount.add(rowCount);
              writeBatch(devices, remainingCount, completion);
            })
        .exceptionally(
            failure -> {
              completion.completeExceptionally(failure);
              return null;
            });
  }
}
