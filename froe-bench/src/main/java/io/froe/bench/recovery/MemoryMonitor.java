package io.froe.bench.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ImmutableList;
import io.froe.bench.cluster.BenchCluster;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Samples the memory gauges of servers, and keeps the highest value of each. Thread-safe. */
final class MemoryMonitor {
  private static final long INTERVAL_MILLIS = 200;
  private static final ImmutableList<String> GAUGES =
      ImmutableList.of(
          "froe_split_output_memory_bytes", "froe_replay_memory_bytes", "froe_range_memory_bytes");

  private final Map<String, Long> peakBytesByGauge = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  MemoryMonitor(BenchCluster cluster, int[] serverIndexes) {
    for (int serverIndex : serverIndexes) {
      timer.scheduleWithFixedDelay(
          () -> recordSample(cluster.readServerMetrics(serverIndex)),
          0,
          INTERVAL_MILLIS,
          MILLISECONDS);
    }
  }

  /** Returns the highest value that any server reported for each gauge. */
  Map<String, Long> stopSampling() {
    timer.shutdownNow();
    return new TreeMap<>(peakBytesByGauge);
  }

  private void recordSample(Map<String, Double> metrics) {
    for (String gauge : GAUGES) {
      Double bytes = metrics.get(gauge);
      if (bytes != null) {
        peakBytesByGauge.merge(gauge, bytes.longValue(), Math::max);
      }
    }
  }
}
