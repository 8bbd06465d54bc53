package io.froe.bench.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.froe.bench.load.WriteLedger;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Finds when every affected range has acknowledged a write, and when every one has returned a row
 * of the backlog. Each future completes with that {@link System#nanoTime}.
 */
record HealProbe(CompletableFuture<Long> writeNanos, CompletableFuture<Long> readNanos) {
  private static final int RETRY_DELAY_MILLIS = 10;
  private static final int WRITE_INTERVAL_MILLIS = 100;

  /** With large values the probes of 200 ranges would otherwise be gigabytes per second. */
  private static final int MAX_BYTES_PER_MILLI = 1000;

  static HealProbe start(WriteLedger ledger, Backlog backlog, int[] devices) {
    int intervalMillis =
        Math.max(WRITE_INTERVAL_MILLIS, backlog.getValueBytes() / MAX_BYTES_PER_MILLI);
    return new HealProbe(
        probeAll(devices, device -> writeUntilAcknowledged(ledger, device, intervalMillis)),
        probeAll(devices, device -> ledger.readRow(backlog.drawKey(device))));
  }

  CompletableFuture<Long> getHealNanos() {
    return writeNanos.thenCombine(readNanos, Math::max);
  }

  /**
   * Sends a new write at each interval, without waiting for the earlier ones. A write that may have
   * reached the failed server waits for the replay, even if its range accepts new writes.
   */
  private static CompletableFuture<Integer> writeUntilAcknowledged(
      WriteLedger ledger, int device, int intervalMillis) {
    CompletableFuture<Integer> firstSuccess = new CompletableFuture<>();
    sendWrites(ledger, device, intervalMillis, firstSuccess);
    return firstSuccess;
  }

  private static void sendWrites(
      WriteLedger ledger, int device, int intervalMillis, CompletableFuture<Integer> firstSuccess) {
    if (!firstSuccess.isDone()) {
      ledger
          .writeRows(new int[] {device})
          .thenAccept(
              rowCount -> {
                if (rowCount > 0) {
                  firstSuccess.complete(rowCount);
                }
              });
      CompletableFuture.delayedExecutor(intervalMillis, MILLISECONDS)
          .execute(() -> sendWrites(ledger, device, intervalMillis, firstSuccess));
    }
  }

  private static CompletableFuture<Long> probeAll(
      int[] devices, IntFunction<CompletableFuture<Integer>> sendRequest) {
    return CompletableFuture.allOf(
            Arrays.stream(devices)
                .mapToObj(device -> repeatUntilSuccess(() -> sendRequest.apply(device)))
                .toArray(CompletableFuture[]::new))
        .thenApply(result -> System.nanoTime());
  }

  private static CompletableFuture<Integer> repeatUntilSuccess(
      Supplier<CompletableFuture<Integer>> sendRequest) {
    return sendRequest
        .get()
        .thenCompose(
            rowCount ->
                rowCount > 0
                    ? CompletableFuture.completedFuture(rowCount)
                    : CompletableFuture.completedFuture(0)
                        .thenComposeAsync(
                            ignored -> repeatUntilSuccess(sendRequest),
                            CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, MILLISECONDS)));
  }
}
