package io.froe.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.process.PortRange;
import io.froe.runtime.process.Ports;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks that precede a start. The cluster tests of froe-testing start real clusters. */
class LocalClusterTest {
  @TempDir Path directory;

  @Test
  void namesTakenPortAndCreatesNothing() throws IOException {
    try (PortRange ports = PortRange.reservePorts(60);
        ServerSocket taken = Ports.bindPort("127.0.0.1", ports.getFirstPort() + 3)) {
      ClusterSpec spec =
          ClusterSpec.createBuilder(directory).setBasePort(ports.getFirstPort()).build();

      assertThatIOException()
          .isThrownBy(() -> LocalCluster.startCluster(spec))
          .withMessageContaining("server-1 cannot listen on port " + taken.getLocalPort());
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void namesUnknownSettingAndUnknownNode() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> startWithSetting("log.filesize", "1MB"))
        .withMessageContainingAll("unknown setting log.filesize", "log.file-size");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> startWithSetting("server-9:server.memory", "1GB"))
        .withMessageContaining("server-9");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void namesDeadChildAndStopsTheOthers() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> startWithSetting("zookeeper:jvm.options", "-XX:+NoSuchOption"))
        .withMessageContainingAll("zookeeper-0 exited with code 1", "NoSuchOption");

    try (LocalCluster cluster = LocalCluster.openCluster(directory)) {
      assertThat(cluster.getStatus()).noneMatch(NodeStatus::running);
    }
  }

  @Test
  void refusesToRemoveDataNodesFromExistingCluster() throws IOException {
    ClusterSpec spec = ClusterSpec.createBuilder(directory).setDataNodeCount(5).build();
    spec.saveToDirectory();

    assertThat(ClusterSpec.loadFrom(directory)).isEqualTo(spec);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LocalCluster.startCluster(spec.toBuilder().setDataNodeCount(4).build()))
        .withMessageContaining("5 datanodes");
  }

  @Test
  void prefersNodeSettingToRoleSettingToSharedSetting() {
    List<Node> nodes = ClusterSpec.createBuilder(directory).setBasePort(9000).build().listNodes();
    Map<String, String> overrides =
        Map.of("node.cpus", "0", "server:node.cpus", "1", "server-1:node.cpus", "2");
    Topology topology = new Topology(nodes, overrides, Node::name);

    assertThat(nodes.subList(0, 4))
        .map(node -> topology.getNodeSettings(node).getExplicitValues().get("node.cpus"))
        .containsExactly("1", "2", "1", "0");
    assertThat(RuntimeSettings.getEndpoint(topology.getNodeSettings(nodes.get(0))))
        .isEqualTo("127.0.0.1:9000");
  }

  private void startWithSetting(String key, String value) throws IOException {
    LocalCluster.startCluster(ClusterSpec.createBuilder(directory).putSetting(key, value).build())
        .close();
  }
}
