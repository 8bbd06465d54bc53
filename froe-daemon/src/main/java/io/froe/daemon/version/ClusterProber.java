package io.froe.daemon.version;

import io.froe.coordinator.version.MemberProber;
import io.froe.daemon.config.Role;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CoordinatorQuery;
import io.froe.protocol.MemberVersion;
import io.froe.protocol.NodeReport;
import io.froe.protocol.VersionInterval;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.lock.LockService;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/**
 * Probes the HDFS daemons and the coordinators. No file lists the latter, so it knows those in the
 * NameNodes' {@code node.status-pages}, those that were elected, and those that report.
 * Thread-safe.
 */
public final class ClusterProber implements MemberProber {
  /** Two of these in succession are below the timeout of the status page. */
  static final Duration TIMEOUT = Duration.ofMillis(1400);

  private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofSeconds(10);

  private final Transport transport;
  private final HdfsVersionProber hdfs;
  private final Map<String, String> coordinatorNamesByEndpoint = new ConcurrentSkipListMap<>();

  public ClusterProber(Environment environment, Settings settings, Transport transport) {
    this.transport = transport;
    hdfs = new HdfsVersionProber(environment, settings);
  }

  /** Follows the elections, and keeps passing the version to daemons that have lost it. */
  public void startProbes(Environment environment, LockService lockService) {
    lockService.watchCoordinator(this::addCoordinator);
    environment.scheduleRepeatedly(ANNOUNCEMENT_INTERVAL, hdfs::probeDaemons);
  }

  public void acceptStandbyReport(NodeReport report) {
    if (report.hasSupportedVersions()) {
      coordinatorNamesByEndpoint.put(report.getEndpoint(), report.getName());
    }
  }

  @Override
  public CompletableFuture<List<MemberVersion>> probeMembers() {
    return hdfs.probeDaemons()
        .thenCompose(
            answers -> {
              answers.forEach(
                  answer ->
                      answer
                          .response()
                          .getCoordinatorEndpointsList()
                          .forEach(this::addCoordinator));
              return callAll(
                      List.copyOf(coordinatorNamesByEndpoint.keySet()), this::probeCoordinator)
                  .thenApply(
                      coordinators -> {
                        List<MemberVersion> members = new ArrayList<>(coordinators);
                        members.addAll(HdfsVersionProber.listMembers(answers));
                        return members.stream()
                            .distinct()
                            .sorted(Comparator.comparing(MemberVersion::getRole))
                            .toList();
                      });
            });
  }

  /** {@code versions} is the default instance for an unreachable member. */
  static MemberVersion createMember(Role role, String name, VersionInterval versions) {
    MemberVersion.Builder member =
        MemberVersion.newBuilder().setRole(role.toString()).setName(name);
    return (versions.getMax() > 0 ? member.setSupportedVersions(versions) : member).build();
  }

  static <T> CompletableFuture<List<T>> callAll(
      List<String> endpoints, Function<String, CompletableFuture<T>> call) {
    List<CompletableFuture<T>> calls = endpoints.stream().map(call).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> calls.stream().map(CompletableFuture::join).toList());
  }

  private void addCoordinator(String endpoint) {
    coordinatorNamesByEndpoint.putIfAbsent(endpoint, endpoint);
  }

  private CompletableFuture<MemberVersion> probeCoordinator(String endpoint) {
    return UnaryCalls.startCall(
            transport.getChannel(endpoint),
            AdminServiceGrpc.getGetCoordinatorStatusMethod(),
            CoordinatorQuery.getDefaultInstance(),
            transport.createDeadline(TIMEOUT))
        .thenApply(
            status -> {
              coordinatorNamesByEndpoint.put(endpoint, status.getName());
              return ProtocolVersion.resolveInterval(status.getSupportedVersions());
            })
        .exceptionally(failure -> VersionInterval.getDefaultInstance())
        .thenApply(
            versions ->
                createMember(
                    Role.COORDINATOR,
                    coordinatorNamesByEndpoint.getOrDefault(endpoint, endpoint),
                    versions));
  }
}
