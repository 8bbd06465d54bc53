package io.froe.storage.token;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * The digests of the writes that one range has applied within the token window, and whose callers
 * may repeat them without a token. It may report a write that was not applied, and never omits one.
 *
 * <p>The low half of a digest covers the timestamps of the write, and the high half all else.
 * Digests are appended to a buffer and sorted in chunks, because only a retry looks one up. Not
 * thread-safe.
 */
public final class RecentWrites {
  private static final int CHUNK_SIZE = 16 << 10;
  private static final int CHUNK_OVERHEAD_BYTES = 160;
  private static final int MIN_BUFFER_SIZE = 8;
  private static final long TIMESTAMP_MASK = 0xFFFF_FFFFL;

  /** Bounds the time of a lookup, and the metadata of a data file. */
  private static final long MAX_BYTES = 32 << 20;

  /** Sorted digests, of which none was added after {@code seconds}. Tables share the array. */
  private record Chunk(LongBuffer digests, long seconds, boolean isDirty) {}

  /** Keyed by content, because a table merges the files to which it has flushed its own chunks. */
  private final Map<LongBuffer, Chunk> chunksByDigests = new LinkedHashMap<>();

  private long chunkBytes;
  private long[] buffer = {};
  private int bufferCount;
  private long bufferSeconds;

  /** Any write may have been applied up to this time; 0 if no digest of the window is missing. */
  private long forgottenSeconds;

  private boolean isForgottenDirty;

  RecentWrites() {}

