package io.froe.log.format;

import io.froe.log.CorruptLogException;
import io.froe.logservice.ChunkChecksums;
import io.froe.runtime.filestore.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Reads verified batches from one log file. A chunk that fails its checksum is read again from each
 * replica in turn.
 *
 * <p>Not thread-safe. Offsets are multiples of the chunk length.
 */
public final class BatchReader {
  private static final int MAX_WINDOW_LENGTH = 2 << 20;

  public interface ChunkConsumer {
    /** Receives the chunk at {@code position} of the file, at {@code offset} of {@code bytes}. */
    void acceptChunk(byte[] bytes, int offset, long position) throws IOException;
  }

  private final ReadableFile file;
  private final String path;
  private final long length;
  private final CRC32C crc = new CRC32C();

  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;
  private long windowEnd;
  private long readAheadEnd;
  private byte[] payload = new byte[0];

  /** Creates a reader of the whole chunks among the first {@code length} bytes of {@code file}. */
  public BatchReader(ReadableFile file, String path, long length) throws CorruptLogException {
    if (file.getLength() < length) {
      throw new CorruptLogException(
          path, file.getLength(), "the file ends before its recorded length=" + length);
    }
    this.file = file;
    this.path = path;
    this.length = Chunks.roundDownToChunk(length);
  }

  public long getLength() {
    return length;
  }

  /** Announces that the bytes before {@code offset} will be read in order. */
  public void setReadAheadEnd(long offset) {
    readAheadEnd = offset;
  }

  /** Passes every chunk to {@code consumer}, in order. */
  public void readChunks(ChunkConsumer consumer) throws IOException {
    readAheadEnd = length;
    for (long position = 0; position < length; position += Chunks.LENGTH) {
      int start = loadChunk(position);
      consumer.acceptChunk(window.array(), start, position);
    }
  }

  /** Returns the start of the batch that contains the chunk at {@code offset}. */
  public long findBatchStart(long offset) throws IOException {
    int chunkIndex = getChunkIndex(loadChunk(offset));
    if (chunkIndex < 0 || chunkIndex > offset / Chunks.LENGTH) {
      throw new CorruptLogException(path, offset, "chunkIndex=" + chunkIndex + " is out of range");
    }
    return offset - (long) chunkIndex * Chunks.LENGTH;
  }

  public BatchHeader readHeader(long offset) throws IOException {
    int start = loadBatchChunk(offset, 0);
    return BatchHeader.readFrom(
        window.slice(start + Chunks.HEADER_LENGTH, BatchHeader.LENGTH), path, offset);
  }

  /** Returns an array that starts with the batch's payload, and that the next call overwrites. */
  public byte[] readPayload(long offset, BatchHeader header) throws IOException {
    long batchEnd = offset + header.getStoredLength();
    if (batchEnd > length) {
      throw new CorruptLogException(
          path, offset, "batchEnd=" + batchEnd + " exceeds length=" + length);
    }
    readAheadEnd = Math.max(readAheadEnd, batchEnd);
    if (payload.length < header.payloadLength()) {
      payload = new byte[getBufferLength(header.payloadLength())];
    }
    int copiedLength = 0;
    for (int chunkIndex = 0; copiedLength < header.payloadLength(); chunkIndex++) {
      int start = loadBatchChunk(offset, chunkIndex);
      int skippedLength = Chunks.HEADER_LENGTH + (chunkIndex == 0 ? BatchHeader.LENGTH : 0);
      int count = Math.min(Chunks.LENGTH - skippedLength, header.payloadLength() - copiedLength);
      System.arraycopy(window.array(), start + skippedLength, payload, copiedLength, count);
      copiedLength += count;
    }
    return payload;
  }

  /** Verifies a batch like {@link #readPayload}, without the memory for its payload. */
  public void verifyChunks(long offset, BatchHeader header) throws IOException {
    readAheadEnd = Math.max(readAheadEnd, offset + header.getStoredLength());
    for (int chunkIndex = 0; chunkIndex < header.getStoredLength() / Chunks.LENGTH; chunkIndex++) {
      loadBatchChunk(offset, chunkIndex);
    }
  }

  public void releasePayload() {
    payload = new byte[0];
  }

  /** Returns a buffer length with which slightly longer batches need no new one. */
  public static int getBufferLength(int requiredLength) {
    return requiredLength + Math.min(requiredLength, MAX_WINDOW_LENGTH) / 8;
  }

  /** Returns the payload of a batch that must have {@code type} and {@code payloadLength}. */
  public ByteBuffer readControlPayload(long offset, BatchHeader.Type type, int payloadLength)
      throws IOException {
    BatchHeader header = readHeader(offset);
    if (header.type() != type || header.payloadLength() != payloadLength) {
      throw new CorruptLogException(path, offset, "expectedType=" + type + ", found " + header);
    }
    return ByteBuffer.wrap(readPayload(offset, header));
  }

  private int loadBatchChunk(long batchStart, int expectedIndex) throws IOException {
    long offset = batchStart + (long) expectedIndex * Chunks.LENGTH;
    int start = loadChunk(offset);
    if (getChunkIndex(start) != expectedIndex) {
      throw new CorruptLogException(
          path, offset, "chunkIndex=" + getChunkIndex(start) + ", expected " + expectedIndex);
    }
    return start;
  }

  private int getChunkIndex(int start) {
    return window.getInt(start + Integer.BYTES);
  }

  /** Returns where the verified chunk at {@code offset} starts in the window. */
  private int loadChunk(long offset) throws IOException {
    if (offset < windowStart || offset >= windowEnd) {
      loadWindow(offset);
    }
    int start = (int) (offset - windowStart);
    if (!isChunkValid(start, offset)) {
      loadFromOtherReplicas(start, offset);
    }
    return start;
  }

  private void loadWindow(long offset) throws IOException {
    if (offset >= length) {
      throw new CorruptLogException(path, offset, "the file ends at length=" + length);
    }
    long end = Math.min(length, Math.max(offset + Chunks.LENGTH, readAheadEnd));
    int windowLength = (int) Math.min(Chunks.roundUpToChunk(end - offset), MAX_WINDOW_LENGTH);
    if (window.capacity() < windowLength) {
      window = ByteBuffer.allocate(windowLength);
    }
    windowStart = offset;
    windowEnd = offset;
    file.readFully(offset, window.array(), 0, windowLength);
    windowEnd = offset + windowLength;
  }

  private void loadFromOtherReplicas(int start, long offset) throws IOException {
    List<IOException> readFailures = new ArrayList<>();
    for (int replicaIndex = 0; replicaIndex < file.getReplicaCount(); replicaIndex++) {
      try {
        file.readFullyFromReplica(
            replicaIndex, offset, window.array(), start, (int) (windowEnd - offset));
        if (isChunkValid(start, offset)) {
          return;
        }
      } catch (IOException e) {
        readFailures.add(e);
      }
    }
    CorruptLogException failure =
        new CorruptLogException(
            path,
            offset,
            "checksum mismatch on every readable replica, unreadableReplicaCount="
                + readFailures.size());
    readFailures.forEach(failure::addSuppressed);
    throw failure;
  }

  private boolean isChunkValid(int start, long offset) {
    return window.getInt(start)
        == ChunkChecksums.computeChecksum(crc, window.array(), start, offset);
  }
}
