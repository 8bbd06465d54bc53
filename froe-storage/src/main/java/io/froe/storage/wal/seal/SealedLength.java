package io.froe.storage.wal.seal;

import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReplicaReport;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The rule of model/replica_fence.pml that decides where an open log file may be cut. */
final class SealedLength {
  private SealedLength() {}

  /**
   * Returns a length that includes every acknowledged byte, or empty if {@code reports} prove none.
   *
   * <p>An acknowledgment needs all three nodes, so any fenced node's noted length is such a bound.
   * A reboot loses the note, and that replica could be an old image of its disk. Then the longest
   * replica counts, provided that one of those compared is intact. A trusted replica needs no
   * second one, but yields to a longer one: the operator trusts a whole node for the sake of one
   * file.
   *
   * @param reports of the replicas in which no corruption has been found
   * @param corruptOffsets the offset of the first corrupt chunk of each other replica
   * @param hasWaited whether the missing replicas have had enough time to respond
   */
  static OptionalLong findUpperBound(
      Collection<ReplicaReport> reports, Collection<Long> corruptOffsets, boolean hasWaited) {
    List<ReplicaReport> fenced = reports.stream().filter(ReplicaReport::isFenced).toList();
    OptionalLong notedBound =
        fenced.stream().flatMapToLong(report -> report.notedLength().stream()).min();
    long rebootedCount = fenced.stream().filter(report -> report.notedLength().isEmpty()).count();
    boolean hasIntactReplica =
        fenced.size() + corruptOffsets.size() >= FileStore.REPLICA_COUNT
            ? rebootedCount > 0
            : hasWaited
                && (rebootedCount == 2 || fenced.stream().anyMatch(ReplicaReport::isTrusted));
    if (!hasIntactReplica) {
      return notedBound;
    }
    long longest =
        Stream.concat(fenced.stream().map(ReplicaReport::readableLength), corruptOffsets.stream())
            .reduce(0L, Math::max);
    return OptionalLong.of(Math.min(longest, notedBound.orElse(longest)));
  }

  /** Returns whether all three nodes have fsynced, and still hold, the bytes up to the bound. */
  static boolean isBoundSynced(Collection<ReplicaReport> reports) {
    long bound = findUpperBound(reports, List.of(), /* hasWaited= */ false).orElse(Long.MAX_VALUE);
    return reports.size() == FileStore.REPLICA_COUNT
        && reports.stream()
            .allMatch(
                report -> report.notedLength().isPresent() && report.readableLength() >= bound);
  }
}
