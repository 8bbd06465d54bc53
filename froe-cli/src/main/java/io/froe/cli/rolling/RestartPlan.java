package io.froe.cli.rolling;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.runtime.filestore.FileStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * The order of a rolling restart. The nodes of one step are down at the same time.
 *
 * @param runningNodes all nodes that take part in the cluster
 * @param selectedNodes those to restart
 */
record RestartPlan(List<Node> runningNodes, List<Node> selectedNodes) {
  /**
   * Servers are last, also in a rollback: the balancer refills them afterwards, and a failover
   * would prolong its moves.
   */
  private static final ImmutableList<Role> ROLE_ORDER =
      ImmutableList.of(
          Role.ZOOKEEPER,
          Role.JOURNALNODE,
          Role.NAMENODE,
          Role.DATANODE,
          Role.COORDINATOR,
          Role.SERVER);

  List<Role> listRoles() {
    return ROLE_ORDER.stream()
        .filter(role -> !Node.selectRole(selectedNodes, role).isEmpty())
        .toList();
  }

  /** Returns the steps of {@code role}. {@code leader} is last, so that it fails over only once. */
  List<List<Node>> listSteps(Role role, Optional<Node> leader) {
    int maxNodeCount = computeMaxNodeCount(role);
    List<List<Node>> steps = new ArrayList<>();
    Node.selectRole(selectedNodes, role).stream()
        .collect(groupingBy(Node::rack, LinkedHashMap::new, toList()))
        .values()
        .forEach(rackNodes -> steps.addAll(Lists.partition(rackNodes, maxNodeCount)));
    steps.sort(Comparator.comparing(step -> leader.filter(step::contains).isPresent()));
    return steps;
  }

  /** Returns whether one step includes all of {@code nodes}. */
  boolean hasStepWith(List<Node> nodes) {
    return listRoles().stream()
        .flatMap(role -> listSteps(role, Optional.empty()).stream())
        .anyMatch(step -> step.containsAll(nodes));
  }

  /** Returns whether requests can be served while one node of {@code role} is down. */
  boolean hasRedundancy(Role role) {
    int requiredCount = role == Role.DATANODE ? FileStore.REPLICA_COUNT : 1;
    return Node.selectRole(runningNodes, role).size() > requiredCount || role == Role.ZOOKEEPER;
  }

  private int computeMaxNodeCount(Role role) {
    List<Node> nodes = Node.selectRole(runningNodes, role);
    // The cluster's time and the failure detectors need a majority of the nodes.
    int minorityCount = (nodes.size() - 1) / 2;
    // With two racks, the files that are written while one is down have all replicas in the other.
    boolean hasThreeRacks = nodes.stream().map(Node::rack).distinct().count() >= 3;
    return Math.max(
        1,
        switch (role) {
          case SERVER -> minorityCount;
          case DATANODE ->
              hasThreeRacks ? Math.min(minorityCount, nodes.size() - FileStore.REPLICA_COUNT) : 1;
          default -> 1;
        });
  }
}
