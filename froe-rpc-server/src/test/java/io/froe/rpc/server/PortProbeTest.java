package io.froe.rpc.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.network.PortProbes;
import io.froe.runtime.network.PortState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PortProbeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Prints the state of the endpoint in {@code arguments[0]}. */
  public static void main(String[] arguments) {
    System.out.print(PortProbes.probePort(arguments[0], TIMEOUT).join());
  }

  @ParameterizedTest
  @ValueSource(strings = {"en", "de", "fr"})
  void detectsRefusalInAnyLanguage(String language) throws IOException {
    String endpoint = TestEndpoints.reserveEndpoint();
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            PortProbeTest.class.getName(),
            endpoint);
    builder.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", language));

    String output = new String(builder.start().getInputStream().readAllBytes(), UTF_8);

    assertThat(output).endsWith(PortState.REFUSED.name());
  }

  @Test
  void reportsOpenPortUntilTheKernelDropsConnections() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String endpoint = "127.0.0.1:" + socket.getLocalPort();

      // Nothing accepts, so the backlog of 1 fills.
      List<PortState> states =
          IntStream.range(0, 3)
              .mapToObj(index -> PortProbes.probePort(endpoint, TIMEOUT).join())
              .toList();

      assertThat(states).startsWith(PortState.OPEN).endsWith(PortState.SILENT);
    }
  }
}
