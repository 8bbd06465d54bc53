package io.froe.server.hosting;

import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.RangeReport;
import io.froe.protocol.RangeState;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.storage.range.Range;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.state.RangeStatistics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Reports a server's health and its ranges to the coordinator. Confined to the event thread. */
final class HeartbeatSender {
  private static final int BUSY_RANGE_COUNT = 16;

  private final Environment environment;
  private final CoordinatorSession session;
  private final HostedRanges ranges;
  private final RangeContext context;
  private final Replayer replayer;
  private final Standbys standbys;
  private final CommitClient commits;
  private final LogBacklog backlog;
  private final MonitoredScratchStore scratchStore;
  private final long reportIntervalNanos;
  private long fullReportNanos;
  private long reportCount;
  private long appliedIndex;

  private record Activity(HostedRange hosted, long operationCount) {}

  HeartbeatSender(
      Environment environment,
      Settings settings,
      CoordinatorSession session,
      HostedRanges ranges,
      RangeContext context,
      Replayer replayer,
      Standbys standbys,
      CommitClient commits,
      LogBacklog backlog,
      MonitoredScratchStore scratchStore) {
    this.environment = environment;
    this.session = session;
    this.ranges = ranges;
    this.context = context;
    this.replayer = replayer;
    this.standbys = standbys;
    this.commits = commits;
    this.backlog = backlog;
    this.scratchStore = scratchStore;
    reportIntervalNanos = settings.get(HostingSettings.RANGE_REPORT_INTERVAL).toNanos();
    fullReportNanos = environment.getMonotonicNanos();
  }

  void setAppliedIndex(long index) {
    appliedIndex = index;
  }

  /** Makes the next heartbeat report every range. */
  void resetReports() {
    ranges.getRanges().forEach(hosted -> hosted.reportedState = null);
  }

  void sendHeartbeat() {
    if (!session.isReady()) {
      return;
    }
    long nowNanos = environment.getMonotonicNanos();
    if (!session.isAccepted()) {
      fullReportNanos = nowNanos;
      resetReports();
    } else if (nowNanos - fullReportNanos >= reportIntervalNanos) {
      fullReportNanos = nowNanos;
      selectPeriodicReports();
    }
    session.sendHeartbeat(createHeartbeat());
  }

  /** Reports only the ranges that have changed since the last heartbeat. */
  Heartbeat createHeartbeat() {
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setAppliedIndex(appliedIndex)
            .setReceivedIndex(session.getReceivedIndex())
            .setWallMicros(environment.getWallMicros())
            .setLacksClusterTime(context.getClock().isUnconfirmed())
            .setFileWatermark(commits.getFileWatermark())
            .setLogFileCount(backlog.getFileCount())
            .setLogStallMillis(context.getLog().getStallDuration().toMillis())
            .setScratchStallMillis(scratchStore.getStallDuration().toMillis())
            .setMemoryBytes(context.getMemoryBytes());
    if (environment.getClusterVersion().isFinalized()) {
      heartbeat.setMonotonicNanos(environment.getMonotonicNanos());
    }
    if (context.getClock().hasExpiryTime()) {
      heartbeat.setExpiryMicros(context.getClock().getExpiryMicros());
    }
    ranges.getRanges().forEach(hosted -> addRange(heartbeat, hosted));
    standbys.addReports(heartbeat);
    return heartbeat.build();
  }

  /** Has the busiest ranges reported, and the others in turn. */
  private void selectPeriodicReports() {
    int spreadFactor = ranges.getSpreadFactor();
    long rangeIndex = reportCount++;
    List<Activity> activities = new ArrayList<>();
    for (HostedRange hosted : ranges.getRanges()) {
      RangeStatistics statistics = hosted.range.getStatistics();
      long operationCount = statistics.readCount() + statistics.writeCount();
      if (operationCount > hosted.rankedOperationCount) {
        activities.add(new Activity(hosted, operationCount - hosted.rankedOperationCount));
      }
      if (rangeIndex++ % spreadFactor == 0 || !hosted.busyKeys.isEmpty()) {
        hosted.reportedState = null;
      }
      hosted.rankedOperationCount = operationCount;
      hosted.busyKeys = List.of();
    }
    for (Activity activity :
        activities.stream()
            .collect(
                Comparators.greatest(
                    BUSY_RANGE_COUNT, Comparator.comparingLong(Activity::operationCount)))) {
      activity.hosted.reportedState = null;
      if (environment.getClusterVersion().isFinalized()) {
        activity.hosted.busyKeys = activity.hosted.range.findBusyKeys();
      }
    }
  }

  private void addRange(Heartbeat.Builder heartbeat, HostedRange hosted) {
    Range range = hosted.range;
    RangeStatistics statistics = range.getStatistics();
    heartbeat
        .setUnflushedBytes(heartbeat.getUnflushedBytes() + statistics.unflushedBytes())
        .setUnflushedEdits(heartbeat.getUnflushedEdits() + statistics.unflushedEdits());
    RangeState state = range.getState();
    if (state == RangeState.RECOVERING || statistics.hasRecoveredRun()) {
      heartbeat.setNeedsScratchDisk(true);
    }
    RangeReport report =
        RangeReport.newBuilder()
            .setRangeId(range.getDescriptor().getId())
            .setEpoch(range.getEpoch())
            .setState(state)
            .setSplitKey(hosted.splitKey)
            .setBlockingError(
                state == RangeState.RECOVERING || range.findRecoveringChangeLog() != null
                    ? Strings.nullToEmpty(replayer.getBlockingError(range))
                    : "")
            .build();
    if (state != RangeState.UNASSIGNED && !report.equals(hosted.reportedState)) {
      hosted.reportedState = report;
      heartbeat.addRanges(
          report.toBuilder()
              .setUnflushedBytes(statistics.unflushedBytes())
              .setFileBytes(statistics.fileBytes())
              .addAllBusyKeys(hosted.busyKeys)
              .setWriteCount(statistics.writeCount())
              .setReadCount(statistics.readCount()));
    }
  }
}
