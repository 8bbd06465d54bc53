package io.froe.coordinator.admin;

import static io.froe.coordinator.catalog.RequestErrors.createError;

import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.CatalogTable;
import io.froe.coordinator.catalog.TableDecisions;
import io.froe.coordinator.session.ServerSession;
import io.froe.coordinator.session.SessionListener;
import io.froe.coordinator.session.SessionManager;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.TableChange;
import io.froe.protocol.TableCreated;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TableList;
import io.froe.runtime.ClusterClock;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, changes and deletes tables.
 *
 * <p>A change is answered once every server has applied it or is dead. After the answer no server
 * denies a new table, or acknowledges a write to a dropped family. A caller that repeats a change
 * learns ALREADY_EXISTS or NOT_FOUND, so those answers wait in the same way.
 *
 * <p>Confined to the event loop.
 */
public final class TableAdmin implements CatalogListener, SessionListener {
  private static final Logger logger = LoggerFactory.getLogger(TableAdmin.class);
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(60);

  private record Waiter(long index, Set<Long> laggingServers, CompletableFuture<Void> applied) {}

  private final CatalogLog log;
  private final Catalog catalog;
  private final SessionManager sessions;
  private final ClusterClock clock;
  private final List<Waiter> waiters = new ArrayList<>();
  private long lastChangeIndex;

  public TableAdmin(CatalogLog log, SessionManager sessions, ClusterClock clock) {
    this.clock = clock;
    this.log = log;
    this.sessions = sessions;
    catalog = log.getCatalog();
    lastChangeIndex = catalog.getIndex();
  }

  CompletableFuture<TableChange> createTable(CreateTableRequest request) {
    return applyChange(
        () -> {
          TableCreated creation = TableDecisions.decideCreation(catalog, request);
          log.appendRecord(CatalogRecord.newBuilder().setTableCreated(creation));
          return creation.getTable();
        },
        "Created");
  }

  CompletableFuture<TableChange> deleteTable(DeleteTableRequest request) {
    return applyChange(
        () -> {
          CatalogTable table = TableDecisions.resolveTable(catalog, request.getName());
          TableDecisions.checkDeletable(table);
          log.appendRecord(
              CatalogRecord.newBuilder().setTableDeleted(table.getDescriptor().getId()));
          return table.getDescriptor();
        },
        "Deleted");
  }

  CompletableFuture<TableChange> modifyFamilies(ModifyColumnFamiliesRequest request) {
    return changeTable(
        () ->
            TableDecisions.decideModification(
                catalog,
                TableDecisions.resolveTable(catalog, request.getName()),
                request.getModificationsList(),
                // What the old rule has expired by this time stays gone.
                clock.isUnconfirmed() ? 0 : clock.getMicros()));
  }

  CompletableFuture<TableChange> updateTable(UpdateTableRequest request) {
    return changeTable(
        () ->
            TableDecisions.decideUpdate(
                TableDecisions.resolveTable(catalog, request.getTable().getName()), request));
  }

  TableList listTables() {
    log.appendBarrier();
    return TableList.newBuilder()
        .setVersion(catalog.getVersion())
        .addAllTables(catalog.getTables().stream().map(CatalogTable::getDescriptor).toList())
        .build();
  }

  @Override
  public void onHeartbeat(ServerSession session, Heartbeat heartbeat) {
    markApplied(session.getIncarnation(), heartbeat.getAppliedIndex());
  }

  @Override
  public void onServerDead(CatalogServer server) {
    markApplied(server.getIncarnation(), Long.MAX_VALUE);
  }

  private CompletableFuture<TableChange> changeTable(Supplier<TableDescriptor> decision) {
    return applyChange(
        () -> {
          TableDescriptor table = decision.get();
          log.appendRecord(CatalogRecord.newBuilder().setTableChanged(table));
          return table;
        },
        "Changed");
  }

  private CompletableFuture<TableChange> applyChange(
      Supplier<TableDescriptor> change, String action) {
    TableDescriptor table;
    try {
      table = change.get();
    } catch (StatusRuntimeException rejection) {
      Status.Code code = rejection.getStatus().getCode();
      if (code != Status.Code.ALREADY_EXISTS && code != Status.Code.NOT_FOUND) {
        throw rejection;
      }
      log.appendBarrier();
      return awaitLastChange().thenCompose(unused -> CompletableFuture.failedFuture(rejection));
    }
    lastChangeIndex = catalog.getIndex();
    log.runWhenDurable(() -> logger.info("{} table={}", action, table.getName()));
    TableChange response =
        TableChange.newBuilder().setVersion(catalog.getVersion()).setTable(table).build();
    return awaitLastChange().thenApply(unused -> response);
  }

  private CompletableFuture<Void> awaitLastChange() {
    Waiter waiter = new Waiter(lastChangeIndex, new TreeSet<>(), new CompletableFuture<>());
    for (CatalogServer server : catalog.getServers()) {
      ServerSession session = sessions.findSession(server.getIncarnation());
      if (!server.isDead()
          && (session == null || session.getHeartbeat().getAppliedIndex() < lastChangeIndex)) {
        waiter.laggingServers.add(server.getIncarnation());
      }
    }
    if (waiter.laggingServers.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    waiters.add(waiter);
    log.getLoop().schedule(APPLY_TIMEOUT, () -> expireWaiter(waiter));
    return waiter.applied;
  }

  private void markApplied(long incarnation, long appliedIndex) {
    for (Waiter waiter : waiters) {
      if (waiter.index <= appliedIndex
          && waiter.laggingServers.remove(incarnation)
          && waiter.laggingServers.isEmpty()) {
        waiter.applied.complete(null);
      }
    }
    waiters.removeIf(waiter -> waiter.applied.isDone());
  }

  private void expireWaiter(Waiter waiter) {
    if (waiters.remove(waiter)) {
      waiter.applied.completeExceptionally(
          createError(
              Status.DEADLINE_EXCEEDED,
              "the last change of a table is recorded, but incarnations=%s have not applied it",
              waiter.laggingServers.stream().limit(10).toList()));
    }
  }
}
