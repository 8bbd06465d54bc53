package io.froe.runtime.filestore;

import java.io.Closeable;
import java.io.IOException;

/** A file opened for positional reads. Thread-safe; reads block. */
public interface ReadableFile extends Closeable {
  /** Returns the length that was visible when the file was opened. */
  long getLength();

  /** Reads exactly {@code length} bytes from any replica, or throws. */
  void readFully(long position, byte[] buffer, int offset, int length) throws IOException;

  /**
   * Reads from one replica, after the caller's checksum has failed on the result of {@link
   * #readFully}.
   *
   * @param replicaIndex from 0 to {@link FileStore#REPLICA_COUNT} - 1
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

  @Override
  void close();
}
