package io.froe.coordinator.catalog;

import io.froe.protocol.BackupManifest;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SaveFinished;
import io.froe.protocol.SavedTable;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TableRestored;
import java.util.List;

/** The effect of the records about backups and deleted tables. Confined to the catalog's thread. */
final class SavedTableApplier {
  private final Catalog catalog;
  private final RecordApplier applier;

  SavedTableApplier(Catalog catalog, RecordApplier applier) {
    this.catalog = catalog;
    this.applier = applier;
  }

  void startSave(SavedTable saved) {
    TableDescriptor source = catalog.getTable(saved.getPendingTableId()).descriptor;
    if (saved.getBackupName().isEmpty()) {
      catalog.tablesByName.remove(source.getName());
      applier.changeTable(source.toBuilder().setIsDeleted(true).build());
    } else {
      applier.allocateTableId(saved.getTable().getId());
    }
    catalog.savedTables.putTable(saved);
  }

  void finishSave(SaveFinished finish) {
    SavedTable pending = catalog.savedTables.getTable(finish.getSavedTableId());
    CatalogTable source = catalog.getTable(pending.getPendingTableId());
    catalog.savedTables.putCompleteTable(
        pending.toBuilder()
            .setTable(
                source.descriptor.toBuilder().setId(finish.getSavedTableId()).clearIsDeleted())
            .setEndMicros(finish.getTimeMicros())
            .build(),
        source.getRanges());
    if (pending.getBackupName().isEmpty()) {
      applier.deleteTable(source);
    }
  }

  void removeSavedTable(long id) {
    for (RangeDescriptor range : catalog.savedTables.removeTable(id)) {
      range.getFilesList().forEach(file -> applier.removeFileReference(file.getId()));
    }
    CatalogTable unflushedTable = catalog.findTable(id);
    if (unflushedTable != null) {
      applier.deleteTable(unflushedTable);
    }
  }

  /** Removes what waits for the flush of a table whose rows are gone. */
  void abortSaves(long tableId) {
    for (SavedTable saved : List.copyOf(catalog.savedTables.getTables())) {
      if (saved.getPendingTableId() == tableId) {
        removeSavedTable(saved.getTable().getId());
      }
    }
  }

  void restoreTable(TableRestored restore) {
    applier.addTable(restore.getTable());
    for (RangeDescriptor range : catalog.savedTables.listRanges(restore.getSavedTableId())) {
      applier.addRange(
          range.toBuilder()
              .setId(catalog.nextRangeId++)
              .setTableId(restore.getTable().getId())
              .clearWorkFailures()
              .clearChanges()
              .build());
    }
    if (catalog.savedTables.getTable(restore.getSavedTableId()).getBackupName().isEmpty()) {
      removeSavedTable(restore.getSavedTableId());
    }
  }

  /** Skips the epochs of the other cluster, so that new edits follow the imported ones (I7). */
  void importBackup(BackupManifest manifest) {
    applier.allocateTableId(manifest.getBackup().getTable().getId());
    catalog.savedTables.putCompleteTable(manifest.getBackup(), manifest.getRangesList());
    catalog.nextEpoch = Math.max(catalog.nextEpoch, BackupDecisions.findLastEpoch(manifest) + 1);
  }
}
