package io.froe.coordinator.session;

import io.froe.coordinator.catalog.BackupDecisions;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogMessages;
import io.froe.coordinator.catalog.CommitDecision;
import io.froe.coordinator.catalog.CommitDecision.Outcome;
import io.froe.coordinator.catalog.RequestErrors;
import io.froe.coordinator.catalog.RoutingUpdates;
import io.froe.coordinator.isolation.WorkIsolator;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.AllocateIncarnationRequest;
import io.froe.protocol.AllocateIncarnationResponse;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.CommitResponse;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.RoutePage;
import io.froe.protocol.RoutePageRequest;
import io.froe.protocol.ServerMessage;
import io.froe.protocol.WorkReport;
import io.froe.protocol.WorkReportResponse;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls of table servers within one term. Thread-safe: each passes to the event loop. */
public final class ServerRequests {
  private static final Logger logger = LoggerFactory.getLogger(ServerRequests.class);
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofHours(1);

  /** A server of release 0.1.0 repeats its request many times per second, and logs no refusal. */
  private static final int REFUSALS_PER_WARNING = 200;

  private final Environment environment;
  private final CatalogLog log;
  private final Catalog catalog;
  private final SessionManager sessions;
  private final WorkIsolator isolator;
  private final int routePageSize;
  private int refusalCount;

  public ServerRequests(
      Environment environment,
      Settings settings,
      CatalogLog log,
      SessionManager sessions,
      WorkIsolator isolator) {
    routePageSize = settings.get(RuntimeSettings.ROUTE_PAGE_SIZE);
    this.environment = environment;
    this.log = log;
    this.sessions = sessions;
    this.isolator = isolator;
    catalog = log.getCatalog();
    catalog.getAllocatedIncarnations().forEach(this::scheduleExpiry);
  }

  CompletableFuture<AllocateIncarnationResponse> allocateIncarnation(
      AllocateIncarnationRequest request, BooleanSupplier hasEnded) {
    return log.submitRequest(
        () -> {
          RequestErrors.checkNotEnded(hasEnded);
          checkVersions(request);
          long incarnation = catalog.getNextIncarnation();
          log.appendRecord(CatalogRecord.newBuilder().setIncarnationAllocated(incarnation));
          scheduleExpiry(incarnation);
          return AllocateIncarnationResponse.newBuilder()
              .setIncarnation(incarnation)
              .setCatalogDirectory(log.getFiles().getDirectory())
              .setClusterVersion(environment.getClusterVersion().getNumber())
              .build();
        });
  }

  StreamObserver<ServerMessage> openSession(
      ServerCallStreamObserver<CoordinatorMessage> call, Sender sender) {
    return sessions.openStream(call, sender);
  }

  CompletableFuture<CommitResponse> commitChange(CommitRequest request) {
    return log.submitRequest(
        () -> {
          CatalogMessages.checkKnownFields(request);
          if (catalog.getAllocatedIncarnations().contains(request.getIncarnation())) {
            // A new server may trim its log while it still waits for a coordinator to accept it.
            throw Status.UNAVAILABLE
                .withDescription("incarnation=" + request.getIncarnation() + " has not registered")
                .asRuntimeException();
          }
          CommitDecision decision = CommitDecision.decideCommit(catalog, request);
          if (decision.outcome() == Outcome.APPLY) {
            if (request.hasRangeCompacted()) {
              BackupDecisions.checkCompaction(catalog, request.getRangeCompacted());
            }
            log.appendRecord(CatalogRecord.newBuilder().setCommitted(request));
          } else {
            // A superseded coordinator would answer from a stale catalog, but it cannot sync.
            log.appendBarrier();
          }
          environment.reachProbe(
              switch (decision.outcome()) {
                case APPLY -> "coordinator.commit-applied";
                case REPEATED -> "coordinator.commit-repeated";
                case REJECTED -> "coordinator.commit-rejected";
                case FENCED -> "coordinator.commit-fenced";
              });
          if (!decision.isAccepted()) {
            logger.info("Rejected {}: {}", request.getChangeCase(), decision.reason());
          }
          return CommitResponse.newBuilder()
              .setVersion(catalog.getVersion())
              .setIsAccepted(decision.isAccepted())
              .setRejectionReason(decision.reason())
              .setIsFenced(decision.outcome() == Outcome.FENCED)
              .build();
        });
  }

  CompletableFuture<WorkReportResponse> acceptWorkReport(WorkReport report) {
    return Environment.submitTask(
        log.getLoop(),
        () -> {
          isolator.acceptReport(report);
          return WorkReportResponse.newBuilder()
              .addAllMergeFailures(isolator.getMergeFailures())
              .build();
        });
  }

  /** Answers once the page is durable, because no update would correct a route that never was. */
  CompletableFuture<RoutePage> readRoutePage(RoutePageRequest request, BooleanSupplier hasEnded) {
    return log.submitRequest(
        () -> {
          RequestErrors.checkNotEnded(hasEnded);
          return RoutingUpdates.createPage(catalog, request, routePageSize);
        });
  }

  private void checkVersions(AllocateIncarnationRequest request) {
    Optional<String> mismatch =
        ProtocolVersion.findMismatch(
            "a starting table server",
            ProtocolVersion.resolveInterval(request.getSupportedVersions()),
            catalog.getClusterVersion());
    if (mismatch.isPresent()) {
      if (refusalCount++ % REFUSALS_PER_WARNING == 0) {
        logger.warn("Refused an incarnation: {}", mismatch.get());
      }
      throw Status.FAILED_PRECONDITION.withDescription(mismatch.get()).asRuntimeException();
    }
  }

  private void scheduleExpiry(long incarnation) {
    log.getLoop()
        .schedule(
            REGISTRATION_TIMEOUT,
            () -> {
              if (catalog.getAllocatedIncarnations().contains(incarnation)) {
                log.appendRecord(CatalogRecord.newBuilder().setIncarnationExpired(incarnation));
              }
            });
  }
}
