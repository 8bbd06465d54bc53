package io.froe.coordinator.catalog;

import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.RoutingUpdate;
import io.froe.protocol.TableDescriptor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which tables, servers and routes the latest records changed, so that a server gets only
 * what it lacks: with each batch, after a reconnect, and from a new coordinator.
 */
public final class RoutingHistory {
  private static final int MAX_CHANGE_COUNT = 1 << 18;

  enum Kind {
    TABLE,
    SERVER,
    RANGE,
    /** Changes no route, but a successor must likewise publish it only once it is mirrored. */
    CLUSTER_VERSION
  }

  private record Subject(Kind kind, long id) {}

  private record Change(long index, Subject subject) {}

  private final Catalog catalog;
  private final Deque<Change> changes = new ArrayDeque<>();
  // Every change with a higher index is in `changes`.
  private long baseIndex;
  // Shared by the servers that register while no route changes.
  private @Nullable List<RangeRoute> allRoutes;

  RoutingHistory(Catalog catalog, long baseIndex) {
    this.catalog = catalog;
    this.baseIndex = baseIndex;
  }

  /** Returns the index of the last record that changed the routing. */
  public long getLastChangeIndex() {
    return changes.isEmpty() ? baseIndex : changes.getLast().index;
  }

  /** Returns the update for a receiver that has the routing at {@code index}; 0 for nothing. */
  public RoutingUpdate createUpdate(long index) {
    RoutingUpdate.Builder update = RoutingUpdate.newBuilder().setVersion(catalog.getVersion());
    if (index == 0 || index < baseIndex) {
      return addSnapshot(update).build();
    }
    Set<Subject> subjects = new HashSet<>();
    for (Iterator<Change> iterator = changes.descendingIterator(); iterator.hasNext(); ) {
      Change change = iterator.next();
      if (change.index <= index) {
        break;
      }
      if (subjects.add(change.subject)) {
        addSubject(update, change.subject);
      }
    }
    return update.build();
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
    changes.add(new Change(catalog.getIndex(), new Subject(kind, id)));
    if (changes.size() > MAX_CHANGE_COUNT) {
      baseIndex = changes.removeFirst().index;
    }
    if (kind != Kind.SERVER) {
      allRoutes = null;
    }
  }

  private RoutingUpdate.Builder addSnapshot(RoutingUpdate.Builder update) {
    if (allRoutes == null) {
      allRoutes =
          catalog.getTables().stream()
              .flatMap(table -> table.getRanges().stream())
              .map(this::createRoute)
              .toList();
    }
    catalog.getTables().forEach(table -> addTable(update, table.getDescriptor()));
    for (CatalogServer server : catalog.getServers()) {
      if (!server.isDead()) {
        update.addServers(server.getAddress());
      }
    }
    return update.setIsSnapshot(true).addAllRoutes(allRoutes);
  }

  private static void addTable(RoutingUpdate.Builder update, TableDescriptor table) {
    if (table.getIsDeleted()) {
      update.addDeletedTableIds(table.getId()).addUnflushedDeletedTables(table);
    } else {
      update.addTables(table);
    }
  }

  private void addSubject(RoutingUpdate.Builder update, Subject subject) {
    switch (subject.kind) {
      case CLUSTER_VERSION -> {}
      case TABLE -> {
        CatalogTable table = catalog.findTable(subject.id);
        if (table == null) {
          update.addDeletedTableIds(subject.id);
        } else {
          addTable(update, table.getDescriptor());
        }
      }
      case SERVER -> {
        CatalogServer server = catalog.findServer(subject.id);
        if (server == null || server.isDead()) {
          update.addRemovedServers(subject.id);
        } else {
          update.addServers(server.getAddress());
        }
      }
      case RANGE -> {
        // The routes of a removed range's successors are among the changes, and replace its route.
        RangeDescriptor range = catalog.findRange(subject.id);
        if (range != null) {
          update.addRoutes(createRoute(range));
        }
      }
    }
  }
}
