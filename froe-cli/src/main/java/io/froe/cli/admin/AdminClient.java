package io.froe.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.cli.command.ConcurrentTasks;
import io.froe.cli.command.ConnectionOptions;
import io.froe.cli.command.ExitCodes;
import io.froe.daemon.verdict.Problems;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.AdminServiceGrpc.AdminServiceBlockingStub;
import io.froe.protocol.ClusterProblem;
import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.CoordinatorQuery;
import io.froe.protocol.DeclareLostRequest;
import io.froe.protocol.DrainServerRequest;
import io.froe.protocol.FenceServerRequest;
import io.froe.protocol.HostServiceGrpc;
import io.froe.protocol.LostHostReport;
import io.froe.protocol.RangeQuery;
import io.froe.protocol.RangeStatus;
import io.froe.protocol.RecoveryQuery;
import io.froe.protocol.RecoveryStatus;
import io.froe.protocol.ServerQuery;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import io.froe.protocol.VerdictQuery;
import io.froe.protocol.VerdictServiceGrpc;
import io.froe.rpc.client.GrpcClientTransport;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.transport.ChangeOutcomes;
import io.froe.transport.ClusterClientTransport;
import io.froe.transport.UnaryCalls;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A blocking client of the admin service, for tools and tests. Its endpoints are table servers,
 * which forward, or coordinators. It repeats a call that found no active coordinator.
 *
 * <p>Thread-safe. Calls throw {@link StatusRuntimeException}.
 */
