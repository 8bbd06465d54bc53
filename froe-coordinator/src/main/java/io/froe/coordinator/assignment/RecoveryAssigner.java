package io.froe.coordinator.assignment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.math.LongMath;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.WorkFailures;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.LogExtent;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Gives the ranges of a dead server new owners (recovery step 4): their standbys, and for the
 * others a share of the survivors, within the {@link RecoveryLimits}. Confined to the event loop.
 */
public final class RecoveryAssigner implements CatalogListener {
  /** Spreads the load of a dead server even if its log is small. */
  private static final int MIN_RECOVERY_GROUP_SIZE = 8;

  /** When several servers die, two parts of logs for each survivor even out their sizes. */
  private static final int SHARES_PER_SURVIVOR = 2;

  /** A standby gets its ranges at once, and opens this many within a few heartbeats. */
  private static final int MAX_STANDBY_RANGE_COUNT = 20_000;

  /** An event that has assigned this many ranges starts no further log, as in a cold start. */
  private static final int MAX_RANGE_COUNT_PER_RETRY = 20_000;

  /** The wait for a stalled standby grows with the log, like the cold recovery that it avoids. */
  private static final Duration MIN_STANDBY_WAIT = Duration.ofSeconds(2);

  private static final Duration STANDBY_WAIT_PER_BYTE = Duration.ofNanos(100);

  private final Environment environment;
  private final CatalogLog log;
  private final Catalog catalog;
  private final ServerPool pool;
  private final LoadTracker loads;
  private final RecoveryLimits limits;
  private final long bytesPerOwner;
  private final Set<Long> waitingRangeIds = new HashSet<>();
  // Oldest first.
  private final Deque<Request> delayedRequests = new ArrayDeque<>();
  // The ranges whose standbys have yet to report to this term, or to end a stall.
  private final Deque<Request> standbyRequests = new ArrayDeque<>();
  // The ranges that have no standby and wait for a server with capacity, oldest first.
  private final Deque<Backlog> backlogs = new ArrayDeque<>();
  private boolean isRetryScheduled;

  private record Request(CatalogServer deadServer, List<Long> rangeIds, long startNanos) {}

  /** {@code rangeIds} are in the order of their old epochs. */
  private record Backlog(CatalogServer deadServer, Deque<Long> rangeIds, long startNanos) {}

  public RecoveryAssigner(
      Environment environment,
      Settings settings,
      CatalogLog log,
      ServerPool pool,
      LoadTracker loads) {
    this.environment = environment;
    this.log = log;
    this.pool = pool;
    this.loads = loads;
    catalog = log.getCatalog();
    limits = new RecoveryLimits(catalog, pool, loads);
    bytesPerOwner = Math.max(1, settings.get(AssignmentSettings.RECOVERY_SIZE_PER_OWNER));
  }

  /** Assigns the ranges that {@code deadServer} owned last: now, or once enough servers are up. */
  public void reassignRanges(CatalogServer deadServer) {
    List<Long> rangeIds =
        deadServer.getPendingRangeIds().stream()
            .map(catalog::getRange)
            .filter(
                range ->
                    range.getOwner() == 0
                        && !WorkFailures.isRangeIsolated(range)
                        && getNewestLog(range).getIncarnation() == deadServer.getIncarnation())
            .map(RangeDescriptor::getId)
            .toList();
    waitingRangeIds.addAll(rangeIds);
    Request request = new Request(deadServer, rangeIds, environment.getMonotonicNanos());
    if (shouldDelay(request)) {
      environment.reachProbe("assignment.delayed");
      delayedRequests.add(request);
    } else {
      assignRanges(request);
    }
    scheduleRetry(Assigner.RETRY_DELAY);
  }

  /** Returns whether the range waits for servers, after which this class assigns it. */
  public boolean isWaiting(long rangeId) {
    return waitingRangeIds.contains(rangeId);
  }

  public int getWaitingRangeCount() {
    return waitingRangeIds.size();
  }

  @Override
  public void onRangeRemoved(RangeDescriptor range) {
    waitingRangeIds.remove(range.getId());
  }

  private boolean shouldDelay(Request request) {
    return hasRanges(request) && pool.isAwaitingArrivals(request.startNanos);
  }

