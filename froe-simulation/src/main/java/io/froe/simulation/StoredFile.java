package io.froe.simulation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One file of one block: the bytes that its writer produced, and how many of them each replica
 * holds. Every replica is a prefix of {@link #bytes}, apart from injected corruption.
 */
final class StoredFile {
  enum ReplicaState {
    FINALIZED,
    WRITING,
    /** Its DataNode has restarted. Lease recovery uses it only if there is no better one. */
    RESTARTED
  }

  static final class Replica {
    final StorageNode node;
    ReplicaState state = ReplicaState.WRITING;
    int length;
    int syncedLength;

    /** Outlives the DataNode's process, but not a reboot of its machine. */
    OptionalLong notedLength = OptionalLong.of(0);

    boolean isFenced;
    int corruptOffset = -1;
    boolean isCorruptionSilent;

    Replica(StorageNode node) {
      this.node = node;
    }

    /** A DataNode verifies the checksums of a replica that it has loaded after a restart. */
    int getReadableLength() {
      return state == ReplicaState.RESTARTED && !isCorruptionSilent && isCorruptIn(0, length)
          ? corruptOffset / CHUNK_BYTES * CHUNK_BYTES
          : length;
    }

    boolean isCorruptIn(long start, long end) {
      return corruptOffset >= start && corruptOffset < end;
    }
  }

  static final int CHUNK_BYTES = 512;

  final boolean isDirectory;
  final List<Replica> replicas = new ArrayList<>();
  byte[] bytes = new byte[0];
  int writtenLength;

  /** The NameNode's length: that of the first sync while the file is open. */
  int reportedLength;

  boolean hasBlock;
  boolean hasShortPipeline;
  boolean isClosed;
  boolean isDeleted;

  /** The NameNode has taken the writer's lease. Syncs still succeed until the pipeline breaks. */
  boolean isLeaseRevoked;

  boolean isPipelineBroken;
  boolean isSyncInProgress;

  /** Lease recovery fails until a DataNode of the file restarts. */
  boolean isRecoveryStuck;

  /** The stuck recovery does not even reach the pipeline, so the writer syncs on. */
  boolean isRecoveryLost;

  long recoveryAttempt;

  StoredFile(boolean isDirectory) {
    this.isDirectory = isDirectory;
  }

  void appendBytes(byte[] source, int offset, int length) {
    if (writtenLength + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, writtenLength + length));
    }
    System.arraycopy(source, offset, bytes, writtenLength, length);
    writtenLength += length;
  }

  void interruptReplica(StorageNode node) {
    for (Replica replica : replicas) {
      if (replica.node == node && replica.state == ReplicaState.WRITING) {
        replica.state = ReplicaState.RESTARTED;
        isPipelineBroken = true;
        isRecoveryStuck = false;
      }
    }
  }

  void dropUnsyncedBytes(StorageNode node) {
    for (Replica replica : replicas) {
      if (replica.node == node) {
        replica.length = replica.syncedLength;
        replica.notedLength = OptionalLong.empty();
      }
    }
  }

  @Nullable Replica findReplica(StorageNode node) {
    return replicas.stream().filter(replica -> replica.node == node).findFirst().orElse(null);
  }

  List<Replica> getResponsiveReplicas() {
    return replicas.stream().filter(replica -> replica.node.isResponsive()).toList();
  }

  /**
   * Closes the file at the shortest of the responsive replicas in the best state, and invalidates
   * the replicas that took no part. Nothing is fsynced. Returns false if no replica responds.
   */
  boolean completeRecovery() {
    List<Replica> responsive = getResponsiveReplicas();
    if (hasBlock && responsive.isEmpty()) {
      return false;
    }
    Comparator<Replica> bestFirst =
        Comparator.<Replica, ReplicaState>comparing(replica -> replica.state)
            .thenComparingInt(replica -> replica.length);
    int length = responsive.stream().min(bestFirst).map(replica -> replica.length).orElse(0);
    replicas.removeIf(replica -> !replica.node.isResponsive() || replica.length < length);
    closeAt(length);
    return true;
  }

  void closeAt(int length) {
    for (Replica replica : replicas) {
      replica.state = ReplicaState.FINALIZED;
      replica.length = length;
      replica.syncedLength = Math.min(replica.syncedLength, length);
    }
    reportedLength = length;
    isClosed = true;
    isPipelineBroken = true;
  }

  /** Returns the length that a stock client obtains when it opens the file. */
  long findVisibleLength(String path, int preferredIndex) throws IOException {
    if (isClosed || !hasBlock) {
      return reportedLength;
    }
    List<Replica> running =
        getResponsiveReplicas().stream()
            .filter(replica -> replica.state != ReplicaState.RESTARTED)
            .toList();
    if (running.isEmpty()) {
      throw new IOException("cannot obtain the block length of open path=" + path);
    }
    return running.get(preferredIndex % running.size()).length;
  }

  boolean canServe(Replica replica, long start, long end) {
    return replica.node.isResponsive()
        && replica.length >= end
        && (replica.isCorruptionSilent || !replica.isCorruptIn(start, end));
  }

  byte[] readBytes(Replica replica, String path, long position, int length) throws IOException {
    if (!canServe(replica, position, position + length)) {
      throw new IOException(
          "node=" + replica.node + " cannot serve path=" + path + " at position=" + position);
    }
    byte[] result = Arrays.copyOfRange(bytes, (int) position, (int) position + length);
    if (replica.isCorruptIn(position, position + length)) {
      result[replica.corruptOffset - (int) position] ^= 0x10;
    }
    return result;
  }
}
