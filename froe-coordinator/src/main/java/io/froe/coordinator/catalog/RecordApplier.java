package io.froe.coordinator.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.froe.coordinator.catalog.RoutingHistory.Kind;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.ChangeFilesReplaced;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.DataFile;
import io.froe.protocol.FileId;
import io.froe.protocol.LogSealed;
import io.froe.protocol.LossAccepted;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeCompacted;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeFlushed;
import io.froe.protocol.RangeSplit;
import io.froe.protocol.RangesAssigned;
import io.froe.protocol.RangesMerged;
import io.froe.protocol.SealedLog;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.ServerDead;
import io.froe.protocol.ServerFencing;
import io.froe.protocol.ServerSnapshot;
import io.froe.protocol.TableCreated;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.WatermarkAdvanced;
import io.froe.protocol.WorkFailuresChanged;
import io.froe.protocol.replication.ReplicatedTables;
import io.froe.storage.change.ChangeHistories;
import java.util.List;

/** The effect of each kind of record on the catalog. Confined to the catalog's thread. */
final class RecordApplier {
  /** The number of retired servers that the catalog keeps for status output. */
  private static final int MAX_RETIRED_SERVER_COUNT = 200;

  private final Catalog catalog;
  private final SavedTableApplier saves;

  RecordApplier(Catalog catalog) {
    this.catalog = catalog;
    saves = new SavedTableApplier(catalog, this);
  }

  void applyRecord(CatalogRecord record) {
    if (record.hasTableDeletion()) {
      catalog.tableDeletions.addDeletion(record.getTableDeletion());
    }
    switch (record.getChangeCase()) {
      case TERM_STARTED -> catalog.term = record.getTermStarted().getTerm();
      case BARRIER -> {}
      case VERSION_FINALIZED -> {
        catalog.finalizedVersion = record.getVersionFinalized();
        addRoutingChange(Kind.CLUSTER_VERSION, catalog.finalizedVersion);
      }
      case TABLE_CREATED -> createTable(record.getTableCreated());
      case TABLE_CHANGED -> changeTable(record.getTableChanged());
      case TABLE_DELETED -> deleteTable(catalog.getTable(record.getTableDeleted()));
      case SAVE_STARTED -> saves.startSave(record.getSaveStarted());
      case SAVE_FINISHED -> saves.finishSave(record.getSaveFinished());
      case SAVED_TABLE_CHANGED -> catalog.savedTables.putTable(record.getSavedTableChanged());
      case SAVED_TABLE_REMOVED -> saves.removeSavedTable(record.getSavedTableRemoved());
      case TABLE_RESTORED -> saves.restoreTable(record.getTableRestored());
      case BACKUP_IMPORTED -> saves.importBackup(record.getBackupImported());
      case INCARNATION_ALLOCATED -> allocateIncarnation(record.getIncarnationAllocated());
      case INCARNATION_EXPIRED -> removeAllocation(record.getIncarnationExpired());
      case SERVER_REGISTERED -> registerServer(record.getServerRegistered());
      case DRAIN_CHANGED ->
          getLiveServer(record.getDrainChanged().getIncarnation()).isDraining =
              record.getDrainChanged().getIsDraining();
      case SERVER_FENCING -> fenceServer(record.getServerFencing());
      case SERVER_DEAD -> declareDead(record.getServerDead());
      case RECOVERY_HEALED ->
          catalog.getServer(record.getRecoveryHealed().getServer().getIncarnation())
                  .healedRecovery =
              record.getRecoveryHealed();
      case REPLICATION_REPORTED -> catalog.putReplicationReport(record.getReplicationReported());
      case LOG_SEALED -> sealLog(record.getLogSealed());
      case LOSS_ACCEPTED -> acceptLoss(record.getLossAccepted());
      case WATERMARK_ADVANCED -> advanceWatermark(record.getWatermarkAdvanced());
      case COMMITTED -> applyCommit(record.getCommitted());
      case RANGES_ASSIGNED -> assignRanges(record.getRangesAssigned());
      case WORK_FAILURES_CHANGED -> changeWorkFailures(record.getWorkFailuresChanged());
      case RANGE_SPLIT -> splitRange(record.getRangeSplit());
      case EXPECTED_SERVER_COUNT -> catalog.expectedServerCount = record.getExpectedServerCount();
      case CLOCK_JUMP -> catalog.clockJump = record.getClockJump();
      case RETENTION_TIME_MICROS -> catalog.retentionTimeMicros = record.getRetentionTimeMicros();
      case RANGES_MERGED -> mergeRanges(record.getRangesMerged());
      case CHANGE_NOT_SET ->
          throw new IllegalStateException(
              "catalog record index=" + record.getIndex() + " has a type from a newer release");
    }
  }

