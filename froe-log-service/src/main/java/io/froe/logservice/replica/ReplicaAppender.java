package io.froe.logservice.replica;

import static io.froe.logservice.replica.SegmentFile.PAGE_LENGTH;
import static io.froe.transport.frames.AcceptedConnection.MAX_FRAME_LENGTH;

import io.froe.logservice.ChunkChecksums;
import io.froe.transport.frames.AcceptedConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Appends the frames of a writer's connection to its replica. All syncs that have arrived together
 * share one write, one flush and one response. Confined to the connection's thread.
 */
final class ReplicaAppender {
  /** Lengthens one flush by less than a millisecond, and spares hundreds their allocation. */
  private static final int MAX_PREWRITE_LENGTH = 256 << 10;

  /** For a longer group, the allocation of blocks costs less than writing them twice. */
  private static final int MAX_SMALL_GROUP_LENGTH = 32 << 10;

  private final StoredReplica replica;
  private final SegmentFile file;
  private final AcceptedConnection connection;
  private final long maxLength;
  private byte[] buffer = new byte[2 * PAGE_LENGTH];
  private int bufferedLength;
  private long capacity;
  private long prewrittenLength;
  private long writtenLength;
  private long flushedLength;

  ReplicaAppender(
      StoredReplica replica, SegmentFile file, AcceptedConnection connection, long maxLength)
      throws IOException {
    this.replica = replica;
    this.file = file;
    this.connection = connection;
    this.maxLength = maxLength;
    capacity = file.getCapacity();
    prewrittenLength = replica.getPrewrittenLength();
  }

  /** Receives at least one sync, and returns how many may be acknowledged. A failure is final. */
  int commitGroup() throws IOException {
    int syncCount = 0;
    long syncLength = 0;
    while (syncCount == 0 || connection.hasBufferedFrame()) {
      ByteBuffer frame = connection.receiveFrame();
      if (frame.hasRemaining()) {
        appendFrame(frame);
      } else {
        syncCount++;
        syncLength = writtenLength + bufferedLength;
      }
    }
    writeBuffer();
    file.flush();
    flushedLength = writtenLength;
    replica.commitLength(syncLength);

    return syncCount;
  }

  private void appendFrame(ByteBuffer frame) throws IOException {
    int length = frame.remaining();
    if (length % ChunkChecksums.CHUNK_LENGTH != 0
        || length > maxLength - writtenLength - bufferedLength) {
      throw new IOException(
          "frameLength=%d at offset=%d is not a number of chunks within maxLength=%d"
              .formatted(length, writtenLength + bufferedLength, maxLength));
    }
    if (bufferedLength + length > MAX_FRAME_LENGTH) {
      writeBuffer();
    }
    if (buffer.length < bufferedLength + length + PAGE_LENGTH) {
      buffer =
          Arrays.copyOf(
              buffer, Math.min(MAX_FRAME_LENGTH, 2 * (bufferedLength + length)) + PAGE_LENGTH);
    }
    frame.get(frame.position(), buffer, bufferedLength, length);
    bufferedLength += length;
  }

  private void writeBuffer() throws IOException {
    if (bufferedLength == 0) {
      return;
    }
    // After a reboot, an invalid chunk would count as the end of the replica.
    int validLength = ChunkChecksums.findValidLength(buffer, bufferedLength, writtenLength);
    if (validLength < bufferedLength) {
      throw new IOException(
          "the received chunk at offset=" + (writtenLength + validLength) + " fails its checksum");
    }
    long end = writtenLength + bufferedLength;
    if (end + PAGE_LENGTH > capacity) {
      capacity = Math.max(4L * PAGE_LENGTH, 4 * Long.highestOneBit(end));
      file.extendCapacity(capacity);
    }
    long pageEnd = file.writeChunks(writtenLength, buffer, bufferedLength);
    if (pageEnd > prewrittenLength && end - flushedLength <= MAX_SMALL_GROUP_LENGTH) {
      prewrittenLength = Math.min(capacity, pageEnd + MAX_PREWRITE_LENGTH);
      file.writeZeros(pageEnd, (int) (prewrittenLength - pageEnd));
    }
    writtenLength = end;
    bufferedLength = 0;
  }
}
