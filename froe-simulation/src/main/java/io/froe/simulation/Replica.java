package io.froe.simulation;

import io.froe.runtime.filestore.ReplicaReport;
import java.util.OptionalLong;

/** One DataNode's copy of a prefix of a {@link StoredFile}. */
final class Replica {
  /** In the order in which lease recovery prefers them. */
  enum State {
    FINALIZED,
    WRITING,
    /** Its DataNode has restarted while it was being written. */
    RESTARTED
  }

  final StorageNode node;
  State state = State.WRITING;

  /** The stored bytes, including those that are only in the page cache. */
  int length;

  int syncedLength;

  /** Outlives the DataNode's process, but not a reboot of its machine. */
  OptionalLong notedLength = OptionalLong.empty();

  long generationStamp;

  /** Before this time, a power loss reverts the generation stamp of the last lease recovery. */
  long stampSyncTimeNanos;

  boolean isFenced;
  int corruptOffset = -1;
  boolean isCorruptionSilent;

  Replica(StorageNode node) {
    this.node = node;
  }

  /** Finishes an fsync, which the node acknowledges unless the replica is fenced. */
  void syncBytes(int newLength) {
    length = Math.max(length, newLength);
    syncedLength = Math.max(syncedLength, newLength);
    if (!isFenced) {
      notedLength = OptionalLong.of(syncedLength);
    }
  }

  /** Truncates the replica to {@code finalLength}, without an fsync. */
  void finalizeAt(int finalLength) {
    state = State.FINALIZED;
    length = finalLength;
    syncedLength = Math.min(syncedLength, finalLength);
  }

  ReplicaReport createReport() {
    OptionalLong noted = state == State.FINALIZED ? OptionalLong.of(length) : notedLength;
    boolean isTrusted = noted.isEmpty() && node.trustsUnverifiedReplicas();
    return new ReplicaReport(/* isFenced= */ true, length, noted, isTrusted);
  }

  boolean isDamagedBeyond(int offset) {
    return isCorruptIn(offset, length) || notedLength.orElse(0) > Math.max(offset, length);
  }

  boolean isCorruptIn(long start, long end) {
    return corruptOffset >= start && corruptOffset < end;
  }
}
