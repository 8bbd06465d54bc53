package io.froe.coordinator.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.CatalogVersion;
import io.froe.protocol.ClockJump;
import io.froe.protocol.DataFile;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.ReplicationReport;
import io.froe.protocol.ServerSnapshot;
import io.froe.protocol.SnapshotHeader;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.WorkFailure;
import io.froe.protocol.version.PreviousSchema;
import io.froe.runtime.ClusterVersion;
import io.froe.storage.change.ChangeHistories;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of the catalog, with the indexes that keep the cost of a record proportional to what it
 * changes.
 *
 * <p>Invariants: the state is a function of the applied records; ids and epochs only grow; a range
 * has at most one owner, which is not dead; a file or log that has lost its last reference never
 * gets another.
 *
 * <p>Not thread-safe: confined to its loader, then to the event thread.
 */
public final class Catalog {
  final NavigableMap<Long, CatalogTable> tablesById = new TreeMap<>();
  final Map<String, CatalogTable> tablesByName = new HashMap<>();
  final Map<Long, RangeDescriptor> rangesById = new HashMap<>();
  // The owner of each range, once for each of its pending logs.
  final Multiset<Long> pendingLogOwners = HashMultiset.create();
  final Set<Long> rangeIdsWithWorkFailures = new TreeSet<>();
  // Subsets of those: see WorkFailures.isRangeIsolated and needsRelease.
  final Set<Long> isolatedRangeIds = new TreeSet<>();
  final Set<Long> unreleasedRangeIds = new TreeSet<>();
  final NavigableSet<Long> unassignedRangeIds = new TreeSet<>();
  final NavigableSet<Long> allocatedIncarnations = new TreeSet<>();
  final NavigableMap<Long, CatalogServer> serversByIncarnation = new TreeMap<>();
  final NavigableSet<CatalogServer> retiredServers =
      new TreeSet<>(
          Comparator.<CatalogServer>comparingLong(server -> server.getDeath().getTimeMicros())
              .thenComparingLong(CatalogServer::getIncarnation));
  final FileReferences fileReferences = new FileReferences();
  final SavedTables savedTables = new SavedTables(fileReferences);
  final TableDeletions tableDeletions = new TableDeletions();
  final List<CatalogListener> listeners = new ArrayList<>();
  private final RoutingHistory routingHistory;
  private final RecentRecords recentRecords = new RecentRecords();
  private final RecordApplier applier = new RecordApplier(this);
  private long index;
  long term;
  long nextIncarnation;
  long nextTableId;
  long nextRangeId;
  long nextEpoch;
  int expectedServerCount;
  // 0 until the first finalization.
  int finalizedVersion;
  long retentionTimeMicros;
  ClockJump clockJump;
  long routeBytes;
  List<WorkFailure> mergeFailures;

  public Catalog(CatalogSnapshot snapshot) {
    SnapshotHeader header = snapshot.header();
    term = header.getVersion().getTerm();
    index = header.getVersion().getIndex();
    nextIncarnation = header.getNextIncarnation();
    nextTableId = header.getNextTableId();
    nextRangeId = header.getNextRangeId();
    nextEpoch = header.getNextEpoch();
    expectedServerCount = header.getExpectedServerCount();
    finalizedVersion = header.getClusterVersion();
    retentionTimeMicros = header.getRetentionTimeMicros();
    clockJump = header.getClockJump();
    mergeFailures = header.getMergeFailuresList();
    header.getTableDeletionsList().forEach(tableDeletions::addDeletion);
    routingHistory = new RoutingHistory(this, header.getRoutingIndex());
    allocatedIncarnations.addAll(header.getAllocatedIncarnationsList());
    for (ServerSnapshot server : snapshot.servers()) {
      serversByIncarnation.put(server.getAddress().getIncarnation(), new CatalogServer(server));
      server.getHeldFilesList().forEach(fileReferences::addReference);
    }
    snapshot.tables().forEach(this::addTable);
    header.getReplicationReportsList().forEach(this::putReplicationReport);
    snapshot.ranges().forEach(this::addRange);
    snapshot.savedTables().forEach(savedTables::putTable);
    snapshot.savedRanges().forEach(savedTables::addRange);
    getServers().stream().filter(CatalogServer::isRetired).forEach(retiredServers::add);
  }

  /** Applies the next record. A record that does not fit the state is a defect, and throws. */
  public void applyRecord(CatalogRecord record) {
    checkState(
        record.getIndex() == index + 1,
        "catalog record index=%s does not follow index=%s",
        record.getIndex(),
        index);
    index++;
    applier.applyRecord(record);
    recentRecords.addRecord(record);
  }

  public RecentRecords getRecentRecords() {
    return recentRecords;
  }

