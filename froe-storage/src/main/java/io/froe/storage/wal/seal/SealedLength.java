package io.froe.storage.wal.seal;

import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReplicaReport;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;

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
   * @param hasWaited whether the missing replicas have had enough time to respond
   */
  static OptionalLong findUpperBound(Collection<ReplicaReport> reports, boolean hasWaited) {
    List<ReplicaReport> fenced = reports.stream().filter(ReplicaReport::isFenced).toList();
    OptionalLong notedBound =
        fenced.stream().flatMapToLong(report -> report.notedLength().stream()).min();
    long rebootedCount = fenced.stream().filter(report -> report.notedLength().isEmpty()).count();
    boolean hasIntactReplica =
        fenced.size() >= FileStore.REPLICA_COUNT
            ? rebootedCount > 0
            : hasWaited
                && (rebootedCount == 2 || fenced.stream().anyMatch(ReplicaReport::isTrusted));
    if (!hasIntactReplica) {
      return notedBound;
    }
    long longest = fenced.stream().mapToLong(ReplicaReport::readableLength).max().orElseThrow();
    return OptionalLong.of(Math.min(longest, notedBound.orElse(longest)));
  }

  /**
   * Returns the length of the longest replica that is not in {@code corruptReports}, if all three
   * have responded, or the operator trusts one that is left. Otherwise the missing replica could be
   * the only intact one.
   */
  static OptionalLong findIntactLength(
      Collection<ReplicaReport> reports, Collection<ReplicaReport> corruptReports) {
    List<ReplicaReport> rebooted =
        reports.stream().filter(report -> report.notedLength().isEmpty()).toList();
    boolean hasTrustedReplica =
        rebooted.stream()
            .anyMatch(report -> report.isTrusted() && !corruptReports.contains(report));
    if (corruptReports.containsAll(rebooted)
        || (!hasTrustedReplica && reports.size() < FileStore.REPLICA_COUNT)) {
      return OptionalLong.empty();
    }
    return reports.stream()
        .filter(report -> !corruptReports.contains(report))
        .mapToLong(ReplicaReport::readableLength)
        .max();
  }
}
