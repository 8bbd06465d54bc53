package io.froe.testing.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.ingest.CollectorApi;
import io.froe.protocol.WorkAttempt;
import io.froe.protocol.WorkFailure;
import io.froe.rpc.server.http.HttpPort;
import io.froe.rpc.server.http.HttpTimeouts;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.process.PortRange;
import io.froe.server.TableServer;
import io.froe.storage.range.context.WorkTracker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** The requests name no table, so they end with 400 unless they are isolated. */
final class CollectorIsolationTest {
  private final List<WorkAttempt> reportedAttempts = new CopyOnWriteArrayList<>();

  @Test
  void reportsALargeRequestAndRefusesItOnceItIsIsolated() throws IOException {
    try (SimulatedCluster cluster =
            SimulatedCluster.createBuilder(1).putSetting("server.memory", "2GB").startCluster();
        SystemEnvironment environment = SystemEnvironment.createEmbedded();
        PortRange ports = PortRange.reservePorts(1)) {
      WorkTracker tracker = new WorkTracker(environment);
      tracker.setReporter(
          isUrgent -> reportedAttempts.addAll(tracker.createReport().getRunningList()));
      TableServer.DataAccess access =
          cluster.getServer(cluster.getServerNames().get(0)).getDataAccess().join();
      InetSocketAddress address =
          new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getFirstPort());
      try (HttpPort port =
          new HttpPort(new NodeCredentials(Settings.DEFAULTS), address, HttpTimeouts.DEFAULTS)) {
        CollectorApi.addRoutes(
            environment,
            port,
            CompletableFuture.completedFuture(
                new TableServer.DataAccess(
                    access.dispatcher(),
                    access.memory(),
                    access.clock(),
                    access.isTableSuspended(),
                    tracker)));
        port.startListening();
        String body = "x".repeat(1 << 20);

        assertThat(sendWrite(address, "small")).contains(" 400 ");
        assertThat(sendWrite(address, body)).contains(" 400 ");
        assertThat(reportedAttempts).hasSize(1);
        tracker.setFailures(
            WorkTracker.MERGE_EPOCH,
            List.of(
                WorkFailure.newBuilder()
                    .setWork(reportedAttempts.get(0).getWork())
                    .setIsolation(WorkFailure.Isolation.TEMPORARY)
                    .build()));

        assertThat(sendWrite(address, body)).contains(" 503 ", "is isolated");
        assertThat(sendWrite(address, body + "x")).contains(" 400 ");
        assertThat(tracker.createReport().getRunningList()).isEmpty();
      }
    }
  }

  private static String sendWrite(InetSocketAddress address, String body) throws IOException {
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      String head = "POST /write HTTP/1.0\r\nContent-Length: " + body.length() + "\r\n\r\n";
      socket.getOutputStream().write((head + body).getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }
}