  /** The table of a waiting range may have been deleted. */
  private boolean hasRanges(Request request) {
    return request.rangeIds.stream().anyMatch(rangeId -> catalog.findRange(rangeId) != null);
  }

  private void assignRanges(Request request) {
    CatalogServer deadServer = request.deadServer;
    if (!hasRanges(request)) {
      return;
    }
    StandbyChoice standbys = pool.indexStandbys(deadServer.getIncarnation());
    boolean delaysAll = pool.shouldDelayAssignment(request.startNanos);
    // A cold start has no standbys, so its retries visit no range.
    if (delaysAll && !standbys.hasAvailableStandby()) {
      environment.reachProbe("assignment.delayed");
      standbyRequests.add(request);
      return;
    }
    List<RangeDescriptor> ranges =
        new ArrayList<>(
            request.rangeIds.stream().map(catalog::findRange).filter(Objects::nonNull).toList());
    assignToStandbys(standbys, ranges);
    boolean awaitsStandbys =
        environment.getMonotonicNanos() - request.startNanos
            < computeStandbyWait(deadServer).toNanos();
    Map<Boolean, List<RangeDescriptor>> rangesByDelay =
        ranges.stream()
            .collect(
                Collectors.partitioningBy(
                    range -> delaysAll || (awaitsStandbys && hasStalledStandby(standbys, range))));
    List<RangeDescriptor> delayedRanges = requireNonNull(rangesByDelay.get(true));
    if (!delayedRanges.isEmpty()) {
      environment.reachProbe(delaysAll ? "assignment.delayed" : "assignment.standby-awaited");
      standbyRequests.add(
          new Request(
              deadServer,
              delayedRanges.stream().map(RangeDescriptor::getId).toList(),
              request.startNanos));
    }
    addBacklog(deadServer, new ArrayList<>(requireNonNull(rangesByDelay.get(false))));
  }

  private static boolean hasStalledStandby(StandbyChoice standbys, RangeDescriptor range) {
    long epoch = getNewestLog(range).getEpoch();
    return standbys.findAvailableStandby(range, epoch).isEmpty()
        && standbys.findExpectedStandby(range, epoch).isPresent();
  }

  private static Duration computeStandbyWait(CatalogServer deadServer) {
    return Comparators.min(
        ServerPool.MAX_STANDBY_WAIT,
        MIN_STANDBY_WAIT.plus(STANDBY_WAIT_PER_BYTE.multipliedBy(sumLogBytes(deadServer))));
  }

  private static long sumLogBytes(CatalogServer deadServer) {
    return deadServer.getDeath().getLog().getExtentsList().stream()
        .mapToLong(LogExtent::getUncompressedLength)
        .sum();
  }

  private void addBacklog(CatalogServer deadServer, List<RangeDescriptor> ranges) {
    if (!ranges.isEmpty()) {
      ranges.sort(Comparator.comparingLong(range -> getNewestLog(range).getEpoch()));
      Deque<Long> rangeIds = new ArrayDeque<>(Lists.transform(ranges, RangeDescriptor::getId));
      backlogs.add(new Backlog(deadServer, rangeIds, environment.getMonotonicNanos()));
      assignBacklogs(/* isRefill= */ false, () -> true);
    }
  }

  /** Visits only the ranges for which some server has capacity. */
  private void assignBacklogs(boolean isRefill, BooleanSupplier hasBudget) {
    while (!backlogs.isEmpty() && hasBudget.getAsBoolean()) {
      Backlog backlog = backlogs.element();
      List<CatalogServer> servers = new ArrayList<>(pool.getCandidates());
      Map<Long, Long> capacities =
          limits.computeCapacities(
              servers,
              Duration.ofNanos(environment.getMonotonicNanos() - backlog.startNanos),
              isRefill);
      long totalCapacity = capacities.values().stream().mapToLong(Long::longValue).sum();
      List<RangeDescriptor> ranges = new ArrayList<>();
      while (ranges.size() < totalCapacity && !backlog.rangeIds.isEmpty()) {
        long rangeId = backlog.rangeIds.remove();
        waitingRangeIds.remove(rangeId);
        Optional.ofNullable(catalog.findRange(rangeId)).ifPresent(ranges::add);
      }
      while (!ranges.isEmpty()) {
        servers.removeIf(server -> capacities.getOrDefault(server.getIncarnation(), 0L) == 0);
        // When several servers die, no survivor replays a second share before each has one.
        servers.sort(
            Comparator.<CatalogServer>comparingInt(
                    server -> catalog.getReplayCount(server.getIncarnation()))
                .thenComparing(Assigner.FEWEST_RANGES_FIRST));
        ranges = distributeRanges(backlog.deadServer, ranges, servers, capacities);
      }
      if (!backlog.rangeIds.isEmpty()) {
        environment.reachProbe("assignment.limited");
        return;
      }
      backlogs.remove();
    }
  }

