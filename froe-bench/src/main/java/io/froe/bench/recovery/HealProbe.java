package io.froe.bench.recovery;

import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.Prober;
import io.froe.bench.load.Prober.Probe;
import io.froe.bench.load.WriteLedger;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;

/**
 * Finds when every affected range has acknowledged a write, and when every one has returned a row
 * of the backlog. Each future completes with that {@link System#nanoTime}.
 */
record HealProbe(CompletableFuture<Long> writeNanos, CompletableFuture<Long> readNanos) {
  private static final long MIN_WRITE_INTERVAL_MILLIS = 100;
  private static final long MIN_READ_INTERVAL_MILLIS = 1000;

  /** With values of 1 MB, repeated probes of 200 ranges would otherwise delay the first ones. */
  private static final int MAX_BYTES_PER_MILLI = 250;

  /** Intervals grow with the outage, so that waiting probes do not slow the recovery. */
  private static final int INTERVALS_PER_OUTAGE = 40;

  /**
   * Starts to probe the range of each device.
   *
   * @param isBounded whether a probe waits for the previous one to its range. HBase's client needs
   *     minutes to locate the rows of overlapping probes to a rack's regions.
   */
  static HealProbe start(
      TableDriver driver, WriteLedger ledger, Backlog backlog, int[] devices, boolean isBounded) {
    long writeIntervalMillis =
        Math.max(MIN_WRITE_INTERVAL_MILLIS, backlog.getValueBytes() / MAX_BYTES_PER_MILLI);
    return new HealProbe(
        probeAll(
            devices,
            writeIntervalMillis,
            isBounded,
            device ->
                ledger.writeRows(
                    new int[] {device},
                    ledger.reserveTimes(1),
                    (keys, values) ->
                        driver.writeRow(keys[0], values[0]).thenApply(response -> new BitSet()))),
        probeAll(
            devices,
            Math.max(MIN_READ_INTERVAL_MILLIS, writeIntervalMillis),
            isBounded,
            device -> readRow(driver, ledger, backlog.drawKey(device))));
  }

  CompletableFuture<Long> getHealNanos() {
    return writeNanos.thenCombine(readNanos, Math::max);
  }

  private static CompletableFuture<Integer> readRow(
      TableDriver driver, WriteLedger ledger, byte[] key) {
    return driver
        .readRow(key)
        .thenAccept(value -> ledger.checkRow(key, value))
        .thenApply(unused -> 1);
  }

  private static CompletableFuture<Long> probeAll(
      int[] devices,
      long minIntervalMillis,
      boolean isBounded,
      IntFunction<CompletableFuture<Integer>> sendRequest) {
    CompletableFuture<?>[] successes = new CompletableFuture<?>[devices.length];
    for (int index = 0; index < devices.length; index++) {
      int device = devices[index];
      Probe probe = () -> sendRequest.apply(device).thenApply(rowCount -> rowCount > 0);
      successes[index] =
          Prober.REAL_TIME.probePeriodically(
              elapsedTime ->
                  Duration.ofMillis(
                      Math.max(minIntervalMillis, elapsedTime.toMillis() / INTERVALS_PER_OUTAGE)),
              isBounded ? skipWhilePending(probe) : probe);
    }
    return CompletableFuture.allOf(successes).thenApply(result -> System.nanoTime());
  }

  /** Returns the unanswered request, if there is one, instead of sending another. */
  private static Probe skipWhilePending(Probe probe) {
    AtomicReference<CompletableFuture<Boolean>> lastRequest =
        new AtomicReference<>(CompletableFuture.completedFuture(false));
    // One task at a time calls it, so the update is never repeated.
    return () -> lastRequest.updateAndGet(last -> last.isDone() ? probe.sendRequest() : last);
  }
}