  void allocateTableId(long id) {
    checkState(id == catalog.nextTableId, "tableId=%s is not the next", id);
    catalog.nextTableId++;
  }

  void addTable(TableDescriptor table) {
    allocateTableId(table.getId());
    catalog.addTable(table);
    addRoutingChange(Kind.TABLE, table.getId());
  }

  private void createTable(TableCreated creation) {
    TableDescriptor table = creation.getTable();
    addTable(table);
    int keyCount = creation.getSplitKeysCount();
    for (int i = 0; i <= keyCount; i++) {
      addRange(
          RangeDescriptor.newBuilder()
              .setId(catalog.nextRangeId++)
              .setTableId(table.getId())
              .setStartKey(i == 0 ? ByteString.EMPTY : creation.getSplitKeys(i - 1))
              .setEndKey(i == keyCount ? ByteString.EMPTY : creation.getSplitKeys(i))
              .build());
    }
  }

  void changeTable(TableDescriptor descriptor) {
    CatalogTable table = catalog.getTable(descriptor.getId());
    if (table.descriptor.hasChangeStream() && !descriptor.hasChangeStream()) {
      for (RangeDescriptor range : List.copyOf(table.getRanges())) {
        catalog.putRange(range.toBuilder().clearChanges().build());
        removeFileReferences(ChangeHistories.listFiles(range.getChanges().getFilesList()));
      }
    }
    if (ReplicatedTables.isCopying(descriptor) && !ReplicatedTables.isCopying(table.descriptor)) {
      // Its rows are about to be replaced, so a later flush would not save those of the start.
      saves.abortSaves(descriptor.getId());
    }
    table.descriptor = descriptor;
    addRoutingChange(Kind.TABLE, descriptor.getId());
  }

  void deleteTable(CatalogTable table) {
    for (RangeDescriptor range : table.getRanges()) {
      if (range.getOwner() != 0) {
        releaseRange(range);
      }
      removeRange(range);
    }
    catalog.tablesById.remove(table.descriptor.getId());
    catalog.tablesByName.remove(table.descriptor.getName(), table);
    saves.abortSaves(table.descriptor.getId());
    addRoutingChange(Kind.TABLE, table.descriptor.getId());
  }

  private void allocateIncarnation(long incarnation) {
    checkState(incarnation == catalog.nextIncarnation, "incarnation=%s is not next", incarnation);
    catalog.allocatedIncarnations.add(catalog.nextIncarnation++);
  }

  private void removeAllocation(long incarnation) {
    checkState(
        catalog.allocatedIncarnations.remove(incarnation),
        "incarnation=%s is not allocated",
        incarnation);
  }

  private void registerServer(ServerAddress address) {
    removeAllocation(address.getIncarnation());
    catalog.serversByIncarnation.put(
        address.getIncarnation(),
        new CatalogServer(ServerSnapshot.newBuilder().setAddress(address).build()));
    addRoutingChange(Kind.SERVER, address.getIncarnation());
  }

