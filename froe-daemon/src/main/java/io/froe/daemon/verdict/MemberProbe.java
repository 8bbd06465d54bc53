package io.froe.daemon.verdict;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.daemon.lock.ZooKeeperMode;
import io.froe.runtime.process.DaemonThreads;
import io.froe.runtime.process.Ports;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Watches one member of a redundant group, whose failure no call of Froe reveals. Thread-safe. */
final class MemberProbe {
  /** Hadoop's RPC port answers this with a short text, without authentication or a log entry. */
  static final String HADOOP_REQUEST = "GET / \n";

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_FAILURE_COUNT = 3;

  private final String name;
  private final BooleanSupplier check;
  private volatile boolean isDown;

  private MemberProbe(String name, BooleanSupplier check) {
    this.name = name;
    this.check = check;
  }

  static List<MemberProbe> startProbes(List<HostAndPort> endpoints, String request) {
    return startProbes(endpoints, endpoint -> Ports.isAnswering(endpoint, request, TIMEOUT));
  }

  /** Returns no probe for a single member, since Froe's own calls test that. */
  static <T> List<MemberProbe> startProbes(List<T> members, Predicate<T> isUp) {
    List<MemberProbe> probes =
        members.size() < 2
            ? List.of()
            : members.stream()
                .map(member -> new MemberProbe(member.toString(), () -> isUp.test(member)))
                .toList();
    probes.forEach(probe -> DaemonThreads.startThread("froe-member-probe", probe::repeatProbes));
    return probes;
  }

  static boolean isZooKeeperServing(HostAndPort endpoint) {
    return ZooKeeperMode.fetchMode(endpoint, TIMEOUT) != ZooKeeperMode.UNAVAILABLE;
  }

  static List<String> listDownMembers(List<MemberProbe> probes) {
    return probes.stream().filter(probe -> probe.isDown).map(probe -> probe.name).toList();
  }

  private void repeatProbes() {
    long failureCount = 0;
    while (true) {
      failureCount = check.getAsBoolean() ? 0 : failureCount + 1;
      isDown = failureCount >= MAX_FAILURE_COUNT;
      Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
    }
  }
}