  /** Copies one reference for each range, and no file reference. */
  public CatalogSnapshot createSnapshot() {
    SnapshotHeader.Builder header =
        SnapshotHeader.newBuilder()
            .setVersion(getVersion())
            .setNextIncarnation(nextIncarnation)
            .setNextTableId(nextTableId)
            .setNextRangeId(nextRangeId)
            .setNextEpoch(nextEpoch)
            .setExpectedServerCount(expectedServerCount)
            .setClusterVersion(finalizedVersion)
            .setRetentionTimeMicros(retentionTimeMicros)
            .addAllMergeFailures(mergeFailures)
            .addAllTableDeletions(tableDeletions.listDeletions())
            .setRoutingIndex(routingHistory.getLastChangeIndex())
            .addAllAllocatedIncarnations(allocatedIncarnations);
    if (clockJump.getLengthMicros() > 0 || clockJump.getStepSumMicros() != 0) {
      header.setClockJump(clockJump);
    }
    getTables().stream()
        .map(CatalogTable::getReplicationReport)
        .filter(ReplicationReport::hasSummary)
        .forEach(header::addReplicationReports);
    List<RangeDescriptor> ranges = new ArrayList<>(rangesById.size());
    getTables().forEach(table -> ranges.addAll(table.getRanges()));
    return new CatalogSnapshot(
        header.build(),
        getServers().stream().map(CatalogServer::createSnapshot).toList(),
        getTables().stream().map(CatalogTable::getDescriptor).toList(),
        Collections.unmodifiableList(ranges),
        List.copyOf(savedTables.getTables()),
        savedTables.listAllRanges());
  }

  public void addListener(CatalogListener listener) {
    listeners.add(listener);
  }

  public List<String> listLiveEndpoints() {
    return getServers().stream()
        .filter(CatalogServer::isLive)
        .map(server -> server.getAddress().getEndpoint())
        .toList();
  }

  public long getIndex() {
    return index;
  }

  public CatalogVersion getVersion() {
    return CatalogVersion.newBuilder().setTerm(term).setIndex(index).build();
  }

  /**
   * Returns the version that members must support. It may not be durable, so it permits nothing.
   */
  public int getClusterVersion() {
    return Math.max(finalizedVersion, ClusterVersion.UNSTATED);
  }

  /**
   * Returns whether a table or a server has a field that the previous release cannot read. Commit
   * 0a955337 has stored those at the previous version's number. Delete in the next release.
   */
  public boolean hasNewestFields() {
    return Stream.concat(
            getTables().stream().map(CatalogTable::getDescriptor),
            getServers().stream().map(CatalogServer::createSnapshot))
        .anyMatch(message -> !PreviousSchema.findNewFields(message).isEmpty());
  }

  /** Returns the failures of the work that belongs to no range. */
  public List<WorkFailure> getMergeFailures() {
    return mergeFailures;
  }

  public RoutingHistory getRoutingHistory() {
    return routingHistory;
  }

  public long getNextEpoch() {
    return nextEpoch;
  }

  public long getNextIncarnation() {
    return nextIncarnation;
  }

  /** Returns the number of servers of which a majority confirms the time. */
  public int getExpectedServerCount() {
    return expectedServerCount;
  }

  /** Returns the last recorded retention time, or 0 before the first. */
  public long getRetentionTimeMicros() {
    return retentionTimeMicros;
  }

  public ClockJump getClockJump() {
    return clockJump;
  }

  /** Returns the id that the next new range gets. */
  public long getNextRangeId() {
    return nextRangeId;
  }

  public SavedTables getSavedTables() {
    return savedTables;
  }

  /** Returns the tables that clients see, in id order. */
  public List<TableDescriptor> listVisibleTables() {
    return getTables().stream()
        .map(CatalogTable::getDescriptor)
        .filter(table -> !table.getIsDeleted())
        .toList();
  }

  /** Returns a view of the tables in id order, with the deleted ones that still have ranges. */
  public Collection<CatalogTable> getTables() {
    return Collections.unmodifiableCollection(tablesById.values());
  }

  public @Nullable CatalogTable findTable(long id) {
    return tablesById.get(id);
  }

  public @Nullable CatalogTable findTable(String name) {
    return tablesByName.get(name);
  }

  public CatalogTable getTable(long id) {
    return checkPresent(tablesById.get(id), "table", id);
  }

  public List<RangeDescriptor> getRangesWithWorkFailures() {
    return rangeIdsWithWorkFailures.stream().map(this::getRange).toList();
  }

  /** Returns a view of the ids for which {@link WorkFailures#isRangeIsolated} holds, in order. */
  public Set<Long> getIsolatedRangeIds() {
    return Collections.unmodifiableSet(isolatedRangeIds);
  }

  /** Returns the number of ranges for which {@link WorkFailures#needsRelease} holds. */
  public int getUnreleasedRangeCount() {
    return unreleasedRangeIds.size();
  }

