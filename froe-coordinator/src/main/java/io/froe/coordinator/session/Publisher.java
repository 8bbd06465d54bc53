package io.froe.coordinator.session;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.RoutingHistory;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeAssignment;
import io.froe.protocol.RangeDescriptor;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends each server its desired state: at most one message for each batch of records, built from
 * the catalog at the end of the batch and sent when that is durable, and its assignments and
 * schemas are in the mirror.
 *
 * <p>Confined to the event loop.
 */
public final class Publisher implements CatalogListener, SessionListener {
  /** What the coordinator asks of a range's owner. A new coordinator starts with none. */
  public enum Directive {
    NONE,
    FIND_SIZE_SPLIT_KEY,
    FIND_LOAD_SPLIT_KEY,
    CLOSE
  }

  private static final int MAX_QUEUED_MESSAGE_COUNT = 20_000;
  private static final Duration CLOCK_CHECK_INTERVAL = Duration.ofMillis(200);

  private static final int UNPACED_SESSION_COUNT = 16;

  /** About the time that a message takes to build and send. */
  private static final Duration PAUSE_PER_SESSION = Duration.ofNanos(50_000);

  private final ClockQuorum clockQuorum;
  private final ClusterTime time;
  private final ClusterVersion clusterVersion;
  private final int routePageSize;
  private final CatalogLog log;
  private final Catalog catalog;
  private final SessionManager sessions;
  private final DeliveryMonitor deliveries;
  private final Map<Long, Directive> directivesByRangeId = new HashMap<>();
  private final Set<ServerSession> changedSessions = new LinkedHashSet<>();
  private long publishedRoutingIndex;
  private boolean isPaused;
  private List<Long> excludedStandbys = List.of();

  private List<String> suspendedTableNames = List.of();
  private @Nullable Long suspensionStartNanos;
  private Map<Long, Long> backupStartMicrosByTableId;
  private boolean needsHeartbeats;
  private int queuedMessageCount;

  public Publisher(
      Environment environment,
      Settings settings,
      CatalogLog log,
      SessionManager sessions,
      DeliveryMonitor deliveries) {
    this.log = log;
    this.sessions = sessions;
    this.deliveries = deliveries;
    catalog = log.getCatalog();
    routePageSize = settings.get(RuntimeSettings.ROUTE_PAGE_SIZE);
    clusterVersion = environment.getClusterVersion();
    backupStartMicrosByTableId = catalog.getSavedTables().collectBackupStartMicros();
    clockQuorum = new ClockQuorum(environment, settings, log, sessions);
    time = new ClusterTime(environment, log, sessions, clockQuorum);
  }

  public ClusterTime getTime() {
    return time;
  }

  /** Has every server apply the state at the end of this batch, and report that at once. */
  public void requestHeartbeats() {
    needsHeartbeats = true;
    log.openBatch();
    sessions.getSessions().forEach(this::markChanged);
  }

  /**
   * Replaces the set of tables for which servers answer no request. A term starts with none. With
   * {@code startNanos}, each server stops shortly before that monotonic time, and else at once.
   */
  public void setSuspension(List<String> tableNames, @Nullable Long startNanos) {
    suspensionStartNanos = startNanos;
    suspendedTableNames = tableNames;
    sessions.getSessions().forEach(this::markChanged);
  }

  /** Replaces the start times of the pending backups. */
  public void setBackupStartMicros(Map<Long, Long> microsByTableId) {
    if (!microsByTableId.equals(backupStartMicrosByTableId)) {
      backupStartMicrosByTableId = microsByTableId;
      sessions.getSessions().forEach(this::markChanged);
    }
  }

  /** Starts to follow the cluster's time, and to publish it again after each step. */
  public void startClockChecks() {
    log.getLoop().scheduleRepeatedly(CLOCK_CHECK_INTERVAL, this::updateClusterTime);
  }

  private void updateClusterTime() {
    if (time.updateTimes()) {
      sessions.getSessions().forEach(this::markChanged);
    }
  }

