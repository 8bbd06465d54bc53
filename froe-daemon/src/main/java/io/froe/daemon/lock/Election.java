package io.froe.daemon.lock;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import io.froe.protocol.VersionInterval;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.failover.LeaderMonitor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One candidate for coordinator. The leader owns an ephemeral node that holds its endpoint. Every
 * acquisition increments the version of that node's parent, which makes it a compare-and-swap, and
 * stores the leader's supported cluster versions there.
 *
 * <p>Leadership ends only when another candidate is seen to hold the node: an outage of ZooKeeper
 * causes no failover, and after one the standbys give the leader time to take the node again. A
 * standby does not wait for the session of a failed leader to expire: it takes over when its {@link
 * LeaderMonitor} finds a fault, or when the leader lacks the cluster's version.
 *
 * <p>The only standby leads at once when the leader's host is silent, and acquires the node when
 * ZooKeeper answers again. If the evidence is gone by then, the node's owner leads again. Until
 * then both lead, so a fenced one waits for {@link #completeAfterNextRun} before it takes over.
 */
final class Election implements Reconciler {
  private static final Logger logger = LoggerFactory.getLogger(Election.class);
  private static final String CANDIDATE_PREFIX = "candidate-";

  private final CuratorFramework client;
  private final ClusterVersion clusterVersion;
  private final Function<String, LeaderMonitor> monitorFactory;
  private final Watcher watcher;
  private final String electionPath;
  private final String leaderPath;
  private final Duration sessionTimeout;
  private final String endpoint;
  private final Consumer<Boolean> leadershipListener;
  private final Stopwatch sinceDisconnection = Stopwatch.createUnstarted();
  private final Stopwatch sinceYield = Stopwatch.createUnstarted();

  // Guarded by `this`.
  private boolean isLeader;
  private final Stopwatch sinceOnlyStandby = Stopwatch.createUnstarted();

  private final List<CompletableFuture<Void>> pendingRefreshes = new ArrayList<>();
  private boolean hasSeenLeader;
  private long probedLeaderZxid = -1;
  private volatile @Nullable LeaderMonitor leaderMonitor;

  Election(
      CuratorFramework client,
      ClusterVersion clusterVersion,
      Function<String, LeaderMonitor> monitorFactory,
      Watcher watcher,
      String electionPath,
      Duration sessionTimeout,
      String endpoint,
      Consumer<Boolean> leadershipListener) {
    this.client = client;
    this.clusterVersion = clusterVersion;
    this.monitorFactory = monitorFactory;
    this.watcher = watcher;
    this.electionPath = electionPath;
    this.leaderPath = getLeaderPath(electionPath);
    this.sessionTimeout = sessionTimeout;
    this.endpoint = endpoint;
    this.leadershipListener = leadershipListener;
  }

  static String getLeaderPath(String electionPath) {
    return ZKPaths.makePath(electionPath, "leader");
  }

  @Override
  public void reconcileState() throws Exception {
    reconcileLeadership();
    pendingRefreshes.forEach(refresh -> refresh.complete(null));
    pendingRefreshes.clear();
  }

  /** Completes {@code refresh} after the next run in which all ZooKeeper operations succeed. */
  void completeAfterNextRun(CompletableFuture<Void> refresh) {
    pendingRefreshes.add(refresh);
  }

  private void reconcileLeadership() throws Exception {
    Stat parent = client.checkExists().forPath(electionPath);
    if (parent == null) {
      parent = new Stat();
      client.create().storingStatIn(parent).creatingParentsIfNeeded().forPath(electionPath);
    }
    Set<String> otherCandidates = registerCandidate();
    Stat leader = client.checkExists().usingWatcher(watcher).forPath(leaderPath);
    if (leader == null) {
      if (!isRecent(sinceYield)
          && (isLeader()
              || !isRecent(sinceDisconnection)
              || (leaderMonitor != null && leaderMonitor.findFault().isPresent()))) {
        acquireLeadership(parent, /* replacesLeader= */ false);
      }
      return;
    }
    if (leader.getEphemeralOwner() == CuratorLockService.getSessionId(client)) {
      setLeadership(true);
      if (isRecent(sinceYield)) {
        client.delete().forPath(leaderPath);
      }
      return;
    }
    String leaderEndpoint =
        new String(client.getData().storingStatIn(leader).forPath(leaderPath), UTF_8);
    if (leaderEndpoint.equals(endpoint)) {
      acquireLeadership(parent, /* replacesLeader= */ true);
      return;
    }
    hasSeenLeader = true;
    otherCandidates.remove(leaderEndpoint);
    LeaderMonitor monitor = monitorLeader(leader.getCzxid(), leaderEndpoint);
    followLeader(monitor, /* isOnlyStandby= */ otherCandidates.isEmpty() && !isRecent(sinceYield));
    Optional<String> fault = findVersionMismatch().or(monitor::findFault);
    if (fault.isPresent()) {
      logger.warn("Replacing the coordinator at {}: {}", leaderEndpoint, fault.get());
      acquireLeadership(parent, /* replacesLeader= */ true);
    }
  }

  @Override
  public void handleDisconnection() {
    if (hasSeenLeader) {
      sinceDisconnection.reset().start();
    }
  }

  /** Leaves the leader's node to the other candidates for one session timeout. */
  void yieldLeadership() {
    sinceYield.reset().start();
  }

  /**
   * Leads without ZooKeeper if the leader's host is silent, because ZooKeeper may need an election
   * of its own. Several standbys would fence each other, so they wait. May be called on any thread.
   */
  synchronized void replaceLostLeader() {
    LeaderMonitor monitor = leaderMonitor;
    if (!isLeader && isRecent(sinceOnlyStandby) && monitor != null && monitor.hasLostHost()) {
      logger.warn("Replacing the coordinator before ZooKeeper confirms it: its host is silent");
      setLeadership(true);
    }
  }

  void stopMonitor() {
    LeaderMonitor monitor = leaderMonitor;
    leaderMonitor = null;
    if (monitor != null) {
      monitor.close();
    }
  }

  private boolean isRecent(Stopwatch sinceEvent) {
    return sinceEvent.isRunning() && sinceEvent.elapsed().compareTo(sessionTimeout) < 0;
  }

  private Optional<String> findVersionMismatch() throws Exception {
    if (!clusterVersion.isFinalized()) {
      return Optional.empty();
    }
    VersionInterval stated = VersionInterval.parseFrom(client.getData().forPath(electionPath));
    return ProtocolVersion.findMismatch(
        "it", ProtocolVersion.resolveInterval(stated), clusterVersion.getNumber());
  }

  private LeaderMonitor monitorLeader(long leaderZxid, String leaderEndpoint) {
    LeaderMonitor monitor = leaderMonitor;
    if (monitor == null || leaderZxid != probedLeaderZxid) {
      stopMonitor();
      probedLeaderZxid = leaderZxid;
      monitor = monitorFactory.apply(leaderEndpoint);
      leaderMonitor = monitor;
    }
    return monitor;
  }

  /** Returns the endpoints of the other candidates. Those of earlier releases have no node. */
  private Set<String> registerCandidate() throws Exception {
    Set<String> endpoints = new HashSet<>();
    for (String name : client.getChildren().forPath(electionPath)) {
      if (name.startsWith(CANDIDATE_PREFIX)) {
        endpoints.add(name.substring(CANDIDATE_PREFIX.length()));
      }
    }
    if (!endpoints.remove(endpoint)) {
      client
          .create()
          .withMode(CreateMode.EPHEMERAL)
          .forPath(ZKPaths.makePath(electionPath, CANDIDATE_PREFIX + endpoint));
    }
    return endpoints;
  }

  /** Keeps a leadership that {@link #replaceLostLeader} has begun, while its evidence lasts. */
  private synchronized void followLeader(LeaderMonitor monitor, boolean isOnlyStandby) {
    sinceOnlyStandby.reset();
    if (isOnlyStandby) {
      sinceOnlyStandby.start();
    }
    setLeadership(isLeader && monitor.hasLostHost());
  }

  private synchronized boolean isLeader() {
    return isLeader;
  }

  private void acquireLeadership(Stat parent, boolean replacesLeader) throws Exception {
    List<CuratorOp> operations = new ArrayList<>();
    operations.add(
        client
            .transactionOp()
            .setData()
            .withVersion(parent.getVersion())
            .forPath(electionPath, ProtocolVersion.SUPPORTED.toByteArray()));
    if (replacesLeader) {
      operations.add(client.transactionOp().delete().forPath(leaderPath));
    }
    operations.add(
        client
            .transactionOp()
            .create()
            .withMode(CreateMode.EPHEMERAL)
            .forPath(leaderPath, endpoint.getBytes(UTF_8)));
    client.transaction().forOperations(operations);
    stopMonitor();
    setLeadership(true);
  }

  private synchronized void setLeadership(boolean isElected) {
    if (isLeader != isElected) {
      isLeader = isElected;
      leadershipListener.accept(isElected);
    }
  }
}
