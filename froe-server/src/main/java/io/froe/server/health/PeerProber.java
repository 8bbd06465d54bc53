package io.froe.server.health;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.froe.protocol.PeerEvidence;
import io.froe.protocol.PingMessage;
import io.froe.protocol.ServerAddress;
import io.froe.runtime.Environment;
import io.froe.transport.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses the peers that this server probes. Their number is bounded, so the cluster's probe
 * traffic grows linearly with its servers.
 *
 * <p>All servers form a ring in which racks alternate, and each is the witness of its next few. To
 * find a partition between other pairs, it also connects to one random peer in each interval, and
 * to those that leave forwarded requests unanswered, until an attempt succeeds. Thread-safe.
 */
final class PeerProber {
  private static final int NEIGHBOR_COUNT = 4;
  private static final int MAX_PEER_COUNT = 16;

  /** An evicted server has no traffic, so only large pings reveal a limit on its bandwidth. */
  private static final PingMessage LARGE_PING =
      PingMessage.newBuilder().setPayload(ByteString.copyFrom(new byte[64 << 10])).build();

  private final Environment environment;
  private final Transport transport;
  private final ServerAddress self;
  private final Map<Long, PeerProbe> probesByIncarnation = new TreeMap<>();
  private List<ServerAddress> servers = List.of();
  private List<ServerAddress> neighbors = List.of();

  PeerProber(Environment environment, Transport transport, ServerAddress self) {
    this.environment = environment;
    this.transport = transport;
    this.self = self;
  }

  /** Returns the servers of which {@code witness} is a witness. */
  static List<ServerAddress> selectNeighbors(List<ServerAddress> servers, ServerAddress witness) {
    // The servers of each rack are spread evenly over the ring, whatever the sizes of the racks.
    Map<ServerAddress, Double> positions = new HashMap<>();
    List<ServerAddress> ring = new ArrayList<>(servers);
    ring.sort(Comparator.comparing(ServerAddress::getRack).thenComparing(ServerAddress::getName));
    for (List<ServerAddress> rack :
        ring.stream().collect(Collectors.groupingBy(ServerAddress::getRack)).values()) {
      for (int index = 0; index < rack.size(); index++) {
        positions.put(rack.get(index), (index + 0.5) / rack.size());
      }
    }
    ring.sort(Comparator.comparingDouble(server -> positions.getOrDefault(server, 0.0)));
    int ownIndex = ring.indexOf(witness);
    return ownIndex < 0
        ? List.of()
        : IntStream.rangeClosed(1, Math.min(NEIGHBOR_COUNT, ring.size() - 1))
            .mapToObj(distance -> ring.get((ownIndex + distance) % ring.size()))
            .toList();
  }

  synchronized void setServers(List<ServerAddress> newServers) {
    if (!newServers.equals(servers)) {
      servers = newServers;
      neighbors = selectNeighbors(servers, self);
      probesByIncarnation
          .keySet()
          .retainAll(servers.stream().map(ServerAddress::getIncarnation).toList());
    }
  }

  /** Starts the probes of one interval. */
  synchronized void startProbes(List<ServerAddress> unresponsivePeers, Set<String> evictedNames) {
    probesByIncarnation
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().isFinished()
                    && neighbors.stream()
                        .noneMatch(peer -> peer.getIncarnation() == entry.getKey()));
    for (ServerAddress peer : neighbors) {
      boolean isInProbation =
          evictedNames.contains(peer.getName()) || evictedNames.contains(self.getName());
      getProbe(peer).startPing(isInProbation ? LARGE_PING : PingMessage.getDefaultInstance());
    }
    unresponsivePeers.forEach(this::addPeer);
    if (!servers.isEmpty()) {
      addPeer(servers.get(Math.floorMod(environment.nextRandomLong(), servers.size())));
    }
    probesByIncarnation.values().forEach(PeerProbe::startConnect);
  }

  synchronized boolean hasSilentPeer() {
    return probesByIncarnation.values().stream().anyMatch(PeerProbe::isSilent);
  }

  synchronized List<PeerEvidence> takeEvidence() {
    return probesByIncarnation.values().stream().map(PeerProbe::takeEvidence).toList();
  }

  private void addPeer(ServerAddress peer) {
    if (probesByIncarnation.size() < MAX_PEER_COUNT && !peer.equals(self)) {
      getProbe(peer);
    }
  }

  @CanIgnoreReturnValue
  private PeerProbe getProbe(ServerAddress peer) {
    return probesByIncarnation.computeIfAbsent(
        peer.getIncarnation(), unused -> new PeerProbe(environment, transport, peer));
  }
}
