package io.froe.log.seal;

import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReplicaReport;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The rule of models C and L that decides where an open log file may be cut. */
final class SealedLength {
  /** This many replicas may be old disk images that look intact. */
  private static final int MAX_OLD_IMAGE_COUNT = 2;

  private SealedLength() {}

  /**
   * Returns a length that includes every acknowledged byte, or empty if {@code reports} prove none.
   *
   * <p>Each acknowledgment needs one of any {@link Quorum#getFenceCount} nodes, so the highest
   * noted length of that many fenced nodes is such a bound. A reboot loses the note. Then the
   * longest replica counts if that many show no damage, and two more nodes have responded: any two
   * could have disk images that are too recent for the disk counter. A trusted replica replaces
   * those two responses, but yields to a longer one: the operator trusts a whole node for the sake
   * of one file.
   *
   * @param reports of the replicas in which no corruption has been found
   * @param validLengths the offset of the first corrupt chunk of each other replica; 0 if it is
   *     lost
   * @param hasWaited whether the missing replicas have had time to contradict the others
   */
  static OptionalLong findUpperBound(
      Quorum quorum,
      Collection<ReplicaReport> reports,
      Collection<Long> validLengths,
      boolean hasWaited) {
    int fenceCount = quorum.getFenceCount();
    OptionalLong notedBound =
        reports.stream()
            .flatMapToLong(report -> report.notedLength().stream())
            .sorted()
            .skip(fenceCount - 1)
            .findFirst();
    List<ReplicaReport> candidates =
        reports.stream().filter(report -> !report.isTruncated()).toList();
    boolean hasEnoughResponses =
        reports.size() + validLengths.size() >= fenceCount + MAX_OLD_IMAGE_COUNT
            || (hasWaited && candidates.stream().anyMatch(ReplicaReport::isTrusted));
    if (candidates.size() < fenceCount || !hasEnoughResponses) {
      return notedBound;
    }
    long bound =
        Stream.concat(reports.stream().map(ReplicaReport::readableLength), validLengths.stream())
            .reduce(0L, Math::max);
    return OptionalLong.of(Math.min(bound, notedBound.orElse(bound)));
  }
}