  /** Assigns the ranges that have a standby, and removes them from {@code ranges}. */
  private void assignToStandbys(StandbyChoice standbys, List<RangeDescriptor> ranges) {
    ListMultimap<Long, Long> rangeIdsByStandby =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (RangeDescriptor range : ranges) {
      standbys
          .findAvailableStandby(range, getNewestLog(range).getEpoch())
          .filter(
              standby ->
                  rangeIdsByStandby.get(standby.incarnation()).size() < MAX_STANDBY_RANGE_COUNT)
          .ifPresent(standby -> rangeIdsByStandby.put(standby.incarnation(), range.getId()));
    }
    rangeIdsByStandby.values().forEach(waitingRangeIds::remove);
    for (long standby : rangeIdsByStandby.keySet()) {
      Assigner.appendAssignment(log, standby, rangeIdsByStandby.get(standby));
    }
    ranges.removeIf(range -> catalog.getRange(range.getId()).getOwner() != 0);
  }

  private void scheduleRetry(Duration delay) {
    if (!isRetryScheduled
        && !(delayedRequests.isEmpty() && standbyRequests.isEmpty() && backlogs.isEmpty())) {
      isRetryScheduled = true;
      log.getLoop().schedule(delay, this::runRetries);
    }
  }

  /** Uses few events, so that few replays end between two logs and skew the replay counts. */
  private void runRetries() {
    isRetryScheduled = false;
    long endEpoch = catalog.getNextEpoch() + MAX_RANGE_COUNT_PER_RETRY;
    BooleanSupplier hasBudget = () -> catalog.getNextEpoch() < endEpoch;
    assignBacklogs(/* isRefill= */ true, hasBudget);
    for (int count = standbyRequests.size(); count > 0 && hasBudget.getAsBoolean(); count--) {
      assignRanges(standbyRequests.remove());
    }
    while (hasBudget.getAsBoolean()
        && !delayedRequests.isEmpty()
        && !shouldDelay(delayedRequests.element())) {
      assignRanges(delayedRequests.remove());
    }
    if (hasBudget.getAsBoolean()) {
      scheduleRetry(Assigner.RETRY_DELAY);
    } else {
      environment.reachProbe("assignment.retry-interrupted");
      scheduleRetry(Duration.ZERO);
    }
  }

  /**
   * Cuts the ranges into runs of consecutive old epochs, which are contiguous in each split output.
   * A range weighs its share of the unflushed bytes plus its share of the count. Reduces the
   * positive {@code capacities} of {@code servers}, and returns the ranges that exceed them.
   */
  private List<RangeDescriptor> distributeRanges(
      CatalogServer deadServer,
      List<RangeDescriptor> ranges,
      List<CatalogServer> servers,
      Map<Long, Long> capacities) {
    int ownerCount = Math.min(chooseGroupSize(deadServer, servers.size()), ranges.size());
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
      long owner = servers.get(ownerIndex).getIncarnation();
      long capacity = capacities.getOrDefault(owner, 0L);
      List<Long> rangeIds = new ArrayList<>();
      while (rangeIndex < ranges.size() - laterOwnerCount && rangeIds.size() < capacity) {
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
      capacities.put(owner, capacity - rangeIds.size());
      Assigner.appendAssignment(log, owner, rangeIds);
    }
    return ranges.subList(rangeIndex, ranges.size());
  }

  /**
   * Each owner fetches from every task of the log. A larger group therefore helps only while some
   * survivors would be idle, and they are not when many logs are recovered at once.
   */
  private int chooseGroupSize(CatalogServer deadServer, int survivorCount) {
    long logBytes = sumLogBytes(deadServer);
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
}
