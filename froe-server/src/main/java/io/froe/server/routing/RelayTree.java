package io.froe.server.routing;

import com.google.common.collect.Iterables;
import io.froe.client.routing.RoutePageLoader;
import io.froe.client.routing.RoutingTable;
import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.protocol.RoutePage;
import io.froe.protocol.RoutePageRequest;
import io.froe.protocol.RoutingServiceGrpc;
import io.froe.protocol.ServerAddress;
import io.froe.runtime.Environment;
import io.froe.server.hosting.CoordinatorLocator;
import io.froe.transport.ClientTransport;
import io.froe.transport.UnaryCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node from which a server loads route pages. The servers form a tree, newest first,
 * whose roots ask the coordinator. After a failure a server asks its next ancestor, then the
 * coordinator, and then any server. Thread-safe.
 */
public final class RelayTree implements RoutePageLoader.PageSource {
  private static final int ROOT_COUNT = 2;
  private static final int CHILD_COUNT = 8;

  /** A server returns to its parent after this time without a failure. */
  private static final Duration FALLBACK_DURATION = Duration.ofSeconds(10);

  private final Environment environment;
  private final ClientTransport transport;
  private final CoordinatorLocator locator;
  private final RoutingTable routingTable;
  private final ServerAddress address;

  // Guarded by this.
  private int failureCount;
  private long failureNanos;

  private RelayTree(
      Environment environment,
      ClientTransport transport,
      CoordinatorLocator locator,
      RoutingTable routingTable,
      ServerAddress address) {
    this.environment = environment;
    this.transport = transport;
    this.locator = locator;
    this.routingTable = routingTable;
    this.address = address;
  }

  /** Keeps loading all pages, so that the server at {@code address} needs no coordinator later. */
  public static void startLoading(
      Environment environment,
      ClientTransport transport,
      CoordinatorLocator locator,
      RoutingTable routingTable,
      ServerAddress address) {
    RelayTree tree = new RelayTree(environment, transport, locator, routingTable, address);
    new RoutePageLoader(environment, routingTable, tree).startPrefetching();
  }

  @Override
  public CompletableFuture<RoutePage> fetchPage(RoutePageRequest request, Duration timeout) {
    int attemptIndex = getFailureCount();
    List<ServerAddress> servers = routingTable.getServers().reverse();
    List<ServerAddress> ancestors = listAncestors(servers);
    ServerAddress relay = chooseRelay(servers, ancestors, attemptIndex);
    CompletableFuture<RoutePage> call =
        relay == null
            ? locator.forwardCall(
                CoordinatorServiceGrpc.getGetRoutePageMethod(),
                request.toBuilder().setIsFallback(!ancestors.isEmpty()).build(),
                timeout)
            : UnaryCalls.startCall(
                transport.getChannel(relay.getEndpoint()),
                RoutingServiceGrpc.getGetRoutePageMethod(),
                request,
                transport.createDeadline(timeout));
    return call.whenComplete(
        (page, failure) -> {
          if (failure != null) {
            countFailure(attemptIndex);
          }
        });
  }

  private List<ServerAddress> listAncestors(List<ServerAddress> servers) {
    List<ServerAddress> ancestors = new ArrayList<>();
    int index =
        Iterables.indexOf(servers, server -> server.getIncarnation() == address.getIncarnation());
    while (index >= ROOT_COUNT) {
      index = (index - ROOT_COUNT) / CHILD_COUNT;
      ancestors.add(servers.get(index));
    }
    return ancestors;
  }

  /** Returns null for the coordinator. */
  private @Nullable ServerAddress chooseRelay(
      List<ServerAddress> servers, List<ServerAddress> ancestors, int attemptIndex) {
    int choice = attemptIndex % (ancestors.size() + 2);
    if (choice < ancestors.size()) {
      return ancestors.get(choice);
    }
    return choice == ancestors.size() || servers.isEmpty()
        ? null
        : servers.get(Math.floorMod(environment.nextRandomLong(), servers.size()));
  }

  private synchronized int getFailureCount() {
    if (environment.getMonotonicNanos() - failureNanos > FALLBACK_DURATION.toNanos()) {
      failureCount = 0;
    }
    return failureCount;
  }

  /** Counts concurrent attempts once. */
  private synchronized void countFailure(int attemptIndex) {
    failureCount = Math.max(failureCount, attemptIndex + 1);
    failureNanos = environment.getMonotonicNanos();
  }
}