public final class AdminClient implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PROBE_GRACE_PERIOD = Duration.ofMillis(200);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_VERDICT_COUNT = 3;

  private final List<String> endpoints;
  private final GrpcClientTransport transport;
  private volatile int preferredIndex;

  private AdminClient(List<String> endpoints, GrpcClientTransport transport) {
    this.endpoints = endpoints;
    this.transport = transport;
  }

  public static AdminClient create(List<String> endpoints, Settings settings) {
    checkArgument(!endpoints.isEmpty(), "an admin client needs at least one endpoint");
    return new AdminClient(List.copyOf(endpoints), new GrpcClientTransport(settings));
  }

  /** Connects as the command line says, makes {@code call} and disconnects. */
  @CanIgnoreReturnValue
  public static <T> T callOnce(
      ConnectionOptions connection,
      Duration defaultTimeout,
      Function<AdminServiceBlockingStub, T> call)
      throws IOException {
    try (AdminClient client = create(connection.getEndpoints(), connection.readSettings())) {
      return client.callAdmin(connection.getTimeout(defaultTimeout), call);
    }
  }

  /** Returns a stub for calls to one process, without retries. */
  public AdminServiceBlockingStub createStub(String endpoint, Duration timeout) {
    return AdminServiceGrpc.newBlockingStub(transport.getChannel(endpoint))
        .withDeadline(transport.createDeadline(timeout));
  }

  @CanIgnoreReturnValue
  public <T> T callAdmin(Function<AdminServiceBlockingStub, T> call) {
    return callAdmin(DEFAULT_TIMEOUT, call);
  }

  /**
   * Makes {@code call}, and repeats it after UNAVAILABLE until {@code timeout}, or until every
   * endpoint has refused connections for {@link #DEFAULT_TIMEOUT}. A change that may have been
   * applied is repeated only if it is idempotent.
   */
  @CanIgnoreReturnValue
  public <T> T callAdmin(Duration timeout, Function<AdminServiceBlockingStub, T> call) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    Duration limit = REFUSAL_TIMEOUT;
    int firstIndex = preferredIndex;
    for (int index = firstIndex; ; ) {
      String endpoint = endpoints.get(index);
      ChangeDetector detector = new ChangeDetector();
      Stopwatch attempt = Stopwatch.createStarted();
      try {
        if (endpoints.size() > 1) {
          checkResponding(endpoint);
        }
        T response =
            call.apply(
                createStub(endpoint, timeout.minus(stopwatch.elapsed()))
                    .withInterceptors(detector));
        preferredIndex = index;
        return response;
      } catch (StatusRuntimeException e) {
        Status.Code code = e.getStatus().getCode();
        if (code != Status.Code.UNAVAILABLE && code != Status.Code.DEADLINE_EXCEEDED) {
          throw e;
        }
        Throwable cause = Throwables.getRootCause(e);
        boolean isRefused = cause instanceof ConnectException;
        if (!isRefused) {
          limit = Comparators.min(timeout, stopwatch.elapsed().plus(DEFAULT_TIMEOUT));
        }
        boolean isOutcomeUnknown = detector.hasSentChange() && !ChangeOutcomes.isUnapplied(e);
        int distance =
            isOutcomeUnknown
                ? 1
                : findNextDistance(index, attempt, timeout.minus(stopwatch.elapsed()));
        boolean endsRound =
            Math.floorMod(index - firstIndex, endpoints.size()) + distance >= endpoints.size();
        if (isOutcomeUnknown
            || stopwatch.elapsed().plus(RETRY_DELAY).compareTo(endsRound ? limit : timeout) >= 0) {
          throw Status.fromCode(code)
              .withDescription(
                  "no answer from "
                      + endpoint
                      + ": "
                      + cause.getMessage()
                      + (isOutcomeUnknown ? "; " + ChangeOutcomes.UNKNOWN_OUTCOME_MESSAGE : ""))
              .withCause(e)
              .asRuntimeException();
        }
        if (endsRound || !isRefused) {
          Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
        index = (index + distance) % endpoints.size();
      }
    }
  }

  /**
   * Makes the read-only {@code call}, and throws if the node that answers belongs to another
   * cluster than {@code fileStore}. In releases without cluster IDs, both IDs are empty.
   */
  public <T> T queryClusterOfStore(
      FileStore fileStore, Duration timeout, Function<AdminServiceBlockingStub, T> call)
      throws IOException {
    ClusterClientTransport cluster = new ClusterClientTransport(transport);
    T response =
        callAdmin(
            timeout, stub -> call.apply(stub.withInterceptors(cluster.getClientInterceptor())));
    String storeClusterId =
        fileStore.listIfPresent(StorePaths.CLUSTER_ID_ROOT).stream()
            .map(FileEntry::name)
            .findFirst()
            .orElse("");
    checkArgument(
        cluster.getClusterId().equals(storeClusterId),
        "--endpoint has clusterId=\"%s\", but store.root has clusterId=\"%s\": pass the --config of a server of that cluster",
        cluster.getClusterId(),
        storeClusterId);
    return response;
  }

  /**
   * Returns the verdict of the first endpoint that answers within {@code timeout}. It prefers one
   * that reaches the active coordinator, because another may itself be cut off.
   */
  public ClusterVerdict fetchVerdict(Duration timeout) {
    ClusterVerdict firstVerdict = null;
    String failure = "";
    int answerCount = 0;
    for (int index = 0; index < endpoints.size() && answerCount < MAX_VERDICT_COUNT; index++) {
      String endpoint = endpoints.get(index);
      Stopwatch attempt = Stopwatch.createStarted();
      try {
        ClusterVerdict verdict = fetchVerdictFrom(endpoint, timeout);
        if (verdict.hasCoordinator()) {
          return verdict;
        }
        firstVerdict = answerCount++ == 0 ? verdict : firstVerdict;
      } catch (StatusRuntimeException e) {
        if (ExitCodes.classifyFailure(e) != ExitCodes.UNAVAILABLE) {
          throw e;
        }
        failure =
            "no answer from "
                + endpoint
                + ": "
                + ExitCodes.describeFailure(Throwables.getRootCause(e));
        if (isSlowFailure(attempt, timeout)) {
          List<String> remaining = endpoints.subList(index + 1, endpoints.size());
          index += findRespondingIndex(remaining, timeout).orElse(remaining.size());
        }
      }
    }
    return firstVerdict != null
        ? firstVerdict
        : ClusterVerdict.newBuilder()
            .addProblems(Problems.createProblem(ClusterProblem.Cause.NO_ANSWER, failure))
            .build();
  }

  /** Returns the verdict of one process, without retries. */
  @CanIgnoreReturnValue
  public ClusterVerdict fetchVerdictFrom(String endpoint, Duration timeout) {
    return VerdictServiceGrpc.newBlockingStub(transport.getChannel(endpoint))
        .withDeadline(transport.createDeadline(timeout))
        .getVerdict(VerdictQuery.getDefaultInstance());
  }

  /** Returns false for a server that has no incarnation yet, and so answers only status queries. */
  public boolean hasStartedServices(String endpoint) {
    try {
      HealthCheckResponse unused =
          HealthGrpc.newBlockingStub(transport.getChannel(endpoint))
              .withDeadline(transport.createDeadline(PROBE_TIMEOUT))
              .check(HealthCheckRequest.getDefaultInstance());
      return true;
    } catch (StatusRuntimeException e) {
      return ExitCodes.classifyFailure(e) != ExitCodes.UNAVAILABLE;
    }
  }

  /** Tries each endpoint in turn until {@code timeout}. No coordinator needs to be active. */
  public LostHostReport declareLost(DeclareLostRequest request, Duration timeout) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (int index = preferredIndex; ; ) {
      String endpoint = endpoints.get(index);
      Stopwatch attempt = Stopwatch.createStarted();
      try {
        // An absent host would use up the whole timeout.
        fetchVerdictFrom(endpoint, PROBE_TIMEOUT.multipliedBy(2));
        preferredIndex = index;
        return HostServiceGrpc.newBlockingStub(transport.getChannel(endpoint))
            .withDeadline(transport.createDeadline(timeout.minus(stopwatch.elapsed())))
            .declareLost(request);
      } catch (StatusRuntimeException e) {
        // A server that gets its incarnation reopens its port, and ends the call with UNKNOWN.
        boolean isTransient =
            ExitCodes.classifyFailure(e) == ExitCodes.UNAVAILABLE
                || e.getStatus().getCode() == Status.Code.UNKNOWN;
        if (!isTransient || stopwatch.elapsed().plus(RETRY_DELAY).compareTo(timeout) >= 0) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        int distance = findNextDistance(index, attempt, timeout.minus(stopwatch.elapsed()));
        index = (index + distance) % endpoints.size();
      }
    }
  }

  /** Returns the ranges of {@code table} in key order; those of all tables if it is empty. */
  public List<RangeStatus> listRanges(String table) {
    return callAdmin(stub -> stub.listRanges(RangeQuery.newBuilder().setTable(table).build()))
        .getRangesList();
  }

  /** Returns the live incarnations and the recently dead ones. */
  public List<ServerStatus> listServers() {
    return callAdmin(stub -> stub.listServers(ServerQuery.getDefaultInstance())).getServersList();
  }

  /** Returns a request for the latest incarnation with a name or an endpoint, and no later one. */
  public static FenceServerRequest createFenceRequest(List<ServerStatus> servers, String name) {
    long incarnation =
        servers.stream()
            .filter(
                server ->
                    server.getAddress().getName().equals(name)
                        || server.getAddress().getEndpoint().equals(name))
            .max(
                Comparator.comparing((ServerStatus server) -> server.getState() == ServerState.LIVE)
                    .thenComparingLong(server -> server.getAddress().getIncarnation()))
            .map(server -> server.getAddress().getIncarnation())
            .orElse(0L);
    return FenceServerRequest.newBuilder().setServer(name).setIncarnation(incarnation).build();
  }

  /**
   * Drains the servers, or cancels their drains. The calls are concurrent, so that no range moves
   * from one of them to another.
   */
  public void setDraining(List<String> serverNames, boolean isDraining, Duration timeout)
      throws IOException {
    ConcurrentTasks.runTasks(
        serverNames,
        Duration.ZERO,
        name -> {
          DrainServerRequest request =
              DrainServerRequest.newBuilder().setServer(name).setCancel(!isDraining).build();
          callAdmin(timeout, stub -> stub.drainServer(request));
        });
  }

  public List<RecoveryStatus> listRecoveries() {
    return callAdmin(stub -> stub.listRecoveries(RecoveryQuery.getDefaultInstance()))
        .getRecoveriesList();
  }

  @Override
  public void close() {
    transport.close();
  }

  /**
   * Returns how far after {@code index}, whose {@code attempt} has failed, the next endpoint to try
   * is. The silent endpoints of a rack, tried in turn, would use up the whole timeout.
   */
  private int findNextDistance(int index, Stopwatch attempt, Duration remainingTime) {
    if (endpoints.size() <= 2 || !isSlowFailure(attempt, PROBE_TIMEOUT)) {
      return 1;
    }
    List<String> others =
        IntStream.range(index + 1, index + endpoints.size())
            .mapToObj(otherIndex -> endpoints.get(otherIndex % endpoints.size()))
            .toList();
    return 1 + findRespondingIndex(others, Comparators.min(PROBE_TIMEOUT, remainingTime)).orElse(0);
  }

  private static boolean isSlowFailure(Stopwatch attempt, Duration timeout) {
    return attempt.elapsed().compareTo(Comparators.min(timeout, PROBE_TIMEOUT).dividedBy(4)) >= 0;
  }

  /**
   * Sends all {@code candidates} a call that they do not forward, and returns the index of the
   * first that has responded shortly after the fastest. The fastest may always be one that is cut
   * off.
   */
  private OptionalInt findRespondingIndex(List<String> candidates, Duration timeout) {
    Deadline deadline = transport.createDeadline(timeout);
    List<CompletableFuture<Boolean>> probes =
        candidates.stream().map(endpoint -> startProbe(endpoint, deadline)).toList();
    CompletableFuture<Void> firstResponse = new CompletableFuture<>();
    CompletableFuture<Void> allEnded =
        CompletableFuture.allOf(
            probes.stream()
                .map(
                    probe ->
                        probe.thenApply(hasResponse -> hasResponse && firstResponse.complete(null)))
                .toArray(CompletableFuture<?>[]::new));
    CompletableFuture.anyOf(firstResponse, allEnded).join();
    allEnded.completeOnTimeout(null, PROBE_GRACE_PERIOD.toNanos(), NANOSECONDS).join();
    return IntStream.range(0, probes.size())
        .filter(index -> probes.get(index).getNow(false))
        .findFirst();
  }

  /** The result tells whether the process has responded, even with an error. */
  private CompletableFuture<Boolean> startProbe(String endpoint, Deadline deadline) {
    return UnaryCalls.startCall(
            transport.getChannel(endpoint),
            HealthGrpc.getCheckMethod(),
            HealthCheckRequest.getDefaultInstance(),
            deadline)
        .handle(
            (response, failure) -> {
              Status status = failure == null ? Status.OK : Status.fromThrowable(failure);
              // The failure of a connection has a cause.
              return status.getCode() != Status.Code.DEADLINE_EXCEEDED && status.getCause() == null;
            });
  }

  /** Keeps a paused process from using up the whole timeout of a call. */
  private void checkResponding(String endpoint) {
    createStub(endpoint, PROBE_TIMEOUT).getCoordinatorStatus(CoordinatorQuery.getDefaultInstance());
  }
}
