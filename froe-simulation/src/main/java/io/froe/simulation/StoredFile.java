package io.froe.simulation;

import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One file of one block: the bytes that its writer produced, and how many of them each replica
 * holds. Every replica is a prefix of {@link #bytes}, apart from injected corruption.
 */
final class StoredFile {
  static final int CHUNK_BYTES = 512;

  final boolean isDirectory;

  /** In pipeline order. */
  final List<Replica> replicas = new ArrayList<>();

  /** The nodes to which the file was written, whether or not they still have a replica. */
  List<StorageNode> pipeline = List.of();

  byte[] bytes = new byte[0];
  int writtenLength;

  /** The length of the last sync that three replicas acknowledged. */
  int acknowledgedLength;

  /** The NameNode's length: that of the first sync while the file is open. */
  int reportedLength;

  boolean hasBlock;
  boolean isClosed;
  boolean isDeleted;

  /** The path of the creation or of the last rename. */
  String path = "";

  boolean isPipelineBroken;

  /** Set if this file is a marker. */
  @Nullable SimulatedSegment segment;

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
    Replica replica = findReplica(node);
    if (replica != null && replica.state == Replica.State.WRITING) {
      replica.state = Replica.State.RESTARTED;
      isPipelineBroken = true;
    }
  }

  /** Drops what the node's machine held only in memory. */
  void dropUnsyncedState(StorageNode node) {
    Replica replica = findReplica(node);
    if (replica != null) {
      replica.length = replica.syncedLength;
      replica.notedLength = OptionalLong.empty();
    }
  }

  void deleteReplica(StorageNode node) {
    replicas.removeIf(replica -> replica.node == node);
  }

  @Nullable Replica findReplica(StorageNode node) {
    return replicas.stream().filter(replica -> replica.node == node).findFirst().orElse(null);
  }

  List<Replica> getResponsiveReplicas() {
    return replicas.stream().filter(replica -> replica.node.isResponsive()).toList();
  }

  /**
   * Returns whether {@code replica} is not corrupt, and has every byte durable that may have been
   * acknowledged. A sync that all three nodes have noted counts even if its reply was lost.
   */
  boolean isIntact(Replica replica) {
    long notedLength =
        replicas.size() < FileStore.REPLICA_COUNT
            ? 0
            : replicas.stream().mapToLong(each -> each.notedLength.orElse(0)).min().orElseThrow();
    return replica.corruptOffset < 0
        && replica.syncedLength >= Math.max(acknowledgedLength, isClosed ? 0 : notedLength);
  }

  void closeAt(int length) {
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
            .filter(replica -> replica.state != Replica.State.RESTARTED)
            .toList();
    if (running.isEmpty()) {
      throw new IOException("cannot obtain the block length of open path=" + path);
    }
    return running.get(preferredIndex % running.size()).length;
  }

  boolean canServe(Replica replica, long start, long end, boolean verifiesChecksums) {
    return replica.node.isResponsive()
        && replica.length >= end
        && (!verifiesChecksums || replica.isCorruptionSilent || !replica.isCorruptIn(start, end));
  }

  byte[] readBytes(
      Replica replica, String path, long position, int length, boolean verifiesChecksums)
      throws IOException {
    if (!canServe(replica, position, position + length, verifiesChecksums)) {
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
