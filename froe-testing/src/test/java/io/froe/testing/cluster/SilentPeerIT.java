package io.froe.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.PingAndWarmRequest;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.Settings;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.PortRange;
import io.froe.runtime.process.Ports;
import io.froe.transport.UnaryCalls;
import io.grpc.Status;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The kernel of a hung server accepts a connection, and the machine is then reset. The caller gets
 * neither HTTP/2's first frame nor the end of the connection.
 */
@Tag("full")
final class SilentPeerIT {
  @Test
  void reachesRestartedServerAfterUnansweredHandshake() throws IOException {
    try (PortRange ports = PortRange.reservePorts(1);
        GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      String endpoint = "127.0.0.1:" + ports.getFirstPort();
      Socket silentConnection;
      try (ServerSocket listener = Ports.bindPort("127.0.0.1", ports.getFirstPort())) {
        assertThat(callServer(transport, endpoint)).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
        silentConnection = listener.accept();
      }

      try (silentConnection) {
        transport.listen(endpoint, List.of());

        assertThat(
                Polling.pollUntil(
                    Duration.ofSeconds(60),
                    () -> callServer(transport, endpoint) == Status.Code.UNIMPLEMENTED))
            .as("the restarted server answers")
            .isTrue();
      }
    }
  }

  private static Status.Code callServer(GrpcTransport transport, String endpoint) {
    return UnaryCalls.startCall(
            transport.getChannel(endpoint),
            BigtableGrpc.getPingAndWarmMethod(),
            PingAndWarmRequest.getDefaultInstance(),
            transport.createDeadline(Duration.ofSeconds(1)))
        .handle((response, failure) -> Status.fromThrowable(failure).getCode())
        .join();
  }
}
