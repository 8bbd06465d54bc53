package io.froe.bench.read;

import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.LoadRunner.Plan;
import io.froe.bench.load.RowFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/**
 * A table in which every device has the same number of samples, so that each answer is known
 * exactly. Its requests check their answers. Thread-safe.
 */
final class SampleTable {
  private static final int BATCH_SIZE = 4000;
  private static final int CONCURRENT_BATCH_COUNT = 32;
  private static final int LOAD_THREAD_COUNT = 4;

  private volatile TableDriver driver;
  private final RowFormat format;
  private final int deviceCount;
  private final int sampleCount;
  private final LongAdder wrongAnswerCount = new LongAdder();

  SampleTable(TableDriver driver, RowFormat format, int deviceCount, int sampleCount) {
    this.driver = driver;
    this.format = format;
    this.deviceCount = deviceCount;
    this.sampleCount = sampleCount;
  }

  /** Sends later requests through another client of the same table. */
  void setDriver(TableDriver driver) {
    this.driver = driver;
  }

  long getRowCount() {
    return (long) deviceCount * sampleCount;
  }

  long getWrongAnswerCount() {
    return wrongAnswerCount.sum();
  }

  /** Writes the samples in time order, as devices would, so that every file has every device. */
  void loadRows(int flushCount, int unflushedPercent) throws IOException {
    long flushedRowCount = getRowCount() * (100 - unflushedPercent) / 100;
    long startIndex = 0;
    for (int flushNumber = 1; flushNumber <= flushCount; flushNumber++) {
      long endIndex = flushedRowCount * flushNumber / flushCount;
      writeRows(startIndex, endIndex);
      driver.flushTable();
      startIndex = endIndex;
    }
    writeRows(startIndex, getRowCount());
  }

  private void writeRows(long startIndex, long endIndex) throws IOException {
    long batchCount = (endIndex - startIndex + BATCH_SIZE - 1) / BATCH_SIZE;
    LongAdder writtenCount = new LongAdder();
    LoadRunner.start(
            new Plan(BATCH_SIZE, 0, CONCURRENT_BATCH_COUNT, LOAD_THREAD_COUNT, batchCount),
            batchIndex -> {
              long firstIndex = startIndex + batchIndex * BATCH_SIZE;
              int rowCount = (int) Math.min(BATCH_SIZE, endIndex - firstIndex);
              byte[][] keys = new byte[rowCount][];
              byte[][] values = new byte[rowCount][];
              for (int i = 0; i < rowCount; i++) {
                long rowIndex = firstIndex + i;
                keys[i] = format.createKey((int) (rowIndex % deviceCount), rowIndex / deviceCount);
                values[i] = format.createValue(keys[i]);
              }
              return driver
                  .writeRows(keys, values)
                  .thenApply(
                      failedIndexes -> {
                        writtenCount.add(rowCount - failedIndexes.cardinality());
                        return rowCount;
                      });
            })
        .awaitCompletion();
    if (writtenCount.sum() != endIndex - startIndex) {
      throw new IOException(
          String.format(
              "only writtenCount=%d of rowCount=%d rows were acknowledged; the table is incomplete",
              writtenCount.sum(), endIndex - startIndex));
    }
  }

  /** Reads one sample, and completes with 1. */
  CompletableFuture<Integer> readSample(int device, int time) {
    byte[] key = format.createKey(device, time);
    return driver
        .readRow(key)
        .thenApply(
            value -> {
              checkAnswer(format.isCorrect(key, value));
              return 1;
            });
  }

  /** Reads the newest {@code limit} samples of a device, and completes with 1. */
  CompletableFuture<Integer> scanNewestSamples(int device, int limit) {
    byte[] startKey = format.createKey(device, Long.MAX_VALUE);
    byte[] endKey = Arrays.copyOf(format.createKey(device, 0), RowFormat.KEY_BYTES + 1);
    OrderChecker checker = new OrderChecker(startKey, endKey);
    return driver
        .scanRows(startKey, endKey, limit, checker)
        .thenApply(
            result -> {
              checkAnswer(checker.isCorrect && checker.rowCount == Math.min(limit, sampleCount));
              return 1;
            });
  }

  /** Reads all rows of {@code [startKey, endKey)}, and completes with their count. */
  CompletableFuture<Integer> scanInterval(byte[] startKey, byte[] endKey, int expectedRowCount) {
    OrderChecker checker = new OrderChecker(startKey, endKey);
    return driver
        .scanRows(startKey, endKey, 0, checker)
        .thenApply(
            result -> {
              checkAnswer(checker.isCorrect && checker.rowCount == expectedRowCount);
              return checker.rowCount;
            });
  }

  /**
   * Returns the row count of each interval between the keys of {@link RowFormat#createSplitKeys}.
   */
  int[] countRowsByInterval(int intervalCount) {
    int[] rowCounts = new int[intervalCount];
    for (int device = 0; device < deviceCount; device++) {
      rowCounts[format.getRangeIndex(device, intervalCount)] += sampleCount;
    }
    return rowCounts;
  }

  private void checkAnswer(boolean isCorrect) {
    if (!isCorrect) {
      wrongAnswerCount.increment();
    }
  }

  /** Checks that rows ascend within their bounds, each device from its newest sample downwards. */
  private final class OrderChecker implements BiConsumer<byte[], byte[]> {
    private final byte[] endKey;
    private byte[] previousKey;
    private int rowCount;
    private boolean isCorrect = true;

    OrderChecker(byte[] startKey, byte[] endKey) {
      previousKey = startKey;
      this.endKey = endKey;
    }

    @Override
    public void accept(byte[] key, byte[] value) {
      isCorrect &=
          format.isCorrect(key, value)
              && RowFormat.getTime(key) == sampleCount - 1 - rowCount % sampleCount
              && Arrays.compareUnsigned(previousKey, key) < 0
              && (endKey.length == 0 || Arrays.compareUnsigned(key, endKey) < 0);
      previousKey = key;
      rowCount++;
    }
  }
}
