package io.froe.coordinator.admin;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;
import static io.froe.coordinator.catalog.RequestErrors.createError;

import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.recovery.RecoveryManager;
import io.froe.coordinator.session.Publisher;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.AcceptLossRequest;
import io.froe.protocol.CheckReport;
import io.froe.protocol.LogExtent;
import io.froe.protocol.LossReport;
import io.froe.protocol.LostFile;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.storage.wal.LogReader;
import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The commands that read the file store: the catalog check, and accepting the loss of log files.
 * Thread-safe. One runs at a time, on {@code executor}, and visits the event loop for the catalog.
 */
public final class StoreCommands {
  private static final Logger logger = LoggerFactory.getLogger(StoreCommands.class);

  private final Environment environment;
  private final FileStore fileStore;
  private final CatalogLog log;
  private final Catalog catalog;
  private final RecoveryManager recoveries;
  private final Publisher publisher;
  private final Executor executor;
  private final AtomicBoolean isRunning = new AtomicBoolean();

  public StoreCommands(
      Environment environment,
      FileStore fileStore,
      CatalogLog log,
      RecoveryManager recoveries,
      Publisher publisher,
      Executor executor) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.log = log;
    this.recoveries = recoveries;
    this.publisher = publisher;
    this.executor = executor;
    catalog = log.getCatalog();
  }

  CompletableFuture<CheckReport> checkCatalog() {
    return runCommand(() -> CatalogCheck.checkCatalog(environment, fileStore, log));
  }

  CompletableFuture<LossReport> acceptLoss(AcceptLossRequest request) {
    return runCommand(
        () -> {
          SealedLog sealedLog =
              environment.await(
                  log.submitRequest(() -> getBlockedServer(request).getDeath().getLog()));
          SealedLog.Builder salvagedLog = SealedLog.newBuilder().setHasGaps(true);
          LossReport.Builder report = LossReport.newBuilder();
          for (LogExtent extent : sealedLog.getExtentsList()) {
            try {
              LogReader.read(fileStore, extent, 0, extent.getLength(), (bytes, start, count) -> {});
              salvagedLog.addExtents(extent);
            } catch (IOException e) {
              report.addFiles(LostFile.newBuilder().setExtent(extent).setError(e.toString()));
            }
          }
          // An outage of the NameNode must not pass for the loss of every file.
          fileStore.exists("/");
          return environment.await(
              log.submitRequest(() -> recordLoss(request, salvagedLog.build(), report)));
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

  private CatalogServer getBlockedServer(AcceptLossRequest request) {
    CatalogServer server = catalog.findServer(request.getIncarnation());
    if (server == null) {
      throw createError(Status.NOT_FOUND, "incarnation=%s is unknown", request.getIncarnation());
    }
    checkRequest(
        server.isDead() && !server.isRetired(),
        Status.FAILED_PRECONDITION,
        "no range waits for the log of %s",
        server);
    return server;
  }

  private LossReport recordLoss(
      AcceptLossRequest request, SealedLog salvagedLog, LossReport.Builder report) {
    CatalogServer server = getBlockedServer(request);
    if (report.getFilesCount() == 0) {
      return report.build();
    }
    List<RangeDescriptor> ranges =
        server.getPendingRangeIds().stream().map(catalog::getRange).toList();
    ranges.forEach(range -> report.addRanges(catalog.getRoutingHistory().createRoute(range)));
    if (request.getIsConfirmed()) {
      recoveries.acceptLoss(server, salvagedLog);
      ranges.forEach(publisher::resendAssignment);
      List<String> paths =
          report.getFilesList().stream().map(file -> file.getExtent().getPath()).toList();
      log.runWhenDurable(
          () -> logger.error("An operator accepted the loss of logFiles={} of {}", paths, server));
    }
    return report.setIsAccepted(request.getIsConfirmed()).build();
  }
}
