package io.froe.runtime.failover;

import com.google.common.net.HostAndPort;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.network.PortState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Decides when a standby coordinator or NameNode replaces its leader. It has no clock, thread or
 * I/O. {@link LeaderMonitor} supplies the probes of both roles. A NameNode adds its calls and its
 * witnesses.
 *
 * <p>Invariant: a lasting fault causes no cycle of failovers. Each rule either needs a leader that
 * was once well, which a restarted predecessor never sees, or a comparison that at most one side
 * wins. A wrong verdict costs one failover, and never data (I1). Thread-safe.
 */
public final class FailoverPolicy {
  /** A transition to active may lock the leader's namespace for this long. */
  public static final Duration TRANSITION_TIMEOUT = Duration.ofSeconds(35);

  /**
   * No request waits for a control role, so slowness takes longer to count than a server's does.
   * The leader can then still evict the server on its own host, which a successor would judge anew.
   */
  private static final int MIN_SLOW_SECONDS = 10;

  /** What each side tells the other through the witnesses. */
  public record Report(boolean isActive, int workerCount, boolean losesLargePackets) {}

  private final int slowSampleCount;
  private final Duration transitionTimeout;
  private final List<String> zooKeeperHosts;
  private final String leaderHost;
  private final WitnessRules witnesses;
  private SlownessWindow slowness;
  private CallRules calls;
  private PortState portState = PortState.OPEN;
  private boolean hasAccepted;
  private boolean canServe = true;
  private Optional<String> slownessFault = Optional.empty();
  private boolean isCallSuspect;
  private boolean isSuspicionValid;
  private Optional<String> callFault = Optional.empty();

  /** Creates the policy of a role without workers or witnesses of its own. */
  public FailoverPolicy(Settings settings, String leaderEndpoint) {
    this(settings, leaderEndpoint, /* witnessCount= */ 0, TRANSITION_TIMEOUT, /* nowNanos= */ 0);
  }

  public FailoverPolicy(
      Settings settings,
      String leaderEndpoint,
      int witnessCount,
      Duration transitionTimeout,
      long nowNanos) {
    this.transitionTimeout = transitionTimeout;
    leaderHost = HostAndPort.fromString(leaderEndpoint).getHost();
    zooKeeperHosts =
        settings.get(RuntimeSettings.ZOOKEEPER_ENDPOINTS).stream()
            .map(HostAndPort::getHost)
            .toList();
    slowSampleCount =
        (int)
            Math.max(
                MIN_SLOW_SECONDS, settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT).toSeconds());
    witnesses = new WitnessRules(witnessCount);
    slowness = new SlownessWindow(slowSampleCount);
    calls = new CallRules(witnesses, transitionTimeout, nowNanos);
  }

  /** Returns the evidence for replacing the leader now. */
  public synchronized Optional<String> findFault() {
    if (witnesses.losesLargePackets()) {
      // This process would be replaced in turn, so ZooKeeper decides.
      return Optional.empty();
    }
    return findHostFault()
        .or(() -> callFault)
        .or(
            () ->
                canServe && witnesses.isOnlyLeaderLosingLargePackets()
                    ? Optional.of("it exchanges only small packets with the JournalNodes")
                    : Optional.empty());
  }

  /** Discards the direct evidence, because this process leads or has tried to. */
  public synchronized void forgetLeader(long nowNanos) {
    hasAccepted = false;
    slowness = new SlownessWindow(slowSampleCount);
    slownessFault = Optional.empty();
    calls = new CallRules(witnesses, transitionTimeout, nowNanos);
    isCallSuspect = false;
    isSuspicionValid = false;
    callFault = Optional.empty();
  }

  public synchronized boolean isHostSilent() {
    return portState == PortState.SILENT;
  }

  /** Returns whether the leader's host is silent, and that is a reason to replace it. */
  public synchronized boolean hasLostHost() {
    return isHostSilent() && findFault().isPresent();
  }

  public synchronized void recordPortState(PortState state) {
    portState = state;
    hasAccepted |= state == PortState.OPEN;
  }

  /** Returns whether the next sample needs the response times of the ZooKeeper servers. */
  synchronized boolean needsZooKeeperTimes() {
    return slowness.needsWitnesses();
  }

  /** Adds the mean response times of one second. */
  synchronized void recordResponseTimes(
      long leaderNanos, List<Long> zooKeeperNanos, double cpuLoad) {
    // An outage must not count against the leader once it is back.
    slowness.addSample(portState == PortState.OPEN ? leaderNanos : 0, zooKeeperNanos, cpuLoad);
    // Across a link that was slow from the start, two standbys would replace each other in turn.
    boolean isSlow =
        slowness.isSlow()
            && (slowness.hasBeenFast()
                || slowness.findFastWitnesses().stream()
                    .map(zooKeeperHosts::get)
                    .anyMatch(leaderHost::equals));
    slownessFault =
        isSlow
            ? Optional.of(
                "it answers in at least %d ms, against %s ms of the ZooKeeper servers"
                    .formatted(
                        Duration.ofNanos(leaderNanos).toMillis(),
                        zooKeeperNanos.stream()
                            .map(nanos -> Duration.ofNanos(nanos).toMillis())
                            .toList()))
            : Optional.empty();
  }

  /** Sets the number of workers with a recent heartbeat to this process. */
  public synchronized void recordOwnWorkers(int workerCount) {
    canServe = workerCount >= FileStore.REPLICA_COUNT;
  }

  /** A fault counts in two successive calls, if the witnesses had a quorum in between. */
  public synchronized void recordCall(LeaderCall call, long nowNanos) {
    Optional<String> fault = calls.evaluateCall(call, nowNanos);
    callFault = isSuspicionValid ? fault : Optional.empty();
    isCallSuspect = fault.isPresent();
    isSuspicionValid = false;
  }

  /** Returns whether {@link #recordQuorum} should precede the next call. */
  public synchronized boolean needsQuorumCheck() {
    return isCallSuspect;
  }

  /** The leader also stalls without a quorum of the witnesses, which may just have returned. */
  public synchronized void recordQuorum(boolean hasQuorum) {
    isSuspicionValid = isCallSuspect && hasQuorum;
  }

  /** Adds the results of a call to a witness with full-size packets, and of a small one. */
  public synchronized void recordEcho(int witnessIndex, boolean isEchoed, boolean isAvailable) {
    witnesses.recordEcho(witnessIndex, isEchoed, isAvailable);
  }

  /** Adds the leader's last report to a witness. It is inactive if the witness has none. */
  public synchronized void recordRelay(int witnessIndex, Report leader, int ownWorkerCount) {
    witnesses.recordRelay(witnessIndex, leader, ownWorkerCount);
  }

  public synchronized Report createReport(boolean isActive, int workerCount) {
    return new Report(isActive, workerCount, witnesses.losesLargePackets());
  }

  /** There is none until the port has accepted a connection, as across a lasting partition. */
  private Optional<String> findHostFault() {
    if (!hasAccepted) {
      return Optional.empty();
    }
    return switch (portState) {
      case REFUSED -> Optional.of("its process has exited");
      // The leader may serve on the other side of a partition. If not, ZooKeeper replaces it.
      case SILENT -> canServe ? Optional.of("its host is silent") : Optional.empty();
      case OPEN -> slownessFault;
    };
  }
}
