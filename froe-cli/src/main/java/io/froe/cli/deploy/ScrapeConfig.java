package io.froe.cli.deploy;

import com.google.common.collect.Multimaps;
import com.google.gson.Gson;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.runtime.Settings;
import io.froe.transport.security.SecuritySettings;
import java.util.List;
import java.util.function.Function;

/** The Prometheus configuration of a cluster. */
public final class ScrapeConfig {
  private static final String HEADER =
      """
      # Put deploy/alerts.yml beside this file. With TLS, also put the certificate authority in
      # ca.pem, and a token with the role "read" in read-token.
      global: {scrape_interval: 10s, evaluation_interval: 10s}
      rule_files: [alerts.yml]
      scrape_configs:
      """;
  private static final String TLS_OPTIONS =
      """
          scheme: https
          tls_config: {ca_file: ca.pem}
          authorization: {credentials_file: read-token}
      """;
  private static final String TARGET =
      """
            - targets: [%s]
              labels: {job: froe, role: %s, instance: %s, rack: %s}
      """;

  private ScrapeConfig() {}

  /** Returns YAML with one job for each role, so that no token goes to a port without TLS. */
  public static String formatConfig(List<Node> nodes, Function<Node, Settings> getSettings) {
    StringBuilder yaml = new StringBuilder(HEADER);
    Gson gson = new Gson();
    Multimaps.index(nodes, Node::role)
        .asMap()
        .forEach(
            (role, members) -> {
              boolean isFroe = role == Role.SERVER || role == Role.COORDINATOR;
              yaml.append("  - job_name: froe-").append(role).append('\n');
              yaml.append(isFroe || role == Role.ZOOKEEPER ? "" : "    metrics_path: /prom\n");
              if (isFroe
                  && members.stream()
                      .anyMatch(
                          node ->
                              !getSettings.apply(node).get(SecuritySettings.CA_FILE).isEmpty())) {
                yaml.append(TLS_OPTIONS);
              }
              yaml.append("    static_configs:\n");
              for (Node node : members) {
                yaml.append(
                    TARGET.formatted(
                        gson.toJson(node.getHttpEndpoint()),
                        role,
                        gson.toJson(node.name()),
                        gson.toJson(node.rack())));
              }
            });
    return yaml.toString();
  }
}
