package io.froe.bench.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import io.froe.bench.load.DelayProxy;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.HdfsSettings;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A {@link DelayProxy} before each NameNode of a cluster on the loopback address. */
final class NameNodeProxies implements Closeable {
  private final List<DelayProxy> proxies = new ArrayList<>();

  /** Routes the calls of all servers, coordinators and DataNodes through proxies without delay. */
  void addToCluster(ClusterSpec.Builder builder) throws IOException {
    ClusterSpec spec = builder.build();
    checkArgument(spec.basePort() != 0, "--namenode-delay needs a --base-port other than 0");
    for (Node nameNode : Node.selectRole(spec.listNodes(), Role.NAMENODE)) {
      proxies.add(new DelayProxy(nameNode.getEndpoint(), Duration.ZERO));
    }
    String endpoints = proxies.stream().map(DelayProxy::getEndpoint).collect(joining(","));
    for (Role role : List.of(Role.SERVER, Role.COORDINATOR, Role.DATANODE)) {
      builder.putSetting(role + ":" + HdfsSettings.NAMENODES.key(), endpoints);
    }
  }

  void setResponseDelay(Duration delay) {
    proxies.forEach(proxy -> proxy.setResponseDelay(delay));
  }

  @Override
  public void close() throws IOException {
    for (DelayProxy proxy : proxies) {
      proxy.close();
    }
  }
}