  @Override
  public void onHeartbeat(ServerSession session, Heartbeat heartbeat) {
    if (time.getClusterMicros() == 0) {
      // Server timestamps and tables with a max-age rule wait for this.
      updateClusterTime();
    }
    if (heartbeat.getLacksClusterTime() && time.getClusterMicros() != 0 && !time.hasRegression()) {
      markChanged(session);
    }
  }

  /** Tells all owners which servers to replace as standbys. */
  public void setExcludedStandbys(List<Long> incarnations) {
    if (!incarnations.equals(excludedStandbys)) {
      excludedStandbys = incarnations;
      sessions.getSessions().forEach(this::markChanged);
    }
  }

  /** Adds the fields of {@code hint} to the next message to a server, if that is connected. */
  public void sendHint(long incarnation, CoordinatorMessage hint) {
    ServerSession session = sessions.findSession(incarnation);
    if (session != null) {
      session.hints.mergeFrom(hint);
      markChanged(session);
      log.openUrgentBatch();
    }
  }

  /** Sets the directive of an assigned range, until its epoch ends. */
  public void setDirective(RangeDescriptor range, Directive directive) {
    if (directive == Directive.NONE) {
      directivesByRangeId.remove(range.getId());
    } else {
      directivesByRangeId.put(range.getId(), directive);
    }
    resendAssignment(range);
  }

  /** Includes {@code range}, with its sealed logs, in the next message to its owner. */
  public void resendAssignment(RangeDescriptor range) {
    ServerSession session = sessions.findSession(range.getOwner());
    if (session != null) {
      session.changedRangeIds.add(range.getId());
      markChanged(session);
    }
  }

  @Override
  public void onRangeAssigned(RangeDescriptor range) {
    resendAssignment(range);
  }

  @Override
  public void onLogReplaced(CatalogServer server) {
    server.getPendingRangeIds().forEach(rangeId -> resendAssignment(catalog.getRange(rangeId)));
  }

  @Override
  public void onRangeReleased(RangeDescriptor range) {
    directivesByRangeId.remove(range.getId());
    ServerSession session = sessions.findSession(range.getOwner());
    if (session != null) {
      session.changedRangeIds.remove(range.getId());
      session.revokedEpochs.add(range.getEpoch());
      markChanged(session);
    }
  }

  @Override
  public void onSessionOpened(ServerSession session, boolean isFirst) {
    clockQuorum.updateExpectedCount();
    markChanged(session);
  }

  /** Runs at the end of each batch. Servers with new assignments get their messages first. */
  public void publishChanges() {
    if (queuedMessageCount >= MAX_QUEUED_MESSAGE_COUNT || isPaused) {
      return;
    }
    RoutingHistory history = catalog.getRoutingHistory();
    if (history.getLastChangeIndex() > publishedRoutingIndex) {
      publishedRoutingIndex = history.getLastChangeIndex();
      changedSessions.addAll(sessions.getSessions());
      startPause();
    }
    Map<Long, UnknownFieldSet> updatesByBaseIndex = new HashMap<>();
    for (ServerSession session : changedSessions) {
      if (sessions.findSession(session.getIncarnation()) == session) {
        CoordinatorMessage.Builder builder = createMessage(session);
        if (session.needsSnapshot || session.routingIndex < publishedRoutingIndex) {
          builder.setUnknownFields(
              updatesByBaseIndex.computeIfAbsent(session.routingIndex, this::encodeRouting));
        }
        session.routingIndex = publishedRoutingIndex;
        session.needsSnapshot = false;
        session.registeredEpochs = Set.of();
        session.changedRangeIds.clear();
        session.revokedEpochs.clear();
        session.hints.clear();
        queuedMessageCount++;
        log.runWhenPublishable(() -> sendMessage(session, builder));
      }
    }
    changedSessions.clear();
    needsHeartbeats = false;
  }

