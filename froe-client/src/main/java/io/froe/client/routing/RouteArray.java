package io.froe.client.routing;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.keys.RowKeys;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some routes of one table, in key order. Immutable. */
final class RouteArray {
  /** The objects of a route and of one key, which adjacent routes of a page share. */
  private static final long ROUTE_OVERHEAD_BYTES = 140;

  private final RangeRoute[] routes;
  // The search reads this array alone unless prefixes tie, which avoids three cache misses a step.
  private final long[] startKeyPrefixes;
  private final long[] rangeIds;
  private final int firstGapIndex;
  private final long memoryBytes;

  RouteArray(List<RangeRoute> routes) {
    this.routes = routes.toArray(RangeRoute[]::new);
    startKeyPrefixes =
        routes.stream().mapToLong(route -> RowKeys.getPrefix(route.getStartKey())).toArray();
    rangeIds = routes.stream().mapToLong(RangeRoute::getRangeId).toArray();
    firstGapIndex = Iterables.indexOf(routes, RangeRoute::getIsMissing);
    memoryBytes =
        routes.stream().mapToLong(route -> ROUTE_OVERHEAD_BYTES + route.getEndKey().size()).sum();
  }

  private RouteArray(RouteArray original, RangeRoute[] routes) {
    this.routes = routes;
    startKeyPrefixes = original.startKeyPrefixes;
    rangeIds = original.rangeIds;
    firstGapIndex = original.firstGapIndex;
    memoryBytes = original.memoryBytes;
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  RangeRoute getRoute(int index) {
    return routes[index];
  }

  List<RangeRoute> getRoutes() {
    return Arrays.asList(routes);
  }

  @Nullable RangeRoute findFirstGap() {
    return firstGapIndex < 0 ? null : routes[firstGapIndex];
  }

  /**
   * Returns the index of the last route that starts at or before {@code key}. With {@code
   * isBeforeKey}, {@code key} is an exclusive end key.
   */
  int findIndex(ByteString key, boolean isBeforeKey) {
    if (isBeforeKey && key.isEmpty()) {
      return routes.length - 1;
    }
    long prefix = RowKeys.getPrefix(key);
    int low = 1;
    int high = routes.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = Long.compare(startKeyPrefixes[middle], prefix);
      if (order == 0) {
        order = RowKeys.compareKeys(routes[middle].getStartKey(), key);
      }
      if (order < 0 || (order == 0 && !isBeforeKey)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  /** Returns null unless this array has a route of the same range and keys as {@code route}. */
  @Nullable RouteArray tryReplaceRoute(RangeRoute route) {
    int index = findIndex(route.getStartKey(), /* isBeforeKey= */ false);
    RangeRoute previous = routes[index];
    if (previous.getRangeId() != route.getRangeId()
        || previous.getIsMissing()
        || !previous.getStartKey().equals(route.getStartKey())
        || !previous.getEndKey().equals(route.getEndKey())) {
      return null;
    }
    RangeRoute[] changedRoutes = routes.clone();
    changedRoutes[index] = route;
    return new RouteArray(this, changedRoutes);
  }

  /** Returns this object if {@code changes} has none of its ranges. */
  RouteArray withOwners(OwnerChanges changes) {
    RangeRoute[] changedRoutes = null;
    for (int index = changes.findCandidateIndex(rangeIds, 0);
        index < rangeIds.length;
        index = changes.findCandidateIndex(rangeIds, index + 1)) {
      RangeRoute change = changes.findChange(rangeIds[index]);
      if (change != null) {
        changedRoutes = changedRoutes == null ? routes.clone() : changedRoutes;
        changedRoutes[index] =
            routes[index].toBuilder()
                .setOwner(change.getOwner())
                .setEpoch(change.getEpoch())
                .setIsIsolated(change.getIsIsolated())
                .build();
      }
    }
    return changedRoutes == null ? this : new RouteArray(this, changedRoutes);
  }

  Stream<RangeRoute> selectRoutes(OwnerChanges changes) {
    return IntStream.range(0, routes.length)
        .filter(index -> changes.findChange(rangeIds[index]) != null)
        .mapToObj(index -> routes[index]);
  }
}
