package io.froe.testing.cluster;

import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.cluster.Node;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.protocol.CoordinatorQuery;
import io.froe.protocol.CoordinatorStatus;
import io.froe.runtime.process.Polling;
import io.froe.testing.compatibility.ChildProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;

/** What the tests on real processes share. */
public final class TestClusters {
  /** Bounds every wait. It is no promise of speed: the machine may have two loaded cores. */
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The optimizing compiler and the verifier cost short-lived processes more than they gain. */
  public static final String JVM_OPTIONS =
      "-XX:TieredStopAtLevel=1 -XX:-BytecodeVerificationRemote";

  public static final ImmutableMap<String, String> SMALL_MACHINE_SETTINGS =
      ImmutableMap.of(
          "jvm.options", JVM_OPTIONS,
          "server.memory", "256MB",
          "coordinator.memory", "256MB",
          "namenode.memory", "256MB",
          "datanode.memory", "256MB");

  private TestClusters() {}

  /** Returns an empty directory under {@code target}, where the logs outlast a failed test. */
  public static Path createDirectory(Class<?> testClass) throws IOException {
    Path directory = Path.of("target", "clusters", testClass.getSimpleName()).toAbsolutePath();
    deleteDirectory(directory);
    return FailureDiagnostics.addDirectory(Files.createDirectories(directory));
  }

  /**
   * Returns when every node runs and none is evicted. A server that consecutive tests kill is
   * evicted, and would get neither ranges nor connections in the next test.
   */
  public static void startStoppedNodes(LocalCluster cluster) throws IOException {
    for (Node node : cluster.getNodes()) {
      if (!cluster.isRunning(node.name())) {
        cluster.startNode(node.name());
      }
    }
    cluster.awaitServing(TIMEOUT);
    Polling.waitUntil(
        "no node is evicted",
        TIMEOUT,
        () -> {
          CoordinatorStatus status =
              cluster
                  .getAdminClient()
                  .callAdmin(
                      TIMEOUT,
                      stub -> stub.getCoordinatorStatus(CoordinatorQuery.getDefaultInstance()));
          return status.getEvictedServerCount() + status.getEvictedDataNodeCount() == 0;
        });
  }

  /** No NameNode is active during an election, and a busy one can miss a single probe. */
  public static Node awaitActiveNameNode(LocalCluster cluster) {
    return await("a NameNode is active")
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(cluster::findActiveNameNode, Optional::isPresent)
        .orElseThrow();
  }

  /** Returns once the single NameNode retires exactly {@code nodes}. */
  public static void setExcludedNodes(LocalCluster cluster, List<Node> nodes) throws IOException {
    List<String> endpoints = nodes.stream().map(Node::getEndpoint).toList();
    Files.write(cluster.getNode("namenode-0").dataDirectory().resolve("excluded-hosts"), endpoints);
    Configuration configuration = HdfsDefaults.createConfiguration(cluster.getSettings());
    try (DFSClient client = new DFSClient(FileSystem.getDefaultUri(configuration), configuration)) {
      Polling.waitUntil(
          "the NameNode has read its excluded hosts",
          TIMEOUT,
          () ->
              Stream.of(client.datanodeReport(DatanodeReportType.LIVE))
                  .allMatch(node -> node.isInService() != endpoints.contains(node.getXferAddr())));
    }
  }

  public static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Creates an authority and a node certificate for loopback, and returns their settings. */
  public static Map<String, String> createNodeCertificate(
      Path directory, String... alternativeNames) throws IOException {
    Files.createDirectories(directory);
    List<String> command =
        Lists.newArrayList(
            Path.of("../deploy/create-certificate").toAbsolutePath().toString(),
            directory.toString(),
            "node",
            "127.0.0.1");
    command.addAll(List.of(alternativeNames));
    try (ChildProcess program =
        new ChildProcess(directory, "create-certificate", command, Map.of())) {
      program.waitForSuccess();
    }
    return Map.of(
        "security.ca-file",
        directory.resolve("ca.pem").toString(),
        "security.certificate-file",
        directory.resolve("127.0.0.1.pem").toString(),
        "security.key-file",
        directory.resolve("127.0.0.1.key").toString());
  }
}
