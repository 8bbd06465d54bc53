package io.froe.simulation;

import io.froe.runtime.filestore.ReadableFile;
import io.froe.simulation.StoredFile.Replica;
import io.froe.simulation.StoredFile.ReplicaState;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;

/** A reader of one simulated file. It prefers one replica, and is hedged against paused nodes. */
final class SimulatedReadableFile implements ReadableFile {
  private static final long HEDGE_DELAY_NANOS = 55_000_000;

  private final FileCalls calls;
  private final String path;
  private final StoredFile file;
  private int preferredIndex;
  private final long visibleLength;
  private volatile boolean isClosed;

  SimulatedReadableFile(SimulatedHdfs hdfs, FileCalls calls, String path, StoredFile file)
      throws IOException {
    this.calls = calls;
    this.path = path;
    this.file = file;
    preferredIndex = hdfs.simulation.getRandom().nextInt(6);
    visibleLength = file.isClosed || !file.hasBlock ? file.reportedLength : findVisibleLength();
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
              return file.readBytes(source.apply(), path, position, length);
            });
    System.arraycopy(bytes, 0, buffer, offset, length);
  }

  private long getReadDelayNanos() {
    if (file.replicas.isEmpty()) {
      return 0;
    }
    StorageNode node = file.replicas.get(preferredIndex % file.replicas.size()).node;
    if (node.isPaused()) {
      // Like the real reader, this one avoids a node after its first timeout.
      preferredIndex++;
      return HEDGE_DELAY_NANOS;
    }
    return node.getDiskDelayNanos();
  }

  private Replica getReplica(int index) throws IOException {
    if (index >= file.replicas.size()) {
      throw new IOException("path=" + path + " has no replica with index=" + index);
    }
    return file.replicas.get(index);
  }

  private Replica chooseReplica(long start, long end) throws IOException {
    for (int step = 0; step < file.replicas.size(); step++) {
      Replica replica = file.replicas.get((preferredIndex + step) % file.replicas.size());
      if (file.canServe(replica, start, end)) {
        return replica;
      }
    }
    throw new IOException("no replica of path=" + path + " can serve position=" + start);
  }

  private long findVisibleLength() throws IOException {
    List<Replica> replicas =
        file.getResponsiveReplicas().stream()
            .filter(replica -> replica.state != ReplicaState.RESTARTED)
            .toList();
    if (replicas.isEmpty()) {
      throw new IOException("cannot obtain the block length of open path=" + path);
    }
    return replicas.get(preferredIndex % replicas.size()).length;
  }
}
