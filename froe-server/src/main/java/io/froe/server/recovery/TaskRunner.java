package io.froe.server.recovery;

import io.froe.protocol.SplitTask;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.storage.logsplit.BlockDecoder;
import io.froe.storage.logsplit.BlockReceiver;
import io.froe.storage.logsplit.BlockReceiver.BlockConsumer;
import io.froe.storage.logsplit.LogPartitioner;
import io.froe.storage.logsplit.OutputStore;
import io.froe.storage.logsplit.SplitOutput;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.storage.range.maintenance.TaskMutex;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Runs attempts on the calling threads, within the server's rate limit. Thread-safe. */
final class TaskRunner {
  private final Environment environment;
  private final LogStore fileStore;
  private final OutputStore outputs;
  private final MemoryBudget largeRecordBudget;
  private final long bufferBytesPerTask;
  private final long maxBytesPerSecond;
  private final Counter splitBytes;
  private final Deque<LogPartitioner> idlePartitioners = new ArrayDeque<>();
  private final TaskMutex streamMutex;
  private long rateLimitEndNanos;

  TaskRunner(
      Environment environment,
      Settings settings,
      LogStore fileStore,
      OutputStore outputs,
      MemoryBudget largeRecordBudget,
      long bufferBytesPerTask) {
    this.environment = environment;
    streamMutex = new TaskMutex(environment);
    this.fileStore = fileStore;
    this.outputs = outputs;
    this.largeRecordBudget = largeRecordBudget;
    this.bufferBytesPerTask = bufferBytesPerTask;
    maxBytesPerSecond = settings.get(SplitSettings.MAX_BYTES_PER_SECOND);
    splitBytes = environment.getMeterRegistry().counter("froe.split.bytes");
    rateLimitEndNanos = environment.getMonotonicNanos();
  }

  /**
   * Returns the output, which is then in the store. Blocks.
   *
   * @param isPrivate whether only this server will use the output
   */
  SplitOutput runTask(SplitTask task, boolean isPrivate) throws IOException {
    LogPartitioner partitioner = takePartitioner();
    try (OutputStore.Writer writer = outputs.createWriter(environment.nextRandomLong(), task);
        MemoryReservation reservation = new MemoryReservation(largeRecordBudget)) {
      environment.reachProbe(isPrivate ? "split.private-started" : "split.attempt-started");
      partitioner.runTask(
          fileStore,
          task,
          reservation,
          (epoch, block, length) -> {
            paceBlock(length);
            writer.addBlock(epoch, block, length);
          });
      environment.reachProbe(isPrivate ? "split.private-written" : "split.attempt-written");
      return writer.commitOutput(isPrivate);
    } finally {
      returnPartitioner(partitioner);
    }
  }

  /**
   * Passes each block of {@code task} to {@code consumer} without storing it, and returns their
   * length. Blocks. Such tasks run one at a time: while one waits for the memory to decode a large
   * record, it holds that record without a reservation.
   */
  long streamTask(SplitTask task, BlockDecoder decoder, BlockConsumer consumer) throws IOException {
    long[] byteCount = {0};
    streamMutex.runExclusively(
        () -> {
          LogPartitioner partitioner = takePartitioner();
          try (MemoryReservation reservation = new MemoryReservation(largeRecordBudget)) {
            environment.reachProbe("split.streamed");
            BlockReceiver receiver = new BlockReceiver(reservation, decoder, consumer);
            partitioner.runTask(
                fileStore,
                task,
                reservation,
                (epoch, block, length) -> {
                  paceBlock(length);
                  byteCount[0] += length;
                  receiver.addBlock(block, 0, length);
                });
          } finally {
            returnPartitioner(partitioner);
          }
        });
    return byteCount[0];
  }

  private void paceBlock(int length) {
    splitBytes.increment(length);
    if (maxBytesPerSecond > 0) {
      environment.sleep(reserveRate(length));
    }
  }

  private synchronized void returnPartitioner(LogPartitioner partitioner) {
    idlePartitioners.push(partitioner);
  }

  synchronized void releaseBuffers() {
    idlePartitioners.clear();
  }

  private synchronized LogPartitioner takePartitioner() {
    return idlePartitioners.isEmpty()
        ? new LogPartitioner(bufferBytesPerTask)
        : idlePartitioners.pop();
  }

  /** Returns how long the caller must wait before it writes {@code byteCount} bytes. */
  private synchronized Duration reserveRate(int byteCount) {
    long nowNanos = environment.getMonotonicNanos();
    long delayNanos =
        Math.max(0, rateLimitEndNanos - nowNanos) + byteCount * 1_000_000_000L / maxBytesPerSecond;
    rateLimitEndNanos = nowNanos + delayNanos;
    return Duration.ofNanos(delayNanos);
  }
}
