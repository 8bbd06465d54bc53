package io.froe.coordinator.admin;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.froe.coordinator.session.ClusterTime;
import io.froe.protocol.CoordinatorStatus;
import io.froe.protocol.DurabilityReport;
import io.froe.protocol.NodeHealth;
import io.froe.protocol.RecoveryStatus;
import io.froe.protocol.ServerList;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the active coordinator contributes to the cluster's verdict. It may be ahead of the durable
 * catalog, because it is needed most while no record can be synced.
 *
 * @param unavailableDuration the longest time for which a range has not served, if known
 * @param recoveries those whose ranges do not all serve yet
 * @param awaitedHosts the hosts for whose replicas the seal of a server's log waits
 * @param deadServers the names of the servers that failed recently and have not returned
 */
public record TermCondition(
    CoordinatorStatus status,
    DurabilityReport durability,
    boolean hasScannedAllFiles,
    Duration catalogStall,
    Optional<Duration> unavailableDuration,
    Map<String, Integer> openRangeCountsByServer,
    List<RecoveryStatus> recoveries,
    List<String> awaitedHosts,
    List<String> deadServers,
    List<NodeHealth> evictedNodes,
    List<String> serversWithWrongClock,
    ClusterTime.Condition time) {
  private static final Duration DEAD_SERVER_REPORT_DURATION = Duration.ofHours(1);

  /** Runs on the event loop. */
  public static TermCondition collectCondition(AdminHandlers term, long wallMicros) {
    ServerList list = term.queries().listServers();
    Map<String, ServerStatus> newestByName = new TreeMap<>();
    list.getServersList().stream()
        .sorted(Comparator.comparingLong(server -> server.getAddress().getIncarnation()))
        .forEach(server -> newestByName.put(server.getAddress().getName(), server));
    long minDeathMicros = wallMicros - DEAD_SERVER_REPORT_DURATION.toNanos() / 1000;
    return new TermCondition(
        term.queries().getCoordinatorStatus(),
        term.replicas().getSummary(),
        term.replicas().hasScannedAllFiles(),
        Comparators.max(term.log().getStallDuration(), term.log().getMirrorStallDuration()),
        term.queries().getUnavailableDuration(),
        term.queries().countOpenRanges(),
        term.queries().listActiveRecoveries(),
        term.queries().listAwaitedHosts(),
        List.copyOf(
            Maps.filterValues(
                    newestByName,
                    server ->
                        !server.getIsDraining()
                            && server.getDeclaredDeadAtMicros() > minDeathMicros)
                .keySet()),
        Stream.concat(
                newestByName.values().stream()
                    .filter(server -> server.getState() == ServerState.LIVE)
                    .map(ServerStatus::getHealth),
                list.getUnhealthyDataNodesList().stream())
            .filter(node -> node.getState() == NodeHealth.State.EVICTED)
            .toList(),
        List.copyOf(Maps.filterValues(newestByName, ServerStatus::getHasWrongClock).keySet()),
        term.tables().getTimeCondition());
  }
}
