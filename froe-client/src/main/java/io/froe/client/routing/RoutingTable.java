package io.froe.client.routing;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.froe.protocol.CatalogVersion;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.RoutingUpdate;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.TableDescriptor;
import io.froe.runtime.ClusterVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One process's copy of the tables, servers and routes. Routes are hints: an owner checks every
 * request, so a stale copy costs time and never an answer.
 *
 * <p>Thread-safe. Lookups read an immutable state and take no lock. The version never decreases.
 */
public final class RoutingTable {
  public static final Comparator<CatalogVersion> VERSION_ORDER =
      Comparator.comparingLong(CatalogVersion::getTerm).thenComparingLong(CatalogVersion::getIndex);

  private static final int MAX_HISTORY_BYTES = 1 << 20;
  private static final long UPDATE_OVERHEAD_BYTES = 200;

  private final ClusterVersion clusterVersion;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile State state = new State(null, ImmutableMap.of(), ImmutableMap.of());

  // Guarded by this: the deltas that lead from historyBaseVersion to the current version.
  private final Deque<RoutingUpdate> history = new ArrayDeque<>();
  private CatalogVersion historyBaseVersion = CatalogVersion.getDefaultInstance();
  private long historyBytes;
  private @Nullable RoutingUpdate cachedSnapshot;

  private record State(
      @Nullable CatalogVersion version,
      ImmutableMap<String, TableRoutes> tablesByName,
      ImmutableMap<Long, ServerAddress> serversByIncarnation) {}

  public RoutingTable() {
    this(new ClusterVersion());
  }

  /** Creates the table of a server, which learns {@code clusterVersion} from its coordinator. */
  public RoutingTable(ClusterVersion clusterVersion) {
    this.clusterVersion = clusterVersion;
  }

  /** Returns the version of the cluster to which the routes lead. */
  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  /** Applies {@code update} unless it is older than the current version, then runs listeners. */
  public void apply(RoutingUpdate update) {
    synchronized (this) {
      CatalogVersion version = state.version;
      if (version != null && VERSION_ORDER.compare(update.getVersion(), version) < 0) {
        return;
      }
      state = new State(update.getVersion(), applyToTables(update), applyToServers(update));
      cachedSnapshot = null;
      appendToHistory(update);
    }
    listeners.forEach(Runnable::run);
  }

  /** Registers a task, which must not block, to run after each update. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Returns null before the first update. */
  public @Nullable CatalogVersion getVersion() {
    return state.version;
  }

  public @Nullable TableRoutes findTable(String tableName) {
    return state.tablesByName.get(tableName);
  }

  public ImmutableList<TableRoutes> getTables() {
    return state.tablesByName.values().asList();
  }

  public @Nullable ServerAddress findServer(long incarnation) {
    return state.serversByIncarnation.get(incarnation);
  }

  public ImmutableList<ServerAddress> getServers() {
    return state.serversByIncarnation.values().asList();
  }

  /**
   * Returns what brings a copy at {@code knownVersion} (null: an empty copy) up to date: nothing,
   * the recent deltas, or a snapshot.
   */
  public synchronized List<RoutingUpdate> getUpdatesAfter(@Nullable CatalogVersion knownVersion) {
    CatalogVersion version = state.version;
    if (version == null) {
      return List.of();
    }
    if (knownVersion != null && VERSION_ORDER.compare(knownVersion, historyBaseVersion) >= 0) {
      return Streams.stream(history.descendingIterator())
          .takeWhile(delta -> VERSION_ORDER.compare(delta.getVersion(), knownVersion) > 0)
          .collect(ImmutableList.toImmutableList())
          .reverse();
    }
    if (cachedSnapshot == null) {
      RoutingUpdate.Builder snapshot =
          RoutingUpdate.newBuilder()
              .setVersion(version)
              .setIsSnapshot(true)
              .addAllServers(getServers());
      for (TableRoutes table : getTables()) {
        snapshot.addTables(table.getTable()).addAllRoutes(table.getRoutes());
      }
      cachedSnapshot = snapshot.build();
    }
    return List.of(cachedSnapshot);
  }

  private ImmutableMap<String, TableRoutes> applyToTables(RoutingUpdate update) {
    Map<Long, TableRoutes> tablesById = new TreeMap<>();
    if (!update.getIsSnapshot()) {
      getTables().forEach(table -> tablesById.put(table.getTable().getId(), table));
    }
    for (TableDescriptor table : update.getTablesList()) {
      TableRoutes previous = tablesById.get(table.getId());
      tablesById.put(
          table.getId(), previous == null ? new TableRoutes(table) : previous.withTable(table));
    }
    update.getDeletedTableIdsList().forEach(tablesById::remove);
    Map<Long, List<RangeRoute>> routesByTableId = new TreeMap<>();
    for (RangeRoute route : update.getRoutesList()) {
      routesByTableId.computeIfAbsent(route.getTableId(), id -> new ArrayList<>()).add(route);
    }
    routesByTableId.forEach(
        (tableId, routes) ->
            tablesById.computeIfPresent(tableId, (id, table) -> table.withRoutes(routes)));
    ImmutableMap.Builder<String, TableRoutes> tablesByName = ImmutableMap.builder();
    tablesById.values().forEach(table -> tablesByName.put(table.getTable().getName(), table));
    return tablesByName.buildKeepingLast();
  }

  private ImmutableMap<Long, ServerAddress> applyToServers(RoutingUpdate update) {
    Map<Long, ServerAddress> servers = new TreeMap<>();
    if (!update.getIsSnapshot()) {
      servers.putAll(state.serversByIncarnation);
    }
    servers.putAll(Maps.uniqueIndex(update.getServersList(), ServerAddress::getIncarnation));
    update.getRemovedServersList().forEach(servers::remove);
    return ImmutableMap.copyOf(servers);
  }

  private void appendToHistory(RoutingUpdate update) {
    history.add(update);
    historyBytes += update.getSerializedSize() + UPDATE_OVERHEAD_BYTES;
    while (!history.isEmpty() && (update.getIsSnapshot() || historyBytes > MAX_HISTORY_BYTES)) {
      RoutingUpdate oldest = history.remove();
      historyBytes -= oldest.getSerializedSize() + UPDATE_OVERHEAD_BYTES;
      historyBaseVersion = oldest.getVersion();
    }
  }
}
