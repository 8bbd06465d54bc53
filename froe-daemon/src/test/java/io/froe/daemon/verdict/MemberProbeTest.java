package io.froe.daemon.verdict;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberProbeTest {
  @ParameterizedTest
  @CsvSource({
    "Mode: follower, true",
    "This ZooKeeper instance is not currently serving requests, false"
  })
  void countsOnlyAZooKeeperServerInTheQuorum(String response, boolean isServing)
      throws IOException {
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FutureTask<Boolean> server =
          new FutureTask<>(
              () -> {
                try (Socket socket = port.accept()) {
                  socket.getInputStream().skipNBytes("srvr".length());
                  socket.getOutputStream().write(response.getBytes(US_ASCII));
                }
                return true;
              });
      new Thread(server).start();

      assertThat(
              MemberProbe.isZooKeeperServing(
                  HostAndPort.fromParts("127.0.0.1", port.getLocalPort())))
          .isEqualTo(isServing);
    }
  }
}