  private void fenceServer(ServerFencing fencing) {
    CatalogServer server = getLiveServer(fencing.getIncarnation());
    server.fencing = fencing;
    if (server.isDraining && catalog.expectedServerCount > 1) {
      // An operator has retired it, so the clock quorum does not wait for its return.
      catalog.expectedServerCount--;
    }
    server.rangeIds.forEach(rangeId -> addRoutingChange(Kind.RANGE, rangeId));
    catalog.listeners.forEach(listener -> listener.onServerFencing(server));
  }

  private void declareDead(ServerDead death) {
    CatalogServer server = catalog.getServer(death.getIncarnation());
    checkState(!server.isLive() && !server.isDead(), "%s is not being fenced", server);
    server.death = death;
    server.lostRangeCount = server.rangeIds.size();
    for (long rangeId : List.copyOf(server.rangeIds)) {
      RangeDescriptor range = catalog.getRange(rangeId);
      PendingLog log =
          PendingLog.newBuilder()
              .setIncarnation(server.getIncarnation())
              .setEpoch(range.getEpoch())
              .build();
      server.pendingRangeIds.add(rangeId);
      unassignRange(range.toBuilder().addPendingLogs(log).build());
    }
    server.heldFiles.forEach(this::removeFileReference);
    server.heldFiles.clear();
    server.committedFileNumbers.clear();
    addRoutingChange(Kind.SERVER, server.getIncarnation());
    catalog.listeners.forEach(listener -> listener.onServerDead(server));
    retireIfUnused(server);
  }

  private void sealLog(LogSealed seal) {
    CatalogServer server = catalog.getServer(seal.getIncarnation());
    checkState(server.isDead() && server.isAwaitingSeal(), "%s has no unsealed log", server);
    server.death =
        server.getDeath().toBuilder().setSealedAtMicros(seal.getSealedAtMicros()).build();
    replaceLog(server, seal.getLog());
  }

  private void acceptLoss(LossAccepted loss) {
    CatalogServer server = catalog.getServer(loss.getIncarnation());
    checkState(server.isDead() && !server.isRetired(), "%s has no pending log", server);
    replaceLog(server, loss.getLog());
  }

  private void replaceLog(CatalogServer server, SealedLog log) {
    server.death = server.getDeath().toBuilder().setLog(log).clearIsUnsealed().build();
    // A new term publishes nothing before the mirror has the last change of the routes.
    addRoutingChange(Kind.SERVER, server.getIncarnation());
    catalog.listeners.forEach(listener -> listener.onLogReplaced(server));
  }

  private void advanceWatermark(WatermarkAdvanced advance) {
    CatalogServer server = getLiveServer(advance.getIncarnation());
    server.fileWatermark = Math.max(server.fileWatermark, advance.getFileWatermark());
    server.committedFileNumbers.headSet(server.fileWatermark).clear();
  }

  private void applyCommit(CommitRequest commit) {
    CatalogServer server = getLiveServer(commit.getIncarnation());
    switch (commit.getChangeCase()) {
      case RANGE_FLUSHED -> applyFlush(server, commit.getRangeFlushed());
      case RANGE_COMPACTED -> applyCompaction(server, commit.getRangeCompacted());
      case CHANGE_FILES_REPLACED -> replaceChangeFiles(server, commit.getChangeFilesReplaced());
      case RANGE_CLOSED -> {
        RangeDescriptor range = catalog.getRange(commit.getRangeClosed().getRangeId());
        unassignRange(range);
        addRoutingChange(Kind.RANGE, range.getId());
      }
      case LOG_TRIMMED -> {
        server.firstLogFileNumber = commit.getLogTrimmed().getFirstFileNumber();
        catalog.listeners.forEach(listener -> listener.onLogTrimmed(server));
      }
      case WRITER_LIMIT_MILLIS -> server.writerLimitMillis = commit.getWriterLimitMillis();
      case FILES_RELEASED -> {
        for (FileId file : commit.getFilesReleased().getFilesList()) {
          if (server.heldFiles.remove(file)) {
            removeFileReference(file);
          }
        }
      }
      case CHANGE_NOT_SET ->
          throw new IllegalStateException("a commit of " + server + " has an unknown type");
    }
  }

