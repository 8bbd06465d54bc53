package io.froe.runtime.filestore;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ComparisonChain;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * The losses that a segment tolerates.
 *
 * @param rackCount the racks of its replicas, up to three, with which any loss leaves two replicas
 * @param criticalRacks those without which it has no quorum
 * @param hasSpareReplica whether it has more replicas than its quorum needs
 */
public record SegmentLayout(
    int acknowledgmentCount, int rackCount, Set<String> criticalRacks, boolean hasSpareReplica) {
  public static final SegmentLayout UNKNOWN = new SegmentLayout(0, 0, Set.of(), false);

  /** {@code racks} has an element for each replica. */
  public static SegmentLayout createLayout(List<String> racks, int acknowledgmentCount) {
    return new SegmentLayout(
        acknowledgmentCount,
        Math.min(Set.copyOf(racks).size(), FileStore.REPLICA_COUNT),
        racks.stream()
            .filter(rack -> racks.size() - Collections.frequency(racks, rack) < acknowledgmentCount)
            .collect(toImmutableSet()),
        racks.size() > acknowledgmentCount);
  }

  public boolean isBetterThan(SegmentLayout other) {
    return ComparisonChain.start()
            .compare(acknowledgmentCount, other.acknowledgmentCount)
            .compare(rackCount, other.rackCount)
            .compare(other.criticalRacks.size(), criticalRacks.size())
            .compareFalseFirst(hasSpareReplica, other.hasSpareReplica)
            .result()
        > 0;
  }

  /** Keeps only the critical racks whose loss would also break a segment with {@code other}. */
  public SegmentLayout combineWith(SegmentLayout other) {
    return new SegmentLayout(
        acknowledgmentCount,
        rackCount,
        criticalRacks.stream().filter(other.criticalRacks::contains).collect(toImmutableSet()),
        hasSpareReplica);
  }

  public boolean toleratesAnyRackLoss() {
    return rackCount == FileStore.REPLICA_COUNT && criticalRacks.isEmpty();
  }
}
