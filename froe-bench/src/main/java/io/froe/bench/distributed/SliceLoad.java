package io.froe.bench.distributed;

import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.LoadRunner.Plan;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Starts the loads of one slice, and records the latency of each row. A batch spans hundreds of
 * servers, so its own latency is that of the slowest one. Thread-safe.
 */
final class SliceLoad {
  private static final int PEAK_THREAD_COUNT = 4;
  private static final int STEADY_THREAD_COUNT = 2;

  private final DistributedOptions options;
  private final TableSlice slice;
  private final Recorder rowLatencies = new Recorder(2);
  private final AtomicLongArray maxNanosByRange;
  private volatile long minDueNanos = System.nanoTime();

  SliceLoad(DistributedOptions options, TableSlice slice) {
    this.options = options;
    this.slice = slice;
    maxNanosByRange = new AtomicLongArray(slice.getRangeCount());
  }

  /** Starts an open loop, in which latency counts from the time at which a row was due. */
  LoadRunner startSteadyWrites() {
    double rate = (double) options.writeRate / options.generatorCount;
    // No batch is sent early, so the least delayed one gives the start of the runner's schedule.
    AtomicLong startNanos = new AtomicLong(Long.MAX_VALUE);
    return LoadRunner.start(
        Plan.createOpenLoop(options.batchSize, rate, STEADY_THREAD_COUNT),
        index -> {
          long offsetNanos = (long) (1e9 * index * options.batchSize / rate);
          return writeBatch(
              startNanos.accumulateAndGet(System.nanoTime() - offsetNanos, Math::min)
                  + offsetNanos);
        });
  }

  LoadRunner startPeakWrites() {
    return LoadRunner.start(
        new Plan(options.batchSize, 0, options.concurrency, PEAK_THREAD_COUNT, Long.MAX_VALUE),
        index -> writeBatch(System.nanoTime()));
  }

  LoadRunner startReads() {
    return LoadRunner.start(
        Plan.createOpenLoop(1, (double) options.readRate / options.generatorCount, 1),
        index -> {
          int rangeIndex = ThreadLocalRandom.current().nextInt(slice.getRangeCount());
          long startNanos = System.nanoTime();
          return slice
              .readProbeRow(rangeIndex)
              .whenComplete(
                  (rowCount, failure) -> raiseMaximum(rangeIndex, System.nanoTime() - startNanos));
        });
  }

  /** Returns the latencies of the rows acknowledged since the last call, in nanoseconds. */
  Histogram takeRowLatencies() {
    return rowLatencies.getIntervalHistogram();
  }

  /** Leaves the unanswered rows that were due before now out of the row latencies. */
  void excludeEarlierRows() {
    minDueNanos = System.nanoTime();
  }

  /** Returns the longest read or write of a range since the last call. */
  long takeMaxNanos(int rangeIndex) {
    return maxNanosByRange.getAndSet(rangeIndex, 0);
  }

  private CompletableFuture<Integer> writeBatch(long dueNanos) {
    int[] devices = slice.drawDevices(options.batchSize);
    return slice.writeRows(
        devices,
        index -> {
          long nanos = Math.max(0, System.nanoTime() - dueNanos);
          if (dueNanos - minDueNanos >= 0) {
            rowLatencies.recordValue(nanos);
          }
          raiseMaximum(slice.getRangeIndex(devices[index]), nanos);
        });
  }

  private void raiseMaximum(int rangeIndex, long nanos) {
    if (nanos > maxNanosByRange.get(rangeIndex)) {
      maxNanosByRange.accumulateAndGet(rangeIndex, nanos, Math::max);
    }
  }
}
