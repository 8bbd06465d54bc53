package io.froe.log.seal;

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
   * A reboot loses the note. Then the longest replica counts if every node has responded and one
   * replica shows no damage. Two responses prove nothing, because both could be from disk images
   * that are too recent for the disk counter. A trusted replica needs no other, but yields to a
   * longer one: the operator trusts a whole node for the sake of one file.
   *
   * @param reports of the replicas in which no corruption has been found
   * @param validLengths the offset of the first corrupt chunk of each other replica; 0 if it is
   *     lost
   * @param hasWaited whether the missing replicas have had time to contradict the others
   */
  static OptionalLong findUpperBound(
      Collection<ReplicaReport> reports, Collection<Long> validLengths, boolean hasWaited) {
    OptionalLong notedBound =
        reports.stream().flatMapToLong(report -> report.notedLength().stream()).min();
    List<ReplicaReport> candidates =
        reports.stream()
            .filter(report -> report.notedLength().isEmpty() && !report.isTruncated())
            .toList();
    boolean hasIntactReplica =
        reports.size() + validLengths.size() >= FileStore.REPLICA_COUNT
            ? !candidates.isEmpty()
            : hasWaited && candidates.stream().anyMatch(ReplicaReport::isTrusted);
    long bound =
        Stream.concat(reports.stream().map(ReplicaReport::readableLength), validLengths.stream())
            .reduce(0L, Math::max);
    if (!hasIntactReplica) {
      return notedBound;
    }
    return OptionalLong.of(Math.min(bound, notedBound.orElse(bound)));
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
