package io.froe.testing.upgrade;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Finds the periods in which the machine was not idle, such as a pause of a virtual machine or its
 * disk: a thread outside the cluster could not sleep and sync one byte in time. Thread-safe.
 */
final class MachineStallMonitor implements AutoCloseable {
  private static final Duration SYNC_INTERVAL = Duration.ofMillis(20);
  private static final Duration MIN_STALL = Duration.ofMillis(200);

  private final RangeSet<Long> stalls = TreeRangeSet.create();
  private volatile boolean isClosed;

  MachineStallMonitor(Path directory, LongSupplier nanoClock) {
    DaemonThreads.startThread(
        "machine-stall-monitor", () -> syncRepeatedly(directory.resolve("stall-probe"), nanoClock));
  }

  /** Returns the stalled part of the time from {@code startNanos} to {@code endNanos}. */
  synchronized Duration sumStalls(long startNanos, long endNanos) {
    return Duration.ofNanos(
        stalls.subRangeSet(Range.closed(startNanos, endNanos)).asRanges().stream()
            .mapToLong(stall -> stall.upperEndpoint() - stall.lowerEndpoint())
            .sum());
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void syncRepeatedly(Path path, LongSupplier nanoClock) {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rws")) {
      long startNanos = nanoClock.getAsLong();
      while (!isClosed) {
        Uninterruptibles.sleepUninterruptibly(SYNC_INTERVAL);
        file.write(0);
        long endNanos = nanoClock.getAsLong();
        if (endNanos - startNanos >= MIN_STALL.toNanos()) {
          synchronized (this) {
            stalls.add(Range.closed(startNanos, endNanos));
          }
        }
        startNanos = endNanos;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
