package io.froe.simulation;

import io.froe.runtime.filestore.ReplicaReport;
import java.util.OptionalLong;

/** One DataNode's copy of a prefix of a {@link StoredFile}. */
final class Replica {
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

  /** Outlives a reboot and a truncation, but not a rollback of the disk. */
  int recordedLength;

  boolean isFenced;
  int corruptOffset = -1;
  boolean isCorruptionSilent;
  boolean isReportedCorrupt;

  Replica(StorageNode node) {
    this.node = node;
  }

  /** Finishes an fsync, which the node acknowledges unless the replica is fenced. */
  void syncBytes(int newLength) {
    length = Math.max(length, newLength);
    syncedLength = Math.max(syncedLength, newLength);
    recordedLength = syncedLength;
    if (!isFenced) {
      notedLength = OptionalLong.of(syncedLength);
    }
  }

  /** Truncates the replica to {@code finalLength}, without an fsync. */
  void finalizeAt(int finalLength) {
    state = State.FINALIZED;
    length = finalLength;
    recordedLength = finalLength;
    syncedLength = Math.min(syncedLength, finalLength);
  }

  void truncateTo(int maxLength) {
    length = Math.min(length, maxLength);
    syncedLength = Math.min(syncedLength, maxLength);
  }

  ReplicaReport createReport() {
    OptionalLong noted = state == State.FINALIZED ? OptionalLong.of(recordedLength) : notedLength;
    boolean isTrusted = noted.isEmpty() && node.trustsUnverifiedReplicas();
    OptionalLong recorded =
        noted.isEmpty() ? OptionalLong.of(recordedLength) : OptionalLong.empty();
    return new ReplicaReport(length, noted, recorded, isTrusted);
  }

  boolean isCorruptIn(long start, long end) {
    return corruptOffset >= start && corruptOffset < end;
  }
}
