package io.froe.coordinator.health;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.PeerEvidence;
import io.froe.protocol.ProcessorEvidence;
import io.froe.protocol.ServerAddress;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest evidence from and about one live server. */
final class ObservedServer {
  /** One witness's latest probes of this server. */
  record WitnessReport(ObservedServer witness, PeerEvidence evidence, long receivedNanos) {}

  /** The handover of an evicted server's ranges, which a fence replaces at the deadline. */
  record Drain(Finding finding, long deadlineNanos) {}

  final ServerAddress address;
  final NodeId id;
  final String host;
  final long addedNanos;
  final Map<Long, WitnessReport> reportsByWitness = new TreeMap<>();

  long sessionTimeoutNanos;
  // Null until the server's first message in this term.
  @Nullable Long lastHeartbeatNanos;
  // Set from a first registration until the lock is seen: a lock not yet taken has not expired.
  boolean isTakingLock;
  // By how much the latest of its recent heartbeats was overdue, and when that one arrived.
  long maxLatenessNanos;
  long maxLatenessTimeNanos;
  // Set from an eviction until the server has no ranges.
  @Nullable Drain drain;
  boolean isCutOffFromDrain;

  Heartbeat heartbeat = Heartbeat.getDefaultInstance();
  Duration reportDelay = Duration.ZERO;
  long nameNodeSilenceMillis;
  int stalledRoundCount;
  // In the current round. An overloaded log has old records too, but it advances.
  boolean hasLogAdvanced;
  double cpuUsage;
  double hostCpuLoad;
  ProcessorEvidence processors = ProcessorEvidence.getDefaultInstance();
  double logBytesPerSecond;
  boolean hasCostlyWork;
  boolean isStopping;
  // A moving average, which follows a new hot range only after several seconds.
  double operationsPerSecond;

  ObservedServer(ServerAddress address, Duration sessionTimeout, long addedNanos) {
    this.addedNanos = addedNanos;
    this.address = address;
    id = NodeId.createServerId(address.getName());
    host = HostAndPort.fromString(address.getEndpoint()).getHost();
    sessionTimeoutNanos = sessionTimeout.toNanos();
  }

  long getIncarnation() {
    return address.getIncarnation();
  }

  /** Returns for how long the server has been unable to use the file store or its own disk. */
  long getStallMillis() {
    return Longs.max(
        hasLogAdvanced ? 0 : heartbeat.getLogStallMillis(),
        nameNodeSilenceMillis,
        heartbeat.getNeedsScratchDisk()
            ? heartbeat.getScratchStallMillis() - StallRules.SCRATCH_SLACK_MILLIS
            : 0);
  }
}
