package io.froe.cli.cluster;

import com.google.common.net.HostAndPort;
import io.froe.daemon.config.Role;
import io.froe.runtime.RuntimeSettings;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * One process of a cluster, running or not.
 *
 * @param port the first of the role's consecutive ports
 */
public record Node(String name, Role role, String rack, String host, int port, Path dataDirectory) {
  public static List<Node> selectRole(List<Node> nodes, Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public String getEndpoint() {
    return host + ":" + port;
  }

  public String getHttpEndpoint() {
    return host + ":" + (port + RuntimeSettings.HTTP_PORT_OFFSET);
  }

  /** Resolves both hosts, because HDFS reports some by their IP address and some by their name. */
  public boolean hasAddress(String endpoint) {
    HostAndPort address = HostAndPort.fromString(endpoint);
    return address.getPort() == port
        && new InetSocketAddress(address.getHost(), port).equals(new InetSocketAddress(host, port));
  }
}
