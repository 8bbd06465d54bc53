package io.froe.daemon.lock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.froe.runtime.Cancellable;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.failover.FailoverPolicy;
import io.froe.runtime.failover.LeaderMonitor;
import io.froe.runtime.lock.LockService;
import io.froe.runtime.network.SystemPortProber;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.state.ConnectionState;
import org.apache.curator.retry.RetryNTimes;
import org.apache.curator.utils.ZKPaths;
import org.apache.curator.utils.ZookeeperFactory;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lock service on ZooKeeper.
 *
 * <p>Each request adds a reconciler, which compares ZooKeeper with the desired state and corrects
 * it. All reconcilers run after every watch event and periodically. None assumes that any node
 * exists, so an expired session, an outage and a wiped ensemble need no code of their own. The
 * periodic run also keeps the session's idle time far below that of the client's own pings, which
 * lets a process pause for over half of the session timeout without losing its connection.
 *
 * <p>Thread-safe. Reconcilers and listeners run on one thread, except for {@link
 * Election#replaceLostLeader}.
 */
public final class CuratorLockService implements LockService, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(CuratorLockService.class);
  private static final int RUNS_PER_SESSION_TIMEOUT = 16;

  private final CuratorFramework client;
  private final Settings settings;
  private final Duration sessionTimeout;
  private final String serversPath;
  private final String electionPath;
  private final List<Reconciler> reconcilers = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isRunQueued = new AtomicBoolean();
  private final AtomicLong eventCount = new AtomicLong();
  private final Watcher watcher = event -> handleEvent();
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1,
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("froe-locks").build(),
          new ThreadPoolExecutor.DiscardPolicy());

  private ClusterVersion clusterVersion = new ClusterVersion();

  private CuratorLockService(Settings settings, ZookeeperFactory handleFactory) {
    this.settings = settings;
    sessionTimeout = settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT);
    serversPath = ZKPaths.makePath(settings.get(RuntimeSettings.ZOOKEEPER_ROOT), "servers");
    electionPath = ZKPaths.makePath(settings.get(RuntimeSettings.ZOOKEEPER_ROOT), "election");
    int timeoutMillis = Math.toIntExact(sessionTimeout.toMillis());
    client =
        CuratorFrameworkFactory.builder()
            .connectString(Joiner.on(',').join(settings.get(RuntimeSettings.ZOOKEEPER_ENDPOINTS)))
            .sessionTimeoutMs(timeoutMillis)
            .connectionTimeoutMs(timeoutMillis / 4)
            .retryPolicy(new RetryNTimes(0, 0))
            .zookeeperFactory(handleFactory)
            .ensembleTracker(false)
            .dontUseContainerParents()
            .defaultData(new byte[0])
            .build();
  }

  /** Returns at once, and connects in the background for as long as it takes. */
  public static CuratorLockService connect(Settings settings) {
    return connect(
        settings,
        (hosts, timeout, defaultWatcher, isReadOnly) ->
            new ZooKeeper(
                hosts, timeout, defaultWatcher, isReadOnly, new ResponsiveHostProvider(hosts)));
  }

  static CuratorLockService connect(Settings settings, ZookeeperFactory handleFactory) {
    CuratorLockService service = new CuratorLockService(settings, handleFactory);
    service.startClient();
    return service;
  }

  /** Has this candidate replace a leader that lacks the version. Precedes {@link #joinElection}. */
  public void setClusterVersion(ClusterVersion version) {
    clusterVersion = version;
  }

  @Override
  public void holdServerLock(long incarnation) {
    String path = ZKPaths.makePath(serversPath, Long.toString(incarnation));
    addReconciler(
        () -> {
          Stat stat = client.checkExists().usingWatcher(watcher).forPath(path);
          if (stat == null) {
            client.create().creatingParentsIfNeeded().withMode(CreateMode.EPHEMERAL).forPath(path);
            logger.info("Took the lock of incarnation={}", incarnation);
          } else if (stat.getEphemeralOwner() != getSessionId(client)) {
            // One transaction, so that no watcher sees the lock released.
            client
                .transaction()
                .forOperations(
                    client.transactionOp().delete().forPath(path),
                    client.transactionOp().create().withMode(CreateMode.EPHEMERAL).forPath(path));
          }
        });
  }

  @Override
  public Cancellable watchServerLocks(Consumer<Optional<Set<Long>>> listener) {
    Consumer<Optional<Set<Long>>> changeListener = new ChangeFilter<>(listener);
    return addReconciler(
        new Reconciler() {
          @Override
          public void reconcileState() throws Exception {
            changeListener.accept(Optional.of(listServerLocks()));
          }

          @Override
          public void handleDisconnection() {
            changeListener.accept(Optional.empty());
          }
        });
  }

  @Override
  public void joinElection(String endpoint, Consumer<Boolean> leadershipListener) {
    addReconciler(
        new Election(
            client,
            clusterVersion,
            leader ->
                new LeaderMonitor(
                    new SystemPortProber(),
                    leader,
                    settings,
                    new FailoverPolicy(settings, leader),
                    policy -> handleLeaderState(leader, policy)),
            watcher,
            electionPath,
            sessionTimeout,
            endpoint,
            leadershipListener));
  }

  @Override
  public CompletableFuture<Void> refreshElection() {
    CompletableFuture<Void> refresh = new CompletableFuture<>();
    executor.execute(
        () -> {
          Iterables.filter(reconcilers, Election.class)
              .forEach(election -> election.completeAfterNextRun(refresh));
          queueRun();
        });
    return refresh;
  }

  @Override
  public void yieldLeadership() {
    executor.execute(
        () -> Iterables.filter(reconcilers, Election.class).forEach(Election::yieldLeadership));
    queueRun();
  }

  @Override
  public Cancellable watchCoordinator(Consumer<String> endpointListener) {
    return addReconciler(new CoordinatorWatch(new ChangeFilter<>(endpointListener)));
  }

  /** Ends the session, which releases its locks. */
  @Override
  public void close() {
    executor.shutdownNow();
    Iterables.filter(reconcilers, Election.class).forEach(Election::stopMonitor);
    client.close();
  }

  static long getSessionId(CuratorFramework client) throws Exception {
    return client.getZookeeperClient().getZooKeeper().getSessionId();
  }

  private void startClient() {
    client.getConnectionStateListenable().addListener((unused, state) -> handleState(state));
    client.start();
    long intervalMillis = Math.max(1, sessionTimeout.toMillis() / RUNS_PER_SESSION_TIMEOUT);
    executor.scheduleWithFixedDelay(this::queueRun, intervalMillis, intervalMillis, MILLISECONDS);
    long timeoutMillis = Math.max(1, sessionTimeout.toMillis());
    executor.scheduleWithFixedDelay(
        this::retryFailedAuthentication, timeoutMillis, timeoutMillis, MILLISECONDS);
  }

  /** A failed SASL exchange ends ZooKeeper's client, and Curator replaces only an expired one. */
  private void retryFailedAuthentication() {
    try {
      if (client.getZookeeperClient().getZooKeeper().getState() == ZooKeeper.States.AUTH_FAILED) {
        logger.warn("Authentication with ZooKeeper failed; starting a new session");
        client.getZookeeperClient().reset();
      }
    } catch (Exception e) {
      logger.warn("Cannot start a new ZooKeeper session: {}", e.toString());
    }
  }

  private void handleState(ConnectionState state) {
    logger.info(
        "ZooKeeper connection to {} is {}",
        client.getZookeeperClient().getCurrentConnectionString(),
        state);
    if (state.isConnected()) {
      executor.execute(this::checkSessionTimeout);
    } else {
      executor.execute(() -> reconcilers.forEach(Reconciler::handleDisconnection));
    }
    handleEvent();
  }

  /** Asks the handle, because Curator's copy of the timeout can be 0 during a session. */
  private void checkSessionTimeout() {
    try {
      int grantedMillis = client.getZookeeperClient().getZooKeeper().getSessionTimeout();
      // A handle without a session has 0. Its next session is checked again.
      if (grantedMillis > 0 && grantedMillis != sessionTimeout.toMillis()) {
        logger.warn(
            "ZooKeeper has granted sessionTimeout={}ms instead of {}={}ms. Change its minSessionTimeout"
                + " or maxSessionTimeout",
            grantedMillis,
            RuntimeSettings.LOCK_SESSION_TIMEOUT.key(),
            sessionTimeout.toMillis());
      }
    } catch (Exception e) {
      logger.warn("Cannot read ZooKeeper's session timeout: {}", e.toString());
    }
  }

  private void handleLeaderState(String leaderEndpoint, FailoverPolicy policy) {
    Iterables.filter(reconcilers, Election.class).forEach(Election::replaceLostLeader);
    String host = HostAndPort.fromString(leaderEndpoint).getHost();
    if (policy.isHostSilent()
        && settings.get(RuntimeSettings.ZOOKEEPER_ENDPOINTS).stream()
            .anyMatch(member -> member.getHost().equals(host))) {
      // The session may be connected to the same host, which it would notice much later.
      try {
        client.getZookeeperClient().getZooKeeper().getTestable().closeSocket();
      } catch (Exception e) {
        logger.debug("The ZooKeeper session has no connection to close", e);
      }
    }
    queueRun();
  }

  private void handleEvent() {
    eventCount.incrementAndGet();
    queueRun();
  }

  private Set<Long> listServerLocks() throws Exception {
    try {
      return client.getChildren().usingWatcher(watcher).forPath(serversPath).stream()
          .map(Longs::tryParse)
          .filter(Objects::nonNull)
          .sorted()
          .collect(ImmutableSet.toImmutableSet());
    } catch (KeeperException.NoNodeException e) {
      client.create().idempotent().creatingParentsIfNeeded().forPath(serversPath);
      return listServerLocks();
    }
  }

  private Cancellable addReconciler(Reconciler reconciler) {
    reconcilers.add(reconciler);
    queueRun();
    return () -> reconcilers.remove(reconciler);
  }

  private void queueRun() {
    if (!isRunQueued.getAndSet(true)) {
      executor.execute(this::runReconcilers);
    }
  }

  private void runReconcilers() {
    isRunQueued.set(false);
    for (Reconciler reconciler : reconcilers) {
      try {
        if (client.getZookeeperClient().isConnected()) {
          reconciler.reconcileState();
        } else {
          reconciler.handleDisconnection();
        }
      } catch (KeeperException.ConnectionLossException
          | KeeperException.SessionExpiredException
          | KeeperException.NoNodeException
          | KeeperException.NodeExistsException
          | KeeperException.BadVersionException
          | InterruptedException e) {
        logger.debug("ZooKeeper changed during an operation, which the next run repeats", e);
      } catch (Exception e) {
        logger.warn("A ZooKeeper operation failed, and will be repeated: {}", e.toString());
      }
    }
  }

  /**
   * Reports the elected endpoint. Every server has one, so it reads only after an event, and once
   * in each session timeout in case an event was missed.
   */
  private final class CoordinatorWatch implements Reconciler {
    private final Consumer<String> listener;
    private int skippedRunCount;
    private long readAtEventCount = -1;

    CoordinatorWatch(Consumer<String> listener) {
      this.listener = listener;
    }

    @Override
    public void reconcileState() throws Exception {
      long currentCount = eventCount.get();
      if (currentCount == readAtEventCount && ++skippedRunCount < RUNS_PER_SESSION_TIMEOUT) {
        return;
      }
      String path = Election.getLeaderPath(electionPath);
      if (client.checkExists().usingWatcher(watcher).forPath(path) != null) {
        listener.accept(new String(client.getData().forPath(path), UTF_8));
      }
      readAtEventCount = currentCount;
      skippedRunCount = 0;
    }
  }

  /** Forwards only the values that differ from their predecessor. */
  private static final class ChangeFilter<T> implements Consumer<T> {
    private final Consumer<T> listener;
    private @Nullable T lastValue;

    ChangeFilter(Consumer<T> listener) {
      this.listener = listener;
    }

    @Override
    public void accept(T value) {
      if (!value.equals(lastValue)) {
        lastValue = value;
        listener.accept(value);
      }
    }
  }
}
