package io.froe.client.routing;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import io.froe.protocol.CatalogVersion;
import io.froe.protocol.GetRoutesRequest;
import io.froe.protocol.GetRoutesResponse;
import io.froe.protocol.RoutePage;
import io.froe.protocol.RoutePageRequest;
import io.froe.protocol.RoutingServiceGrpc;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.Backoff;
import io.froe.runtime.Environment;
import io.froe.transport.ClientTransport;
import io.froe.transport.UnaryCalls;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's {@link RoutingTable} current by a long poll of one table server, the source.
 *
 * <p>A source that fails or does not answer is replaced. One that answers but has lost the
 * coordinator looks idle, so a second server has a long poll too, a different one each time, and
 * becomes the source if it is first with an update. No single slow server therefore delays new
 * routes. Thread-safe.
 */
public final class RoutingPoller implements RoutingSource, AutoCloseable {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(2);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  /** The polls of the source and of the second server find a running one of so few in time. */
  private static final int MAX_SEQUENTIAL_ENDPOINTS = 3;

  private final Environment environment;
  private final ClientTransport transport;
  private final RoutingTable routingTable;
  private final List<String> bootstrapEndpoints;
  private final Duration pollInterval;
  private final RoutePageLoader pageLoader;

  private final AtomicBoolean isReportedCheckRunning = new AtomicBoolean();
  private final AtomicBoolean needsConfirmation = new AtomicBoolean();

  private volatile String sourceEndpoint;
  private volatile @Nullable Long lastRefreshNanos;
  private volatile String lastFailure = "no response yet";
  private volatile @Nullable Status refusal;
  private volatile boolean isClosed;

  public RoutingPoller(
      Environment environment,
      ClientTransport transport,
      RoutingTable routingTable,
      List<String> bootstrapEndpoints,
      Duration pollInterval) {
    checkArgument(!bootstrapEndpoints.isEmpty(), "endpoints is empty: expected a host:port");
    this.environment = environment;
    this.transport = transport;
    this.routingTable = routingTable;
    this.bootstrapEndpoints = List.copyOf(bootstrapEndpoints);
    this.pollInterval = pollInterval;
    pageLoader = new RoutePageLoader(environment, routingTable, this::fetchPage);
    sourceEndpoint =
        bootstrapEndpoints.get(
            Math.floorMod(environment.nextRandomLong(), bootstrapEndpoints.size()));
  }

  public void start() {
    pageLoader.startOnDemand();
    pollSource(0);
    environment.schedule(pollInterval, this::pollSecondServer);
  }

  /** Returns a server that answered recently, if any did. */
  public String getSourceEndpoint() {
    return sourceEndpoint;
  }

  /** Has the next poll ask for a confirmation if the last one is older than {@code nanos}. */
  @Override
  public boolean isRefreshedSince(long nanos) {
    boolean isConfirmed = isConfirmedSince(nanos);
    if (!isConfirmed && routingTable.getVersion() != null) {
      needsConfirmation.set(true);
    }
    return isConfirmed;
  }

  private boolean isConfirmedSince(long nanos) {
    Long refreshNanos = lastRefreshNanos;
    return refreshNanos != null && refreshNanos - nanos >= 0;
  }

  @Override
  public String describeDelay() {
    return "no routes from endpoints=" + bootstrapEndpoints + ": " + lastFailure;
  }

  @Override
  public @Nullable Status findRefusal() {
    return refusal;
  }

  private static @Nullable Status convertToRefusal(Status status) {
    return switch (status.getCode()) {
      case UNAUTHENTICATED, PERMISSION_DENIED, FAILED_PRECONDITION -> status;
      default -> null;
    };
  }

  public boolean isVersionFinalized() {
    return routingTable.getClusterVersion().isFinalized();
  }

  /** Returns whether a former source of routes is not a live server. */
  public boolean hasServerLeft(String endpoint) {
    return !endpoint.equals(sourceEndpoint)
        && routingTable.getVersion() != null
        && findServer(endpoint).isEmpty();
  }

  /** Returns the newest live server at {@code endpoint}. */
  public Optional<ServerAddress> findServer(String endpoint) {
    return routingTable.getServers().stream()
        .filter(server -> server.getEndpoint().equals(endpoint))
        .max(Comparator.comparingLong(ServerAddress::getIncarnation));
  }

