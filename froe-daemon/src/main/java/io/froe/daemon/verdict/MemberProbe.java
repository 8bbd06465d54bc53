package io.froe.daemon.verdict;

import com.google.common.io.ByteStreams;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;

/**
 * Watches one member of a redundant group, whose failure no call of Froe reveals. It needs a reply,
 * because the kernel of a hung process still accepts connections. Thread-safe.
 */
final class MemberProbe {
  /** Hadoop's RPC port answers this with a short text, without authentication or a log entry. */
  static final String HADOOP_REQUEST = "GET / \n";

  /** The one command that ZooKeeper allows by default. */
  static final String ZOOKEEPER_REQUEST = "srvr";

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final int TIMEOUT_MILLIS = 2000;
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
      failureCount = isAnswering() ? 0 : failureCount + 1;
      isDown = failureCount >= MAX_FAILURE_COUNT;
      Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
    }
  }

  private boolean isAnswering() {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(endpoint.getHost(), endpoint.getPort()), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      ByteStreams.exhaust(socket.getInputStream());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
