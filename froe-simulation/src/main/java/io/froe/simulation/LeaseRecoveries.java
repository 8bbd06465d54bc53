package io.froe.simulation;

import static io.froe.runtime.filestore.FileStore.REPLICA_COUNT;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * HDFS's lease recovery. It commits with as few as one replica, and gives the participants a new
 * generation stamp, which makes every other replica unusable. It fsyncs nothing. Froe's DataNodes
 * refuse it, so their files stay open.
 */
final class LeaseRecoveries {
  /** The commit interval of the DataNodes' local file systems. */
  private static final long STAMP_SYNC_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Comparator<Replica> BEST_STATE_THEN_SHORTEST =
      Comparator.<Replica, Replica.State>comparing(replica -> replica.state)
          .thenComparingInt(replica -> replica.length);

  private final SimulatedHdfs hdfs;
  private final Simulation simulation;
  long extraDelayNanos;

  LeaseRecoveries(SimulatedHdfs hdfs, Simulation simulation) {
    this.hdfs = hdfs;
    this.simulation = simulation;
  }

  /** Starts an attempt, which invalidates the running one. */
  void startAttempt(StoredFile file, boolean isImmediate) {
    file.isLeaseRevoked = true;
    long attempt = ++file.recoveryAttempt;
    if (!file.hasBlock) {
      file.closeAt(0);
      return;
    }
    if (!hdfs.hasStockDataNodes()) {
      return;
    }
    List<Replica> candidates = new ArrayList<>(file.replicas);
    if (isImmediate) {
      commitRecovery(file, candidates);
      return;
    }
    long startDelay = simulation.getRandom().nextLong(SimulatedHdfs.HEARTBEAT_NANOS);
    long silentCount = file.replicas.stream().filter(replica -> replica.node.isPaused()).count();
    long duration =
        simulation.drawLogUniform(5_000_000, 300_000_000)
            + extraDelayNanos
            + silentCount * SimulatedHdfs.SOCKET_TIMEOUT_NANOS;
    simulation.schedule(
        Duration.ofNanos(startDelay + extraDelayNanos / 2), () -> stopWriter(file, candidates));
    simulation.schedule(
        Duration.ofNanos(startDelay + duration), () -> finishAttempt(file, attempt, candidates));
  }

  /** A replica whose fsync is interrupted fails its part of the recovery. */
  private void stopWriter(StoredFile file, List<Replica> candidates) {
    if (file.isSyncInProgress) {
      candidates.removeIf(replica -> replica.node.isDiskStalled());
      if (!file.isPipelineBroken
          && candidates.size() == REPLICA_COUNT
          && simulation.drawBoolean(0.7)) {
        candidates.remove(simulation.getRandom().nextInt(REPLICA_COUNT));
      }
    }
    file.isPipelineBroken = true;
  }

  private void finishAttempt(StoredFile file, long attempt, List<Replica> candidates) {
    if (file.isClosed || !hdfs.canReachNameNode(null)) {
      return;
    }
    if (attempt != file.recoveryAttempt) {
      simulation.countProbe("hdfs.recovery-preempted");
    } else {
      commitRecovery(file, candidates);
    }
  }

  private void commitRecovery(StoredFile file, List<Replica> candidates) {
    candidates.retainAll(file.getResponsiveReplicas());
    if (candidates.isEmpty()) {
      return;
    }
    Replica best = Collections.min(candidates, BEST_STATE_THEN_SHORTEST);
    int length = best.length;
    candidates.removeIf(
        replica ->
            replica.state != best.state
                && (replica.state == Replica.State.RESTARTED || replica.length != length));
    for (Replica replica : candidates) {
      replica.finalizeAt(length);
      replica.generationStamp = file.recoveryAttempt;
      replica.stampSyncTimeNanos = simulation.getNowNanos() + STAMP_SYNC_DELAY_NANOS;
    }
    file.generationStamp = file.recoveryAttempt;
    file.markStaleReplicas();
    file.closeAt(length);
    if (!file.staleReplicas.isEmpty()) {
      simulation.countProbe("hdfs.recovery-dropped-replica");
    }
    if (file.replicas.size() < REPLICA_COUNT) {
      hdfs.scheduleReplication();
    }
  }
}