  /** Returns the sum of the pending logs of the ranges that {@code owner} has. */
  public int getReplayCount(long owner) {
    return pendingLogOwners.count(owner);
  }

  public int getRangeCount() {
    return rangesById.size();
  }

  public @Nullable RangeDescriptor findRange(long id) {
    return rangesById.get(id);
  }

  public RangeDescriptor getRange(long id) {
    return checkPresent(rangesById.get(id), "range", id);
  }

  public Set<Long> getUnassignedRangeIds() {
    return Collections.unmodifiableSet(unassignedRangeIds);
  }

  /** Returns a view of the incarnations that may still register. */
  public Set<Long> getAllocatedIncarnations() {
    return Collections.unmodifiableSet(allocatedIncarnations);
  }

  /** Returns a view of the servers in incarnation order, with the most recently retired ones. */
  public Collection<CatalogServer> getServers() {
    return Collections.unmodifiableCollection(serversByIncarnation.values());
  }

  public @Nullable CatalogServer findServer(long incarnation) {
    return serversByIncarnation.get(incarnation);
  }

  public CatalogServer getServer(long incarnation) {
    return checkPresent(serversByIncarnation.get(incarnation), "incarnation", incarnation);
  }

  public boolean isFileReferenced(long incarnation, long number) {
    return fileReferences.isReferenced(incarnation, number);
  }

  /** Returns whether nothing refers to the data file and no commit of it can be accepted (I9). */
  public boolean isFileGarbage(long incarnation, long number) {
    CatalogServer writer = findServer(incarnation);
    return !isFileReferenced(incarnation, number)
        && (isEnded(incarnation) || (writer != null && number < writer.fileWatermark));
  }

  /** Returns whether all present and future data files of {@code incarnation} are garbage. */
  public boolean isDataDirectoryGarbage(long incarnation) {
    return isEnded(incarnation) && !fileReferences.hasReferencedFile(incarnation);
  }

  /** Returns whether no range needs the log of {@code incarnation}, now or later (F31). */
  public boolean isLogGarbage(long incarnation) {
    CatalogServer server = findServer(incarnation);
    return server == null ? isEnded(incarnation) : server.isRetired();
  }

  void addTable(TableDescriptor descriptor) {
    CatalogTable table = new CatalogTable(descriptor);
    tablesById.put(descriptor.getId(), table);
    checkState(
        descriptor.getIsDeleted() || tablesByName.put(descriptor.getName(), table) == null,
        "table=%s already exists",
        descriptor.getName());
  }

  void putReplicationReport(ReplicationReport report) {
    getTable(report.getTableId()).replicationReport = report;
  }

  /** Adds a range that is not in the catalog, with its references. */
  void addRange(RangeDescriptor range) {
    putRange(range);
    routeBytes += RoutingLimit.measureRoute(range.getStartKey());
    (range.getOwner() == 0 ? unassignedRangeIds : getServer(range.getOwner()).rangeIds)
        .add(range.getId());
    for (DataFile file : ChangeHistories.listAllFiles(range)) {
      fileReferences.addReference(file.getId());
    }
    for (PendingLog log : range.getPendingLogsList()) {
      getServer(log.getIncarnation()).pendingRangeIds.add(range.getId());
    }
  }

  /** Stores a descriptor. The caller maintains the other indexes. */
  void putRange(RangeDescriptor range) {
    RangeDescriptor previous = rangesById.put(range.getId(), range);
    if (previous != null) {
      pendingLogOwners.remove(previous.getOwner(), previous.getPendingLogsCount());
    }
    pendingLogOwners.add(range.getOwner(), range.getPendingLogsCount());
    removeFromFailureIndexes(range.getId());
    if (range.getWorkFailuresCount() > 0) {
      rangeIdsWithWorkFailures.add(range.getId());
      if (WorkFailures.isRangeIsolated(range)) {
        isolatedRangeIds.add(range.getId());
      }
      if (WorkFailures.needsRelease(range)) {
        unreleasedRangeIds.add(range.getId());
      }
    }
    getTable(range.getTableId()).rangesByStartKey.put(range.getStartKey(), range);
  }

  void removeFromFailureIndexes(long rangeId) {
    if (rangeIdsWithWorkFailures.remove(rangeId)) {
      isolatedRangeIds.remove(rangeId);
      unreleasedRangeIds.remove(rangeId);
    }
  }

  /** Returns whether {@code incarnation} was allocated, and can no longer register or commit. */
  private boolean isEnded(long incarnation) {
    CatalogServer server = findServer(incarnation);
    return server == null
        ? incarnation < nextIncarnation && !allocatedIncarnations.contains(incarnation)
        : server.isDead();
  }

  static <T> T checkPresent(@Nullable T value, String kind, long id) {
    if (value == null) {
      throw new IllegalStateException(kind + "=" + id + " is not in the catalog");
    }
    return value;
  }
}
