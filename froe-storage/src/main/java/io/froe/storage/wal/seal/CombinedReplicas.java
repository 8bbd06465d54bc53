package io.froe.storage.wal.seal;

import io.froe.runtime.filestore.ReadableFile;
import io.froe.storage.wal.seal.FenceRound.Response;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;

/**
 * Reads an open log file from replicas of different lengths, each as far as it reaches. All are
 * prefixes of the same bytes, so a short replica can replace a corrupt part of a long one.
 *
 * <p>Thread-safe. Each read opens its replicas anew.
 */
final class CombinedReplicas implements ReadableFile {
  private final List<Response> shortestFirst;
  private final long fileLength;

  CombinedReplicas(List<Response> responses, long fileLength) {
    this.fileLength = fileLength;
    shortestFirst =
        responses.stream()
            .sorted(Comparator.comparingLong(response -> response.report().readableLength()))
            .toList();
  }

  @Override
  public long getLength() {
    return fileLength;
  }

  @Override
  public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
    IOException failure = null;
    int count = 0;
    for (Response response : shortestFirst) {
      try {
        count += readStoredPart(response, position + count, buffer, offset + count, length - count);
      } catch (IOException e) {
        failure = e;
      }
    }
    if (count < length) {
      throw new IOException("no replica is readable at position=" + (position + count), failure);
    }
  }

  /** Keeps the bytes of {@code buffer} that lie beyond the end of the replica. */
  @Override
  public void readFullyFromReplica(
      int replicaIndex, long position, byte[] buffer, int offset, int length) throws IOException {
    if (replicaIndex >= shortestFirst.size()
        || readStoredPart(shortestFirst.get(replicaIndex), position, buffer, offset, length) == 0) {
      throw new IOException("replicaIndex=" + replicaIndex + " has no position=" + position);
    }
  }

  @Override
  public void close() {}

  private static int readStoredPart(
      Response response, long position, byte[] buffer, int offset, int length) throws IOException {
    long replicaLength = response.report().readableLength();
    int count = (int) Math.max(0, Math.min(length, replicaLength - position));
    if (count > 0) {
      try (ReadableFile replica = response.replica().openReplica(replicaLength)) {
        replica.readFully(position, buffer, offset, count);
      }
    }
    return count;
  }
}
