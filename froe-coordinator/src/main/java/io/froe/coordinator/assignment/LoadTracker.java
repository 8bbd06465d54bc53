package io.froe.coordinator.assignment;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.session.ServerSession;
import io.froe.coordinator.session.SessionListener;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeReport;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Keeps the reported state and the operation rate of each range, and their totals, at a constant
 * cost for each report. Reports of an ended epoch are ignored. Confined to the event loop.
 */
public final class LoadTracker implements CatalogListener, SessionListener {
  private static final int SAMPLES_PER_WINDOW = 6;

  private final Environment environment;
  private final Catalog catalog;
  private final long windowNanos;
  private final Map<Long, RangeLoad> loadsByRangeId;
  private final Map<Long, Double> ratesByIncarnation = new HashMap<>();
  // When each range that has a load and does not serve was created or last served, oldest first.
  private final Map<Long, Long> unavailableNanosByRangeId = new LinkedHashMap<>();
  private final List<BiConsumer<RangeDescriptor, RangeLoad>> reportListeners = new ArrayList<>();
  // Each owner, once for each range that this term gave it and that does not serve yet.
  private final Multiset<Long> openingOwners = HashMultiset.create();
  private final long firstNewRangeId;
  // The ranges of earlier terms that have not yet served in this one.
  private int unservedInheritedCount;
  private double totalRate;
  private int servingRangeCount;

  public LoadTracker(Environment environment, Settings settings, Catalog catalog) {
    this.environment = environment;
    this.catalog = catalog;
    windowNanos = Math.max(1, settings.get(AssignmentSettings.BALANCER_DELAY).toNanos());
    loadsByRangeId = new ConcurrentHashMap<>(catalog.getRangeCount());
    firstNewRangeId = catalog.getNextRangeId();
    unservedInheritedCount = catalog.getRangeCount();
  }

  /** Adds a listener for each accepted report. It must not change the catalog. */
  public void addReportListener(BiConsumer<RangeDescriptor, RangeLoad> listener) {
    reportListeners.add(listener);
  }

  /** Requires a range that is in the catalog. */
  public RangeLoad getLoad(long rangeId) {
    return loadsByRangeId.computeIfAbsent(rangeId, this::createLoad);
  }

  /** Returns a live view of all loads, over which any thread may iterate. */
  public Collection<RangeLoad> getLoads() {
    return loadsByRangeId.values();
  }

  public double getServerRate(long incarnation) {
    return Math.max(0, ratesByIncarnation.getOrDefault(incarnation, 0.0));
  }

  public int getServingRangeCount() {
    return servingRangeCount;
  }

  public boolean isUnavailable(long rangeId) {
    RangeLoad load = loadsByRangeId.get(rangeId);
    return load == null || !load.isServing();
  }

  /** Returns the ids of the ranges that do not serve. */
  public Stream<Long> streamUnavailableRangeIds() {
    return unservedInheritedCount == 0
        ? Sets.union(unavailableNanosByRangeId.keySet(), catalog.getUnassignedRangeIds()).stream()
        : catalog.getTables().stream()
            .flatMap(table -> table.getRanges().stream())
            .map(RangeDescriptor::getId)
            .filter(this::isUnavailable);
  }

  /**
   * Returns the longest time for which a range has not served. It is empty while a range of an
   * earlier term has not served in this one, because the start of that outage is unknown.
   */
  public Optional<Duration> getUnavailableDuration() {
    long now = environment.getMonotonicNanos();
    long startNanos = unavailableNanosByRangeId.values().stream().findFirst().orElse(now);
    return unservedInheritedCount > 0
        ? Optional.empty()
        : Optional.of(Duration.ofNanos(now - startNanos));
  }

  public int getOpeningRangeCount(long incarnation) {
    return openingOwners.count(incarnation);
  }

  double getTotalRate() {
    return Math.max(0, totalRate);
  }

