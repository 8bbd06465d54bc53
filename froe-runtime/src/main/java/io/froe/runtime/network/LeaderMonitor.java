package io.froe.runtime.network;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.process.DaemonThreads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/**
 * Lets a standby find that its leader has exited, is silent, or is slow because of its link or its
 * host. The witnesses are the ZooKeeper servers.
 *
 * <p>No request waits for a control role, so slowness takes longer to count than a server's does.
 * The leader can then still evict the server on its own host, which a successor would have to judge
 * anew. Thread-safe.
 */
public final class LeaderMonitor implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final int PROBES_PER_SAMPLE = 5;
  private static final int MIN_SLOW_SECONDS = 10;

  // The leader, then the witnesses.
  private final List<String> endpoints = new ArrayList<>();
  private final SlownessWindow window;
  private final DoubleSupplier cpuLoad;
  private final Consumer<LeaderMonitor> listener;
  private final PortMonitor portMonitor;

  private volatile PortState state = PortState.OPEN;
  private volatile boolean hasAccepted;
  private volatile Optional<String> slowness = Optional.empty();
  private volatile boolean isClosed;

  /** Starts probes, and calls {@code listener} on a probe thread after each change. */
  public LeaderMonitor(String endpoint, Settings settings, Consumer<LeaderMonitor> listener) {
    this(endpoint, settings, SystemEnvironment::measureHostCpuLoad, listener);
  }

  @VisibleForTesting
  public LeaderMonitor(
      String endpoint,
      Settings settings,
      DoubleSupplier cpuLoad,
      Consumer<LeaderMonitor> listener) {
    this.cpuLoad = cpuLoad;
    this.listener = listener;
    endpoints.add(endpoint);
    settings
        .get(RuntimeSettings.ZOOKEEPER_ENDPOINTS)
        .forEach(each -> endpoints.add(each.toString()));
    long pauseSeconds = settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT).toSeconds();
    window = new SlownessWindow((int) Math.max(MIN_SLOW_SECONDS, pauseSeconds));
    portMonitor = PortMonitor.startMonitor(endpoint, settings, this::setState);
    // A standby on the leader's host would be as slow.
    if (!HostAndPort.fromString(endpoint)
        .getHost()
        .equals(settings.get(RuntimeSettings.NODE_HOST))) {
      DaemonThreads.startThread("froe-leader-monitor", this::takeSamples);
    }
  }

  public boolean isHostSilent() {
    return state == PortState.SILENT;
  }

  /**
   * Returns the evidence for replacing the leader. There is none until its port has accepted a
   * connection: across a partition, two standbys would replace each other in turn.
   */
  public Optional<String> findFault() {
    Optional<String> fault =
        switch (state) {
          case REFUSED -> Optional.of("its process has exited");
          case SILENT -> Optional.of("its host is silent");
          case OPEN -> slowness;
        };
    return fault.filter(unused -> hasAccepted);
  }

  @Override
  public void close() {
    isClosed = true;
    portMonitor.close();
  }

  private void setState(PortState newState) {
    state = newState;
    if (newState == PortState.OPEN) {
      hasAccepted = true;
    }
    listener.accept(this);
  }

  private void takeSamples() {
    while (!isClosed) {
      List<Long> nanos =
          measureResponses(window.needsWitnesses() ? endpoints : endpoints.subList(0, 1));
      // An outage must not count against the leader once it is back.
      window.addSample(
          state == PortState.OPEN ? nanos.get(0) : 0,
          nanos.subList(1, nanos.size()),
          cpuLoad.getAsDouble());
      // Across a link that was slow from the start, two standbys would replace each other in turn.
      boolean isSlow = window.isSlow() && (window.hasBeenFast() || isLeaderHostFast());
      if (isSlow != slowness.isPresent() && !isClosed) {
        slowness = isSlow ? Optional.of(describeSample(nanos)) : Optional.empty();
        listener.accept(this);
      }
    }
  }

  private boolean isLeaderHostFast() {
    List<String> hosts =
        endpoints.stream().map(each -> HostAndPort.fromString(each).getHost()).toList();
    return window.findFastWitnesses().stream()
        .anyMatch(index -> hosts.get(index + 1).equals(hosts.get(0)));
  }

  /** Returns the mean response time of each of {@code targets} over one second. */
  private static List<Long> measureResponses(List<String> targets) {
    long[] meanNanos = new long[targets.size()];
    for (int count = 0; count < PROBES_PER_SAMPLE; count++) {
      List<CompletableFuture<Duration>> probes =
          targets.stream().map(each -> PortProbes.measureResponse(each, INTERVAL)).toList();
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
      Arrays.setAll(
          meanNanos,
          index -> meanNanos[index] + probes.get(index).join().toNanos() / PROBES_PER_SAMPLE);
    }
    return Arrays.stream(meanNanos).boxed().toList();
  }

  private static String describeSample(List<Long> nanos) {
    List<Long> millis = nanos.stream().map(each -> Duration.ofNanos(each).toMillis()).toList();
    return "it answers in at least %d ms, against %s ms of the ZooKeeper servers"
        .formatted(millis.get(0), millis.subList(1, millis.size()));
  }
}
