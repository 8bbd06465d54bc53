package io.froe.server.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ImmutableSet;
import io.froe.client.dispatch.Dispatcher;
import io.froe.log.write.LogWriter;
import io.froe.protocol.CoordinatorAnnouncement;
import io.froe.protocol.HealthReport;
import io.froe.protocol.HealthVerdicts;
import io.froe.protocol.HealthViewServiceGrpc;
import io.froe.protocol.NodeHealth;
import io.froe.protocol.PeerServiceGrpc;
import io.froe.protocol.PingMessage;
import io.froe.protocol.ProcessorEvidence;
import io.froe.protocol.ServerAddress;
import io.froe.runtime.Environment;
import io.froe.runtime.ProcessorLoad;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.memory.WorkPacer;
import io.froe.server.hosting.CoordinatorLocator;
import io.froe.transport.Transport;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends this server's evidence to the coordinator, and applies the verdicts in the response. It
 * uses only the timer and the network threads, so no work of the server delays it. Thread-safe.
 */
public final class HealthReporter {
  private static final Logger logger = LoggerFactory.getLogger(HealthReporter.class);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);
  private static final int INTERVALS_PER_REPORT = 2;
  private static final int INTERVALS_PER_LOAD_SAMPLE = 5;

  /** A host that gets less of its processors is starved, whatever it does with them. */
  private static final double MIN_UNSTOLEN_SHARE = 0.25;

  private final Environment environment;
  private final ServerAddress address;
  private final CoordinatorLocator locator;
  private final List<Dispatcher> dispatchers;
  private final LogWriter log;
  private final WorkPacer pacer;
  private final Consumer<Boolean> evictionListener;
  private final PeerProber peers;
  private final PipelineProber pipelines;
  private final Duration sessionTimeout;
  private final AtomicBoolean isReporting = new AtomicBoolean();
  private final AtomicLong reportDelayNanos = new AtomicLong();

  private volatile HealthVerdicts verdicts = HealthVerdicts.getDefaultInstance();
  private volatile BooleanSupplier isStopping = () -> false;
  private volatile Supplier<String> exitToken = () -> "";
  private volatile boolean hasReportFailed;
  private volatile double cpuUsage;
  private volatile double hostCpuLoad;
  private volatile ProcessorEvidence processors = ProcessorEvidence.getDefaultInstance();
  private volatile long reportedDurablePosition;
  private volatile double logBytesPerSecond;

  // Confined to the timer.
  private long intervalCount;
  private long intervalStartNanos;
  private long loadSampleNanos;
  private long sampledCpuNanos;
  private long pauseNanos;
  private long sampledLogPosition;

  public HealthReporter(
      Environment environment,
      Settings settings,
      Transport transport,
      LogStore fileStore,
      ServerAddress address,
      CoordinatorLocator locator,
      List<Dispatcher> dispatchers,
      LogWriter log,
      WorkPacer pacer,
      Consumer<Boolean> evictionListener) {
    this.environment = environment;
    this.address = address;
    this.locator = locator;
    this.dispatchers = dispatchers;
    this.log = log;
    this.pacer = pacer;
    this.evictionListener = evictionListener;
    peers = new PeerProber(environment, transport, address);
    pipelines = new PipelineProber(environment, fileStore, log, address.getIncarnation());
    sessionTimeout = settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT);
    loadSampleNanos = environment.getMonotonicNanos();
    sampledCpuNanos = environment.getProcessCpuNanos();
    hostCpuLoad = environment.getHostCpuLoad();
  }

  /** Returns the service that answers the pings of other servers, and new coordinators. */
  public static ServerServiceDefinition createPeerService(CoordinatorLocator locator) {
    return new PeerServiceGrpc.PeerServiceImplBase() {
      @Override
      public void pingPeer(PingMessage message, StreamObserver<PingMessage> observer) {
        observer.onNext(message);
        observer.onCompleted();
      }

      @Override
      public void announceCoordinator(
          CoordinatorAnnouncement announcement, StreamObserver<PingMessage> observer) {
        locator.followAnnouncement(announcement);
        pingPeer(PingMessage.getDefaultInstance(), observer);
      }
    }.bindService();
  }

  /** {@code exitToken} supplies {@link HealthReport#getExitToken}. */
  public void startReports(Supplier<String> exitToken, BooleanSupplier isStopping) {
    this.isStopping = isStopping;
    this.exitToken = exitToken;
    intervalStartNanos = environment.getMonotonicNanos();
    environment.scheduleRepeatedly(PeerProbe.INTERVAL, this::runInterval);
    locator.addActivationListener(this::reportToNewCoordinator);
  }

  /** Returns whether clients and load balancers should use other servers. */
  public boolean isEvicted() {
    return verdicts.getIsEvicted();
  }

  /** Sends a report, and completes when its verdicts are applied or it has failed. */
  public CompletableFuture<?> fetchVerdicts() {
    long startNanos = environment.getMonotonicNanos();
    return sendReport(/* includesVerdicts= */ false)
        .handle(
            (unused, failure) -> {
              hasReportFailed = failure != null;
              if (failure != null) {
                pipelines.setProbes(List.of());
              }
              return reportDelayNanos.addAndGet(environment.getMonotonicNanos() - startNanos);
            });
  }

  private void runInterval() {
    long dueNanos = intervalStartNanos + PeerProbe.INTERVAL.toNanos();
    intervalStartNanos = environment.getMonotonicNanos();
    long latenessNanos = Math.max(0, intervalStartNanos - dueNanos);
    reportDelayNanos.addAndGet(latenessNanos);
    pauseNanos += latenessNanos;
    if (++intervalCount % INTERVALS_PER_LOAD_SAMPLE == 0) {
      sampleLoad();
    }
    if (intervalCount % INTERVALS_PER_REPORT == 0 || peers.hasSilentPeer()) {
      startReport();
    }
    peers.setServers(dispatchers.get(0).getRoutingTable().getServers());
    peers.startProbes(
        dispatchers.stream()
            .flatMap(
                dispatcher ->
                    dispatcher.findUnresponsiveServers(PeerProbe.INTERVAL.multipliedBy(2)).stream())
            .distinct()
            .toList(),
        getEvictedNames(NodeHealth.Role.SERVER));
  }

  private void startReport() {
    if (isReporting.compareAndSet(false, true)) {
      fetchVerdicts().thenRun(() -> isReporting.set(false));
    }
  }

  /** The silences that were counted during a takeover let the new coordinator act at once. */
  private void reportToNewCoordinator() {
    // The failed reports went to its predecessor, or preceded its activation.
    hasReportFailed = false;
    var unused = sendReport(/* includesVerdicts= */ true);
  }

  private void sampleLoad() {
    long now = environment.getMonotonicNanos();
    long cpuNanos = environment.getProcessCpuNanos();
    cpuUsage = (double) (cpuNanos - sampledCpuNanos) / (now - loadSampleNanos);
    hostCpuLoad = environment.getHostCpuLoad();
    ProcessorLoad load = environment.measureProcessorLoad();
    double availableProcessors =
        environment.getProcessorCount() * Math.max(MIN_UNSTOLEN_SHARE, 1 - load.stolenShare());
    processors =
        ProcessorEvidence.newBuilder()
            .setProcessShare(cpuUsage / availableProcessors)
            // Only the JDK's load knows a container's quota.
            .setSaturation(Math.max(hostCpuLoad, load.saturation()))
            .setPauseShare((double) pauseNanos / (now - loadSampleNanos))
            .build();
    pauseNanos = 0;
    long logPosition = log.getAppendPosition();
    logBytesPerSecond = (logPosition - sampledLogPosition) * 1e9 / (now - loadSampleNanos);
    sampledLogPosition = logPosition;
    loadSampleNanos = now;
    sampledCpuNanos = cpuNanos;
  }

  private CompletableFuture<Void> sendReport(boolean includesVerdicts) {
    long durablePosition = log.getDurablePosition();
    HealthReport.Builder report =
        HealthReport.newBuilder()
            .setIncarnation(address.getIncarnation())
            .setSessionTimeoutMillis(sessionTimeout.toMillis())
            .setNameNodeSilenceMillis(log.getNameNodeSilence().toMillis())
            .setCpuUsage(cpuUsage)
            .setHostCpuLoad(hostCpuLoad)
            .setReportDelayMicros(NANOSECONDS.toMicros(reportDelayNanos.getAndSet(0)))
            .setHasLogAdvanced(durablePosition > reportedDurablePosition)
            .setIsStopping(isStopping.getAsBoolean())
            .setExitToken(exitToken.get())
            .setLogBytesPerSecond(logBytesPerSecond)
            .setHasCostlyWork(pacer.hasRecentWork())
            .addAllPeers(peers.takeEvidence())
            .addAllPipelines(log.getSyncRecorder().takeEvidence())
            .addAllEarlierVerdicts(includesVerdicts ? verdicts.getNodesList() : List.of());
    reportedDurablePosition = durablePosition;
    if (environment.getClusterVersion().isFinalized()) {
      report.setProcessors(processors);
    } else {
      report
          .getPeersBuilderList()
          .forEach(peer -> peer.clearMinConnectMicros().clearLateConnectCount());
    }
    if (hasReportFailed) {
      // This report may wait in a stalled connection, and would then describe the past.
      report.clearPeers().clearPipelines();
    }
    return locator
        .callOnce(HealthViewServiceGrpc.getReportHealthMethod(), report.build(), REPORT_TIMEOUT)
        .thenCompose(
            response -> {
              hasReportFailed = false;
              if (response.getTerm() > verdicts.getTerm() && !includesVerdicts) {
                return sendReport(/* includesVerdicts= */ true);
              }
              applyVerdicts(response);
              return CompletableFuture.completedFuture(null);
            });
  }

  private synchronized void applyVerdicts(HealthVerdicts response) {
    if (response.getTerm() < verdicts.getTerm()) {
      return;
    }
    if (response.getIsEvicted() != isEvicted()) {
      logger.warn(
          "The coordinator directs clients {} this server",
          response.getIsEvicted() ? "away from" : "back to");
      evictionListener.accept(response.getIsEvicted());
    }
    verdicts = response;
    log.setUnhealthyNodes(getEvictedNames(NodeHealth.Role.DATANODE));
    pipelines.setProbes(response.getProbesList());
  }

  private Set<String> getEvictedNames(NodeHealth.Role role) {
    return verdicts.getNodesList().stream()
        .filter(node -> node.getRole() == role && node.getState() == NodeHealth.State.EVICTED)
        .map(NodeHealth::getName)
        .collect(ImmutableSet.toImmutableSet());
  }
}