  /** Records a write. {@code seconds} may be {@link RecentDeletes#UNKNOWN_SECONDS}. */
  public void addDigest(long digest, long seconds) {
    if (bufferCount == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(MIN_BUFFER_SIZE, 2 * bufferCount));
    }
    buffer[bufferCount++] = digest;
    bufferSeconds = Math.max(bufferSeconds, seconds);
    if (bufferCount == CHUNK_SIZE) {
      sealBuffer();
    }
  }

  /** Returns false only if no write with {@code digest} was applied within the window. */
  public boolean mayContain(long digest, boolean ignoresTimestamps) {
    if (forgottenSeconds > 0) {
      return true;
    }
    long min = ignoresTimestamps ? digest & ~TIMESTAMP_MASK : digest;
    long max = ignoresTimestamps ? digest | TIMESTAMP_MASK : digest;
    for (Chunk chunk : chunksByDigests.values()) {
      long[] digests = chunk.digests.array();
      int index = Arrays.binarySearch(digests, min);
      if (index >= 0 || (~index < digests.length && digests[~index] <= max)) {
        return true;
      }
    }
    for (int index = 0; index < bufferCount; index++) {
      if ((buffer[index] | (max - min)) == max) {
        return true;
      }
    }
    return false;
  }

  public long getMemoryBytes() {
    return chunkBytes + (long) Long.BYTES * buffer.length;
  }

  /**
   * Frees digests that exceed {@code maxBytes}, and reports every write until they would expire.
   */
  public void limitMemory(long maxBytes) {
    if (getMemoryBytes() > maxBytes) {
      forgottenSeconds = getLastSeconds();
      isForgottenDirty = true;
      chunksByDigests.clear();
      chunkBytes = 0;
      clearBuffer();
    }
  }

  /** Dates the writes of unknown time, or over a window in the future, at {@code nowSeconds}. */
  public void limitTimes(long nowSeconds, long windowSeconds) {
    LongUnaryOperator limiter =
        seconds -> seconds > nowSeconds + windowSeconds ? nowSeconds : seconds;
    forgottenSeconds = limiter.applyAsLong(forgottenSeconds);
    bufferSeconds = limiter.applyAsLong(bufferSeconds);
    chunksByDigests.replaceAll(
        (digests, chunk) -> new Chunk(digests, limiter.applyAsLong(chunk.seconds), chunk.isDirty));
  }

  /** Returns the time of the latest write, or 0 if there is none. */
  long getLastSeconds() {
    return chunksByDigests.values().stream()
        .mapToLong(Chunk::seconds)
        .reduce(Math.max(forgottenSeconds, bufferSeconds), Math::max);
  }

  void expireDigests(long cutoffSeconds) {
    // Later writes would otherwise renew the whole buffer of a slow range.
    if (bufferSeconds != RecentDeletes.UNKNOWN_SECONDS) {
      sealBuffer();
    }
    chunksByDigests.values().removeIf(chunk -> chunk.seconds < cutoffSeconds);
    chunkBytes = chunksByDigests.values().stream().mapToLong(RecentWrites::getChunkBytes).sum();
    if (forgottenSeconds < cutoffSeconds) {
      forgottenSeconds = 0;
    }
  }

  void mergeFrom(RecentWrites other) {
    forgottenSeconds = Math.max(forgottenSeconds, other.forgottenSeconds);
    isForgottenDirty |= other.isForgottenDirty;
    other.chunksByDigests.values().forEach(this::addChunk);
    for (int index = 0; index < other.bufferCount; index++) {
      addDigest(other.buffer[index], other.bufferSeconds);
    }
  }

  /** Copies what was added since the previous call to {@code changes}. */
  void moveChangesTo(RecentWrites changes) {
    sealBuffer();
    chunksByDigests.values().stream().filter(Chunk::isDirty).forEach(changes::addChunk);
    chunksByDigests.replaceAll(
        (digests, chunk) -> new Chunk(digests, chunk.seconds, /* isDirty= */ false));
    if (isForgottenDirty) {
      changes.forgottenSeconds = forgottenSeconds;
      isForgottenDirty = false;
    }
  }

  void writeTo(CodedOutputStream output) throws IOException {
    sealBuffer();
    output.writeFixed32NoTag((int) forgottenSeconds);
    output.writeUInt32NoTag(chunksByDigests.size());
    for (Chunk chunk : chunksByDigests.values()) {
      output.writeFixed32NoTag((int) chunk.seconds);
      output.writeUInt32NoTag(chunk.digests.capacity());
      for (long digest : chunk.digests.array()) {
        output.writeFixed64NoTag(digest);
      }
    }
  }

  /** Reads what {@link #writeTo} wrote, which takes at most {@code maxBytes}, into an empty set. */
  void readFrom(CodedInputStream input, int maxBytes, boolean isDirty) throws IOException {
    forgottenSeconds = Integer.toUnsignedLong(input.readFixed32());
    isForgottenDirty = isDirty;
    for (int chunkCount = input.readUInt32(); chunkCount > 0; chunkCount--) {
      long seconds = Integer.toUnsignedLong(input.readFixed32());
      int digestCount = input.readUInt32();
      if (digestCount < 0 || digestCount > maxBytes / Long.BYTES) {
        throw new IOException(
            "token table of length=" + maxBytes + " has digestCount=" + digestCount);
      }
      long[] digests = new long[digestCount];
      for (int index = 0; index < digestCount; index++) {
        digests[index] = input.readFixed64();
      }
      addChunk(new Chunk(LongBuffer.wrap(digests), seconds, isDirty));
    }
  }

  /** Records that the writes up to {@code seconds} have no digests. */
  void setForgottenSeconds(long seconds) {
    forgottenSeconds = seconds;
  }

  private void sealBuffer() {
    if (bufferCount > 0) {
      long[] digests = Arrays.copyOf(buffer, bufferCount);
      Arrays.sort(digests);
      Chunk chunk = new Chunk(LongBuffer.wrap(digests), bufferSeconds, /* isDirty= */ true);
      clearBuffer();
      addChunk(chunk);
    }
  }

  private void clearBuffer() {
    buffer = new long[0];
    bufferCount = 0;
    bufferSeconds = 0;
  }

  private void addChunk(Chunk chunk) {
    Chunk known = chunksByDigests.putIfAbsent(chunk.digests, chunk);
    if (known == null) {
      chunkBytes += getChunkBytes(chunk);
      limitMemory(MAX_BYTES);
    } else {
      chunksByDigests.put(
          known.digests,
          new Chunk(
              known.digests,
              Math.max(known.seconds, chunk.seconds),
              known.isDirty || chunk.isDirty));
    }
  }

  private static long getChunkBytes(Chunk chunk) {
    return CHUNK_OVERHEAD_BYTES + (long) Long.BYTES * chunk.digests.capacity();
  }
}
