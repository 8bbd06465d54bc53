package io.froe.cli.cluster;

import io.froe.daemon.config.Role;
import io.froe.runtime.RuntimeSettings;
import java.nio.file.Path;

/**
 * One process of a cluster, running or not.
 *
 * @param port the first of the role's consecutive ports
 */
public record Node(String name, Role role, String rack, String host, int port, Path dataDirectory) {
  public String getEndpoint() {
    return host + ":" + port;
  }

  public String getHttpEndpoint() {
    return host + ":" + (port + RuntimeSettings.HTTP_PORT_OFFSET);
  }
}
