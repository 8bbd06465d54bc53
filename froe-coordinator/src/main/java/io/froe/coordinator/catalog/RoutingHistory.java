package io.froe.coordinator.catalog;

import com.google.common.collect.Streams;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.RoutingUpdate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Remembers which tables, servers and routes the latest records changed, so that a server gets only
 * what it lacks: with each batch, after a reconnect, and from a new coordinator.
 */
public final class RoutingHistory {
  private static final int MAX_CHANGE_COUNT = 1 << 18;

  enum Kind {
    TABLE,
    SERVER,
    NEW_RANGE,
    /** A change of a range's owner, epoch or isolation. */
    RANGE,
    /** Changes no route, but a successor must likewise publish it only once it is mirrored. */
    CLUSTER_VERSION
  }

  private record Change(long index, Kind kind, long id) {}

  private final Catalog catalog;
  // Has every change with an index above baseIndex, other than those of ranges.
  private final Deque<Change> changes = new ArrayDeque<>();
  private long baseIndex;
  // Apart, so that a large new table displaces only its own changes.
  private final Deque<Change> rangeChanges = new ArrayDeque<>();
  private final Map<Long, Long> lastDroppedIndexesByTableId = new TreeMap<>();
  private long lastChangeIndex;

  RoutingHistory(Catalog catalog, long baseIndex) {
    this.catalog = catalog;
    this.baseIndex = baseIndex;
    lastChangeIndex = baseIndex;
  }

  /** Returns the index of the last record that changed the routing. */
  public long getLastChangeIndex() {
    return lastChangeIndex;
  }

  /**
   * Returns the update for a receiver that has the routing at {@code index}; 0 for nothing. It has
   * only whole routes, as cluster version 5 requires. Delete in the next release.
   */
  public RoutingUpdate createUpdate(long index) {
    return addChanges(RoutingUpdates.withWholeRoutes(catalog), index).build();
  }

  /** Like {@link #createUpdate}, with at most the keys of a few pages of {@code pageSize}. */
  public RoutingUpdate createPagedUpdate(long index, int pageSize) {
    return addChanges(RoutingUpdates.withPages(catalog, pageSize), index)
        .setRoutesVersion(catalog.getVersion().toBuilder().setIndex(lastChangeIndex))
        .build();
  }

  public RangeRoute createRoute(RangeDescriptor range) {
    CatalogServer owner = catalog.findServer(range.getOwner());
    return createRoute(range, owner != null && owner.isLive());
  }

  public static RangeRoute createRoute(RangeDescriptor range, boolean hasLiveOwner) {
    return RangeRoute.newBuilder()
        .setRangeId(range.getId())
        .setTableId(range.getTableId())
        .setStartKey(range.getStartKey())
        .setEndKey(range.getEndKey())
        .setIsIsolated(WorkFailures.isClosedUntilReleased(range))
        .setOwner(hasLiveOwner ? range.getOwner() : 0)
        .setEpoch(range.getEpoch())
        .build();
  }

  void addChange(Kind kind, long id) {
    lastChangeIndex = catalog.getIndex();
    Change change = new Change(lastChangeIndex, kind, id);
    if (kind == Kind.RANGE || kind == Kind.NEW_RANGE) {
      addRangeChange(change);
      return;
    }
    changes.add(change);
    if (changes.size() > MAX_CHANGE_COUNT) {
      baseIndex = changes.removeFirst().index;
    }
    if (kind == Kind.TABLE) {
      lastDroppedIndexesByTableId.keySet().removeIf(tableId -> catalog.findTable(tableId) == null);
    }
  }

  private void addRangeChange(Change change) {
    rangeChanges.add(change);
    if (rangeChanges.size() > MAX_CHANGE_COUNT) {
      Change dropped = rangeChanges.removeFirst();
      // The changes of a removed range's successors are later, and cover its keys.
      RangeDescriptor range = catalog.findRange(dropped.id);
      if (range != null) {
        lastDroppedIndexesByTableId.put(range.getTableId(), dropped.index);
      }
    }
  }

  private RoutingUpdate.Builder addChanges(RoutingUpdates update, long index) {
    if (index == 0 || index < baseIndex) {
      return update.createSnapshot();
    }
    lastDroppedIndexesByTableId.forEach(
        (tableId, droppedIndex) -> {
          if (droppedIndex > index) {
            update.addAllRanges(tableId);
          }
        });
    for (Deque<Change> source : List.of(changes, rangeChanges)) {
      Streams.stream(source.descendingIterator())
          .takeWhile(change -> change.index > index)
          .forEach(change -> update.addChange(change.kind, change.id));
    }
    return update.createDelta();
  }
}
