package io.froe.coordinator.assignment;

import io.froe.coordinator.assignment.StandbyIndex.Standby;
import io.froe.protocol.RangeDescriptor;
import java.util.Optional;
import java.util.function.Supplier;

/** The successors of one lost server's ranges. Valid for one event. */
public final class StandbyChoice {
  private final StandbyIndex available;
  private final Supplier<StandbyIndex> expected;

  StandbyChoice(StandbyIndex available, Supplier<StandbyIndex> expected) {
    this.available = available;
    this.expected = expected;
  }

  boolean hasAvailableStandby() {
    return !available.isEmpty();
  }

  /** Returns the best standby that can take {@code range} now. */
  Optional<Standby> findAvailableStandby(RangeDescriptor range, long epoch) {
    return available.findCoveringStandby(range, epoch);
  }

  /** Returns that standby, or else one whose heartbeat is late or whose log has just stalled. */
  public Optional<Standby> findExpectedStandby(RangeDescriptor range, long epoch) {
    return findAvailableStandby(range, epoch)
        .or(() -> expected.get().findCoveringStandby(range, epoch));
  }
}
