package io.froe.coordinator.health;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.math.IntMath;
import io.froe.protocol.NodeHealth.Cause;
import io.froe.protocol.NodeHealth.Role;
import io.froe.runtime.filestore.FileStore;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.Map;
import java.util.Set;

/** Limits how much capacity evictions take away. Part of the {@link HealthView}. */
final class EvictionBudget {
  private static final int SERVERS_PER_EVICTION = 4;
  private static final int DATANODES_PER_EVICTION = 3;

  /** The faults of servers that still serve every request. Only their evictions are counted. */
  private static final ImmutableSet<Cause> SLOWNESS_CAUSES =
      Sets.immutableEnumSet(Cause.PACKET_LOSS, Cause.SLOW_RESPONSES, Cause.SLOW_SYNCS);

  private final Collection<ObservedServer> servers;
  private final Set<NodeId> dataNodes;
  private final Map<NodeId, NodeHistory> historiesByNode;

  /** All arguments are live views. */
  EvictionBudget(
      Collection<ObservedServer> servers,
      Set<NodeId> dataNodes,
      Map<NodeId, NodeHistory> historiesByNode) {
    this.servers = servers;
    this.dataNodes = dataNodes;
    this.historiesByNode = historiesByNode;
  }

  int computeLimit(Role role) {
    return role == Role.SERVER
        ? IntMath.divide(servers.size(), SERVERS_PER_EVICTION, RoundingMode.UP)
        : Math.min(
            dataNodes.size() / DATANODES_PER_EVICTION, dataNodes.size() - FileStore.REPLICA_COUNT);
  }

  /** A partition breaks every pipeline that crosses it, so any minority may be evicted for one. */
  boolean canEvictDataNode(Cause cause) {
    return dataNodes.stream()
            .map(historiesByNode::get)
            .filter(history -> history != null && history.isEvicted())
            .count()
        < (cause == Cause.PARTITIONED
            ? Math.min((dataNodes.size() - 1) / 2, dataNodes.size() - FileStore.REPLICA_COUNT)
            : computeLimit(Role.DATANODE));
  }

  /** {@code reportingServers} are those that have shown in this round that they run. */
  boolean canEvictServer(Cause cause, Set<NodeId> reportingServers) {
    long evictedCount =
        Maps.filterKeys(historiesByNode, NodeId::isServer).values().stream()
            .filter(
                history ->
                    history.isEvicted() && SLOWNESS_CAUSES.contains(history.getFinding().cause()))
            .count();
    long workingCount =
        reportingServers.stream()
            .map(historiesByNode::get)
            .filter(
                history -> history == null || !(history.isEvicted() || history.isPersistentlyBad()))
            .count();
    return (!SLOWNESS_CAUSES.contains(cause) || evictedCount < computeLimit(Role.SERVER))
        && workingCount >= (servers.size() == 2 ? 1 : servers.size() / 2 + 1);
  }
}
