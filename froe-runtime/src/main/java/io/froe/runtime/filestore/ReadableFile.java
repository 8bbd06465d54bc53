package io.froe.runtime.filestore;

import java.io.Closeable;
import java.io.IOException;

/** A file opened for positional reads. Thread-safe; reads block. */
public interface ReadableFile extends Closeable {
  /** Receives a file's content in order. */
  interface ChunkConsumer {
    void acceptChunk(byte[] bytes, int offset, int length) throws IOException;
  }

  /** Returns the length that was visible when the file was opened. */
  long getLength();

  default int getReplicaCount() {
    return FileStore.REPLICA_COUNT;
  }

  /** Reads exactly {@code length} bytes from any replica, or throws. */
  void readFully(long position, byte[] buffer, int offset, int length) throws IOException;

  /**
   * Reads from one replica, after the caller's checksum has failed on the result of {@link
   * #readFully}.
   *
   * @param replicaIndex from 0 to {@link #getReplicaCount} - 1
   */
  void readFullyFromReplica(int replicaIndex, long position, byte[] buffer, int offset, int length)
      throws IOException;

  /**
   * Returns the length of the longest replica, or throws unless all replicas answer. It is below
   * {@link #getLength} if a power loss dropped unsynced bytes that lease recovery had kept.
   */
  default long findLongestReplicaLength() throws IOException {
    return getLength();
  }

  /** Reads the whole file, in chunks of at most 4 MB that share one buffer. */
  default void readChunks(ChunkConsumer consumer) throws IOException {
    byte[] buffer = new byte[(int) Math.min(4 << 20, getLength())];
    for (long position = 0; position < getLength(); position += buffer.length) {
      int length = (int) Math.min(buffer.length, getLength() - position);
      readFully(position, buffer, 0, length);
      consumer.acceptChunk(buffer, 0, length);
    }
  }

  @Override
  void close();
}
