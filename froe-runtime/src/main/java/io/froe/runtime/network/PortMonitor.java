package io.froe.runtime.network;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.MoreExecutors;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Probes one port until it is closed, for the roles that must act while no coordinator is active.
 *
 * <p>The host is silent once it has answered no probe for the timeout, while most witnesses
 * answered each time. A fault of this host's own link is therefore no silence. Nor is a delay: each
 * probe waits for the whole timeout, beside those of later rounds. Thread-safe.
 */
public final class PortMonitor implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(200);

  /** After a lost probe this many are sent at once, so that packet loss is no silence. */
  private static final int CONFIRMING_PROBE_COUNT = 3;

  private final PortProber prober;
  private final String endpoint;
  private final List<String> witnessEndpoints;
  private final Duration timeout;
  private final Consumer<PortState> listener;
  private final Executor executor = MoreExecutors.newSequentialExecutor(Runnable::run);

  // Confined to `executor`.
  private long startedRound;
  private long answeredRound;
  private int silentCount;

  private volatile @Nullable PortState state;
  private volatile boolean isClosed;

  private PortMonitor(
      PortProber prober,
      String endpoint,
      List<String> witnessEndpoints,
      Duration timeout,
      Consumer<PortState> listener) {
    this.prober = prober;
    this.endpoint = endpoint;
    this.witnessEndpoints = witnessEndpoints;
    this.listener = listener;
    this.timeout = timeout;
  }

  /**
   * Starts a monitor that reports each change of the state to {@code listener}, on a probe thread.
   */
  public static PortMonitor startMonitor(
      String endpoint,
      List<String> witnessEndpoints,
      Duration timeout,
      Consumer<PortState> listener) {
    return new PortMonitor(new SystemPortProber(), endpoint, witnessEndpoints, timeout, listener)
        .startRounds();
  }

  /** Starts a monitor whose witnesses are the ZooKeeper servers. */
  public static PortMonitor startMonitor(
      PortProber prober, String endpoint, Settings settings, Consumer<PortState> listener) {
    return new PortMonitor(
            prober,
            endpoint,
            settings.get(RuntimeSettings.ZOOKEEPER_ENDPOINTS).stream()
                .map(HostAndPort::toString)
                .toList(),
            RuntimeSettings.getSilentHostTimeout(
                settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT)),
            listener)
        .startRounds();
  }

  /** Returns null before the first result. */
  public @Nullable PortState getState() {
    return state;
  }

  public boolean isSilent() {
    return state == PortState.SILENT;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private PortMonitor startRounds() {
    executor.execute(this::startRound);
    return this;
  }

  private void startRound() {
    if (isClosed) {
      return;
    }
    long round = ++startedRound;
    boolean isConfirming = silentCount > 0;
    for (int count = 0; count < (isConfirming ? CONFIRMING_PROBE_COUNT : 1); count++) {
      prober
          .probePort(endpoint, timeout)
          .thenAcceptAsync(answer -> recordAnswer(round, answer), executor);
    }
    countAnswers(isConfirming ? witnessEndpoints : List.of())
        .thenAcceptBothAsync(
            prober.createDelay(INTERVAL),
            (witnessCount, unused) -> finishRound(round, witnessCount),
            executor);
  }

  /** An answer ends the silence even if its round is over. */
  private void recordAnswer(long round, PortState answer) {
    if (answer != PortState.SILENT && round > answeredRound) {
      answeredRound = round;
      silentCount = 0;
      setState(answer);
    }
  }

  private void finishRound(long round, long witnessCount) {
    if (answeredRound < round) {
      boolean hasWitnesses =
          witnessEndpoints.isEmpty() || 2 * witnessCount > witnessEndpoints.size();
      silentCount = hasWitnesses ? silentCount + 1 : 1;
      if (silentCount >= timeout.dividedBy(INTERVAL)) {
        setState(PortState.SILENT);
      }
    }
    startRound();
  }

  private void setState(PortState newState) {
    if (newState != state && !isClosed) {
      state = newState;
      listener.accept(newState);
    }
  }

  /** Completes with the number of {@code endpoints} that answer within the interval. */
  private CompletableFuture<Long> countAnswers(List<String> endpoints) {
    List<CompletableFuture<PortState>> probes =
        endpoints.stream().map(each -> prober.probePort(each, INTERVAL)).toList();
    return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused -> probes.stream().filter(probe -> probe.join() != PortState.SILENT).count());
  }
}
