package io.froe.coordinator.admin;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import io.froe.coordinator.assignment.LoadTracker;
import io.froe.coordinator.assignment.RangeLoad;
import io.froe.coordinator.assignment.ServerPool;
import io.froe.coordinator.assignment.StandbyIndex;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.CatalogTable;
import io.froe.coordinator.catalog.RoutingHistory;
import io.froe.coordinator.catalog.TableDecisions;
import io.froe.coordinator.catalog.WorkFailures;
import io.froe.coordinator.health.HealthMonitor;
import io.froe.coordinator.recovery.RecoveryTimelines;
import io.froe.coordinator.session.ServerSession;
import io.froe.coordinator.session.SessionManager;
import io.froe.protocol.CoordinatorStatus;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.NodeHealth;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeList;
import io.froe.protocol.RangeQuery;
import io.froe.protocol.RangeReport;
import io.froe.protocol.RangeState;
import io.froe.protocol.RangeStatus;
import io.froe.protocol.RecoveryList;
import io.froe.protocol.RecoveryQuery;
import io.froe.protocol.RecoveryStatus;
import io.froe.protocol.ServerList;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds status output from the catalog and the soft state. Confined to the event loop. */
public final class StatusQueries {
  private record CapturedRange(
      RangeDescriptor descriptor, RangeReport report, double operationsPerSecond) {}

  private final String coordinatorName;
  private final Catalog catalog;
  private final SessionManager sessions;
  private final ServerPool pool;
  private final LoadTracker loads;
  private final RecoveryTimelines timelines;
  private final HealthMonitor health;

  public StatusQueries(
      String coordinatorName,
      Catalog catalog,
      SessionManager sessions,
      ServerPool pool,
      LoadTracker loads,
      RecoveryTimelines timelines,
      HealthMonitor health) {
    this.coordinatorName = coordinatorName;
    this.catalog = catalog;
    this.sessions = sessions;
    this.pool = pool;
    this.loads = loads;
    this.timelines = timelines;
    this.health = health;
  }

  public CoordinatorStatus getCoordinatorStatus() {
    List<RecoveryStatus> recoveries = timelines.createActiveStatuses();
    return CoordinatorStatus.newBuilder()
        .setName(coordinatorName)
        .setIsActive(true)
        .setVersion(catalog.getVersion())
        .setTableCount(catalog.listVisibleTables().size())
        .setLiveServerCount(countServers(ServerState.LIVE))
        .setConnectedServerCount(sessions.getSessions().size())
        .setRangeCount(catalog.getRangeCount())
        .setIsolatedRangeCount(
            (int)
                catalog.getRangesWithWorkFailures().stream()
                    .filter(WorkFailures::needsRelease)
                    .count())
        .setServingRangeCount(loads.getServingRangeCount())
        .setActiveRecoveryCount(recoveries.size())
        .setBlockedRecoveryCount(
            (int) recoveries.stream().filter(each -> !each.getBlockingError().isEmpty()).count())
        .setFencingServerCount(countServers(ServerState.FENCING))
        .setEvictedServerCount(countEvictedNodes(NodeHealth.Role.SERVER))
        .setEvictedDataNodeCount(countEvictedNodes(NodeHealth.Role.DATANODE))
        .build();
  }

  /** Copies references only. The result builds the list, and may do so on any thread. */
  Supplier<RangeList> captureRanges(RangeQuery query) {
    Collection<CatalogTable> tables =
        query.getTable().isEmpty()
            ? catalog.getTables()
            : List.of(TableDecisions.resolveTable(catalog, query.getTable()));
    Map<Long, String> namesByLiveOwner = new HashMap<>();
    for (CatalogServer server : catalog.getServers()) {
      if (server.isLive()) {
        namesByLiveOwner.put(server.getIncarnation(), server.getAddress().getName());
      }
    }
    List<CapturedRange> ranges = new ArrayList<>();
    for (CatalogTable table : tables) {
      for (RangeDescriptor range : table.getRanges()) {
        RangeLoad load = loads.getLoad(range.getId());
        ranges.add(new CapturedRange(range, load.getReport(), load.getOperationsPerSecond()));
      }
    }
    Map<Long, Heartbeat> heartbeats = sessions.getHeartbeats();
    return () -> {
      StandbyIndex standbys = new StandbyIndex(heartbeats, namesByLiveOwner::containsKey);
      RangeList.Builder list = RangeList.newBuilder();
      for (CapturedRange range : ranges) {
        RangeDescriptor descriptor = range.descriptor;
        RangeStatus.Builder status =
            createRangeStatus(range, namesByLiveOwner.get(descriptor.getOwner())).toBuilder();
        Heartbeat ownerHeartbeat =
            heartbeats.getOrDefault(descriptor.getOwner(), Heartbeat.getDefaultInstance());
        standbys
            .findCurrentStandby(descriptor.getEpoch(), ownerHeartbeat)
            .ifPresent(
                standby ->
                    status
                        .getStandbyBuilder()
                        .setServer(namesByLiveOwner.getOrDefault(standby.incarnation(), ""))
                        .setLagBytes(
                            ownerHeartbeat.getStandbyLagBytesOrThrow(standby.incarnation()))
                        .setIsReady(standby.coversRange(descriptor, descriptor.getEpoch())));
        if (query.getServer().isEmpty() || query.getServer().equals(status.getServer())) {
          list.addRanges(status);
        }
      }
      return list.build();
    };
  }

