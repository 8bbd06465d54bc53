package io.froe.log.write;

import com.google.common.collect.ImmutableList;
import io.froe.log.LogCodec;
import io.froe.log.LogSettings;
import io.froe.log.format.Chunks;
import io.froe.log.format.RecordBatch;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The records that are appended and not yet durable, grouped into batches. A full batch is
 * compressed in the background, while the previous sync is outstanding.
 *
 * <p>A position is the number of bytes appended so far, length prefixes included. Callers bound the
 * queue through {@link LogWriter#getBufferedBytes}. Thread-safe; no method blocks.
 */
final class AppendQueue {
  private static final int INITIAL_BUFFER_LENGTH = 1024;

  private final Environment environment;
  private final Executor compressionExecutor;
  private final LogCodec codec;
  private final int batchSize;

  private final Deque<RecordBatch> batches = new ArrayDeque<>();
  private ByteBuffer openBatch = ByteBuffer.allocate(INITIAL_BUFFER_LENGTH);
  private long openBatchNanos;
  private boolean isDiscarding;
  private volatile long endPosition;

  AppendQueue(Environment environment, Settings settings) {
    this.environment = environment;
    compressionExecutor = environment.createExecutor("log-compression", 1);
    codec = settings.get(LogSettings.CODEC);
    batchSize = (int) Math.min(settings.get(LogSettings.BATCH_SIZE), LogSettings.MAX_RECORD_LENGTH);
  }

  long getEndPosition() {
    return endPosition;
  }

  synchronized long appendRecord(byte[] bytes, int offset, int length) {
    int framedLength = Integer.BYTES + length;
    long position = endPosition + framedLength;
    if (!isDiscarding) {
      if (openBatch.position() > 0 && openBatch.position() + framedLength > batchSize) {
        compressionExecutor.execute(closeOpenBatch()::getPayload);
      }
      if (framedLength > batchSize) {
        byte[] record =
            ByteBuffer.allocate(framedLength).putInt(length).put(bytes, offset, length).array();
        batches.add(new RecordBatch(record, position, environment.getMonotonicNanos(), codec));
        compressionExecutor.execute(batches.getLast()::getPayload);
      } else {
        reserveSpace(framedLength);
        openBatch.putInt(length).put(bytes, offset, length);
      }
    }
    endPosition = position;
    return position;
  }

  /**
   * Returns the oldest batches after {@code startPosition} without removing them.
   *
   * @param maxRecordBytes the limit on uncompressed bytes, which the first batch may exceed
   * @param maxStoredBytes the limit on stored bytes, which no batch exceeds
   */
  synchronized ImmutableList<RecordBatch> peekBatches(
      long startPosition, long maxRecordBytes, long maxStoredBytes) {
    if (openBatch.position() > 0) {
      closeOpenBatch();
    }
    ImmutableList.Builder<RecordBatch> selected = ImmutableList.builder();
    long recordBytes = 0;
    long storedBytes = 0;
    for (RecordBatch batch : batches) {
      if (batch.getEndPosition() <= startPosition) {
        continue;
      }
      storedBytes += Chunks.getStoredLength(batch.getLength());
      if (storedBytes > maxStoredBytes
          || (recordBytes > 0 && recordBytes + batch.getLength() > maxRecordBytes)) {
        break;
      }
      recordBytes += batch.getLength();
      selected.add(batch);
    }
    return selected.build();
  }

  /** Returns the records of the removed batches. */
  synchronized List<byte[]> removeBatchesThrough(long position) {
    List<byte[]> records = new ArrayList<>();
    while (!batches.isEmpty() && batches.getFirst().getEndPosition() <= position) {
      records.add(batches.removeFirst().getRecords());
    }
    return records;
  }

  /** Returns the bytes by which the oldest record exceeds a full batch, or 0. */
  synchronized long getOldestRecordExcess() {
    return batches.isEmpty() ? 0 : Math.max(0, batches.getFirst().getLength() - batchSize);
  }

  synchronized Duration getOldestRecordAge() {
    if (batches.isEmpty() && openBatch.position() == 0) {
      return Duration.ZERO;
    }
    long nanos = batches.isEmpty() ? openBatchNanos : batches.getFirst().getFirstAppendNanos();
    return Duration.ofNanos(environment.getMonotonicNanos() - nanos);
  }

  /** Drops all present and future records. */
  synchronized void discardRecords() {
    isDiscarding = true;
    batches.clear();
    openBatch.clear();
  }

  private void reserveSpace(int length) {
    if (openBatch.position() == 0) {
      openBatchNanos = environment.getMonotonicNanos();
    }
    if (openBatch.remaining() < length) {
      int capacity = Math.min(batchSize, 2 * (openBatch.position() + length));
      openBatch = ByteBuffer.allocate(capacity).put(openBatch.flip());
    }
  }

  private RecordBatch closeOpenBatch() {
    byte[] records = Arrays.copyOf(openBatch.array(), openBatch.position());
    openBatch.clear();
    RecordBatch batch = new RecordBatch(records, endPosition, openBatchNanos, codec);
    batches.add(batch);
    return batch;
  }
}
