package io.froe.coordinator.admin;

import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import io.froe.coordinator.admin.SchemaChanges.Decision;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogTable;
import io.froe.coordinator.catalog.TableDecisions;
import io.froe.coordinator.session.Publisher;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.AcceptTimeRequest;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.TableChange;
import io.froe.protocol.TableCreated;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TableList;
import io.froe.protocol.TimeReport;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, changes and deletes tables. Confined to the event loop. */
public final class TableAdmin {
  private static final Logger logger = LoggerFactory.getLogger(TableAdmin.class);

  private final CatalogLog log;
  private final Catalog catalog;
  private final SchemaChanges changes;
  private final Publisher publisher;

  public TableAdmin(CatalogLog log, SchemaChanges changes, Publisher publisher) {
    this.log = log;
    this.changes = changes;
    this.publisher = publisher;
    catalog = log.getCatalog();
  }

  CompletableFuture<TableChange> createTable(
      CreateTableRequest request, BooleanSupplier isCancelled) {
    return changes.applyChange(
        () -> {
          TableCreated creation = TableDecisions.decideCreation(catalog, request);
          return new Decision(
              creation.getTable(), CatalogRecord.newBuilder().setTableCreated(creation));
        },
        isCancelled);
  }

  CompletableFuture<TableChange> deleteTable(
      DeleteTableRequest request, BooleanSupplier isCancelled) {
    return changes.applyChange(
        () -> {
          CatalogTable table = TableDecisions.resolveTable(catalog, request.getName());
          TableDecisions.checkDeletable(table);
          return new Decision(
              table.getDescriptor(),
              CatalogRecord.newBuilder().setTableDeleted(table.getDescriptor().getId()));
        },
        isCancelled);
  }

  CompletableFuture<TableChange> modifyFamilies(
      ModifyColumnFamiliesRequest request, BooleanSupplier isCancelled) {
    return changes.applyChange(
        () -> {
          TableDescriptor table =
              TableDecisions.decideModification(
                  catalog,
                  TableDecisions.resolveTable(catalog, request.getName()),
                  request.getModificationsList(),
                  publisher.getTime()::decideRuleEndMicros);
          return new Decision(table, CatalogRecord.newBuilder().setTableChanged(table));
        },
        isCancelled);
  }

  /** Needs no suspension, because no read or write depends on deletion protection. */
  TableChange updateTable(UpdateTableRequest request) {
    TableDescriptor table =
        TableDecisions.decideUpdate(
            TableDecisions.resolveTable(catalog, request.getTable().getName()), request);
    log.appendRecord(CatalogRecord.newBuilder().setTableChanged(table));
    log.runWhenDurable(
        () ->
            logger.info(
                "Set deletionProtection={} for table={}",
                table.getDeletionProtection(),
                table.getName()));
    return TableChange.newBuilder().setVersion(catalog.getVersion()).setTable(table).build();
  }

  TableList listTables() {
    log.appendBarrier();
    return TableList.newBuilder()
        .setVersion(catalog.getVersion())
        .addAllTables(catalog.getTables().stream().map(CatalogTable::getDescriptor).toList())
        .build();
  }

  TimeReport acceptTime(AcceptTimeRequest request) {
    TimeReport report = publisher.getTime().acceptTime(request);
    publisher.requestHeartbeats();
    return report;
  }
}
