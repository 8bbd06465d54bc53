package io.froe.coordinator.catalog;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;
import static java.util.Objects.requireNonNull;

import com.google.bigtable.admin.v2.RestoreInfo;
import com.google.bigtable.admin.v2.RestoreSourceType;
import com.google.bigtable.admin.v2.RestoreTableRequest;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.GcRuleChange;
import io.froe.protocol.SavedTable;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TableRestored;
import io.froe.storage.row.GcPolicy;
import io.froe.transport.ApiTimes;
import io.grpc.Status;
import java.util.List;

/**
 * Validates requests to restore a backup or a deleted table, and returns what to record. An invalid
 * request throws a status exception and changes nothing.
 */
public final class RestoreDecisions {
  private RestoreDecisions() {}

  /** Returns the selected deleted tables, at least one, in the order of their deletion. */
  public static List<SavedTable> resolveDeletedTables(
      Catalog catalog, DeletedTableSelection selection) {
    List<SavedTable> candidates =
        catalog.savedTables.getTables().stream()
            .filter(saved -> saved.getBackupName().isEmpty())
            .filter(
                saved ->
                    selection.getTableId() == 0
                        || saved.getTable().getId() == selection.getTableId())
            .toList();
    return TableDecisions.resolveName(
        "deleted table", selection.getTable(), candidates, saved -> saved.getTable().getName());
  }

  /** Throws if the flush that an undelete waits for needs the operator. */
  public static void checkFlushable(Catalog catalog, SavedTable deleted) {
    CatalogTable table = catalog.findTable(deleted.getPendingTableId());
    checkRequest(
        table == null || table.getRanges().stream().noneMatch(WorkFailures::isClosedUntilReleased),
        Status.FAILED_PRECONDITION,
        "the deleted table has an isolated range: run `froe admin release --table %s`, and repeat the undelete",
        deleted.getTable().getName());
  }

  public static TableRestored decideUndelete(Catalog catalog, DeletedTableSelection selection) {
    SavedTable saved = requireNonNull(Iterables.getLast(resolveDeletedTables(catalog, selection)));
    ReplicationRules.checkComplete(saved.getTable());
    List<String> nameParts = Splitter.on('/').splitToList(saved.getTable().getName());
    String name =
        TableDecisions.decideName(
            catalog,
            String.join("/", nameParts.subList(0, nameParts.size() - 2)),
            selection.getNewTableId().isEmpty()
                ? requireNonNull(Iterables.getLast(nameParts))
                : selection.getNewTableId());
    checkRequest(
        saved.getPendingTableId() == 0,
        Status.UNAVAILABLE,
        "the ranges of the deleted table=%s are not all flushed yet",
        saved.getTable().getName());
    return createRecord(catalog, saved, saved.getTable().toBuilder().setName(name));
  }

  /**
   * Unless {@code keepsMaxAge}, each GC rule with a max-age ends at the backup's start, so that no
   * more cells expire, and only its version limit continues.
   */
  public static TableRestored decideRestore(
      Catalog catalog, RestoreTableRequest request, boolean keepsMaxAge, long nowMicros) {
    SavedTable backup = BackupDecisions.resolveCompleteBackup(catalog, request.getBackup());
    TableDescriptor.Builder table =
        backup.getTable().toBuilder()
            .setName(TableDecisions.decideName(catalog, request.getParent(), request.getTableId()))
            .setSchemaVersion(backup.getTable().getSchemaVersion() + 1)
            .clearDeletionProtection()
            .clearRollup()
            .setRestoreInfo(createRestoreInfo(backup));
    for (FamilyDescriptor.Builder family : table.getFamiliesBuilderList()) {
      GcPolicy policy = GcPolicy.compile(family.getGcRule());
      if (!keepsMaxAge && policy.hasMaxAge()) {
        family
            .addGcRuleChanges(
                GcRuleChange.newBuilder()
                    .setPreviousRule(family.getGcRule())
                    .setSchemaVersion(table.getSchemaVersion())
                    .setFirstEpoch(catalog.nextEpoch)
                    .setMaxDeleteTimeMicros(backup.getStartMicros())
                    // All clocks may have been ahead at the backup.
                    .setTimeMicros(
                        Math.min(
                            backup.getStartMicros() - backup.getRetentionLagMicros(), nowMicros)))
            .clearGcRule();
        // The limit for unexpired cells is the rule's highest, so no cell of the backup exceeds it.
        int versionLimit = policy.getVersionLimit(Long.MAX_VALUE, nowMicros);
        if (versionLimit < Integer.MAX_VALUE) {
          family.getGcRuleBuilder().setMaxNumVersions(versionLimit);
        }
      }
    }
    return createRecord(catalog, backup, table);
  }

  private static RestoreInfo createRestoreInfo(SavedTable backup) {
    RestoreInfo.Builder info = RestoreInfo.newBuilder().setSourceType(RestoreSourceType.BACKUP);
    info.getBackupInfoBuilder()
        .setBackup(backup.getBackupName())
        .setSourceTable(backup.getTable().getName())
        .setStartTime(ApiTimes.convertToTimestamp(backup.getStartMicros()))
        .setEndTime(ApiTimes.convertToTimestamp(backup.getEndMicros()));
    return info.build();
  }

  private static TableRestored createRecord(
      Catalog catalog, SavedTable saved, TableDescriptor.Builder table) {
    // A drop reaches only the table id with which it started.
    table.clearIndexDropVersion();
    table.setPredecessorDeletionMicros(catalog.tableDeletions.findDeletionMicros(table.getName()));
    return TableRestored.newBuilder()
        .setSavedTableId(saved.getTable().getId())
        .setTable(
            TableOptionRules.markIndexIncomplete(
                table.setId(catalog.nextTableId).clearChangeStream().clearReplication().build()))
        .build();
  }
}
