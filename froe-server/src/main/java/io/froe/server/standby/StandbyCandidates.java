package io.froe.server.standby;

import com.google.common.collect.ImmutableSet;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.RoutingUpdate;
import io.froe.protocol.ServerAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Orders the servers that an owner may use as standbys: first the one at the owner's own index in
 * each other rack, scaled to that rack's size, then those at the next index, and so on. Every
 * server is then a standby of equally many owners, and of about one in each rack. Not thread-safe.
 */
final class StandbyCandidates {
  private final ServerAddress owner;
  private final Map<Long, ServerAddress> serversByIncarnation = new TreeMap<>();
  private List<Long> excludedServers = List.of();

  StandbyCandidates(ServerAddress owner) {
    this.owner = owner;
  }

  /** Returns whether the candidates may have changed. */
  boolean applyMessage(CoordinatorMessage message) {
    RoutingUpdate routing = message.getRouting();
    if (routing.getIsSnapshot()) {
      serversByIncarnation.clear();
    }
    routing
        .getServersList()
        .forEach(server -> serversByIncarnation.put(server.getIncarnation(), server));
    routing.getRemovedServersList().forEach(serversByIncarnation::remove);
    boolean hasSameExclusions = excludedServers.equals(message.getExcludedStandbysList());
    excludedServers = message.getExcludedStandbysList();
    return !hasSameExclusions || routing.getServersCount() + routing.getRemovedServersCount() > 0;
  }

  /** Returns a copy that later messages do not change, for the use of another thread. */
  StandbyCandidates copyCandidates() {
    StandbyCandidates copy = new StandbyCandidates(owner);
    copy.serversByIncarnation.putAll(serversByIncarnation);
    copy.excludedServers = excludedServers;
    return copy;
  }

  Optional<String> findRack(long incarnation) {
    return Optional.ofNullable(serversByIncarnation.get(incarnation)).map(ServerAddress::getRack);
  }

  Set<Long> getServers() {
    return ImmutableSet.copyOf(serversByIncarnation.keySet());
  }

  /** Returns the best first. The owner's rack counts only if no other rack has a candidate. */
  List<ServerAddress> orderCandidates() {
    NavigableMap<String, List<ServerAddress>> racks = new TreeMap<>();
    serversByIncarnation.values().stream()
        .filter(
            server ->
                !server.getEndpoint().equals(owner.getEndpoint())
                    && !excludedServers.contains(server.getIncarnation()))
        .sorted(Comparator.comparing(ServerAddress::getName))
        .forEach(
            server ->
                racks.computeIfAbsent(server.getRack(), rack -> new ArrayList<>()).add(server));
    List<ServerAddress> ownRack = racks.getOrDefault(owner.getRack(), List.of());
    int ownIndex =
        (int)
            ownRack.stream()
                .filter(server -> server.getName().compareTo(owner.getName()) < 0)
                .count();
    List<List<ServerAddress>> usedRacks =
        new ArrayList<>(racks.tailMap(owner.getRack(), false).values());
    usedRacks.addAll(racks.headMap(owner.getRack(), false).values());
    if (usedRacks.isEmpty()) {
      usedRacks.add(ownRack);
    }
    List<ServerAddress> candidates = new ArrayList<>();
    int largestRackSize = usedRacks.stream().mapToInt(List::size).max().orElseThrow();
    for (int distance = 0; distance < largestRackSize; distance++) {
      for (int rackIndex = 0; rackIndex < usedRacks.size(); rackIndex++) {
        List<ServerAddress> rack = usedRacks.get(rackIndex);
        // Each rack's owners round differently, so that they use all servers of a larger rack.
        int scaledIndex =
            (ownIndex * usedRacks.size() + rackIndex)
                * rack.size()
                / ((ownRack.size() + 1) * usedRacks.size());
        if (distance < rack.size()) {
          candidates.add(rack.get((scaledIndex + distance) % rack.size()));
        }
      }
    }
    return candidates;
  }
}
