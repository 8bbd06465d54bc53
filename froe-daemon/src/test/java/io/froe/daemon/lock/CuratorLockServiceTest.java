package io.froe.daemon.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.PortRange;
import io.froe.runtime.process.Ports;
import java.io.IOException;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.Configuration;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.log4j.LogManager;
import org.apache.log4j.SimpleLayout;
import org.apache.log4j.WriterAppender;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.auth.DigestLoginModule;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CuratorLockServiceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;
  private final List<CuratorLockService> services = new ArrayList<>();

  private PortRange ports;
  private ServerCnxnFactory zooKeeper;

  @BeforeEach
  void startFirstZooKeeper() throws Exception {
    ports = PortRange.reservePorts(3);
    startZooKeeper("first");
  }

  @AfterEach
  void stopEverything() throws IOException {
    services.forEach(CuratorLockService::close);
    zooKeeper.shutdown();

    ports.close();
  }

  @Test
  void reportsLocksAsTheyAreTakenAndReleased() throws Exception {
    List<Optional<Set<Long>>> reports = new CopyOnWriteArrayList<>();
    connectService("30s").watchServerLocks(reports::add);
    CuratorLockService first = connectService("30s");
    first.holdServerLock(1);
    connectService("30s").holdServerLock(2);
    awaitLastValue(reports, Optional.of(Set.of(1L, 2L)));

    first.close();

    awaitLastValue(reports, Optional.of(Set.of(2L)));
  }

  @Test
  void warnsOfASessionTimeoutThatZooKeeperHasLimited() throws IOException {
    StringWriter output = new StringWriter();
    WriterAppender appender = new WriterAppender(new SimpleLayout(), output);
    LogManager.getLogger(CuratorLockService.class).addAppender(appender);
    try {
      connectService("2h");

      Polling.waitUntil(
          "the warning is logged",
          TIMEOUT,
          () -> output.toString().contains("granted sessionTimeout=3600000ms instead of"));
    } finally {
      LogManager.getLogger(CuratorLockService.class).removeAppender(appender);
    }
  }

  @Test
  void reportsTheGrantedTimeoutIfCuratorHasRecordedZero() throws IOException {
    StringWriter output = new StringWriter();
    WriterAppender appender = new WriterAppender(new SimpleLayout(), output);
    LogManager.getLogger(CuratorLockService.class).addAppender(appender);
    try {
      services.add(
          CuratorLockService.connect(
              Settings.createFrom(
                  Map.of("zookeeper.endpoints", formatEndpoint(0), "lock.session-timeout", "2h")),
              (hosts, timeout, watcher, isReadOnly) ->
                  new ZooKeeper(hosts, timeout, watcher) {
                    /** Curator records the timeout on the event thread. */
                    @Override
                    public int getSessionTimeout() {
                      return Thread.currentThread().getName().endsWith("-EventThread")
                          ? 0
                          : super.getSessionTimeout();
                    }
                  }));

      Polling.waitUntil(
          "the warning is logged", TIMEOUT, () -> output.toString().contains("granted"));
      assertThat(output.toString()).contains("granted sessionTimeout=3600000ms");
    } finally {
      LogManager.getLogger(CuratorLockService.class).removeAppender(appender);
    }
  }

  @Test
  void refreshesTheElectionOnlyWhenZooKeeperAnswers() throws Exception {
    List<Boolean> leadership = new CopyOnWriteArrayList<>();
    CuratorLockService service = connectService("30s");
    service.joinElection(formatEndpoint(1), leadership::add);
    assertThat(service.refreshElection()).succeedsWithin(TIMEOUT);
    assertThat(leadership).containsExactly(true);
    zooKeeper.shutdown();

    CompletableFuture<Void> refresh = service.refreshElection();

    assertThat(Polling.pollUntil(Duration.ofMillis(500), refresh::isDone)).isFalse();
    startZooKeeper("first");
    assertThat(refresh).succeedsWithin(TIMEOUT);
  }

  @Test
  void passesYieldedLeadershipToAnotherCandidate() throws Exception {
    List<Boolean> firstLeadership = new CopyOnWriteArrayList<>();
    List<Boolean> secondLeadership = new CopyOnWriteArrayList<>();
    CuratorLockService first = connectService("30s");
    first.joinElection(formatEndpoint(1), firstLeadership::add);
    awaitLastValue(firstLeadership, true);
    connectService("30s").joinElection(formatEndpoint(2), secondLeadership::add);

    first.yieldLeadership();

    awaitLastValue(secondLeadership, true);
    awaitLastValue(firstLeadership, false);
  }

  @Test
  @Tag("full")
  void replacesALeaderOfThePreviousReleaseOnlyAfterFinalization() throws Exception {
    List<Boolean> oldLeadership = new CopyOnWriteArrayList<>();
    List<Boolean> newLeadership = new CopyOnWriteArrayList<>();
    List<String> leaders = new CopyOnWriteArrayList<>();
    try (ServerSocket leaderPort = Ports.bindPort("127.0.0.1", ports.getFirstPort() + 1);
        CuratorFramework client =
            CuratorFrameworkFactory.newClient(formatEndpoint(0), new RetryNTimes(3, 100))) {
      String oldEndpoint = "127.0.0.1:" + leaderPort.getLocalPort();
      connectService("30m").joinElection(oldEndpoint, oldLeadership::add);
      awaitLastValue(oldLeadership, true);
      client.start();
      client
          .setData()
          .forPath(RuntimeSettings.ZOOKEEPER_ROOT.defaultValue() + "/election", new byte[0]);
      ClusterVersion version = new ClusterVersion();
      CuratorLockService standby = connectService("1m");
      standby.setClusterVersion(version);
      standby.joinElection(formatEndpoint(2), newLeadership::add);
      standby.watchCoordinator(leaders::add);
      awaitLastValue(leaders, oldEndpoint);
      assertThat(newLeadership).isEmpty();

      version.acceptNumber(ClusterVersion.NEWEST);

      awaitLastValue(newLeadership, true);
      awaitLastValue(oldLeadership, false);
    }
  }

  @Test
  @Tag("full")
  void takesLockAndLeadershipAgainAfterZooKeeperIsWiped() throws Exception {
    List<Optional<Set<Long>>> locks = new CopyOnWriteArrayList<>();
    List<Boolean> leadership = new CopyOnWriteArrayList<>();
    CuratorLockService coordinator = connectService("2s");
    coordinator.watchServerLocks(locks::add);
    coordinator.joinElection(formatEndpoint(1), leadership::add);
    connectService("2s").holdServerLock(7);
    awaitLastValue(locks, Optional.of(Set.of(7L)));
    awaitLastValue(leadership, true);

    zooKeeper.shutdown();
    awaitLastValue(locks, Optional.empty());
    startZooKeeper("wiped");

    awaitLastValue(locks, Optional.of(Set.of(7L)));
    List<String> endpoints = new CopyOnWriteArrayList<>();
    connectService("30s").watchCoordinator(endpoints::add);
    awaitLastValue(endpoints, formatEndpoint(1));
    assertThat(leadership).containsExactly(true);
  }

  @Test
  void replacesLeaderWhosePortRefusesBeforeItsSessionExpires() throws Exception {
    List<Boolean> firstLeadership = new CopyOnWriteArrayList<>();
    List<Boolean> secondLeadership = new CopyOnWriteArrayList<>();
    List<String> endpoints = new CopyOnWriteArrayList<>();
    connectService("30s").watchCoordinator(endpoints::add);
    try (ServerSocket leaderPort = Ports.bindPort("127.0.0.1", ports.getFirstPort() + 1)) {
      connectService("10m").joinElection(formatEndpoint(1), firstLeadership::add);
      awaitLastValue(endpoints, formatEndpoint(1));
      connectService("2s").joinElection(formatEndpoint(2), secondLeadership::add);
      leaderPort.setSoTimeout((int) TIMEOUT.toMillis());
      leaderPort.accept().close();
      leaderPort.accept().close();
      assertThat(secondLeadership).isEmpty();
    }

    awaitLastValue(secondLeadership, true);
    awaitLastValue(firstLeadership, false);
    awaitLastValue(endpoints, formatEndpoint(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Tag("full")
  void onlyASingleStandbyReplacesASilentLeaderWithoutZooKeeper(boolean isOnlyStandby)
      throws Exception {
    List<Boolean> leadership = new CopyOnWriteArrayList<>();
    List<String> endpoints = new CopyOnWriteArrayList<>();
    connectService("30s").watchCoordinator(endpoints::add);
    try (ServerSocket leaderPort =
            new ServerSocket(
                ports.getFirstPort() + 1, /* backlog= */ 1, InetAddress.getLoopbackAddress());
        CuratorFramework client =
            CuratorFrameworkFactory.newClient(formatEndpoint(0), new RetryNTimes(3, 100))) {
      connectService("10m").joinElection(formatEndpoint(1), unused -> {});
      awaitLastValue(endpoints, formatEndpoint(1));
      client.start();
      if (!isOnlyStandby) {
        client
            .create()
            .forPath(RuntimeSettings.ZOOKEEPER_ROOT.defaultValue() + "/election/candidate-other:1");
      }
      connectService("12s").joinElection(formatEndpoint(2), leadership::add);
      leaderPort.setSoTimeout((int) TIMEOUT.toMillis());
      leaderPort.accept().close();
      leaderPort.accept().close();

      // The next probes fill the backlog, after which the port is silent.
      zooKeeper.shutdown();

      assertThat(
              Polling.pollUntil(
                  isOnlyStandby ? TIMEOUT : Duration.ofSeconds(6), () -> !leadership.isEmpty()))
          .isEqualTo(isOnlyStandby);
      startZooKeeper("first");
      awaitLastValue(endpoints, formatEndpoint(2));
      awaitLastValue(leadership, true);
      assertThat(leadership).containsExactly(true);
    }
  }

  @Test
  @Tag("full")
  void connectsAgainAfterFailedAuthentication() throws Exception {
    List<Optional<Set<Long>>> locks = new CopyOnWriteArrayList<>();
    Configuration.setConfiguration(new LoginWithoutCredentials());
    try {
      connectService("2s").watchServerLocks(locks::add);
      ZKDatabase database = zooKeeper.getZooKeeperServer().getZKDatabase();
      assertThat(Polling.pollUntil(TIMEOUT, () -> database.getSessionCount() > 0)).isTrue();
    } finally {
      Configuration.setConfiguration(null);
    }

    connectService("30s").holdServerLock(7);

    awaitLastValue(locks, Optional.of(Set.of(7L)));
  }

  private void startZooKeeper(String directoryName) throws Exception {
    Path dataDirectory = directory.resolve(directoryName);
    ZooKeeperServer server =
        new ZooKeeperServer(dataDirectory.toFile(), dataDirectory.toFile(), 100);
    server.setMaxSessionTimeout((int) Duration.ofHours(1).toMillis());
    zooKeeper =
        ServerCnxnFactory.createFactory(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getFirstPort()), 0);
    zooKeeper.startup(server);
  }

  private CuratorLockService connectService(String sessionTimeout) {
    Settings settings =
        Settings.DEFAULTS
            .withValue(RuntimeSettings.ZOOKEEPER_ENDPOINTS, formatEndpoint(0))
            .withValue(RuntimeSettings.LOCK_SESSION_TIMEOUT, sessionTimeout);
    services.add(CuratorLockService.connect(settings));
    return Iterables.getLast(services);
  }

  private String formatEndpoint(int portOffset) {
    return "127.0.0.1:" + (ports.getFirstPort() + portOffset);
  }

  private static <T> void awaitLastValue(List<T> values, T expected) throws IOException {
    assertThat(Polling.pollUntil(TIMEOUT, () -> expected.equals(Iterables.getLast(values, null))))
        .as("the last of %s is %s", values, expected)
        .isTrue();
  }

  /** Fails a client's SASL exchange after it has connected, as an unreachable KDC does. */
  private static final class LoginWithoutCredentials extends Configuration {
    @Override
    public AppConfigurationEntry[] getAppConfigurationEntry(String name) {
      return new AppConfigurationEntry[] {
        new AppConfigurationEntry(
            DigestLoginModule.class.getName(),
            AppConfigurationEntry.LoginModuleControlFlag.REQUIRED,
            Map.of())
      };
    }
  }
}
