package io.froe.hdfs.failover;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.ha.HAServiceProtocol.HAServiceState;
import org.apache.hadoop.hdfs.NameNodeProxies;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.net.ConnectTimeoutException;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a standby NameNode find that the active one cannot serve, although its host and its
 * ZooKeeper session live: it hangs with its namespace locked or its edit log stalled, loses
 * full-size packets, or is cut off from the DataNodes. Thread-safe.
 */
final class ActivePeerProbe implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ActivePeerProbe.class);
  private static final String MISSING_PATH = "/froe-missing-path";
  private static final long MIN_INTERVAL_MILLIS = 1000;
  private static final int REQUIRED_SAMPLE_COUNT = 6;

  /** A transition to active may lock the namespace for this long. */
  static final Duration TRANSITION_TIMEOUT = Duration.ofSeconds(35);

  /** Lets a test shorten {@link #TRANSITION_TIMEOUT}. */
  private static final String TRANSITION_TIMEOUT_KEY = "froe.namenode.transition-timeout";

  private final Configuration configuration;
  private final NameNode nameNode;
  private final HeartbeatComparison heartbeats;
  private final String peerAddress;

  /** Whether the peer's edits also wait for its own disk. */
  private final boolean hasLocalEdits;

  private final List<JournalNodeClient> journalNodes;
  private final HeartbeatCounter ownCounter = new HeartbeatCounter();
  private final HeartbeatCounter peerCounter = new HeartbeatCounter();
  private int cutOffSampleCount;
  private boolean wasPeerActive;
  private boolean isAwaitingSync;
  private final HangTimer hangTimer;
  private volatile boolean isClosed;

  ActivePeerProbe(
      Configuration configuration,
      NameNode nameNode,
      HeartbeatComparison heartbeats,
      String peerAddress,
      boolean hasLocalEdits,
      Duration callTimeout,
      List<JournalNodeClient> journalNodes) {
    this.configuration = new Configuration(configuration);
    this.configuration.setLong("ipc.client.rpc-timeout.ms", callTimeout.toMillis());
    this.nameNode = nameNode;
    this.heartbeats = heartbeats;
    this.peerAddress = peerAddress;
    this.hasLocalEdits = hasLocalEdits;
    this.journalNodes = journalNodes;
    long timeoutMillis =
        configuration.getTimeDuration(
            TRANSITION_TIMEOUT_KEY, TRANSITION_TIMEOUT.toMillis(), MILLISECONDS);
    hangTimer = new HangTimer(Ticker.systemTicker(), Duration.ofMillis(timeoutMillis));
  }

  /** Starts a thread, which gives {@code listener} the evidence for replacing the peer. */
  void startProbing(Consumer<String> listener) {
    long heartbeatMillis =
        configuration.getTimeDuration("dfs.heartbeat.interval", 0, SECONDS, MILLISECONDS);
    long intervalMillis = Math.max(MIN_INTERVAL_MILLIS, 2 * heartbeatMillis);
    DaemonThreads.startThread(
        "froe-active-peer-probe",
        () -> {
          while (!isClosed) {
            // The peer also stalls without a journal quorum, which may just have returned.
            boolean isSuspected = findFault().isPresent() && reachesJournalQuorum();
            Uninterruptibles.sleepUninterruptibly(intervalMillis, MILLISECONDS);
            if (isSuspected) {
              findFault().ifPresent(listener);
            }
          }
        });
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** Across a broken link, two standbys that never connect would replace each other in turn. */
  static boolean indicatesHang(Exception failure, boolean wasPeerActive) {
    return failure instanceof ConnectTimeoutException
        ? wasPeerActive
        : failure instanceof SocketTimeoutException;
  }

  private Optional<String> findFault() {
    try {
      if (nameNode.isStandbyState()) {
        if (heartbeats.isOnlyPeerLosingLargePackets()) {
          return Optional.of("it exchanges only small packets with the JournalNodes");
        }
        cutOffSampleCount = isPeerCutOff() ? cutOffSampleCount + 1 : 0;
        hangTimer.recordResponse();
        return cutOffSampleCount < REQUIRED_SAMPLE_COUNT
            ? Optional.empty()
            : Optional.of("it gets no heartbeats from the DataNodes that reach this one");
      }
    } catch (IOException | RuntimeException e) {
      if (heartbeats.isPeerCutOff()) {
        return Optional.of("it does not answer, and reports too few DataNodes to the JournalNodes");
      }
      if (indicatesHang(e, wasPeerActive && heartbeats.canServeWrites())) {
        // A stalled edit log does not block heartbeats.
        boolean hasProgress = !isAwaitingSync && heartbeats.isPeerHandlingHeartbeats();
        logger.info(
            "A probe of nameNode={} timed out: wasPeerActive={}, hasProgress={}",
            peerAddress,
            wasPeerActive,
            hasProgress);
        long transactionId = nameNode.getFSImage().getLastAppliedOrWrittenTxId();
        return hangTimer.confirmsHang(wasPeerActive, hasProgress, transactionId)
            ? Optional.of("it hangs: " + e.getMessage())
            : Optional.empty();
      }
      logger.debug("Cannot probe nameNode={}", peerAddress, e);
    }
    cutOffSampleCount = 0;
    wasPeerActive = false;
    hangTimer.restartTimer();
    return Optional.empty();
  }

  private boolean isPeerCutOff() throws IOException {
    isAwaitingSync = false;
    ClientProtocol peer =
        NameNodeProxies.createNonHAProxy(
                configuration,
                NetUtils.createSocketAddr(peerAddress),
                ClientProtocol.class,
                UserGroupInformation.getLoginUser(),
                /* withRetries= */ false)
            .getProxy();
    try {
      boolean isActive = peer.getHAServiceState() == HAServiceState.ACTIVE;
      int peerCount = peerCounter.countHeartbeatingNodes(peer);
      int ownCount = ownCounter.countHeartbeatingNodes(nameNode.getRpcServer());
      wasPeerActive = isActive;
      if (isActive && hasLocalEdits) {
        isAwaitingSync = true;
        // A "not found" waits for a sync of the edit log, which holds no lock that the others need.
        peer.getFileInfo(MISSING_PATH);
      }
      return isActive && HeartbeatComparison.isMoreReachable(ownCount, peerCount);
    } finally {
      RPC.stopProxy(peer);
    }
  }

  private boolean reachesJournalQuorum() {
    int majority = journalNodes.size() / 2 + 1;
    return journalNodes.stream().filter(JournalNodeClient::isVoting).limit(majority).count()
        == majority;
  }

  /** The time without an answer, an edit or a relayed heartbeat count of the peer. */
  static final class HangTimer {
    private final Stopwatch sinceProgress;
    private final Duration timeout;
    private long lastTransactionId;
    private int successiveResponseCount;

    HangTimer(Ticker ticker, Duration timeout) {
      this.timeout = timeout;
      sinceProgress = Stopwatch.createStarted(ticker);
    }

    void restartTimer() {
      sinceProgress.reset().start();
      successiveResponseCount = 0;
    }

    void recordResponse() {
      sinceProgress.reset().start();
      successiveResponseCount = Math.min(successiveResponseCount + 1, REQUIRED_SAMPLE_COUNT);
    }

    /**
     * Returns whether a probe's timeout means a hang, and not a lost response. A peer that stops
     * answering over a link that has worked may not answer its clients either, despite progress.
     */
    boolean confirmsHang(boolean wasPeerActive, boolean hasProgress, long transactionId) {
      if (hasProgress && successiveResponseCount < REQUIRED_SAMPLE_COUNT) {
        restartTimer();
        return false;
      }
      return wasPeerActive || hasExpired(transactionId);
    }

    /** {@code transactionId} is the last one that this NameNode has read from the journal. */
    boolean hasExpired(long transactionId) {
      if (transactionId != lastTransactionId) {
        lastTransactionId = transactionId;
        restartTimer();
      }
      return sinceProgress.elapsed().compareTo(timeout) >= 0;
    }
  }

  private static final class HeartbeatCounter {
    private Map<String, Long> heartbeatTimesByUuid = Map.of();

    /** Returns the number of DataNodes with a heartbeat since the previous call. */
    int countHeartbeatingNodes(ClientProtocol source) throws IOException {
      Map<String, Long> previousTimes = heartbeatTimesByUuid;
      heartbeatTimesByUuid =
          Arrays.stream(source.getDatanodeReport(DatanodeReportType.LIVE))
              .collect(
                  toImmutableMap(
                      DatanodeInfo::getDatanodeUuid, DatanodeInfo::getLastUpdateMonotonic));
      return Maps.difference(previousTimes, heartbeatTimesByUuid).entriesDiffering().size();
    }
  }
}