  @Override
  public void onHeartbeat(ServerSession session, Heartbeat heartbeat) {
    long now = environment.getMonotonicNanos();
    double rateChange = 0;
    for (RangeReport report : heartbeat.getRangesList()) {
      RangeDescriptor range = catalog.findRange(report.getRangeId());
      if (range != null
          && range.getOwner() == session.getIncarnation()
          && range.getEpoch() == report.getEpoch()) {
        // Unlike getLoad, this leaves it to the report whether the range is unavailable.
        RangeLoad load = loadsByRangeId.computeIfAbsent(range.getId(), id -> new RangeLoad(now));
        double previousRate = load.operationsPerSecond;
        load.reportedRange = range;
        applyReport(load, report, now);
        rateChange += load.operationsPerSecond - previousRate;
        reportListeners.forEach(listener -> listener.accept(range, load));
      }
    }
    addRate(session.getIncarnation(), rateChange);
  }

  @Override
  public void onRangeAssigned(RangeDescriptor range) {
    RangeLoad load = getLoad(range.getId());
    addRate(range.getOwner(), load.operationsPerSecond);
    load.openingOwner = range.getOwner();
    openingOwners.add(range.getOwner());
  }

  @Override
  public void onRangeReleased(RangeDescriptor range) {
    RangeLoad load = getLoad(range.getId());
    addRate(range.getOwner(), -load.operationsPerSecond);
    clearReport(range.getId());
  }

  @Override
  public void onRangeRemoved(RangeDescriptor range) {
    RangeLoad load = loadsByRangeId.remove(range.getId());
    if (load == null || !load.hasServed) {
      uncountInheritedRange(range.getId());
    }
    unavailableNanosByRangeId.remove(range.getId());
  }

  @Override
  public void onServerFencing(CatalogServer server) {
    server.getRangeIds().forEach(this::clearReport);
  }

  @Override
  public void onServerDead(CatalogServer server) {
    ratesByIncarnation.remove(server.getIncarnation());
  }

  private void applyReport(RangeLoad load, RangeReport report, long now) {
    if (report.getWriteCount() != load.getReport().getWriteCount()) {
      load.lastWriteNanos = now;
    }
    servingRangeCount -= load.isServing() ? 1 : 0;
    load.report = report;
    load.unflushedBytes = report.getUnflushedBytes();
    if (!load.isServing()) {
      markUnavailable(report.getRangeId());
      load.baseline = null;
      return;
    }
    servingRangeCount++;
    endOpening(load);
    if (!load.hasServed) {
      load.hasServed = true;
      uncountInheritedRange(report.getRangeId());
    }
    unavailableNanosByRangeId.remove(report.getRangeId());
    if (load.baseline != null) {
      long elapsedNanos = now - load.baselineNanos;
      if (elapsedNanos <= windowNanos / SAMPLES_PER_WINDOW) {
        return;
      }
      double rate = (countOperations(report) - countOperations(load.baseline)) * 1e9 / elapsedNanos;
      double weight = load.isMeasured ? elapsedNanos / (double) (elapsedNanos + windowNanos) : 1;
      double previousRate = load.operationsPerSecond;
      load.operationsPerSecond = previousRate + weight * (rate - previousRate);
      load.isMeasured = true;
    }
    load.baseline = report;
    load.baselineNanos = now;
  }

  private void uncountInheritedRange(long rangeId) {
    unservedInheritedCount -= rangeId < firstNewRangeId ? 1 : 0;
  }

  private RangeLoad createLoad(long rangeId) {
    markUnavailable(rangeId);
    return new RangeLoad(environment.getMonotonicNanos());
  }

  private void markUnavailable(long rangeId) {
    // Another listener may ask for the load of a range during its removal.
    if (catalog.findRange(rangeId) != null) {
      unavailableNanosByRangeId.putIfAbsent(rangeId, environment.getMonotonicNanos());
    }
  }

  private void clearReport(long rangeId) {
    RangeLoad load = getLoad(rangeId);
    markUnavailable(rangeId);
    servingRangeCount -= load.isServing() ? 1 : 0;
    load.report = null;
    load.baseline = null;
    endOpening(load);
  }

  private void endOpening(RangeLoad load) {
    if (load.openingOwner != 0) {
      openingOwners.remove(load.openingOwner);
      load.openingOwner = 0;
    }
  }

  private void addRate(long incarnation, double rateChange) {
    ratesByIncarnation.merge(incarnation, rateChange, Double::sum);
    totalRate += rateChange;
  }

  private static long countOperations(RangeReport report) {
    return report.getReadCount() + report.getWriteCount();
  }
}
