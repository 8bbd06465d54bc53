package io.froe.simulation;

import io.froe.runtime.filestore.ReadableFile;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reader of one simulated file. It prefers one replica, and is hedged against slow nodes. */
final class SimulatedReadableFile implements ReadableFile {
  private static final long HEDGE_DELAY_NANOS = 180_000_000;

  private final FileCalls calls;
  private final String path;
  private final StoredFile file;
  private final @Nullable StorageNode onlyNode;
  private int preferredIndex;
  private final long visibleLength;
  private volatile boolean isClosed;

  /** Reads the first {@code visibleLength} bytes, from {@code onlyNode} unless that is null. */
  SimulatedReadableFile(
      SimulatedHdfs hdfs,
      FileCalls calls,
      String path,
      StoredFile file,
      long visibleLength,
      @Nullable StorageNode onlyNode) {
    this.calls = calls;
    this.path = path;
    this.file = file;
    this.visibleLength = visibleLength;
    this.onlyNode = onlyNode;
    preferredIndex = hdfs.simulation.getRandom().nextInt(6);
  }

  @Override
  public long getLength() {
    return visibleLength;
  }

  @Override
  public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
    read(position, buffer, offset, length, () -> chooseReplica(position, position + length));
  }

  @Override
  public void readFullyFromReplica(
      int replicaIndex, long position, byte[] buffer, int offset, int length) throws IOException {
    read(position, buffer, offset, length, () -> getReplica(replicaIndex));
  }

  @Override
  public long findLongestReplicaLength() throws IOException {
    return calls.call(
        FileOperation.READ,
        path,
        () -> {
          if (file.replicas.isEmpty()
              || file.getResponsiveReplicas().size() < file.replicas.size()) {
            throw new IOException("a replica of path=" + path + " does not answer");
          }
          return file.replicas.stream().mapToLong(replica -> replica.length).max().orElseThrow();
        });
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void read(
      long position, byte[] buffer, int offset, int length, FileCalls.Effect<Replica> source)
      throws IOException {
    if (position + length > visibleLength) {
      throw new EOFException(
          "path=" + path + " ends at " + visibleLength + ", before " + (position + length));
    }
    if (length == 0) {
      return;
    }
    byte[] bytes =
        calls.call(
            FileOperation.READ,
            path,
            this::getReadDelayNanos,
            () -> {
              if (isClosed) {
                throw new IOException("the reader of path=" + path + " is closed");
              }
              if (file.isDeleted) {
                throw new FileNotFoundException("path=" + path + " was deleted");
              }
              return file.readBytes(source.apply(), path, position, length, onlyNode == null);
            });
    System.arraycopy(bytes, 0, buffer, offset, length);
  }

  private List<Replica> getReplicas() {
    return file.replicas.stream()
        .filter(replica -> onlyNode == null || replica.node == onlyNode)
        .toList();
  }

  private long getReadDelayNanos() {
    List<Replica> replicas = getReplicas();
    if (replicas.isEmpty()) {
      return 0;
    }
    StorageNode node = replicas.get(preferredIndex % replicas.size()).node;
    if (node.isPaused()) {
      // Like the real reader, this one avoids a node after its first timeout.
      preferredIndex++;
      return onlyNode == null ? HEDGE_DELAY_NANOS : SimulatedHdfs.SOCKET_TIMEOUT_NANOS;
    }
    StorageNode nextNode = replicas.get((preferredIndex + 1) % replicas.size()).node;
    long hedgedDelayNanos = HEDGE_DELAY_NANOS + nextNode.getDiskDelayNanos();
    if (node.getDiskDelayNanos() > HEDGE_DELAY_NANOS) {
      preferredIndex++;
    }
    return Math.min(node.getDiskDelayNanos(), hedgedDelayNanos);
  }

  private Replica getReplica(int index) throws IOException {
    List<Replica> replicas = getReplicas();
    if (index >= replicas.size()) {
      throw new IOException("path=" + path + " has no replica with index=" + index);
    }
    return replicas.get(index);
  }

  private Replica chooseReplica(long start, long end) throws IOException {
    List<Replica> replicas = getReplicas();
    for (int step = 0; step < replicas.size(); step++) {
      Replica replica = replicas.get((preferredIndex + step) % replicas.size());
      if (file.canServe(replica, start, end, onlyNode == null)) {
        return replica;
      }
    }
    throw new IOException("no replica of path=" + path + " can serve position=" + start);
  }
}
