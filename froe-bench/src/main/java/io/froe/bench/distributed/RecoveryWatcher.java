package io.froe.bench.distributed;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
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
  private static final long WRITE_INTERVAL_MILLIS = 100;

  /** The servers of a rack are not all detected at once, and held requests need time to finish. */
  private static final long QUIET_MILLIS = 5000;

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

  /** The requests to one epoch of a range. A time of 0 has not come yet. */
  private static final class Probe {
    final int rangeIndex;
    final long startMillis;
    final AtomicLong writtenMillis = new AtomicLong();
    final AtomicLong readMillis = new AtomicLong();
    final AtomicBoolean isReading = new AtomicBoolean();
    long nextWriteMillis;

    Probe(int rangeIndex, long startMillis) {
      this.rangeIndex = rangeIndex;
      this.startMillis = startMillis;
    }

    boolean isHealed() {
      return writtenMillis.get() > 0 && readMillis.get() > 0;
    }
  }

  private final TableSlice slice;
  private final SliceLoad load;
  private final long[] lastOwners;
  private final long[] earlierMaxNanos;
  private final Map<Integer, Long> unassignedMillisByRange = new TreeMap<>();
  private final AtomicBoolean hasRoutingChange = new AtomicBoolean();
  private final Map<Integer, Probe> probesByRange = new TreeMap<>();
  private long firstChangeMillis;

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

  /** Sends the probes that are due, and returns a recovery once it has ended. */
  Optional<Recovery> pollRecovery() {
    long nowMillis = System.currentTimeMillis();
    if (hasRoutingChange.getAndSet(false)) {
      compareRoutes(nowMillis);
    }
    sendWrites(nowMillis);
    probesByRange.values().forEach(this::sendRead);
    if (probesByRange.isEmpty() || countUnhealedRanges() > 0) {
      return Optional.empty();
    }
    double healedAt =
        findLastTime(probe -> Math.max(probe.writtenMillis.get(), probe.readMillis.get()));
    return nowMillis - 1e3 * healedAt < QUIET_MILLIS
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
        probesByRange.put(index, new Probe(index, nowMillis));
      }
      lastOwners[index] = owner;
    }
  }

  /** Does not wait for earlier writes, which may be held until the replay ends. */
  private void sendWrites(long nowMillis) {
    Probe[] dueProbes =
        probesByRange.values().stream()
            .filter(probe -> probe.writtenMillis.get() == 0)
            .filter(probe -> nowMillis >= probe.nextWriteMillis)
            .toArray(Probe[]::new);
    if (dueProbes.length > 0) {
      int[] devices = new int[dueProbes.length];
      for (int index = 0; index < devices.length; index++) {
        dueProbes[index].nextWriteMillis = nowMillis + WRITE_INTERVAL_MILLIS;
        devices[index] = slice.getProbeDevice(dueProbes[index].rangeIndex);
      }
      slice.writeRows(
          devices,
          index -> dueProbes[index].writtenMillis.compareAndSet(0, System.currentTimeMillis()));
    }
  }

  private void sendRead(Probe probe) {
    if (!probe.isReading.getAndSet(true)) {
      slice
          .readProbeRow(probe.rangeIndex)
          .thenAccept(
              rowCount -> {
                if (rowCount > 0) {
                  probe.readMillis.set(System.currentTimeMillis());
                } else {
                  probe.isReading.set(false);
                }
              });
    }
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
            findLastTime(probe -> probe.writtenMillis.get()),
            healedAt,
            maxNanos / 1_000_000,
            slowestServer);
    probesByRange.clear();
    return recovery;
  }

  private double findLastTime(ToLongFunction<Probe> getMillis) {
    return probesByRange.values().stream().mapToLong(getMillis).max().orElseThrow() / 1e3;
  }
}
