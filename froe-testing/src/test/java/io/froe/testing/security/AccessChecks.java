package io.froe.testing.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.PortRange;
import io.froe.runtime.process.Ports;
import io.froe.storage.filestore.DataNodeExtensionProtocol;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.security.PrivilegedExceptionAction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocolPB.InterDatanodeProtocolTranslatorPB;
import org.apache.hadoop.hdfs.server.protocol.BlockRecoveryCommand.RecoveringBlock;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.authentication.client.AuthenticatedURL;
import org.apache.hadoop.thirdparty.protobuf.BytesValue;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.quorum.auth.SaslQuorumAuthLearner;

/** Makes the same calls to a cluster as Froe's principal and as another one. */
record AccessChecks(LocalCluster cluster, UserGroupInformation otherUser) {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String RPC_REFUSAL = "is not authorized for protocol";

  void checkRpcPorts() throws Exception {
    checkCall(
        RPC_REFUSAL,
        () -> {
          try (DFSClient client = createHdfsClient()) {
            return client.getFileInfo("/froe");
          }
        });
    Configuration configuration = createConfiguration();
    RecoveringBlock block =
        new RecoveringBlock(new ExtendedBlock("absent", 1), new DatanodeInfo[0], 2);
    try (var otherProxy =
        new InterDatanodeProtocolTranslatorPB(
            getDataNodeAddress(),
            otherUser,
            configuration,
            NetUtils.getDefaultSocketFactory(configuration),
            (int) TIMEOUT.toMillis())) {
      assertThatThrownBy(() -> otherProxy.initReplicaRecovery(block))
          .hasStackTraceContaining(RPC_REFUSAL);
    }
  }

  void checkFence(HdfsFileStore store) throws Exception {
    WritableFile file = store.createLogFile("/fence.log", 1 << 20, Set.of());
    file.write(new byte[100], 0, 100);
    file.sync();
    Configuration configuration = createConfiguration();
    RPC.setProtocolEngine(configuration, DataNodeExtensionProtocol.class, ProtobufRpcEngine2.class);
    DataNodeExtensionProtocol otherProxy =
        RPC.getProxy(
            DataNodeExtensionProtocol.class,
            RPC.getProtocolVersion(DataNodeExtensionProtocol.class),
            getDataNodeAddress(),
            otherUser,
            configuration,
            NetUtils.getDefaultSocketFactory(configuration));

    assertThatThrownBy(() -> otherProxy.fenceReplica(null, BytesValue.getDefaultInstance()))
        .hasStackTraceContaining(RPC_REFUSAL);

    List<LogReplica> replicas = store.listLogReplicas("/fence.log");
    assertThat(replicas).hasSize(3);
    for (LogReplica replica : replicas) {
      assertThat(replica.fenceReplica().notedLength()).isPresent();
    }
    file.write(new byte[100], 0, 100);
    assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
  }

  void checkHttpPorts() throws Exception {
    // The DataNode's internal HTTP server has an ephemeral port by default.
    int proxyPort = PortRange.reservePorts(1).getFirstPort();
    cluster.killNodes(List.of("datanode-0"));
    cluster.startNode(
        "datanode-0",
        Map.of("hdfs.dfs.datanode.http.internal-proxy.port", Integer.toString(proxyPort)));

    Polling.waitUntil(
        "the DataNode serves HTTP",
        LocalCluster.START_TIMEOUT,
        () ->
            Ports.isListening(
                HostAndPort.fromParts("127.0.0.1", cluster.getNode("datanode-0").port() + 1)));
    for (String name : List.of("namenode-0", "journalnode-0", "datanode-0")) {
      Node node = cluster.getNode(name);
      int httpPort = node.port() + 1;
      for (int port :
          node.role() == Role.DATANODE ? List.of(httpPort, proxyPort) : List.of(httpPort)) {
        for (String path : List.of("/jmx", "/conf", "/prom", "/stacks")) {
          URL url = URI.create("http://127.0.0.1:" + port + path).toURL();
          assertThat(((HttpURLConnection) url.openConnection(Proxy.NO_PROXY)).getResponseCode())
              .as("url=%s without a ticket", url)
              .isEqualTo(HttpURLConnection.HTTP_UNAUTHORIZED);
          checkCall(
              "status code: 403",
              () ->
                  new AuthenticatedURL()
                      .openConnection(url, new AuthenticatedURL.Token())
                      .getInputStream()
                      .readAllBytes());
        }
      }
    }
  }

  void checkZooKeeperPorts() throws Exception {
    Node node = cluster.getNode("zookeeper-0");
    assertThat(listZooKeeperRoot(node, "Client")).contains("froe");
    assertThatThrownBy(() -> listZooKeeperRoot(node, KerberosRealm.OTHER_JAAS_SECTION))
        .isInstanceOf(KeeperException.class);
    assertThat(cluster.getLogFile(node.name()))
        .content()
        .contains("Refused principal=" + KerberosRealm.OTHER_PRINCIPAL);

    authenticateAsMember(node, "QuorumLearner");
    assertThatThrownBy(() -> authenticateAsMember(node, KerberosRealm.OTHER_JAAS_SECTION))
        .hasMessageContaining("Authentication failed");
  }

  DFSClient createHdfsClient() throws IOException {
    Configuration configuration = createConfiguration();
    return new DFSClient(FileSystem.getDefaultUri(configuration), configuration);
  }

  private void checkCall(String expectedRefusal, PrivilegedExceptionAction<?> call)
      throws Exception {
    UserGroupInformation.getLoginUser().doAs(call);
    assertThatThrownBy(() -> otherUser.doAs(call)).hasStackTraceContaining(expectedRefusal);
  }

  private Configuration createConfiguration() {
    return HdfsDefaults.createConfiguration(cluster.getSettings());
  }

  private InetSocketAddress getDataNodeAddress() {
    Node node = cluster.getNode("datanode-0");
    return new InetSocketAddress(node.host(), node.port() + 2);
  }

  private static List<String> listZooKeeperRoot(Node node, String jaasSection) throws Exception {
    ZKClientConfig configuration = new ZKClientConfig();
    configuration.setProperty(ZKClientConfig.LOGIN_CONTEXT_NAME_KEY, jaasSection);
    Set<KeeperState> states = ConcurrentHashMap.newKeySet();
    ZooKeeper client =
        new ZooKeeper(
            node.getEndpoint(),
            (int) TIMEOUT.toMillis(),
            event -> states.add(event.getState()),
            configuration);
    try {
      Polling.waitUntil(
          "the authentication ends",
          TIMEOUT,
          () ->
              states.contains(KeeperState.SaslAuthenticated)
                  || states.contains(KeeperState.AuthFailed));
      return client.getChildren("/", /* watch= */ false);
    } finally {
      client.close();
    }
  }

  private static void authenticateAsMember(Node node, String jaasSection) throws IOException {
    try (Socket election = new Socket(node.host(), node.port() + 3)) {
      // A connection starts with the caller's server id.
      election.getOutputStream().write(Longs.toByteArray(100));
      new SaslQuorumAuthLearner(
              /* quorumRequireSasl= */ true, KerberosRealm.FROE_PRINCIPAL, jaasSection)
          .authenticate(election, node.host());
    }
  }
}
