package io.froe.coordinator.recovery;

import io.froe.coordinator.assignment.ServerPool;
import io.froe.coordinator.assignment.StandbyChoice;
import io.froe.coordinator.assignment.StandbyIndex;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.session.Publisher;
import io.froe.coordinator.split.SplitTaskQueue;
import io.froe.log.LogPositions;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.LogPosition;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SealedLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Starts the split and the replays of a fenced server's ranges before they are reassigned, while
 * its read lease runs out. All that it says are hints, which can affect only time. Confined to the
 * event loop.
 */
public final class ReplayPreparer {
  private final Catalog catalog;
  private final ServerPool pool;
  private final Publisher publisher;
  private final SplitTaskQueue splitQueue;

  public ReplayPreparer(
      Catalog catalog, ServerPool pool, Publisher publisher, SplitTaskQueue splitQueue) {
    this.catalog = catalog;
    this.pool = pool;
    this.publisher = publisher;
    this.splitQueue = splitQueue;
  }

  /**
   * Limits the split to what the standbys lack, and tells them their ranges.
   *
   * @param sealedLog null until the seal has ended
   */
  void prepareReplays(CatalogServer server, @Nullable SealedLog sealedLog) {
    long incarnation = server.getIncarnation();
    StandbyChoice standbys = pool.indexStandbys(incarnation);
    boolean isReconnecting = pool.isReconnecting();
    Map<Long, LogPosition> startsByEpoch = new HashMap<>();
    Set<Long> streamedEpochs = new HashSet<>();
    Map<Long, CoordinatorMessage.Builder> hintsByStandby = new TreeMap<>();
    for (long rangeId : server.getRangeIds()) {
      RangeDescriptor range = catalog.getRange(rangeId);
      if (catalog.getTable(range.getTableId()).getDescriptor().hasChangeStream()) {
        streamedEpochs.add(range.getEpoch());
      }
      StandbyIndex.Standby standby =
          standbys.findExpectedStandby(range, range.getEpoch()).orElse(null);
      if (standby != null || !isReconnecting) {
        startsByEpoch.put(
            range.getEpoch(), standby == null ? LogPositions.START : standby.position());
      }
      if (standby != null && range.getPendingLogsCount() == 0) {
        hintsByStandby
            .computeIfAbsent(standby.incarnation(), key -> CoordinatorMessage.newBuilder())
            .addExpectedRanges(
                range.toBuilder()
                    .clearFiles()
                    .addPendingLogs(
                        PendingLog.newBuilder()
                            .setIncarnation(incarnation)
                            .setEpoch(range.getEpoch())));
      }
    }
    if (!streamedEpochs.isEmpty()) {
      splitQueue.addStreamedEpochs(incarnation, streamedEpochs);
    }
    if (!startsByEpoch.isEmpty()) {
      splitQueue.predictDemand(incarnation, startsByEpoch);
    }
    Map<Long, SealedLog> sealedLogs = sealedLog == null ? Map.of() : Map.of(incarnation, sealedLog);
    hintsByStandby.forEach(
        (standby, hint) -> publisher.sendHint(standby, hint.putAllSealedLogs(sealedLogs).build()));
  }

  /** No standby has the logs that the server's ranges had replayed and not yet flushed. */
  void demandOlderLogs(CatalogServer server) {
    Map<Long, Map<Long, LogPosition>> startsByLog = new TreeMap<>();
    for (long rangeId : server.getRangeIds()) {
      for (PendingLog pendingLog : catalog.getRange(rangeId).getPendingLogsList()) {
        startsByLog
            .computeIfAbsent(pendingLog.getIncarnation(), key -> new TreeMap<>())
            .put(pendingLog.getEpoch(), LogPositions.START);
      }
    }
    startsByLog.forEach(splitQueue::addDemand);
  }
}
