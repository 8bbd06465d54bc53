package io.froe.daemon.verdict;

import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.NodeReport;
import io.froe.protocol.VerdictQuery;
import io.froe.protocol.VerdictServiceGrpc;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.lock.LockService;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a process the verdict of the elected coordinator, so that all nodes agree, or its own while
 * that coordinator does not answer. No step waits for the file store. Thread-safe.
 */
public final class VerdictTracker extends VerdictServiceGrpc.VerdictServiceImplBase {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAX_REPORT_DELAY =
      CoordinatorVerdictSource.REPORT_LIFETIME.plus(POLL_INTERVAL);

  private record Election(long timeNanos, ClusterVerdict previousVerdict) {}

  private final Transport transport;
  private final String ownEndpoint;
  private final CompletableFuture<VerdictSource> source = new CompletableFuture<>();
  private final CompletableFuture<SharedVerdictQuery> ownQuery = new CompletableFuture<>();
  private volatile Optional<String> electedEndpoint = Optional.empty();
  private volatile Optional<Election> lastElection = Optional.empty();
  private volatile CompletableFuture<ClusterVerdict> currentPoll;
  private volatile ClusterVerdict lastVerdict = ClusterVerdict.getDefaultInstance();

  /** Calls of the service wait until {@link #startPolls}. */
  public VerdictTracker(Settings settings, Transport transport) {
    this.transport = transport;
    ownEndpoint = RuntimeSettings.getEndpoint(settings);
    currentPoll = fetchVerdict(/* needsRefresh= */ false);
  }

  public void startPolls(
      Environment environment, LockService lockService, VerdictSource ownSource) {
    lockService.watchCoordinator(
        endpoint -> {
          lastElection = Optional.of(new Election(environment.getMonotonicNanos(), lastVerdict));
          electedEndpoint = Optional.of(endpoint);
        });
    ownQuery.complete(
        new SharedVerdictQuery(
            environment,
            CALL_TIMEOUT,
            () ->
                ownSource
                    .deriveVerdict(Optional.empty())
                    .thenApply(verdict -> keepOutage(verdict, environment.getMonotonicNanos())),
            failure -> describeQueryFailure(ownSource, failure)));
    source.complete(ownSource);
    environment.scheduleRepeatedly(
        POLL_INTERVAL,
        () -> {
          if (currentPoll.isDone()) {
            currentPoll = fetchVerdict(/* needsRefresh= */ false);
          }
        });
  }

  /** Returns a verdict that is derived after this call. */
  public CompletableFuture<ClusterVerdict> refreshVerdict() {
    return fetchVerdict(/* needsRefresh= */ true);
  }

  public ClusterVerdict getLastVerdict() {
    return lastVerdict;
  }

  public Optional<String> getElectedEndpoint() {
    return electedEndpoint;
  }

  /** Returns why this process should get no traffic. Requires {@link #startPolls}. */
  public Optional<String> findUnreadyReason() {
    return source.join().findUnreadyReason(lastVerdict);
  }

  @Override
  public void getVerdict(VerdictQuery request, StreamObserver<ClusterVerdict> observer) {
    UnaryCalls.sendResponse(refreshVerdict(), observer);
  }

  @Override
  public void reportNode(NodeReport report, StreamObserver<ClusterVerdict> observer) {
    UnaryCalls.sendResponse(
        source.thenCompose(
            ownSource -> {
              ownSource.acceptReport(report);
              // Just after an election, the last poll has the predecessor's verdict.
              boolean isCurrent = lastVerdict.getCoordinatorEndpoint().equals(ownEndpoint);
              return isCurrent && !report.getNeedsRefresh() ? currentPoll : deriveOwnVerdict();
            }),
        observer);
  }

  private CompletableFuture<ClusterVerdict> fetchVerdict(boolean needsRefresh) {
    return source
        .thenCompose(ownSource -> askElectedCoordinator(ownSource, needsRefresh))
        .thenApply(
            verdict -> {
              source.join().acceptVerdict(verdict);
              lastVerdict = verdict;
              return verdict;
            });
  }

  private CompletableFuture<ClusterVerdict> askElectedCoordinator(
      VerdictSource ownSource, boolean needsRefresh) {
    String endpoint = electedEndpoint.orElse(null);
    if (endpoint == null) {
      return ownSource.deriveVerdict(Optional.of("none is elected, or ZooKeeper does not answer"));
    }
    if (endpoint.equals(ownEndpoint)) {
      return deriveOwnVerdict();
    }
    return UnaryCalls.startCall(
            transport.getChannel(endpoint),
            VerdictServiceGrpc.getReportNodeMethod(),
            ownSource.createReport().toBuilder().setNeedsRefresh(needsRefresh).build(),
            transport.createDeadline(CALL_TIMEOUT))
        .exceptionallyCompose(
            failure ->
                ownSource.deriveVerdict(
                    Optional.of("the elected one at " + endpoint + " does not answer")));
  }

  private CompletableFuture<ClusterVerdict> deriveOwnVerdict() {
    return ownQuery.thenCompose(SharedVerdictQuery::requestVerdict);
  }

  /**
   * Coordinators that cannot take over pass the election on. Each then lacks the servers' reports
   * for a moment, which is no evidence that the outage in its predecessor's verdict has ended.
   */
  private ClusterVerdict keepOutage(ClusterVerdict verdict, long nowNanos) {
    return lastElection
        .filter(election -> nowNanos - election.timeNanos < MAX_REPORT_DELAY.toNanos())
        .filter(
            unused ->
                !verdict.hasCoordinator() && verdict.getLevel() == ClusterVerdict.Level.CRITICAL)
        .map(election -> VerdictBuilder.copyOutage(election.previousVerdict, verdict))
        .orElse(verdict);
  }

  /** Keeps a coordinator whose event thread is stuck from repeating its last verdict. */
  private static ClusterVerdict describeQueryFailure(VerdictSource ownSource, Throwable failure) {
    String name = ownSource.createReport().getName();
    VerdictBuilder builder = new VerdictBuilder(name);
    builder.addMissingCoordinator(
        "the status query of " + name + " fails: " + Failures.unwrapFailure(failure));
    return builder.buildVerdict();
  }
}
