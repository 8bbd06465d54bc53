package io.froe.daemon.version;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.config.HdfsDaemonSettings;
import io.froe.hdfs.extension.ExtensionClient;
import io.froe.hdfs.journalnode.JournalNodeExtensionProtocol;
import io.froe.hdfs.version.NameNodeVersionProtocol;
import io.froe.protocol.DaemonVersionRequest;
import io.froe.protocol.DaemonVersionResponse;
import io.froe.protocol.MemberVersion;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.thirdparty.protobuf.BytesValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges versions with the NameNodes and the JournalNodes. Thread-safe; never blocks. */
final class HdfsVersionProber {
  private static final Logger logger = LoggerFactory.getLogger(HdfsVersionProber.class);
  private static final int THREAD_COUNT = 32;

  /** {@code response} is the default instance if the daemon is unreachable. */
  record Answer(Role role, String endpoint, DaemonVersionResponse response) {}

  private final ClusterVersion clusterVersion;
  private final Configuration configuration;
  private final Executor executor;
  private final Map<String, Role> rolesByEndpoint = new ConcurrentSkipListMap<>();

  HdfsVersionProber(Environment environment, Settings settings) {
    clusterVersion = environment.getClusterVersion();
    configuration = HdfsDefaults.createClientConfiguration(settings);
    executor = environment.createExecutor("version-probe", THREAD_COUNT);
    String service = FileSystem.getDefaultUri(configuration).getHost();
    for (String id : DFSUtilClient.getNameNodeIds(configuration, service)) {
      rolesByEndpoint.put(
          configuration.getTrimmed("dfs.namenode.rpc-address." + service + "." + id),
          Role.NAMENODE);
    }
    settings
        .get(HdfsDaemonSettings.JOURNAL_ENDPOINTS)
        .forEach(endpoint -> rolesByEndpoint.put(endpoint.toString(), Role.JOURNALNODE));
  }

  /** Asks every daemon, and then passes a finalized version to those that lack it. */
  CompletableFuture<List<Answer>> probeDaemons() {
    return callDaemons(List.copyOf(rolesByEndpoint.keySet()), /* announcedVersion= */ 0)
        .thenCompose(
            answers -> {
              answers.forEach(
                  answer ->
                      answer
                          .response
                          .getJournalEndpointsList()
                          .forEach(endpoint -> rolesByEndpoint.put(endpoint, Role.JOURNALNODE)));
              return answers.size() < rolesByEndpoint.size()
                  ? probeDaemons()
                  : callDaemons(listUninformedDaemons(answers), clusterVersion.getNumber())
                      .thenApply(unused -> answers);
            });
  }

  /**
   * Returns the daemons and their DataNodes. Where NameNodes disagree, the older release counts.
   */
  static List<MemberVersion> listMembers(List<Answer> answers) {
    Map<String, MemberVersion> dataNodesByName = new TreeMap<>();
    List<MemberVersion> members = new ArrayList<>();
    for (Answer answer : answers) {
      members.add(
          ClusterProber.createMember(
              answer.role, answer.endpoint, answer.response.getSupportedVersions()));
      answer
          .response
          .getDatanodesList()
          .forEach(
              node ->
                  dataNodesByName.merge(
                      node.getName(),
                      node,
                      BinaryOperator.minBy(
                          Comparator.comparingInt(
                              member -> member.getSupportedVersions().getMax()))));
    }
    members.addAll(dataNodesByName.values());
    return members;
  }

  /**
   * A new cluster must not expel the old daemons of an HDFS that also serves an unfinalized one.
   */
  private List<String> listUninformedDaemons(List<Answer> answers) {
    int version = clusterVersion.getNumber();
    boolean mayAnnounce =
        answers.stream().anyMatch(answer -> answer.response.getClusterVersion() >= version)
            || listMembers(answers).stream()
                .allMatch(
                    member ->
                        !member.hasSupportedVersions()
                            || ProtocolVersion.containsVersion(
                                member.getSupportedVersions(), version));
    return answers.stream()
        .filter(
            answer ->
                mayAnnounce
                    && answer.response.getClusterVersion() > 0
                    && answer.response.getClusterVersion() < version)
        .map(Answer::endpoint)
        .toList();
  }

  private CompletableFuture<List<Answer>> callDaemons(
      List<String> endpoints, int announcedVersion) {
    BytesValue request =
        ExtensionClient.encodeRequest(
            DaemonVersionRequest.newBuilder().setClusterVersion(announcedVersion).build());
    return ClusterProber.callAll(
        endpoints,
        endpoint -> {
          Role role = requireNonNull(rolesByEndpoint.get(endpoint));
          return CompletableFuture.supplyAsync(
                  () -> callDaemon(role, HostAndPort.fromString(endpoint), request), executor)
              .completeOnTimeout(
                  DaemonVersionResponse.getDefaultInstance(),
                  ClusterProber.TIMEOUT.toMillis(),
                  TimeUnit.MILLISECONDS)
              .thenApply(response -> new Answer(role, endpoint, response));
        });
  }

  private DaemonVersionResponse callDaemon(Role role, HostAndPort endpoint, BytesValue request) {
    int timeoutMillis = (int) ClusterProber.TIMEOUT.toMillis();
    try {
      return DaemonVersionResponse.parseFrom(
          role == Role.NAMENODE
              ? new ExtensionClient<>(NameNodeVersionProtocol.class, endpoint, configuration)
                  .callDaemon(proxy -> proxy.exchangeVersions(null, request), timeoutMillis)
              : new ExtensionClient<>(JournalNodeExtensionProtocol.class, endpoint, configuration)
                  .callDaemon(proxy -> proxy.exchangeVersions(null, request), timeoutMillis));
    } catch (IOException e) {
      logger.debug("The {} at {} states no versions", role, endpoint, e);
      return ExtensionClient.isUnknownCall(e)
          ? DaemonVersionResponse.newBuilder()
              .setSupportedVersions(ProtocolVersion.UNSTATED)
              .build()
          : DaemonVersionResponse.getDefaultInstance();
    }
  }
}
