package io.froe.logservice.replica;

import com.google.common.collect.Comparators;
import io.froe.runtime.Environment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Deletes the replicas whose marker has been deleted. The node asks, and is not told, so a deletion
 * also reaches a node that was down, and a replica that no descriptor names.
 */
final class ReplicaCollector {
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(1);

  /** As long as a heartbeat interval, so the checks at most double a DataNode's NameNode calls. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private static final Duration MAX_PASS_DURATION = Duration.ofSeconds(30);

  private ReplicaCollector() {}

  static void startCollecting(Environment environment, ServiceHost host, ReplicaSet replicas) {
    PeriodicTask.startTask(
        environment,
        environment.createExecutor("segment-collector", 1),
        PASS_INTERVAL,
        "find the replicas of deleted segments",
        () -> runPass(environment, host, replicas));
  }

  private static void runPass(Environment environment, ServiceHost host, ReplicaSet replicas)
      throws IOException {
    List<StoredReplica> candidates = replicas.listReplicas();
    for (StoredReplica replica : candidates) {
      if (!host.isMarkerDeleted(replica.getName().markerId())) {
        environment.sleep(
            Comparators.min(CHECK_INTERVAL, MAX_PASS_DURATION.dividedBy(candidates.size())));
      } else if (replica.hasWriter()) {
        replica.fenceWriter();
      } else {
        environment.reachProbe("segment.replica-deleted");
        replicas.deleteReplica(replica);
      }
    }
  }
}
