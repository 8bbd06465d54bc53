package io.froe.cli.rolling;

import com.google.common.base.Stopwatch;
import io.froe.cli.admin.AdminClient;
import io.froe.cli.cluster.Node;
import io.froe.cli.command.ConcurrentTasks;
import io.froe.daemon.config.Role;
import io.froe.protocol.ServerState;
import io.froe.protocol.ServerStatus;
import io.froe.runtime.process.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Runs the steps of a {@link RestartPlan}, and stops at the first that fails. It keeps no state:
 * the restart of a node is idempotent, so an interrupted run can be repeated.
 *
 * @param timeout of each drain and each wait
 * @param allowsOutage whether a step starts even if the other nodes cannot do its work
 */
record RollingRestart(
    AdminClient admin,
    ReadinessCheck readiness,
    NodeRestarter restarter,
    Duration timeout,
    boolean allowsOutage) {
  /**
   * The clients of a stopping server reconnect at once. Their calls would fail if the next server
   * closed its port during their handshakes.
   */
  private static final Duration SERVER_STOP_INTERVAL = Duration.ofSeconds(1);

  void runPlan(RestartPlan plan) throws IOException {
    // A failed step leaves its nodes stopped. More of them may only be unreachable from here.
    List<Node> stoppedNodes = readiness.listStoppedNodes();
    if (!stoppedNodes.isEmpty() && plan.hasStepWith(stoppedNodes)) {
      System.out.println("Starting " + String.join(" ", NodeSelection.listNames(stoppedNodes)));
      ConcurrentTasks.runTasks(stoppedNodes, Duration.ZERO, restarter::restartNode);
    }
    readiness.awaitNodes(/* restartedNodes= */ List.of());
    for (Role role : plan.listRoles()) {
      if (role == Role.DATANODE) {
        readiness.awaitReplicas();
      }
      for (List<Node> step : listSteps(plan, role)) {
        if (!allowsOutage) {
          readiness.awaitRedundancy(step);
        }
        Stopwatch stopwatch = Stopwatch.createStarted();
        System.out.println("Restarting " + String.join(" ", NodeSelection.listNames(step)));
        if (role == Role.SERVER && plan.hasRedundancy(role)) {
          drainAndRestartServers(step);
        } else {
          ConcurrentTasks.runTasks(step, Duration.ZERO, restarter::restartNode);
        }
        readiness.awaitNodes(step);
        if (role == Role.DATANODE) {
          readiness.awaitReplicas();
        }
        System.out.printf("  ready after %.1f s%n", stopwatch.elapsed().toMillis() / 1e3);
      }
    }
  }

  /** Servers that a failed run has left drained are first, since they can take no ranges. */
  private List<List<Node>> listSteps(RestartPlan plan, Role role) {
    List<String> drainedNames = role == Role.SERVER ? listDrainedServers() : List.of();
    return plan.listSteps(role, readiness.findLeader(role)).stream()
        .sorted(
            Comparator.comparing(
                step -> Collections.disjoint(NodeSelection.listNames(step), drainedNames)))
        .toList();
  }

  private List<String> listDrainedServers() {
    return admin.listServers().stream()
        .filter(server -> server.getState() == ServerState.LIVE)
        .filter(ServerStatus::getIsDraining)
        .map(server -> server.getAddress().getName())
        .toList();
  }

  private void drainAndRestartServers(List<Node> servers) throws IOException {
    List<String> names = NodeSelection.listNames(servers);
    admin.setDraining(names, /* isDraining= */ true, timeout);
    ConcurrentTasks.runTasks(servers, SERVER_STOP_INTERVAL, restarter::restartNode);
    // If the restart had no effect, the next steps would drain the whole cluster.
    Polling.waitUntil(
        "the drained incarnations of " + names + " have ended",
        AdminClient.DEFAULT_TIMEOUT,
        () -> Collections.disjoint(names, listDrainedServers()));
  }
}
