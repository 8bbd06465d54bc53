package io.froe.log.seal;

import io.froe.log.seal.FenceRound.Response;
import io.froe.runtime.filestore.ReadableFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads an open log file from replicas of different lengths. All are prefixes of the same bytes, so
 * a short replica can replace a corrupt part of a long one.
 *
 * <p>Thread-safe. Each read opens its replica anew.
 */
final class CombinedReplicas implements ReadableFile {
  static final class UnreadableException extends IOException {
    private static final long serialVersionUID = 1;

    private UnreadableException(long position, @Nullable IOException cause) {
      super("no replica is readable at position=" + position + ": " + cause, cause);
    }
  }

  private final List<Response> responses;
  private final long fileLength;
  private volatile int preferredIndex;

  CombinedReplicas(List<Response> responses, long fileLength) {
    this.responses = responses;
    this.fileLength = fileLength;
  }

  @Override
  public long getLength() {
    return fileLength;
  }

  @Override
  public int getReplicaCount() {
    return responses.size();
  }

  @Override
  public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
    IOException failure = null;
    int firstIndex = preferredIndex;
    for (int step = 0; step < responses.size(); step++) {
      int index = (firstIndex + step) % responses.size();
      try {
        if (getReplicaLength(index) >= position + length) {
          readFullyFromReplica(index, position, buffer, offset, length);
          preferredIndex = index;
          return;
        }
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new UnreadableException(position, failure);
  }

  /** Keeps the bytes of {@code buffer} that lie beyond the end of the replica. */
  @Override
  public void readFullyFromReplica(
      int replicaIndex, long position, byte[] buffer, int offset, int length) throws IOException {
    long replicaLength = getReplicaLength(replicaIndex);
    if (replicaLength <= position) {
      throw new IOException("replicaIndex=" + replicaIndex + " has no position=" + position);
    }
    try (ReadableFile replica = responses.get(replicaIndex).replica().openReplica(replicaLength)) {
      replica.readFully(position, buffer, offset, (int) Math.min(length, replicaLength - position));
    }
  }

  @Override
  public void close() {}

  private long getReplicaLength(int index) {
    return responses.get(index).report().readableLength();
  }
}
