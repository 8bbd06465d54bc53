package io.froe.coordinator.admin;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogTable;
import io.froe.coordinator.session.ClusterTime;
import io.froe.coordinator.session.Publisher;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.SaveFinished;
import io.froe.protocol.SavedTable;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the pending backups and deletions by flushing their tables, and removes the expired
 * ones. It works from the catalog alone, so a new term continues. Confined to the event loop.
 */
public final class TableSaver {
  private static final Logger logger = LoggerFactory.getLogger(TableSaver.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final CatalogLog log;
  private final Catalog catalog;
  private final RangeMaintenance maintenance;
  private final Publisher publisher;
  private final ClusterTime time;
  private final Set<Long> flushingTableIds = new HashSet<>();
  private final ListMultimap<Long, CompletableFuture<Void>> waitersBySavedId =
      MultimapBuilder.treeKeys().arrayListValues().build();

  public TableSaver(CatalogLog log, RangeMaintenance maintenance, Publisher publisher) {
    this.log = log;
    this.maintenance = maintenance;
    this.publisher = publisher;
    time = publisher.getTime();
    catalog = log.getCatalog();
  }

  public void startChecks() {
    log.getLoop().scheduleRepeatedly(CHECK_INTERVAL, this::checkSavedTables);
  }

  /** Completes when the saved table {@code id} is complete or gone, or else at {@code timeout}. */
  CompletableFuture<Void> awaitSave(long id, Duration timeout) {
    checkSavedTables();
    SavedTable saved = catalog.getSavedTables().findTable(id);
    if (saved == null || saved.getPendingTableId() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    waitersBySavedId.put(id, waiter);
    log.getLoop()
        .schedule(
            timeout,
            () -> {
              waitersBySavedId.remove(id, waiter);
              waiter.complete(null);
            });
    return waiter;
  }

  void removeSavedTable(SavedTable saved) {
    log.appendRecord(CatalogRecord.newBuilder().setSavedTableRemoved(saved.getTable().getId()));
    reportChange("Removed", saved);
  }

  private void checkSavedTables() {
    long retentionMicros = time.getRetentionMicros();
    ListMultimap<Long, SavedTable> savesByTableId =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (SavedTable saved : List.copyOf(catalog.getSavedTables().getTables())) {
      if (saved.getExpireMicros() <= retentionMicros
          && catalog.getSavedTables().findPendingBackup(saved.getTable().getId()).isEmpty()) {
        removeSavedTable(saved);
      } else if (saved.getPendingTableId() != 0) {
        savesByTableId.put(saved.getPendingTableId(), saved);
      }
    }
    publisher.setBackupStartMicros(catalog.getSavedTables().collectBackupStartMicros());
    savesByTableId.keySet().forEach(tableId -> flushTable(tableId, savesByTableId.get(tableId)));
  }

  /** A save that starts during a flush waits for the next one. */
  private void flushTable(long tableId, List<SavedTable> saves) {
    CatalogTable table = catalog.findTable(tableId);
    if (table == null || !flushingTableIds.add(tableId)) {
      return;
    }
    maintenance
        .flushTable(table)
        .whenComplete(
            (unused, failure) ->
                log.getLoop()
                    .execute(
                        () -> {
                          flushingTableIds.remove(tableId);
                          if (failure != null) {
                            logger.warn(
                                "Cannot flush table={} for a backup or its deletion; retrying: {}",
                                table.getDescriptor().getName(),
                                failure.toString());
                            return;
                          }
                          // The table's own deletion has the lowest id, and must come last: it
                          // removes the ranges.
                          Lists.reverse(saves).forEach(this::finishSave);
                          checkSavedTables();
                        }));
  }

  private void finishSave(SavedTable saved) {
    long id = saved.getTable().getId();
    if (catalog.getSavedTables().findTable(id) != null) {
      log.appendRecord(
          CatalogRecord.newBuilder()
              .setSaveFinished(
                  SaveFinished.newBuilder()
                      .setSavedTableId(id)
                      .setTimeMicros(Math.max(saved.getStartMicros(), time.getClusterMicros()))));
      reportChange("Saved", saved);
    }
  }

  private void reportChange(String action, SavedTable saved) {
    String subject =
        saved.getBackupName().isEmpty()
            ? "the deleted table=" + saved.getTable().getName()
            : "backup=" + saved.getBackupName();
    log.runWhenDurable(
        () -> {
          logger.info("{} {}", action, subject);
          waitersBySavedId
              .removeAll(saved.getTable().getId())
              .forEach(waiter -> waiter.complete(null));
        });
  }
}