  /**
   * Returns whether the answer of {@code endpoint} has routes, which are then applied. The future
   * fails without an answer.
   *
   * @param timeoutCount the earlier probes that timed out, each of which doubles the timeout
   */
  public CompletableFuture<Boolean> probeServer(String endpoint, int timeoutCount) {
    Duration rpcTimeout =
        pollInterval.multipliedBy(2L << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLINGS));
    return fetchRoutes(endpoint, Duration.ZERO, rpcTimeout)
        .thenApply(GetRoutesResponse::hasVersion);
  }

  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    isClosed = true;
    pageLoader.close();
  }

  private void pollSource(int failureCount) {
    if (isClosed) {
      return;
    }
    String endpoint = sourceEndpoint;
    // The timeout grows, so that a large snapshot eventually arrives over a slow network.
    Duration rpcTimeout =
        pollInterval.multipliedBy(1 + (2L << Math.min(failureCount / 2, MAX_TIMEOUT_DOUBLINGS)));
    long startNanos = environment.getMonotonicNanos();
    fetchRoutes(endpoint, pollInterval, rpcTimeout)
        .whenComplete(
            (response, failure) -> {
              refusal = failure == null ? null : convertToRefusal(Status.fromThrowable(failure));
              if (failure == null && response.hasVersion()) {
                if (response.getIsEvicted() && endpoint.equals(sourceEndpoint)) {
                  sourceEndpoint = chooseOtherEndpoint();
                }
                environment.schedule(Duration.ZERO, () -> pollSource(0));
                return;
              }
              lastFailure =
                  endpoint
                      + (failure == null
                          ? " has not reached a coordinator"
                          : " failed with " + Throwables.getRootCause(failure).getMessage());
              environment.reachProbe("client.routing-source-failed");
              if (endpoint.equals(sourceEndpoint)) {
                sourceEndpoint = chooseOtherEndpoint();
              }
              if (failure != null
                  && environment.getMonotonicNanos() - startNanos >= pollInterval.toNanos()) {
                searchFirstSource();
              }
              environment.schedule(
                  Backoff.computeDelay(environment, MIN_RETRY_DELAY, MAX_RETRY_DELAY, failureCount),
                  () -> pollSource(failureCount + 1));
            });
  }

  /** Without routes, asks all endpoints at once, since each silent one takes a timeout. */
  private void searchFirstSource() {
    if (!isClosed
        && routingTable.getVersion() == null
        && bootstrapEndpoints.size() > MAX_SEQUENTIAL_ENDPOINTS) {
      bootstrapEndpoints.forEach(endpoint -> pollServer(endpoint, pollInterval));
    }
  }

  /** The source may have hung, and a server that has given up a range knows its new route. */
  @Override
  public void reportOutdatedRoutes(String endpoint) {
    if (!isClosed
        && !endpoint.equals(sourceEndpoint)
        && isReportedCheckRunning.compareAndSet(false, true)) {
      pollServer(endpoint, Duration.ZERO)
          .whenComplete((unused, failure) -> isReportedCheckRunning.set(false));
    }
  }

  private void pollSecondServer() {
    if (!isClosed) {
      pollServer(chooseOtherEndpoint(), pollInterval)
          .whenComplete(
              (unused, failure) ->
                  environment.schedule(
                      failure == null ? Duration.ZERO : MAX_RETRY_DELAY, this::pollSecondServer));
    }
  }

  /** Makes {@code endpoint} the source if it has newer routes. */
  private CompletableFuture<Void> pollServer(String endpoint, Duration pollTimeout) {
    return fetchRoutes(endpoint, pollTimeout, pollTimeout.plus(pollInterval.multipliedBy(2)))
        .thenAccept(
            response -> {
              if (response.getUpdatesCount() > 0 && !response.getIsEvicted()) {
                sourceEndpoint = endpoint;
              }
            });
  }

  private CompletableFuture<GetRoutesResponse> fetchRoutes(
      String endpoint, Duration pollTimeout, Duration rpcTimeout) {
    GetRoutesRequest.Builder request =
        GetRoutesRequest.newBuilder()
            .setSupportedVersions(ProtocolVersion.SUPPORTED)
            .setAcceptsPages(true)
            .setTimeoutMillis((int) pollTimeout.toMillis())
            .setNeedsConfirmation(needsConfirmation.getAndSet(false));
    CatalogVersion knownVersion = routingTable.getVersion();
    if (knownVersion != null) {
      request.setKnownVersion(knownVersion);
    }
    long startNanos = environment.getMonotonicNanos();
    return UnaryCalls.startCall(
            transport.getChannel(endpoint),
            RoutingServiceGrpc.getGetRoutesMethod(),
            request.build(),
            transport.createDeadline(rpcTimeout))
        .thenApply(
            response -> {
              routingTable.getClusterVersion().acceptNumber(response.getClusterVersion());
              // Before the first routes are visible, so that no call then goes to a silent source.
              if (routingTable.getVersion() == null
                  && response.getUpdatesCount() > 0
                  && !response.getIsEvicted()) {
                sourceEndpoint = endpoint;
              }
              response.getUpdatesList().forEach(routingTable::apply);
              if (request.getNeedsConfirmation() && !isConfirmedSince(startNanos)) {
                lastRefreshNanos = startNanos;
              }
              return response;
            });
  }

  private CompletableFuture<RoutePage> fetchPage(RoutePageRequest request, Duration timeout) {
    String endpoint = sourceEndpoint;
    return UnaryCalls.startCall(
            transport.getChannel(endpoint),
            RoutingServiceGrpc.getGetRoutePageMethod(),
            request,
            transport.createDeadline(timeout))
        .whenComplete(
            (page, failure) -> {
              if (failure != null && endpoint.equals(sourceEndpoint)) {
                sourceEndpoint = chooseOtherEndpoint();
              }
            });
  }

  private String chooseOtherEndpoint() {
    Set<String> endpoints = new LinkedHashSet<>(bootstrapEndpoints);
    routingTable.getServers().forEach(server -> endpoints.add(server.getEndpoint()));
    if (endpoints.size() > 1) {
      endpoints.remove(sourceEndpoint);
    }
    return new ArrayList<>(endpoints)
        .get(Math.floorMod(environment.nextRandomLong(), endpoints.size()));
  }
}
