package io.froe.testing.cluster;

import com.google.common.net.HostAndPort;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.deploy.ScrapeConfig;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.PortRange;
import io.froe.runtime.process.Ports;
import io.froe.testing.compatibility.ClientTools;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** A real Prometheus with the shipped rules and the configuration that {@code deploy} writes. */
final class PrometheusServer implements AutoCloseable {
  private final PortRange ports = PortRange.reservePorts(1);
  private final String address = "127.0.0.1:" + ports.getFirstPort();
  private final Process process;

  PrometheusServer(LocalCluster cluster, Path directory) throws IOException {
    Files.copy(Path.of("../deploy/alerts.yml"), directory.resolve("alerts.yml"));
    Files.writeString(
        directory.resolve("prometheus.yml"),
        ScrapeConfig.formatConfig(cluster.getNodes(), node -> cluster.getSettings())
            .replace("10s", "2s"));
    process =
        new ProcessBuilder(
                ClientTools.getTool("prometheus").toString(),
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=samples",
                "--web.listen-address=" + address)
            .directory(directory.toFile())
            .redirectError(directory.resolve("prometheus.log").toFile())
            .start();
  }

  void awaitData(String query) throws IOException {
    Polling.waitUntil(
        "query=" + query + " has data",
        TestClusters.TIMEOUT,
        () ->
            Ports.isListening(HostAndPort.fromString(address))
                && runQuery(query).matches(".*\"value\":\\[[0-9.]+,\"[0-9].*"));
  }

  /** Returns the response in JSON. */
  String runQuery(String query) throws IOException {
    return WebClients.fetchUrl(
            "http://"
                + address
                + "/api/v1/query?query="
                + URLEncoder.encode(query, StandardCharsets.UTF_8))
        .body();
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
