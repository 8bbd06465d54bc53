package io.froe.logservice.client;

import static io.froe.logservice.ChunkChecksums.CHUNK_LENGTH;

import com.google.protobuf.ByteString;
import io.froe.logservice.ChunkChecksums;
import io.froe.runtime.filestore.ReadableFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The first two chunks of a segment, which are a log file's header and link. The descriptor of a
 * closed segment repeats them, so that a seal follows the links without a request to a DataNode.
 *
 * <p>Not thread-safe.
 */
final class FirstChunks {
  private static final int LENGTH = 2 * CHUNK_LENGTH;

  /** A header and a link have 59 bytes before their padding. Other content is not worth storing. */
  private static final int MAX_STORED_LENGTH = 128;

  private final byte[] bytes = new byte[LENGTH];
  private int length;

  /** Receives all bytes of the segment, in order. */
  void addBytes(byte[] source, int offset, int count) {
    if (length < LENGTH) {
      int copiedCount = Math.min(count, LENGTH - length);
      System.arraycopy(source, offset, bytes, length, copiedCount);
      length += copiedCount;
    }
  }

  /** Returns the chunks without their trailing zeros, or none if one is missing or too long. */
  List<ByteString> encodeChunks() {
    List<ByteString> chunks = new ArrayList<>();
    for (int start = 0; start < LENGTH; start += CHUNK_LENGTH) {
      int end = start + CHUNK_LENGTH;
      while (end > start && bytes[end - 1] == 0) {
        end--;
      }
      if (length < LENGTH || end - start > MAX_STORED_LENGTH) {
        return List.of();
      }
      chunks.add(ByteString.copyFrom(bytes, start, end - start));
    }
    return chunks;
  }

  /** Returns {@code file}, with the reads of its start served from {@code chunks} if valid. */
  static ReadableFile wrapFile(ReadableFile file, List<ByteString> chunks) {
    if (chunks.size() * CHUNK_LENGTH != LENGTH
        || file.getLength() < LENGTH
        || chunks.stream().anyMatch(chunk -> chunk.size() > CHUNK_LENGTH)) {
      return file;
    }
    byte[] firstBytes = new byte[LENGTH];
    for (int index = 0; index < chunks.size(); index++) {
      chunks.get(index).copyTo(firstBytes, index * CHUNK_LENGTH);
    }
    return ChunkChecksums.findValidLength(firstBytes, LENGTH, /* fileOffset= */ 0) == LENGTH
        ? new WrappedFile(file, firstBytes)
        : file;
  }

  private static final class WrappedFile implements ReadableFile {
    private final ReadableFile file;
    private final byte[] firstBytes;

    WrappedFile(ReadableFile file, byte[] firstBytes) {
      this.file = file;
      this.firstBytes = firstBytes;
    }

    @Override
    public long getLength() {
      return file.getLength();
    }

    @Override
    public int getReplicaCount() {
      return file.getReplicaCount();
    }

    @Override
    public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
      if (position + length <= LENGTH) {
        System.arraycopy(firstBytes, (int) position, buffer, offset, length);
      } else {
        file.readFully(position, buffer, offset, length);
      }
    }

    @Override
    public void readFullyFromReplica(
        int replicaIndex, long position, byte[] buffer, int offset, int length) throws IOException {
      file.readFullyFromReplica(replicaIndex, position, buffer, offset, length);
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
