package io.froe.runtime.failover;

import com.google.common.net.HostAndPort;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.network.PortMonitor;
import io.froe.runtime.network.PortProber;
import io.froe.runtime.network.PortState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Probes a leader's port and the ZooKeeper servers for a {@link FailoverPolicy}. It has no thread,
 * so the simulation runs it too. Thread-safe.
 */
public final class LeaderMonitor implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final int PROBES_PER_SAMPLE = 5;

  private final PortProber prober;
  private final FailoverPolicy policy;
  // The leader, then the ZooKeeper servers.
  private final List<String> endpoints = new ArrayList<>();
  private final Consumer<FailoverPolicy> listener;
  private final PortMonitor portMonitor;
  private volatile boolean isClosed;

  /**
   * Starts probes, and calls {@code listener} on a probe thread after each change of the port's
   * state or of the verdict. It must not block.
   */
  public LeaderMonitor(
      PortProber prober,
      String endpoint,
      Settings settings,
      FailoverPolicy policy,
      Consumer<FailoverPolicy> listener) {
    this.prober = prober;
    this.policy = policy;
    this.listener = listener;
    endpoints.add(endpoint);
    settings
        .get(RuntimeSettings.ZOOKEEPER_ENDPOINTS)
        .forEach(each -> endpoints.add(each.toString()));
    portMonitor = PortMonitor.startMonitor(prober, endpoint, settings, this::recordState);
    // A standby on the leader's host would be as slow.
    if (!HostAndPort.fromString(endpoint)
        .getHost()
        .equals(settings.get(RuntimeSettings.NODE_HOST))) {
      startSample();
    }
  }

  public Optional<String> findFault() {
    return policy.findFault();
  }

  /** See {@link FailoverPolicy#hasLostHost}. */
  public boolean hasLostHost() {
    return policy.hasLostHost();
  }

  /** Repeats the port's state, which {@link FailoverPolicy#forgetLeader} has discarded. */
  public void refreshPolicy() {
    synchronized (policy) {
      PortState state = portMonitor.getState();
      if (state != null) {
        policy.recordPortState(state);
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    portMonitor.close();
  }

  private void recordState(PortState state) {
    policy.recordPortState(state);
    listener.accept(policy);
  }

  private void startSample() {
    List<String> targets = policy.needsZooKeeperTimes() ? endpoints : endpoints.subList(0, 1);
    measureResponses(targets, new long[targets.size()], PROBES_PER_SAMPLE);
  }

  private void measureResponses(List<String> targets, long[] meanNanos, int remainingCount) {
    if (isClosed) {
      return;
    }
    if (remainingCount == 0) {
      finishSample(meanNanos);
      return;
    }
    List<CompletableFuture<Duration>> probes =
        targets.stream().map(each -> prober.measureResponse(each, INTERVAL)).toList();
    CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .runAfterBoth(
            prober.createDelay(INTERVAL),
            () -> {
              Arrays.setAll(
                  meanNanos,
                  index ->
                      meanNanos[index] + probes.get(index).join().toNanos() / PROBES_PER_SAMPLE);
              measureResponses(targets, meanNanos, remainingCount - 1);
            });
  }

  private void finishSample(long[] meanNanos) {
    boolean hadFault = policy.findFault().isPresent();
    policy.recordResponseTimes(
        meanNanos[0], Arrays.stream(meanNanos).skip(1).boxed().toList(), prober.getHostCpuLoad());
    if (policy.findFault().isPresent() != hadFault) {
      listener.accept(policy);
    }
    startSample();
  }
}
