package io.froe.coordinator.admin;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;
import static io.froe.coordinator.catalog.RequestErrors.createError;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.coordinator.assignment.LoadTracker;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.ReplicationRules;
import io.froe.coordinator.catalog.RollupRules;
import io.froe.coordinator.catalog.TableOptionRules;
import io.froe.coordinator.recovery.RecoveryManager;
import io.froe.coordinator.session.ServerBarrier;
import io.froe.coordinator.store.CatalogLog;
import io.froe.log.seal.LogSalvager;
import io.froe.log.seal.LogSalvager.Salvage;
import io.froe.protocol.AcceptLossRequest;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.CheckReport;
import io.froe.protocol.LossReport;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SealedLog;
import io.froe.protocol.TableDescriptor;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The commands that read the file store: the catalog check, and accepting the loss of log files.
 * Thread-safe. One runs at a time, on {@code executor}, and visits the event loop for the catalog.
 */
public final class StoreCommands {
  private static final Logger logger = LoggerFactory.getLogger(StoreCommands.class);
  private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(5);

  private record SalvagePlan(boolean isSealed, Callable<Salvage> task) {}

  private final Environment environment;
  private final FileStore fileStore;
  private final CatalogLog log;
  private final Catalog catalog;
  private final RecoveryManager recoveries;
  private final LoadTracker loads;
  private final ServerBarrier barrier;
  private final Executor executor;

  private final AtomicBoolean isRunning = new AtomicBoolean();