  private void applyFlush(CatalogServer server, RangeFlushed flush) {
    RangeDescriptor range = catalog.getRange(flush.getRangeId());
    addCommittedFiles(server, flush.getFilesList());
    List<DataFile> changeFiles = ChangeHistories.listFiles(flush.getChanges().getFilesList());
    addCommittedFiles(server, changeFiles);
    RangeDescriptor flushed = RangeChanges.applyFlush(range, flush);
    if (flush.hasChanges()
        && flush.getChanges().getStreamId()
            == catalog.getTable(range.getTableId()).descriptor.getChangeStream().getId()) {
      catalog.putRange(RangeChanges.addChanges(flushed, flush.getChanges()));
    } else {
      catalog.putRange(flushed);
      removeFileReferences(changeFiles);
    }
    releasePendingLogs(range);
  }

  private void replaceChangeFiles(CatalogServer server, ChangeFilesReplaced replacement) {
    RangeDescriptor range = catalog.getRange(replacement.getRangeId());
    addCommittedFiles(server, ChangeHistories.listFiles(replacement.getOutputsList()));
    catalog.putRange(
        range.toBuilder()
            .setChanges(ChangeHistories.replaceFiles(range.getChanges(), replacement))
            .build());
    RangeChanges.findChangeFiles(range, replacement.getInputsList())
        .forEach(this::removeFileReference);
  }

  private void applyCompaction(CatalogServer server, RangeCompacted compaction) {
    addCommittedFiles(server, compaction.getOutputsList());
    catalog.putRange(
        RangeChanges.applyCompaction(catalog.getRange(compaction.getRangeId()), compaction));
    for (FileId input : compaction.getInputsList()) {
      // The reference passes from the range to the server, which holds at most one for each file.
      if (!server.heldFiles.add(input)) {
        removeFileReference(input);
      }
    }
  }

  private void addCommittedFiles(CatalogServer server, List<DataFile> files) {
    for (DataFile file : files) {
      server.committedFileNumbers.add(file.getId().getNumber());
      catalog.fileReferences.addReference(file.getId());
    }
  }

  private void assignRanges(RangesAssigned assignment) {
    CatalogServer owner = getLiveServer(assignment.getOwner());
    for (long rangeId : assignment.getRangeIdsList()) {
      RangeDescriptor range =
          getUnassignedRange(rangeId).toBuilder()
              .setOwner(owner.getIncarnation())
              .setEpoch(catalog.nextEpoch++)
              .build();
      catalog.putRange(range);
      catalog.unassignedRangeIds.remove(rangeId);
      owner.rangeIds.add(rangeId);
      addRoutingChange(Kind.RANGE, rangeId);
      catalog.listeners.forEach(listener -> listener.onRangeAssigned(range));
    }
  }

  private void changeWorkFailures(WorkFailuresChanged change) {
    if (change.getRangeId() == 0) {
      catalog.mergeFailures = change.getFailuresList();
      return;
    }
    RangeDescriptor range = catalog.getRange(change.getRangeId());
    RangeDescriptor changed =
        range.toBuilder().clearWorkFailures().addAllWorkFailures(change.getFailuresList()).build();
    catalog.putRange(changed);
    if (WorkFailures.isClosedUntilReleased(range) != WorkFailures.isClosedUntilReleased(changed)) {
      addRoutingChange(Kind.RANGE, range.getId());
    }
  }

