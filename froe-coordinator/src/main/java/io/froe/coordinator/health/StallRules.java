package io.froe.coordinator.health;

import io.froe.protocol.NodeHealth.Cause;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the servers that cannot use the file store while the coordinator and most servers can. Part
 * of the {@link HealthView}.
 */
final class StallRules {
  /** A recovery can keep a healthy scratch disk busy for seconds. */
  static final long SCRATCH_SLACK_MILLIS = 10_000;

  static final long MIN_STALL_MILLIS = 1000;
  private static final long FENCED_STALL_MILLIS = 5000;
  private static final int FENCED_ROUND_COUNT = 6;

  private final Collection<ObservedServer> servers;
  private boolean hasStalledServer;

  /** {@code servers} is a live view. */
  StallRules(Collection<ObservedServer> servers) {
    this.servers = servers;
  }

  boolean hasStalledServer() {
    return hasStalledServer;
  }

  /**
   * Ends the round, and returns the servers whose stall is their own fault.
   *
   * @param hasTrialSucceeded whether the coordinator has synced a new log file in this round
   */
  Map<ObservedServer, Finding> finishRound(boolean hasTrialSucceeded) {
    List<ObservedServer> stalled = servers.stream().filter(StallRules::isStalled).toList();
    boolean isStoreWorking =
        hasTrialSucceeded && !SilenceRules.isMajority(stalled.size(), servers.size());
    hasStalledServer = !stalled.isEmpty();
    Map<ObservedServer, Finding> findings = new LinkedHashMap<>();
    for (ObservedServer server : servers) {
      if (!isStalled(server)) {
        server.stalledRoundCount = 0;
      } else if (isStoreWorking) {
        server.stalledRoundCount++;
        findings.put(
            server,
            Finding.formatFinding(
                Cause.LOG_STALLED,
                "it has waited %d ms for its log, %d ms for a NameNode and %d ms for its disk",
                server.heartbeat.getLogStallMillis(),
                server.nameNodeSilenceMillis,
                server.heartbeat.getScratchStallMillis()));
      }
      server.hasLogAdvanced = false;
    }
    return findings;
  }

  /** Such a server serves nothing, so fencing it takes no capacity away and needs no budget. */
  static boolean shouldFence(ObservedServer server) {
    return server.stalledRoundCount >= FENCED_ROUND_COUNT
        && server.getStallMillis() >= FENCED_STALL_MILLIS;
  }

  private static boolean isStalled(ObservedServer server) {
    return server.getStallMillis() >= MIN_STALL_MILLIS;
  }
}
