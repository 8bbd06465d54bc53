package io.froe.client.routing;

import io.froe.protocol.RangeRoute;
import io.froe.protocol.RoutingUpdate;
import io.froe.protocol.keys.RouteCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The new owners in some updates, by range id. Immutable. */
final class OwnerChanges {
  private static final int FILTER_LENGTH = 1 << 16;

  private final Map<Long, RangeRoute> changesByRangeId = new HashMap<>();
  // Every loaded route is looked up. Range ids are consecutive, so their low bits exclude the most.
  private final boolean[] filter = new boolean[FILTER_LENGTH];

  OwnerChanges(List<RoutingUpdate> updates) {
    for (RoutingUpdate update : updates) {
      for (RangeRoute change : RouteCodec.decodeOwners(update.getOwners())) {
        changesByRangeId.put(change.getRangeId(), change);
        filter[(int) change.getRangeId() & (FILTER_LENGTH - 1)] = true;
      }
    }
  }

  @Nullable RangeRoute findChange(long rangeId) {
    return changesByRangeId.get(rangeId);
  }

  /**
   * Returns the first index from {@code start} whose range may have a change, or the array's
   * length. Its loop makes no call, because a process's first failure runs it in the interpreter.
   */
  int findCandidateIndex(long[] rangeIds, int start) {
    int index = start;
    while (index < rangeIds.length && !filter[(int) rangeIds[index] & (FILTER_LENGTH - 1)]) {
      index++;
    }
    return index;
  }
}
