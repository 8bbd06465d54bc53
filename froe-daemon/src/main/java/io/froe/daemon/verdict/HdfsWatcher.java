package io.froe.daemon.verdict;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.client.HdfsStatus;
import io.froe.log.write.LogWriter;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.process.DaemonThreads;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps asking the NameNode for the state of HDFS, and exports it as metrics. Thread-safe. */
final class HdfsWatcher {
  private static final Logger logger = LoggerFactory.getLogger(HdfsWatcher.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration KEPT_REPLICA_INTERVAL = Duration.ofSeconds(5);

  private final Environment environment;
  private final HdfsFileStore fileStore;
  private final long logFileLength;
  private volatile Optional<HdfsStatus> status = Optional.empty();
  private volatile List<String> keptReplicaLocations = List.of();
  // The start of the first attempt after the last answer.
  private volatile long attemptNanos;
  // The last time at which a NameNode or a DataNode was known to be unavailable.
  private volatile long faultNanos;

  HdfsWatcher(Environment environment, Settings settings, HdfsFileStore fileStore) {
    logFileLength = LogWriter.computeMaxFileLength(settings);
    this.environment = environment;
    this.fileStore = fileStore;
    attemptNanos = environment.getMonotonicNanos();
    faultNanos = attemptNanos;
  }

  void startPolls() {
    addGauge("capacity.bytes", HdfsStatus::capacityBytes);
    addGauge("used.bytes", HdfsStatus::usedBytes);
    addGauge("remaining.bytes", HdfsStatus::remainingBytes);
    addGauge("datanodes.live", HdfsStatus::liveCount);
    addGauge("datanodes.writable", HdfsStatus::getWritableCount);
    addGauge("datanodes.dead", hdfs -> hdfs.deadNodes().size());
    startPoll(POLL_INTERVAL, this::pollStatus);
    // A listing waits for the edit log, which must not count as the NameNode's silence.
    startPoll(KEPT_REPLICA_INTERVAL, this::pollKeptReplicas);
  }

  void addEvidence(VerdictBuilder builder, String stopDelayDescription) {
    builder.addNameNodeSilence(getSilence(), stopDelayDescription);
    getCurrentStatus().ifPresent(builder::addHdfsStatus);
    builder.addKeptReplicas(keptReplicaLocations);
  }

  /** Returns for how long the NameNode and all DataNodes have answered this process. */
  Duration getFaultlessDuration() {
    return VerdictBuilder.isPersistent(getSilence())
        ? Duration.ZERO
        : Duration.ofNanos(environment.getMonotonicNanos() - faultNanos);
  }

  private static void startPoll(Duration interval, Runnable poll) {
    DaemonThreads.startThread(
        "froe-hdfs-watcher",
        () -> {
          while (true) {
            poll.run();
            Uninterruptibles.sleepUninterruptibly(interval);
          }
        });
  }

  private void pollKeptReplicas() {
    try {
      keptReplicaLocations = List.copyOf(fileStore.getRegistry().listKeptLocations().values());
    } catch (IOException | RuntimeException e) {
      logger.debug("Cannot list the kept replicas: {}", e.toString());
    }
  }

  private void pollStatus() {
    try {
      HdfsStatus current = fileStore.fetchStatus(logFileLength);
      if (VerdictBuilder.isPersistent(getSilence())
          || current.isInSafeMode()
          || !current.deadNodes().isEmpty()) {
        faultNanos = environment.getMonotonicNanos();
      }
      status = Optional.of(current);
      attemptNanos = environment.getMonotonicNanos() + POLL_INTERVAL.toNanos();
    } catch (IOException | RuntimeException e) {
      logger.debug("Cannot fetch the status of HDFS: {}", e.toString());
    }
  }

  private Duration getSilence() {
    return Duration.ofNanos(environment.getMonotonicNanos() - attemptNanos);
  }

  private Optional<HdfsStatus> getCurrentStatus() {
    return status.filter(unused -> !VerdictBuilder.isPersistent(getSilence()));
  }

  private void addGauge(String name, ToLongFunction<HdfsStatus> getter) {
    Gauge.builder(
            "froe.hdfs." + name,
            () ->
                getCurrentStatus()
                    .map(hdfs -> (double) getter.applyAsLong(hdfs))
                    .orElse(Double.NaN))
        .register(environment.getMeterRegistry());
  }
}
