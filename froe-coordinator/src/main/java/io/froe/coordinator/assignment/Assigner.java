package io.froe.coordinator.assignment;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.LogExtent;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangesAssigned;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives every unassigned range an owner, in the batch of the record that unassigned it (recovery
 * step 4). Its cost is proportional to those ranges and the servers. Confined to the event loop.
 */
public final class Assigner {
  /** Spreads the load of a dead server even if its log is small. */
  private static final int MIN_RECOVERY_GROUP_SIZE = 8;

  /** When several servers die, two parts of logs for each survivor even out their sizes. */
  private static final int SHARES_PER_SURVIVOR = 2;

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Environment environment;
  private final CatalogLog log;
  private final Catalog catalog;
  private final ServerPool pool;
  private final LoadTracker loads;
  private final LongPredicate isReserved;
  private final long bytesPerOwner;
  private @Nullable Long delayStartNanos;
  private boolean isRetryScheduled;

  /** {@code isReserved} selects the ids of ranges that an operation keeps unassigned. */
  public Assigner(
      Environment environment,
      Settings settings,
      CatalogLog log,
      ServerPool pool,
      LoadTracker loads,
      LongPredicate isReserved) {
    this.environment = environment;
    this.log = log;
    this.pool = pool;
    this.loads = loads;
    this.isReserved = isReserved;
    catalog = log.getCatalog();
    bytesPerOwner = Math.max(1, settings.get(AssignmentSettings.RECOVERY_SIZE_PER_OWNER));
  }

  /** Runs at the end of each batch. */
  public void assignRanges() {
    if (catalog.getUnassignedRangeIds().stream().allMatch(isReserved::test)) {
      delayStartNanos = null;
      return;
    }
    if (delayStartNanos == null) {
      delayStartNanos = environment.getMonotonicNanos();
    }
    if (pool.shouldDelayAssignment(delayStartNanos)) {
      scheduleRetry();
      return;
    }
    delayStartNanos = null;
    List<CatalogServer> servers = new ArrayList<>(pool.getCandidates());
    // The key is the incarnation of the newest pending log, or 0.
    ListMultimap<Long, RangeDescriptor> rangesByLog =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (long rangeId : catalog.getUnassignedRangeIds()) {
      RangeDescriptor range = catalog.getRange(rangeId);
      if (!isReserved.test(rangeId)) {
        boolean isClean = range.getPendingLogsCount() == 0;
        rangesByLog.put(isClean ? 0 : getNewestLog(range).getIncarnation(), range);
      }
    }
    Multiset<Long> replayCounts = HashMultiset.create();
    for (long incarnation : rangesByLog.keySet()) {
      // When several servers die, no survivor replays a second share before each has one.
      if (incarnation != 0 && replayCounts.isEmpty()) {
        countReplays(replayCounts);
      }
      servers.sort(
          Comparator.<CatalogServer>comparingInt(
                  server -> replayCounts.count(server.getIncarnation()))
              .thenComparingInt(server -> server.getRangeIds().size())
              .thenComparingLong(CatalogServer::getIncarnation));
      if (incarnation == 0) {
        assignInTurn(rangesByLog.get(incarnation), servers);
      } else {
        assignForRecovery(
            catalog.getServer(incarnation), rangesByLog.get(incarnation), servers, replayCounts);
      }
    }
  }

  static void appendAssignment(CatalogLog log, long owner, List<Long> rangeIds) {
    log.appendRecord(
        CatalogRecord.newBuilder()
            .setRangesAssigned(
                RangesAssigned.newBuilder().setOwner(owner).addAllRangeIds(rangeIds)));
  }

  /** Adds the owner of each range with a pending log, once for each such log. */
  private void countReplays(Multiset<Long> owners) {
    for (CatalogServer server : catalog.getServers()) {
      server
          .getPendingRangeIds()
          .forEach(rangeId -> owners.add(catalog.getRange(rangeId).getOwner()));
    }
  }

