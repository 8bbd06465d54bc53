package io.froe.cli.cluster;

import io.froe.daemon.config.Role;
import java.io.IOException;
import java.util.List;

/** The network on which the nodes of a {@link LocalCluster} listen. */
public interface LocalNetwork {
  LocalNetwork LOOPBACK = (role, index) -> ClusterSpec.HOST;

  /** Returns the IP address of node {@code index} of {@code role}. */
  String getHost(Role role, int index);

  /**
   * Returns the command that executes its further arguments in the network namespace of {@code
   * host}, under the same process id. It is empty for the namespace of this process.
   */
  default List<String> prepareHost(String host) throws IOException {
    return List.of();
  }
}
