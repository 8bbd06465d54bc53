package io.froe.logservice.replica;

import static io.froe.logservice.ChunkChecksums.CHUNK_LENGTH;

import io.froe.logservice.replica.SegmentFile.LengthRecord;
import io.froe.logservice.replica.SegmentVolume.Allocation;
import io.froe.protocol.ReplicaLengths;
import io.froe.transport.frames.AcceptedConnection;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The lengths and the fence of one replica.
 *
 * <p>Invariant: the noted length is stored before its acknowledgment is sent, and never changes
 * after the fence. A replica has one writer's connection in its life, so the fence need not outlive
 * the process. Thread-safe; a fence waits for no flush.
 */
final class StoredReplica {
  private static final LengthRecord NO_RECORD = new LengthRecord(0, /* isFinal= */ false);

  private final ServiceHost host;
  private final SegmentVolume volume;
  private final Allocation allocation;

  // Guarded by this.
  private @Nullable AcceptedConnection writer;
  private boolean isFenced;
  private long readableLength;
  private OptionalLong notedLength = OptionalLong.of(0);
  private LengthRecord record = NO_RECORD;

  private volatile OptionalLong uncachedPassNanos = OptionalLong.empty();
  private volatile long nextPartOffset;

  StoredReplica(
      ServiceHost host,
      SegmentVolume volume,
      Allocation allocation,
      @Nullable AcceptedConnection writer) {
    this.host = host;
    this.volume = volume;
    this.allocation = allocation;
    this.writer = writer;
    isFenced = writer == null;
  }

  /** Finds the lengths of a replica that an earlier process left. Blocks. */
  static StoredReplica loadReplica(ServiceHost host, SegmentVolume volume, SegmentFileName name)
      throws IOException {
    StoredReplica replica = new StoredReplica(host, volume, new Allocation(name, 0), null);
    try (SegmentFile file = replica.openFile()) {
      LengthRecord record = file.findRecord().orElse(NO_RECORD);
      OptionalLong notedLength =
          record.isFinal()
              ? OptionalLong.of(record.length())
              : host.findNotedLength(name.segmentId());
      // Corruption below a known length must not hide the valid chunks after it.
      long scanStart = Math.max(record.length(), notedLength.orElse(0));
      if (!endsWithValidChunk(file, scanStart)) {
        scanStart = Math.min(record.length(), file.getCapacity());
      }
      long length = record.isFinal() ? scanStart : file.findValidEnd(scanStart, Long.MAX_VALUE);
      // A file is extended before its last chunk is written, so only a truncation leaves it full.
      boolean isFull = !record.isFinal() && length == file.getCapacity();
      synchronized (replica) {
        replica.readableLength = length;
        replica.notedLength = notedLength;
        replica.record =
            isFull
                ? new LengthRecord(
                    Math.max(record.length(), length + CHUNK_LENGTH), /* isFinal= */ false)
                : record;
      }
    }
    return replica;
  }

  SegmentFileName getName() {
    return allocation.name();
  }

  SegmentVolume getVolume() {
    return volume;
  }

  SegmentFile openFile() throws IOException {
    return new SegmentFile(volume.getDisk(), getName());
  }

  synchronized long getReadableLength() {
    return readableLength;
  }

  synchronized long getPrewrittenLength() {
    return Math.max(allocation.prewrittenLength(), readableLength);
  }

  synchronized boolean hasWriter() {
    return writer != null;
  }

  boolean isCorrupt() {
    return volume.isMarkedCorrupt(getName());
  }

  void setCorrupt(boolean isCorrupt) {
    volume.markCorrupt(getName(), isCorrupt);
  }

  /** Returns when the scrubber last started a pass that bypassed the page cache. */
  OptionalLong getUncachedPassNanos() {
    return uncachedPassNanos;
  }

  void setUncachedPassNanos(long nanos) {
    uncachedPassNanos = OptionalLong.of(nanos);
  }

  /** Returns the offset at which {@link ReplicaScrubber#verifyNextPart} continues. */
  long getNextPartOffset() {
    return nextPartOffset;
  }

  void setNextPartOffset(long offset) {
    nextPartOffset = offset;
  }

  /** Permits the acknowledgment of {@code length} flushed bytes, or throws after a fence. */
  synchronized void commitLength(long length) throws IOException {
    readableLength = length;
    if (isFenced) {
      throw new IOException("replica=" + getName() + " is fenced");
    }
    host.storeNotedLength(getName().segmentId(), length);
    notedLength = OptionalLong.of(length);
  }

  synchronized void fenceWriter() {
    isFenced = true;
    if (writer != null) {
      writer.close();
    }
  }

  /** Reports that the writer's thread has ended its last access to the file. */
  synchronized void removeWriter() {
    isFenced = true;
    writer = null;
  }

  /** Blocks for the size of the file, which may have been truncated since it was written. */
  ReplicaLengths readLengths() throws IOException {
    ReplicaLengths.Builder lengths = ReplicaLengths.newBuilder();
    synchronized (this) {
      lengths.setReadableLength(readableLength);
      if (notedLength.isPresent()) {
        lengths.setNotedLength(notedLength.getAsLong());
      } else {
        lengths.setRecordedLength(record.length()).setIsTrusted(host.trustsUnverifiedReplicas());
      }
    }
    try (SegmentFile file = openFile()) {
      return lengths
          .setReadableLength(Math.min(lengths.getReadableLength(), file.getCapacity()))
          .build();
    }
  }

  /** Copies the noted length to the disk, if it has changed. Runs on the volume's executor. */
  void updateRecord() throws IOException {
    LengthRecord newRecord;
    synchronized (this) {
      newRecord =
          notedLength.isEmpty() ? record : new LengthRecord(notedLength.getAsLong(), isFenced);
      if (newRecord.equals(record)) {
        return;
      }
    }
    try (SegmentFile file = openFile()) {
      file.storeRecord(newRecord);
    }
    synchronized (this) {
      record = newRecord;
    }
  }

  private static boolean endsWithValidChunk(SegmentFile file, long length) throws IOException {
    return length > 0 && file.findValidEnd(length - CHUNK_LENGTH, length) == length;
  }
}