  /** Spreads a new table evenly, with adjacent ranges on different servers. */
  private void assignInTurn(List<RangeDescriptor> ranges, List<CatalogServer> servers) {
    for (int serverIndex = 0;
        serverIndex < Math.min(servers.size(), ranges.size());
        serverIndex++) {
      List<Long> rangeIds = new ArrayList<>();
      for (int i = serverIndex; i < ranges.size(); i += servers.size()) {
        rangeIds.add(ranges.get(i).getId());
      }
      appendAssignment(log, servers.get(serverIndex).getIncarnation(), rangeIds);
    }
  }

  /**
   * Cuts the ranges into runs of consecutive old epochs, which are contiguous in each split output.
   * A range weighs its share of the unflushed bytes plus its share of the count.
   */
  private void assignForRecovery(
      CatalogServer deadServer,
      List<RangeDescriptor> ranges,
      List<CatalogServer> servers,
      Multiset<Long> replayCounts) {
    int ownerCount = Math.min(chooseGroupSize(deadServer, servers.size()), ranges.size());
    ranges.sort(Comparator.comparingLong(range -> getNewestLog(range).getEpoch()));
    double totalBytes = ranges.stream().mapToLong(this::getUnflushedBytes).sum();
    // A backlog that one owner replays quickly should not unbalance the counts.
    double byteWeight = 1 / Math.max(totalBytes, (double) bytesPerOwner);
    double countWeight = 1.0 / ranges.size();
    double remainingWeight = totalBytes * byteWeight + 1;
    int rangeIndex = 0;
    for (int ownerIndex = 0; ownerIndex < ownerCount; ownerIndex++) {
      int laterOwnerCount = ownerCount - ownerIndex - 1;
      double targetWeight = remainingWeight / (laterOwnerCount + 1);
      double ownerWeight = 0;
      List<Long> rangeIds = new ArrayList<>();
      while (rangeIndex < ranges.size() - laterOwnerCount) {
        RangeDescriptor range = ranges.get(rangeIndex);
        double weight = getUnflushedBytes(range) * byteWeight + countWeight;
        // The first owners have the fewest ranges, so their share is rounded up.
        if (laterOwnerCount > 0 && !rangeIds.isEmpty() && ownerWeight + weight / 8 > targetWeight) {
          break;
        }
        rangeIds.add(range.getId());
        ownerWeight += weight;
        rangeIndex++;
      }
      remainingWeight -= ownerWeight;
      long owner = servers.get(ownerIndex).getIncarnation();
      appendAssignment(log, owner, rangeIds);
      replayCounts.add(owner, rangeIds.size());
    }
  }

  /**
   * Each owner fetches from every task of the log. A larger group therefore helps only while some
   * survivors would be idle, and they are not when many logs are recovered at once.
   */
  private int chooseGroupSize(CatalogServer deadServer, int survivorCount) {
    long logBytes =
        deadServer.getDeath().getLog().getExtentsList().stream()
            .mapToLong(LogExtent::getUncompressedLength)
            .sum();
    long logCount =
        catalog.getServers().stream().filter(each -> !each.isLive() && !each.isRetired()).count();
    long size =
        Math.min(
            LongMath.divide(logBytes, bytesPerOwner, RoundingMode.UP),
            LongMath.divide((long) SHARES_PER_SURVIVOR * survivorCount, logCount, RoundingMode.UP));
    return (int) Math.min(Math.max(size, MIN_RECOVERY_GROUP_SIZE), survivorCount);
  }

  private static PendingLog getNewestLog(RangeDescriptor range) {
    return range.getPendingLogs(range.getPendingLogsCount() - 1);
  }

  private long getUnflushedBytes(RangeDescriptor range) {
    return loads.getLoad(range.getId()).unflushedBytes;
  }

  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      environment.reachProbe("assignment.delayed");
      log.getLoop()
          .schedule(
              RETRY_DELAY,
              () -> {
                isRetryScheduled = false;
                log.openBatch();
              });
    }
  }
}
