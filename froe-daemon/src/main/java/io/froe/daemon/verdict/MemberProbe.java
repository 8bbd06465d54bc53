package io.froe.daemon.verdict;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import io.froe.runtime.process.Ports;
import java.time.Duration;
import java.util.List;

/** Watches one member of a redundant group, whose failure no call of Froe reveals. Thread-safe. */
final class MemberProbe {
  /** Hadoop's RPC port answers this with a short text, without authentication or a log entry. */
  static final String HADOOP_REQUEST = "GET / \n";

  /** The one command that ZooKeeper allows by default. */
  static final String ZOOKEEPER_REQUEST = "srvr";

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_FAILURE_COUNT = 3;

  private final HostAndPort endpoint;
  private final String request;
  private volatile boolean isDown;

  private MemberProbe(HostAndPort endpoint, String request) {
    this.endpoint = endpoint;
    this.request = request;
  }

  /** Returns no probe for a single endpoint, since Froe's own calls test that. */
  static List<MemberProbe> startProbes(List<HostAndPort> endpoints, String request) {
    List<MemberProbe> probes =
        endpoints.size() < 2
            ? List.of()
            : endpoints.stream().map(endpoint -> new MemberProbe(endpoint, request)).toList();
    probes.forEach(probe -> DaemonThreads.startThread("froe-member-probe", probe::repeatProbes));
    return probes;
  }

  static List<String> listDownMembers(List<MemberProbe> probes) {
    return probes.stream()
        .filter(probe -> probe.isDown)
        .map(probe -> probe.endpoint.toString())
        .toList();
  }

  private void repeatProbes() {
    long failureCount = 0;
    while (true) {
      failureCount = Ports.isAnswering(endpoint, request, TIMEOUT) ? 0 : failureCount + 1;
      isDown = failureCount >= MAX_FAILURE_COUNT;
      Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
    }
  }
}