  private void splitRange(RangeSplit split) {
    RangeDescriptor parent = getUnassignedRange(split.getRangeId());
    ByteString key = split.getSplitKey();
    checkState(RangeChanges.canSplit(parent, key), "range=%s cannot be split", parent.getId());
    addRange(RangeChanges.createChild(parent, catalog.nextRangeId++, parent.getStartKey(), key));
    addRange(RangeChanges.createChild(parent, catalog.nextRangeId++, key, parent.getEndKey()));
    removeRange(parent);
  }

  private void mergeRanges(RangesMerged merge) {
    RangeDescriptor left = getUnassignedRange(merge.getLeftRangeId());
    RangeDescriptor right = getUnassignedRange(merge.getRightRangeId());
    checkState(
        RangeChanges.canMerge(left, right),
        "range=%s and range=%s cannot be merged",
        left.getId(),
        right.getId());
    addRange(RangeChanges.mergeRanges(left, right, catalog.nextRangeId++));
    catalog.getTable(right.getTableId()).rangesByStartKey.remove(right.getStartKey());
    removeRange(left);
    removeRange(right);
  }

  void addRange(RangeDescriptor range) {
    catalog.addRange(range);
    addRoutingChange(Kind.NEW_RANGE, range.getId());
  }

  /** Removes a range from everything except the key index of its table. */
  private void removeRange(RangeDescriptor range) {
    catalog.rangesById.remove(range.getId());
    catalog.pendingLogOwners.remove(range.getOwner(), range.getPendingLogsCount());
    catalog.routeBytes -= RoutingLimit.measureRoute(range.getStartKey());
    catalog.removeFromFailureIndexes(range.getId());
    catalog.unassignedRangeIds.remove(range.getId());
    removeFileReferences(ChangeHistories.listAllFiles(range));
    releasePendingLogs(range);
    catalog.listeners.forEach(listener -> listener.onRangeRemoved(range));
  }

  private void unassignRange(RangeDescriptor range) {
    catalog.putRange(range.toBuilder().clearOwner().build());
    catalog.unassignedRangeIds.add(range.getId());
    releaseRange(range);
  }

  private void releaseRange(RangeDescriptor range) {
    catalog.getServer(range.getOwner()).rangeIds.remove(range.getId());
    catalog.listeners.forEach(listener -> listener.onRangeReleased(range));
  }

  private void releasePendingLogs(RangeDescriptor range) {
    for (PendingLog log : range.getPendingLogsList()) {
      CatalogServer server = catalog.getServer(log.getIncarnation());
      server.pendingRangeIds.remove(range.getId());
      retireIfUnused(server);
    }
  }

  private void retireIfUnused(CatalogServer server) {
    if (!server.isRetired()) {
      return;
    }
    server.death = server.getDeath().toBuilder().clearLog().clearIsUnsealed().build();
    catalog.retiredServers.add(server);
    catalog.listeners.forEach(listener -> listener.onLogRetired(server));
    if (catalog.retiredServers.size() > MAX_RETIRED_SERVER_COUNT) {
      CatalogServer oldest = catalog.retiredServers.first();
      catalog.retiredServers.remove(oldest);
      catalog.serversByIncarnation.remove(oldest.getIncarnation());
    }
  }

  private void removeFileReferences(List<DataFile> files) {
    files.forEach(file -> removeFileReference(file.getId()));
  }

  void removeFileReference(FileId file) {
    if (catalog.fileReferences.removeReference(file)) {
      catalog.listeners.forEach(listener -> listener.onFileUnreferenced(file));
    }
  }

  private void addRoutingChange(Kind kind, long id) {
    catalog.getRoutingHistory().addChange(kind, id);
  }

  private CatalogServer getLiveServer(long incarnation) {
    CatalogServer server = catalog.getServer(incarnation);
    checkState(server.isLive(), "%s is not live", server);
    return server;
  }

  private RangeDescriptor getUnassignedRange(long rangeId) {
    RangeDescriptor range = catalog.getRange(rangeId);
    checkState(range.getOwner() == 0, "range=%s has owner=%s", rangeId, range.getOwner());
    return range;
  }
}
