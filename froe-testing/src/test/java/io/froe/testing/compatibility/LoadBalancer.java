package io.froe.testing.compatibility;

import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import io.froe.cli.cluster.Node;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** HAProxy with the shipped configuration, in which only the addresses are replaced. */
public final class LoadBalancer implements AutoCloseable {
  private static final String SERVER_FIELD = "server=";

  private final PortRange port = PortRange.reservePorts(1);
  private final ChildProcess process;

  public LoadBalancer(Path directory, List<Node> servers) throws IOException {
    Path file = Files.createTempFile(directory, "haproxy", ".cfg");
    Files.writeString(file, createConfiguration(getEndpoint(), servers));
    process =
        new ChildProcess(
            directory,
            "haproxy",
            List.of(ClientTools.getTool("haproxy").toString(), "-f", file.toString()),
            Map.of());
    waitForPort(port.getFirstPort());
  }

  static String createConfiguration(String endpoint, List<Node> servers) throws IOException {
    StringBuilder text =
        new StringBuilder(
            Files.readString(ClientTools.REPOSITORY.resolve("deploy/haproxy.cfg"))
                .replaceAll("(?m)^ +server .*\n", "")
                .replace("bind 127.0.0.1:8080", "bind " + endpoint));
    for (Node server : servers) {
      int checkPort = HostAndPort.fromString(server.getHttpEndpoint()).getPort();
      text.append(
          String.format(
              "    server %s %s port %d\n", server.name(), server.getEndpoint(), checkPort));
    }
    return text.toString();
  }

  static void waitForPort(int port) throws IOException {
    Polling.waitUntil(
        "a listener at port=" + port,
        Duration.ofMinutes(1),
        () -> {
          try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return socket.isConnected();
          } catch (IOException e) {
            return false;
          }
        });
  }

  public String getEndpoint() {
    return "127.0.0.1:" + port.getFirstPort();
  }

  /** Returns the name of the server that received the latest connection. */
  String findLatestServer() throws IOException {
    String line =
        Iterables.getLast(
            process.readLines().stream().filter(text -> text.startsWith("client=")).toList());
    return line.substring(line.indexOf(SERVER_FIELD) + SERVER_FIELD.length());
  }

  @Override
  public void close() throws IOException {
    process.close();
    port.close();
  }
}