  ServerList listServers() {
    Map<String, NodeHealth> healthByName =
        Maps.uniqueIndex(health.listUnhealthyNodes(NodeHealth.Role.SERVER), NodeHealth::getName);
    return ServerList.newBuilder()
        .setCoordinatorName(coordinatorName)
        .setVersion(catalog.getVersion())
        .addAllServers(
            catalog.getServers().stream()
                .map(server -> createServerStatus(server, healthByName))
                .toList())
        .addAllUnhealthyDataNodes(health.listUnhealthyNodes(NodeHealth.Role.DATANODE))
        .build();
  }

  RecoveryList listRecoveries(RecoveryQuery query) {
    return RecoveryList.newBuilder()
        .addAllRecoveries(timelines.createStatuses(query.getAttemptsOf()))
        .build();
  }

  private int countEvictedNodes(NodeHealth.Role role) {
    return health.listEvictedNames(role).size();
  }

  private int countServers(ServerState state) {
    return (int) catalog.getServers().stream().filter(server -> server.getState() == state).count();
  }

  /** {@code ownerName} is null unless the range has a live owner. */
  private static RangeStatus createRangeStatus(CapturedRange range, @Nullable String ownerName) {
    RangeState state = range.report.getState();
    if (state == RangeState.RANGE_STATE_UNSPECIFIED) {
      state = ownerName == null ? RangeState.UNASSIGNED : RangeState.OPENING;
    }
    RangeReport report = range.report;
    if (ownerName == null && range.descriptor.getOwner() != 0) {
      String reason = "its owner, incarnation=" + range.descriptor.getOwner() + ", is being fenced";
      report = report.toBuilder().setBlockingError(reason).build();
    }
    String isolatedWork = WorkFailures.describeIsolation(range.descriptor);
    if (WorkFailures.isRangeIsolated(range.descriptor)) {
      report = report.toBuilder().setBlockingError(isolatedWork).build();
    }
    return RangeStatus.newBuilder()
        .setIsolatedWork(isolatedWork)
        .setRoute(RoutingHistory.createRoute(range.descriptor, ownerName != null))
        .setServer(Strings.nullToEmpty(ownerName))
        .setState(state)
        .setReport(report)
        .setFileCount(range.descriptor.getFilesCount())
        .addAllPendingLogs(range.descriptor.getPendingLogsList())
        .setOperationsPerSecond(range.operationsPerSecond)
        .build();
  }

  private ServerStatus createServerStatus(
      CatalogServer server, Map<String, NodeHealth> healthByName) {
    ServerStatus.Builder status =
        ServerStatus.newBuilder()
            .setAddress(server.getAddress())
            .setState(server.getState())
            .setDeclaredDeadAtMicros(server.isDead() ? server.getDeath().getTimeMicros() : 0)
            .setRangeCount(server.getRangeIds().size())
            .setIsDraining(server.isDraining())
            .setHealth(
                healthByName.getOrDefault(
                    server.getAddress().getName(), NodeHealth.getDefaultInstance()))
            .setHasWrongClock(pool.hasWrongClock(server))
            .setOperationsPerSecond(loads.getServerRate(server.getIncarnation()));
    ServerSession session = sessions.findSession(server.getIncarnation());
    if (session != null) {
      status.setIsConnected(true).setHeartbeat(session.getHeartbeat());
    }
    return status.build();
  }
}
