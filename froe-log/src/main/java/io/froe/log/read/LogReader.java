package io.froe.log.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.log.CorruptLogException;
import io.froe.log.LogCodec;
import io.froe.log.RecordConsumer;
import io.froe.log.format.BatchHeader;
import io.froe.log.format.BatchReader;
import io.froe.log.format.Chunks;
import io.froe.protocol.LogExtent;
import io.froe.protocol.SealedLog;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.memory.MemoryReservation;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a sealed log. It never skips anything: a read either delivers every record
 * of its interval or throws.
 */
public final class LogReader {
  private static final int MAX_UNRESERVED_BATCH_BYTES = 1 << 20;

  private final String path;
  private final BatchReader batches;
  private final RecordConsumer consumer;
  private byte[] records = new byte[0];

  private LogReader(String path, BatchReader batches, RecordConsumer consumer) {
    this.path = path;
    this.batches = batches;
    this.consumer = consumer;
  }

  /** Delivers every record of {@code log} in order. Blocks. */
  public static void readAll(LogStore fileStore, SealedLog log, RecordConsumer consumer)
      throws IOException {
    for (LogExtent extent : log.getExtentsList()) {
      read(fileStore, extent, 0, extent.getLength(), consumer);
    }
  }

  /**
   * Delivers the records of the batches that start in {@code [start, end)}. Intervals that
   * partition an extent, at any byte offsets, partition its records. Blocks.
   *
   * @throws CorruptLogException if no readable replica holds valid bytes; earlier records may have
   *     been delivered
   */
  public static void read(
      LogStore fileStore, LogExtent extent, long start, long end, RecordConsumer consumer)
      throws IOException {
    read(fileStore, extent, start, end, /* reservation= */ null, consumer);
  }

  /** Also waits until {@code reservation} holds each large batch, and one copy of its records. */
  public static void read(
      LogStore fileStore,
      LogExtent extent,
      long start,
      long end,
      @Nullable MemoryReservation reservation,
      RecordConsumer consumer)
      throws IOException {
    checkArgument(0 <= start && start <= end, "invalid interval start=%s, end=%s", start, end);
    String path = extent.getPath();
    if (extent.getLength() < 0 || extent.getLength() % Chunks.LENGTH != 0) {
      throw new CorruptLogException(path, extent.getLength(), "the extent ends inside a chunk");
    }
    try (ReadableFile file = ExtentFile.openExtent(fileStore, extent)) {
      new LogReader(path, new BatchReader(file, path, extent.getLength()), consumer)
          .readInterval(start, Math.min(end, extent.getLength()), reservation);
    }
  }

  /**
   * Delivers the visible records of a file that may still be written, from the batch at {@code
   * start}. They need not be durable. Blocks.
   *
   * @return the start of the next read
   * @throws IOException also if the last batch is incomplete; earlier records have been delivered
   */
  public static long readUnsealed(
      LogStore fileStore, String path, long start, RecordConsumer consumer) throws IOException {
    try (ReadableFile file = fileStore.openFile(path)) {
      BatchReader batches = new BatchReader(file, path, file.getLength());
      new LogReader(path, batches, consumer)
          .readInterval(start, batches.getLength(), /* reservation= */ null);
      return Math.max(start, batches.getLength());
    }
  }

  private void readInterval(long start, long end, @Nullable MemoryReservation reservation)
      throws IOException {
    batches.setReadAheadEnd(end);
    long offset = Chunks.roundUpToChunk(start);
    while (offset < end && batches.findBatchStart(offset) != offset) {
      offset += Chunks.LENGTH;
    }
    while (offset < end) {
      BatchHeader header = batches.readHeader(offset);
      if (reservation != null && header.getRecordBytes() > MAX_UNRESERVED_BATCH_BYTES) {
        reservation.growTo(header.payloadLength() + 2L * header.uncompressedLength());
        deliverRecords(offset, decompressBatch(offset, header), header.uncompressedLength());
        records = new byte[0];
        batches.releasePayload();
        reservation.close();
      } else if (header.getRecordBytes() > 0) {
        deliverRecords(offset, decompressBatch(offset, header), header.uncompressedLength());
      }
      offset += header.getStoredLength();
    }
  }

  private byte[] decompressBatch(long offset, BatchHeader header) throws IOException {
    byte[] payload = batches.readPayload(offset, header);
    if (header.codec() == LogCodec.NONE) {
      return payload;
    }
    int expectedLength = header.uncompressedLength();
    if (expectedLength > header.codec().getContentBound(payload, header.payloadLength())) {
      throw new CorruptLogException(
          path, offset, "the payload cannot hold uncompressedLength=" + expectedLength);
    }
    if (records.length < expectedLength) {
      records = new byte[BatchReader.getBufferLength(expectedLength)];
    }
    long actualLength =
        header.codec().decompressBytes(payload, header.payloadLength(), records, expectedLength);
    if (actualLength != expectedLength) {
      throw new CorruptLogException(
          path, offset, "decompressedLength=" + actualLength + ", expected " + expectedLength);
    }
    return records;
  }

  private void deliverRecords(long offset, byte[] bytes, int length) throws IOException {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    int position = 0;
    while (position < length) {
      int start = position + Integer.BYTES;
      int recordLength = start <= length ? input.getInt(position) : -1;
      if (recordLength < 0 || recordLength > length - start) {
        throw new CorruptLogException(
            path, offset, "the record at batchOffset=" + position + " exceeds its batch");
      }
      consumer.acceptRecord(bytes, start, recordLength);
      position = start + recordLength;
    }
  }
}
