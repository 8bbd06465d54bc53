package io.froe.log.format;

import com.google.common.base.Suppliers;
import io.froe.log.LogCodec;
import java.util.function.Supplier;

/**
 * Consecutive appended records. Immutable, so a sync on an abandoned file and its repetition on the
 * next file can share it.
 */
public final class RecordBatch {
  /** The stored form of the records. */
  public record Payload(LogCodec codec, byte[] bytes) {}

  private final byte[] records;
  private final long endPosition;
  private final long firstAppendNanos;
  private final Supplier<Payload> payload;

  public RecordBatch(byte[] records, long endPosition, long firstAppendNanos, LogCodec codec) {
    this.records = records;
    this.endPosition = endPosition;
    this.firstAppendNanos = firstAppendNanos;
    this.payload = Suppliers.memoize(() -> compressRecords(records, codec));
  }

  public int getLength() {
    return records.length;
  }

  public byte[] getRecords() {
    return records;
  }

  public long getEndPosition() {
    return endPosition;
  }

  public long getFirstAppendNanos() {
    return firstAppendNanos;
  }

  /** Compresses the records on the first call. The result is never longer than the records. */
  public Payload getPayload() {
    return payload.get();
  }

  private static Payload compressRecords(byte[] records, LogCodec codec) {
    boolean fitsOneChunk = Chunks.getStoredLength(records.length) == Chunks.LENGTH;
    byte[] compressed = fitsOneChunk ? records : codec.compressBytes(records);
    return compressed.length < records.length
        ? new Payload(codec, compressed)
        : new Payload(LogCodec.NONE, records);
  }
}
