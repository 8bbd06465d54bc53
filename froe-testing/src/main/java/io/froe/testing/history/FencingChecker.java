package io.froe.testing.history;

import io.froe.protocol.ServerAddress;
import io.froe.protocol.ServerList;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks P5 on the recorder's clock alone.
 *
 * <p>A write violates it if it started after a listing had shown its server as dead, and was
 * acknowledged before a listing that still shows no successor at that endpoint. Listings from a
 * term before the one that first shows the successor may be stale, and prove nothing.
 */
final class FencingChecker {
  private record DeadInterval(long incarnation, long startNanos, long endNanos) {}

  private final Map<String, List<DeadInterval>> intervalsByEndpoint = new HashMap<>();

  FencingChecker(List<ServerListing> listings) {
    Set<Long> deadIncarnations = new HashSet<>();
    for (int index = 0; index < listings.size(); index++) {
      for (ServerStatus server : listings.get(index).servers().getServersList()) {
        ServerAddress address = server.getAddress();
        if (server.getState() == ServerState.DEAD
            && deadIncarnations.add(address.getIncarnation())) {
          intervalsByEndpoint
              .computeIfAbsent(address.getEndpoint(), endpoint -> new ArrayList<>())
              .add(findDeadInterval(address, listings.subList(index, listings.size())));
        }
      }
    }
  }

  /** Returns {@code servers} without the fields that this class does not read. */
  static ServerList retainCheckedFields(ServerList servers) {
    ServerList.Builder result = ServerList.newBuilder();
    result.getVersionBuilder().setTerm(servers.getVersion().getTerm());
    for (ServerStatus server : servers.getServersList()) {
      result.addServers(
          ServerStatus.newBuilder().setAddress(server.getAddress()).setState(server.getState()));
    }
    return result.build();
  }

  int getDeathCount() {
    return intervalsByEndpoint.values().stream().mapToInt(List::size).sum();
  }

  List<Violation> checkOperations(List<Operation> operations) {
    List<Violation> violations = new ArrayList<>();
    for (Operation operation : operations) {
      if (!operation.isAcknowledgedWrite()) {
        continue;
      }
      for (DeadInterval dead : intervalsByEndpoint.getOrDefault(operation.endpoint(), List.of())) {
        if (operation.startNanos() > dead.startNanos && operation.endNanos() < dead.endNanos) {
          violations.add(
              new Violation(
                  Violation.Kind.ACKNOWLEDGED_BY_DEAD_SERVER,
                  dead + ": " + operation.formatLine()));
        }
      }
    }
    return violations;
  }

  private static DeadInterval findDeadInterval(ServerAddress dead, List<ServerListing> listings) {
    long successorTerm =
        listings.stream()
            .filter(listing -> hasSuccessor(listing, dead))
            .mapToLong(FencingChecker::getTerm)
            .findFirst()
            .orElse(0);
    long endNanos =
        listings.stream()
            .takeWhile(listing -> !hasSuccessor(listing, dead))
            .filter(listing -> getTerm(listing) >= successorTerm)
            .mapToLong(ServerListing::startNanos)
            .max()
            .orElse(Long.MIN_VALUE);
    return new DeadInterval(dead.getIncarnation(), listings.get(0).endNanos(), endNanos);
  }

  private static boolean hasSuccessor(ServerListing listing, ServerAddress dead) {
    return listing.servers().getServersList().stream()
        .map(ServerStatus::getAddress)
        .anyMatch(
            address ->
                address.getEndpoint().equals(dead.getEndpoint())
                    && address.getIncarnation() > dead.getIncarnation());
  }

  private static long getTerm(ServerListing listing) {
    return listing.servers().getVersion().getTerm();
  }
}