  /**
   * In a rack's loss, each death would cost one message to every server, and the next assignment
   * would queue behind those. The pause holds back all messages, so that the servers keep one base
   * index, and each changed route is encoded once.
   */
  private void startPause() {
    int pacedCount = sessions.getSessions().size() - UNPACED_SESSION_COUNT;
    if (pacedCount > 0) {
      isPaused = true;
      log.getLoop()
          .scheduleUrgently(
              PAUSE_PER_SESSION.multipliedBy(pacedCount),
              () -> {
                isPaused = false;
                log.openUrgentBatch();
              });
    }
  }

  private void sendMessage(ServerSession session, CoordinatorMessage.Builder message) {
    if (queuedMessageCount-- == MAX_QUEUED_MESSAGE_COUNT) {
      log.openBatch();
    }
    deliveries.recordSentMessage(session, message);
    session.stream.sendMessage(
        message
            .setClusterVersion(clusterVersion.getNumber())
            .setClusterTimeMicros(time.getClusterMicros())
            .setRetentionTimeMicros(time.getRetentionMicros())
            .setClockJumpMicros(catalog.getClockJump().getLengthMicros())
            .setHasClockRegression(time.hasRegression())
            .build());
  }

  /** Returns the bytes of the routing field, so that it is serialized once for all servers. */
  private UnknownFieldSet encodeRouting(long baseIndex) {
    RoutingHistory history = catalog.getRoutingHistory();
    ByteString update =
        (clusterVersion.isFinalized()
                ? history.createPagedUpdate(baseIndex, routePageSize)
                : history.createUpdate(baseIndex))
            .toByteString();
    return UnknownFieldSet.newBuilder()
        .addField(
            CoordinatorMessage.ROUTING_FIELD_NUMBER,
            UnknownFieldSet.Field.newBuilder().addLengthDelimited(update).build())
        .build();
  }

  private void markChanged(ServerSession session) {
    changedSessions.add(session);
    log.openBatch();
  }

  private CoordinatorMessage.Builder createMessage(ServerSession session) {
    CoordinatorMessage.Builder message =
        CoordinatorMessage.newBuilder()
            .setVersion(catalog.getVersion())
            .setLastEpoch(clusterVersion.isFinalized() ? catalog.getNextEpoch() - 1 : 0)
            .setIsSnapshot(session.needsSnapshot)
            .setNeedsHeartbeat(needsHeartbeats)
            .addAllSuspendedTableNames(suspendedTableNames)
            .putAllBackupStartMicros(backupStartMicrosByTableId)
            .mergeFrom(session.hints.build())
            .addAllExcludedStandbys(excludedStandbys)
            .addAllRevokedEpochs(session.revokedEpochs);
    if (suspensionStartNanos != null) {
      Optional.ofNullable(session.convertToServerTime(suspensionStartNanos))
          .ifPresent(message::setSuspensionStart);
    }
    for (long rangeId :
        session.needsSnapshot ? session.getServer().getRangeIds() : session.changedRangeIds) {
      RangeDescriptor range = catalog.getRange(rangeId);
      Directive directive = directivesByRangeId.get(rangeId);
      if (directive == null
          && range.getPendingLogsCount() + range.getWorkFailuresCount() == 0
          && session.registeredEpochs.contains(range.getEpoch())) {
        message.addRetainedEpochs(range.getEpoch());
        continue;
      }
      message.addAssignments(
          RangeAssignment.newBuilder()
              .setRange(range)
              .setShouldClose(directive == Directive.CLOSE)
              .setNeedsSplitKey(
                  directive == Directive.FIND_SIZE_SPLIT_KEY
                      || directive == Directive.FIND_LOAD_SPLIT_KEY)
              .setSplitsByLoad(directive == Directive.FIND_LOAD_SPLIT_KEY));
      for (PendingLog pendingLog : range.getPendingLogsList()) {
        CatalogServer writer = catalog.getServer(pendingLog.getIncarnation());
        if (writer.hasSealedLog()) {
          message.putSealedLogs(writer.getIncarnation(), writer.getDeath().getLog());
        }
      }
    }
    return message;
  }
}
