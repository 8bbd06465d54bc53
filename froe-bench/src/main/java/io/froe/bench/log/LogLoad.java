package io.froe.bench.log;

import io.froe.bench.load.LatencyLog;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.log.LogFileNames;
import io.froe.log.read.LogReader;
import io.froe.log.seal.LogSealer;
import io.froe.log.write.LogWriter;
import io.froe.protocol.SealedLog;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** Writes numbered records to one log, then seals and checks it. One thread uses it at a time. */
final class LogLoad {
  /** After the number: a hashed key and the random part of the values. The rest is constant. */
  static final int RANDOM_END = 72;

  private final int recordBytes;
  private final Settings settings;
  private final String directory;
  private final HdfsFileStore store;
  private final SystemEnvironment writerEnvironment;
  private final LogWriter writer;
  private long recordCount;
  private long readCount;

  LogLoad(Settings settings, MeterRegistry meters, String directory, int recordBytes)
      throws IOException {
    this.recordBytes = recordBytes;
    this.settings = settings;
    this.directory = directory;
    store = HdfsFileStore.connect(settings);
    store.createDirectories(directory);
    writerEnvironment = SystemEnvironment.createForProcess(meters);
    // No member of the cluster reads this log.
    writerEnvironment.getClusterVersion().acceptNumber(ClusterVersion.NEWEST);
    writer = LogWriter.create(writerEnvironment, store, settings, directory, failure -> {});
  }

  /**
   * Writes until {@code endNanos}, and returns when all records are acknowledged.
   *
   * @param intervalNanos the time between two requests, or 0 for a closed loop
   */
  long writeRecords(
      int batchSize, int concurrency, long intervalNanos, long endNanos, LatencyLog latencies) {
    SplittableRandom random = new SplittableRandom();
    ByteBuffer record = ByteBuffer.allocate(recordBytes);
    Semaphore permits = new Semaphore(concurrency);
    for (long dueNanos = System.nanoTime(); dueNanos - endNanos < 0; dueNanos += intervalNanos) {
      while (dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      permits.acquireUninterruptibly();
      if (intervalNanos == 0) {
        dueNanos = System.nanoTime();
      }
      long position = 0;
      for (int index = 0; index < batchSize; index++) {
        record.clear().putLong(recordCount++);
        while (record.position() < RANDOM_END) {
          record.putLong(random.nextLong());
        }
        position = writer.append(record.array(), 0, recordBytes);
      }
      long startNanos = dueNanos;
      writer
          .awaitDurable(position)
          .whenComplete(
              (unused, failure) -> {
                latencies.recordRequest(startNanos, batchSize, failure == null ? 0 : batchSize);
                permits.release();
              });
    }
    permits.acquireUninterruptibly(concurrency);
    return recordCount;
  }

  /** Stops the writer without closing its files, and seals its log. */
  SealedLog sealLog() throws IOException {
    writerEnvironment.close();
    try (SystemEnvironment environment = SystemEnvironment.createEmbedded()) {
      return new LogSealer(environment, store, settings)
          .seal(directory, directory + "-sealed", LogFileNames.FIRST_FILE_NUMBER, extent -> {});
    }
  }

  /** Throws unless {@code log} holds every record once and in order. Returns their number. */
  long verifyLog(SealedLog log) throws IOException {
    LogReader.readAll(
        store,
        log,
        (bytes, offset, length) -> {
          long number = ByteBuffer.wrap(bytes).getLong(offset);
          if (number != readCount++ || length != recordBytes) {
            throw new IOException(directory + " has record " + number + " at " + (readCount - 1));
          }
        });
    if (readCount != recordCount) {
      throw new IOException(directory + " has " + readCount + " of " + recordCount + " records");
    }
    return readCount;
  }
}
