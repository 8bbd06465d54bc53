package io.froe.testing.namenode;

import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The latencies of each kind of operation. Thread-safe. */
final class CallStatistics {
  private volatile Map<String, Queue<Long>> nanosByName = new ConcurrentHashMap<>();

  <T> T timeCall(String name, Callable<T> call) throws Exception {
    long startNanos = System.nanoTime();
    T result = call.call();
    nanosByName
        .computeIfAbsent(name, unused -> new ConcurrentLinkedQueue<>())
        .add(System.nanoTime() - startNanos);
    return result;
  }

  /** Discards earlier samples, and prints those of the next {@code duration}. */
  void measurePhase(String phase, Duration duration) throws InterruptedException {
    nanosByName = new ConcurrentHashMap<>();
    Thread.sleep(duration.toMillis());
    new TreeMap<>(nanosByName)
        .forEach(
            (name, samples) -> {
              long[] nanos = samples.stream().mapToLong(Long::longValue).sorted().toArray();
              System.out.printf(
                  "%-8s %-18s %7.0f/s  p50 %7.1f  p99 %7.1f  max %7.1f ms%n",
                  phase,
                  name,
                  nanos.length / (double) duration.toSeconds(),
                  nanos[nanos.length / 2] / 1e6,
                  nanos[nanos.length * 99 / 100] / 1e6,
                  nanos[nanos.length - 1] / 1e6);
            });
  }
}
