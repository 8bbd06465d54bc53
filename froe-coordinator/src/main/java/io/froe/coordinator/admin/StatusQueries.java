package io.froe.coordinator.admin;

import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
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
import io.froe.protocol.PendingLog;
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
import io.froe.protocol.TableUsage;
import io.froe.protocol.TableUsageList;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ErrorSummaries;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds status output from the catalog and the soft state. Confined to the event loop. */
public final class StatusQueries {
  private static final int HOTTEST_RANGE_COUNT = 3;
  private static final int MAX_SORTED_RANGE_COUNT = 5000;

  /** The moving average of an idle range never reaches 0. */
  private static final double MIN_HOT_RANGE_RATE = 0.5;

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
        .setSupportedVersions(ProtocolVersion.SUPPORTED)
        .setClusterVersion(catalog.getClusterVersion())
        .setName(coordinatorName)
        .setIsActive(true)
        .setVersion(catalog.getVersion())
        .setTableCount(catalog.listVisibleTables().size())
        .setLiveServerCount(countServers(ServerState.LIVE))
        .setConnectedServerCount(sessions.getSessions().size())
        .setRangeCount(catalog.getRangeCount())
        .setIsolatedRangeCount(catalog.getUnreleasedRangeCount())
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
    Map<Long, String> namesByLiveOwner = getNamesByLiveOwner();
    List<CapturedRange> ranges =
        selectRanges(query)
            .filter(
                range ->
                    query.getServer().isEmpty()
                        || query.getServer().equals(namesByLiveOwner.get(range.getOwner())))
            .limit(query.getLimit() <= 0 ? Long.MAX_VALUE : query.getLimit())
            .map(this::captureRange)
            .toList();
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
            .findCurrentStandby(descriptor, ownerHeartbeat)
            .ifPresent(
                standby ->
                    status
                        .getStandbyBuilder()
                        .setServer(namesByLiveOwner.getOrDefault(standby.incarnation(), ""))
                        .setLagBytes(
                            ownerHeartbeat.getStandbyLagBytesOrThrow(standby.incarnation()))
                        .setIsReady(standby.coversRange(descriptor, descriptor.getEpoch())));
        list.addRanges(status);
      }
      return list.build();
    };
  }

  /** Visits no range. The result adds up the latest reports, and may do so on any thread. */
  Supplier<TableUsageList> captureTableUsage() {
    Map<Long, String> namesByLiveOwner = getNamesByLiveOwner();
    List<TableUsage.Builder> tables =
        catalog.listVisibleTables().stream()
            .map(
                table ->
                    TableUsage.newBuilder()
                        .setTableId(table.getId())
                        .setName(table.getName())
                        .setRangeCount(catalog.getTable(table.getId()).getRanges().size()))
            .toList();
    return () -> {
      Map<Long, List<CapturedRange>> rangesByTableId =
          loads.getLoads().stream()
              .map(
                  load ->
                      new CapturedRange(
                          load.getReportedRange(), load.getReport(), load.getOperationsPerSecond()))
              .filter(range -> range.report.getEpoch() == range.descriptor.getEpoch())
              .collect(Collectors.groupingBy(range -> range.descriptor.getTableId()));
      return TableUsageList.newBuilder()
          .addAllTables(
              tables.stream()
                  .map(
                      table ->
                          createTableUsage(
                              table,
                              rangesByTableId.getOrDefault(table.getTableId(), List.of()),
                              namesByLiveOwner))
                  .sorted(
                      Comparator.comparingLong(
                          table -> -table.getFileBytes() - table.getUnflushedBytes()))
                  .toList())
          .build();
    };
  }

  Optional<Duration> getUnavailableDuration() {
    return loads.getUnavailableDuration();
  }

  /** Returns the number of ranges that each live server owns and has opened, by its name. */
  Map<String, Integer> countOpenRanges() {
    return catalog.getServers().stream()
        .filter(CatalogServer::isLive)
        .collect(
            Collectors.toMap(
                server -> server.getAddress().getName(),
                server ->
                    server.getRangeIds().size()
                        - loads.getOpeningRangeCount(server.getIncarnation()),
                Integer::sum));
  }

  List<String> listAwaitedHosts() {
    return timelines.listAwaitedHosts();
  }

  List<RecoveryStatus> listActiveRecoveries() {
    return timelines.createActiveStatuses();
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

  private Stream<RangeDescriptor> selectRanges(RangeQuery query) {
    Collection<CatalogTable> tables =
        query.getTable().isEmpty()
            ? catalog.getTables()
            : List.of(TableDecisions.resolveTable(catalog, query.getTable()));
    if (query.hasRowKey()) {
      return tables.stream()
          .map(table -> table.getRangeForKey(query.getRowKey()))
          .filter(range -> !query.getIsUnavailable() || loads.isUnavailable(range.getId()));
    }
    if (query.getIsUnavailable()) {
      // While many are unavailable, a walk in key order reaches the limit sooner than a sort.
      return catalog.getRangeCount() - loads.getServingRangeCount() > MAX_SORTED_RANGE_COUNT
          ? Streams.stream(Iterables.concat(Iterables.transform(tables, CatalogTable::getRanges)))
              .filter(range -> loads.isUnavailable(range.getId()))
          : sortRanges(loads.streamUnavailableRangeIds(), query, tables);
    }
    if (!query.getServer().isEmpty()) {
      return sortRanges(
          catalog.getServers().stream()
              .filter(server -> server.getAddress().getName().equals(query.getServer()))
              .flatMap(server -> server.getRangeIds().stream()),
          query,
          tables);
    }
    return tables.stream().flatMap(table -> table.getRanges().stream());
  }

  /** Returns those of {@code rangeIds} that are in the queried tables, in key order. */
  private Stream<RangeDescriptor> sortRanges(
      Stream<Long> rangeIds, RangeQuery query, Collection<CatalogTable> tables) {
    return rangeIds
        .map(catalog::getRange)
        .filter(
            range ->
                query.getTable().isEmpty() || tables.contains(catalog.getTable(range.getTableId())))
        .sorted(
            Comparator.comparingLong(RangeDescriptor::getTableId)
                .thenComparing(
                    RangeDescriptor::getStartKey, ByteString.unsignedLexicographicalComparator()));
  }

  private CapturedRange captureRange(RangeDescriptor range) {
    RangeLoad load = loads.getLoad(range.getId());
    CatalogServer owner = catalog.findServer(range.getOwner());
    RangeReport report = load.getReport();
    if (owner != null && !owner.isLive()) {
      String reason = "its owner, " + owner.getAddress().getName() + ", is being fenced";
      report = report.toBuilder().setBlockingError(reason).build();
    }
    for (PendingLog log : range.getPendingLogsList()) {
      CatalogServer writer = catalog.getServer(log.getIncarnation());
      if (writer.isAwaitingSeal()) {
        String reason = "it accepts only blind writes until the log of " + writer + " is sealed";
        report = report.toBuilder().setBlockingError(reason).build();
      }
    }
    return new CapturedRange(range, report, load.getOperationsPerSecond());
  }

  private Map<Long, String> getNamesByLiveOwner() {
    return catalog.getServers().stream()
        .filter(CatalogServer::isLive)
        .collect(
            Collectors.toMap(
                CatalogServer::getIncarnation, server -> server.getAddress().getName()));
  }

  private static TableUsage createTableUsage(
      TableUsage.Builder table, List<CapturedRange> ranges, Map<Long, String> namesByLiveOwner) {
    List<CapturedRange> hottestRanges =
        ranges.stream()
            .filter(range -> range.operationsPerSecond >= MIN_HOT_RANGE_RATE)
            .collect(
                Comparators.greatest(
                    HOTTEST_RANGE_COUNT,
                    Comparator.comparingDouble(CapturedRange::operationsPerSecond)));
    return table
        .setServingRangeCount(
            (int)
                ranges.stream()
                    .filter(range -> range.report.getState() == RangeState.SERVING)
                    // A split may have followed the count of ranges.
                    .limit(table.getRangeCount())
                    .count())
        .setFileBytes(ranges.stream().mapToLong(range -> range.report.getFileBytes()).sum())
        .setUnflushedBytes(
            ranges.stream().mapToLong(range -> range.report.getUnflushedBytes()).sum())
        .setOperationsPerSecond(
            ranges.stream().mapToDouble(CapturedRange::operationsPerSecond).sum())
        .addAllHottestRanges(
            hottestRanges.stream()
                .map(
                    range ->
                        createRangeStatus(range, namesByLiveOwner.get(range.descriptor.getOwner())))
                .toList())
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
    String isolatedWork = WorkFailures.describeIsolation(range.descriptor);
    String blockingError =
        WorkFailures.isRangeIsolated(range.descriptor)
            ? isolatedWork
            : range.report.getBlockingError();
    RangeReport report =
        blockingError.isEmpty()
            ? range.report
            : range.report.toBuilder()
                .setBlockingError(ErrorSummaries.summarizeMessage(blockingError))
                .build();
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

  private static NodeHealth describeFence(CatalogServer server) {
    return server.isLive()
        ? NodeHealth.getDefaultInstance()
        : NodeHealth.newBuilder()
            .setState(NodeHealth.State.FENCED)
            .setEvidence(server.getFencing().getReason())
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
                healthByName.getOrDefault(server.getAddress().getName(), describeFence(server)))
            .setHasWrongClock(pool.hasWrongClock(server))
            .setOperationsPerSecond(loads.getServerRate(server.getIncarnation()));
    ServerSession session = sessions.findSession(server.getIncarnation());
    if (session != null) {
      status.setIsConnected(true).setHeartbeat(session.getHeartbeat());
    }
    return status.build();
  }
}
