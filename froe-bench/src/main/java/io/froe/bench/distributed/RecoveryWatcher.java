package io.froe.bench.distributed;

import io.froe.bench.load.Prober;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Measures recoveries without being told of faults. A range whose owner is dead is probed from the
 * moment that it has a new owner, before which no request of this client could succeed. Whoever
 * injects a fault subtracts its Unix time from those of the result.
 *
 * <p>Confined to one thread, except for the completion times of a probe.
 */
final class RecoveryWatcher {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
  private static final Duration READ_RETRY_DELAY = Duration.ofMillis(20);

  /** The servers of a rack are not all detected at once, and held requests need time to finish. */
  private static final long REPORT_DELAY_MILLIS = 5000;

  /**
   * One fault, as this slice saw it. Each time is in Unix seconds; all but the first are those of
   * the last range.
   *
   * @param healthyMaxMillis the longest request to another range, from shortly before the fault
   */
  record Recovery(
      int rangeCount,
      double firstRouteChangeAt,
      double reassignedAt,
      double writableAt,
      double healedAt,
      long healthyMaxMillis,
      String healthyMaxServer) {}

  /** The Unix times at which one epoch of a range was first probed, written and read. */
  private record ProbeTimes(
      long startMillis, CompletableFuture<Long> writtenMillis, CompletableFuture<Long> readMillis) {
    boolean isHealed() {
      return writtenMillis.isDone() && readMillis.isDone();
    }
  }

  private final TableSlice slice;
  private final SliceLoad load;
  private final long[] lastOwners;
  private final long[] earlierMaxNanos;
  private final Map<Integer, Long> unassignedMillisByRange = new TreeMap<>();
  private final AtomicBoolean hasRoutingChange = new AtomicBoolean();
  private final Map<Integer, ProbeTimes> probesByRange = new TreeMap<>();
  private long firstChangeMillis;
  private boolean isProbing;

  RecoveryWatcher(TableSlice slice, SliceLoad load) {
    this.slice = slice;
    this.load = load;
    slice.addRoutingListener(() -> hasRoutingChange.set(true));
    lastOwners =
        IntStream.range(0, slice.getRangeCount())
            .mapToLong(index -> slice.getRoute(index).getOwner())
            .toArray();
    earlierMaxNanos = new long[lastOwners.length];
    IntStream.range(0, lastOwners.length).forEach(load::takeMaxNanos);
  }

  long countUnhealedRanges() {
    return unassignedMillisByRange.size()
        + probesByRange.values().stream().filter(probe -> !probe.isHealed()).count();
  }

  /** Forgets the latencies from before the previous call, unless a recovery is in progress. */
  void resetMaximaIfIdle() {
    if (probesByRange.isEmpty() && unassignedMillisByRange.isEmpty()) {
      Arrays.setAll(earlierMaxNanos, load::takeMaxNanos);
    }
  }

  /**
   * Starts to probe reassigned ranges. Returns whether the last one has healed since the last call.
   */
  boolean pollHeal() {
    if (hasRoutingChange.getAndSet(false)) {
      compareRoutes(System.currentTimeMillis());
    }
    boolean hasHealed = isProbing && countUnhealedRanges() == 0;
    isProbing &= !hasHealed;
    return hasHealed;
  }

  /** Returns a recovery once it has ended. */
  Optional<Recovery> takeRecovery() {
    long nowMillis = System.currentTimeMillis();
    if (probesByRange.isEmpty() || countUnhealedRanges() > 0) {
      return Optional.empty();
    }
    double healedAt =
        findLastTime(probe -> Math.max(probe.writtenMillis.join(), probe.readMillis.join()));
    return nowMillis - 1e3 * healedAt < REPORT_DELAY_MILLIS
        ? Optional.empty()
        : Optional.of(finishRecovery(healedAt));
  }

  private void compareRoutes(long nowMillis) {
    for (int index = 0; index < lastOwners.length; index++) {
      long owner = slice.getRoute(index).getOwner();
      if (owner == 0) {
        unassignedMillisByRange.putIfAbsent(index, nowMillis);
        continue;
      }
      long changeMillis =
          Objects.requireNonNullElse(unassignedMillisByRange.remove(index), nowMillis);
      // The balancer moves ranges away from servers that stay in the routing table.
      if (owner != lastOwners[index]
          && lastOwners[index] != 0
          && !slice.hasServer(lastOwners[index])) {
        firstChangeMillis =
            probesByRange.isEmpty() ? changeMillis : Math.min(firstChangeMillis, changeMillis);
        probesByRange.put(index, startProbes(index, nowMillis));
        isProbing = true;
      }
      lastOwners[index] = owner;
    }
  }

  private ProbeTimes startProbes(int rangeIndex, long nowMillis) {
    int[] devices = {slice.getProbeDevice(rangeIndex)};
    CompletableFuture<Void> write =
        Prober.REAL_TIME.probePeriodically(
            elapsedTime -> WRITE_INTERVAL,
            () -> slice.writeRows(devices, index -> {}).thenApply(rowCount -> rowCount > 0));
    CompletableFuture<Void> read =
        Prober.REAL_TIME.probeSequentially(
            READ_RETRY_DELAY,
            () -> slice.readProbeRow(rangeIndex).thenApply(rowCount -> rowCount > 0));
    return new ProbeTimes(
        nowMillis,
        write.thenApply(unused -> System.currentTimeMillis()),
        read.thenApply(unused -> System.currentTimeMillis()));
  }

  private Recovery finishRecovery(double healedAt) {
    long maxNanos = 0;
    String slowestServer = "";
    for (int index = 0; index < lastOwners.length; index++) {
      long nanos = Math.max(earlierMaxNanos[index], load.takeMaxNanos(index));
      if (nanos > maxNanos && !probesByRange.containsKey(index)) {
        maxNanos = nanos;
        slowestServer = slice.getOwnerName(index);
      }
    }
    Recovery recovery =
        new Recovery(
            probesByRange.size(),
            firstChangeMillis / 1e3,
            findLastTime(probe -> probe.startMillis),
            findLastTime(probe -> probe.writtenMillis.join()),
            healedAt,
            maxNanos / 1_000_000,
            slowestServer);
    probesByRange.clear();
    return recovery;
  }

  private double findLastTime(ToLongFunction<ProbeTimes> getMillis) {
    return probesByRange.values().stream().mapToLong(getMillis).max().orElseThrow() / 1e3;
  }
}