  public StoreCommands(
      Environment environment,
      FileStore fileStore,
      CatalogLog log,
      RecoveryManager recoveries,
      LoadTracker loads,
      ServerBarrier barrier,
      Executor executor) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.log = log;
    this.recoveries = recoveries;
    this.loads = loads;
    this.barrier = barrier;
    this.executor = executor;
    catalog = log.getCatalog();
  }

  CompletableFuture<CheckReport> checkCatalog() {
    return runCommand(() -> CatalogCheck.checkCatalog(environment, fileStore, log));
  }

  CompletableFuture<LossReport> acceptLoss(AcceptLossRequest request, BooleanSupplier hasEnded) {
    return runCommand(
        () -> {
          SalvagePlan plan = environment.await(log.submitRequest(() -> planSalvage(request)));
          Salvage salvage = plan.task.call();
          CompletableFuture<Boolean> announcement =
              environment.await(
                  log.submitRequest(
                      () ->
                          request.getIsConfirmed() && !hasEnded.getAsBoolean()
                              ? announceLoss(getRecoveringServer(request), salvage)
                              : CompletableFuture.completedFuture(true)));
          // The barrier never answers after the end of its term.
          environment.await(
              CompletableFuture.anyOf(announcement, environment.createDelay(ANNOUNCEMENT_TIMEOUT)));
          return environment.await(
              log.submitRequest(
                  () -> {
                    checkRequest(
                        !hasEnded.getAsBoolean(),
                        Status.DEADLINE_EXCEEDED,
                        "the call has ended, so no loss is accepted");
                    return recordLoss(request, plan, salvage);
                  }));
        });
  }

  private <T> CompletableFuture<T> runCommand(Callable<T> command) {
    if (!isRunning.compareAndSet(false, true)) {
      return CompletableFuture.failedFuture(
          createError(Status.ABORTED, "another check or accept-loss command is running"));
    }
    return Environment.submitTask(
        executor,
        () -> {
          try {
            return command.call();
          } catch (IOException e) {
            throw createError(Status.FAILED_PRECONDITION, "cannot read the file store: %s", e);
          } finally {
            isRunning.set(false);
          }
        });
  }

  private CatalogServer getRecoveringServer(AcceptLossRequest request) {
    CatalogServer server = catalog.findServer(request.getIncarnation());
    if (server == null) {
      throw createError(Status.NOT_FOUND, "incarnation=%s is unknown", request.getIncarnation());
    }
    checkRequest(
        !server.isLive() && !server.isRetired(),
        Status.FAILED_PRECONDITION,
        "no range waits for the log of %s",
        server);
    return server;
  }

  private SalvagePlan planSalvage(AcceptLossRequest request) {
    CatalogServer server = getRecoveringServer(request);
    if (server.hasSealedLog()) {
      SealedLog sealedLog = server.getDeath().getLog();
      return new SalvagePlan(
          true,
          () ->
              LogSalvager.salvageSealedLog(
                  fileStore, sealedLog, Set.copyOf(request.getLostDatanodesList())));
    }
    long firstFileNumber = server.getFirstLogFileNumber();
    CompletableFuture<Void> fence =
        request.getIsConfirmed()
            ? recoveries.awaitFence(server)
            : CompletableFuture.completedFuture(null);
    return new SalvagePlan(false, () -> salvageUnsealedLog(request, firstFileNumber, fence));
  }

  private Salvage salvageUnsealedLog(
      AcceptLossRequest request, long firstFileNumber, CompletableFuture<Void> fence)
      throws IOException {
    String directory = StorePaths.getLogDirectory(request.getIncarnation());
    if (fileStore.exists(directory)) {
      throw createError(
          Status.FAILED_PRECONDITION, "logDirectory=%s is not renamed yet", directory);
    }
    environment.await(fence);
    return LogSalvager.salvageDirectory(
        environment,
        fileStore,
        StorePaths.getSealedLogDirectory(request.getIncarnation()),
        firstFileNumber,
        Set.copyOf(request.getLostDatanodesList()),
        request.getIsConfirmed());
  }

  /**
   * Voids the indexes and checkpoints that the loss affects, and returns a future that completes
   * when the servers know that. A server whose routes lag would otherwise trust them beside ranges
   * that already serve without the edits. That is harmless if no loss is accepted after all.
   */
  private CompletableFuture<Boolean> announceLoss(CatalogServer server, Salvage salvage) {
    List<RangeDescriptor> ranges = listRecoveringRanges(server);
    CompletableFuture<Boolean> announcement = new CompletableFuture<>();
    if (hasLostEdits(ranges, salvage) && markTables(ranges, StoreCommands::markDerivedData)) {
      barrier.awaitServers(ANNOUNCEMENT_TIMEOUT, announcement::complete);
    } else {
      announcement.complete(true);
    }
    return announcement;
  }

  private static TableDescriptor markDerivedData(TableDescriptor table) {
    return TableOptionRules.markIndexIncomplete(RollupRules.markLostSummaries(table));
  }

  /** Returns whether {@code marker} has changed a table of {@code ranges}. */
  @CanIgnoreReturnValue
  private boolean markTables(List<RangeDescriptor> ranges, UnaryOperator<TableDescriptor> marker) {
    boolean hasChanged = false;
    for (long tableId : ranges.stream().map(RangeDescriptor::getTableId).distinct().toList()) {
      TableDescriptor table = catalog.getTable(tableId).getDescriptor();
      TableDescriptor marked = marker.apply(table);
      if (!marked.equals(table) && !table.getIsDeleted()) {
        log.appendRecord(CatalogRecord.newBuilder().setTableChanged(marked));
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  private List<RangeDescriptor> listRecoveringRanges(CatalogServer server) {
    return (server.isDead() ? server.getPendingRangeIds() : server.getRangeIds())
        .stream().map(catalog::getRange).toList();
  }

  /** Every file can be readable while a range has found a gap in its counters. */
  private boolean hasLostEdits(List<RangeDescriptor> ranges, Salvage salvage) {
    return !salvage.lostFiles().isEmpty()
        || ranges.stream()
            .anyMatch(
                range -> !loads.getLoad(range.getId()).getReport().getBlockingError().isEmpty());
  }

  private LossReport recordLoss(AcceptLossRequest request, SalvagePlan plan, Salvage salvage) {
    CatalogServer server = getRecoveringServer(request);
    checkRequest(
        server.hasSealedLog() == plan.isSealed,
        Status.ABORTED,
        "the log of %s was sealed meanwhile, so no loss is accepted",
        server);
    List<RangeDescriptor> ranges = listRecoveringRanges(server);
    if (!hasLostEdits(ranges, salvage)) {
      return LossReport.getDefaultInstance();
    }
    if (request.getIsConfirmed()) {
      markTables(ranges, table -> markDerivedData(ReplicationRules.markLostEdits(table)));
      recoveries.acceptLoss(server, salvage.log());
      List<String> paths =
          salvage.lostFiles().stream().map(file -> file.getExtent().getPath()).toList();
      log.runWhenDurable(
          () -> logger.error("An operator accepted the loss of logFiles={} of {}", paths, server));
    }
    return LossReport.newBuilder()
        .addAllFiles(salvage.lostFiles())
        .addAllRanges(ranges.stream().map(catalog.getRoutingHistory()::createRoute).toList())
        .setIsAccepted(request.getIsConfirmed())
        .build();
  }
}
