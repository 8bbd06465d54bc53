package io.froe.rpc.server.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.froe.rpc.server.GrpcTransport;
import io.froe.rpc.server.TestEndpoints;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.runtime.Settings;
import io.froe.transport.BulkStreams;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

public class BulkStreamsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS);
  private final List<byte[]> frames = new ArrayList<>();
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @Test
  void deliversFramesOfAnySizeInOrder() throws IOException {
    byte[] large = new byte[3 << 20];
    new Random(1).nextBytes(large);
    String endpoint =
        startListener(
            transport,
            (request, response) -> {
              response.acceptFrame(request, 0, request.length);
              response.acceptFrame(large, 0, 0);
              response.acceptFrame(large, 0, large.length);
              response.acceptFrame(large, 5, 1);
            });

    readResponse(endpoint, TIMEOUT);

    assertThat(frames).containsExactly(new byte[] {7}, large, new byte[] {large[5]});
  }

  @Test
  void reportsTheFailureOfAHandlerAfterItsFrames() throws IOException {
    String endpoint =
        startListener(
            transport,
            (request, response) -> {
              response.acceptFrame(request, 0, request.length);
              throw new IOException("the disk failed");
            });

    assertThatIOException()
        .isThrownBy(() -> readResponse(endpoint, TIMEOUT))
        .withMessageContaining("the disk failed");
    assertThat(frames).hasSize(1);
  }

  @Test
  void failsWhenTheConnectionEndsBetweenFrames() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Void> peer =
          CompletableFuture.runAsync(
              () -> {
                try (Socket socket = listener.accept()) {
                  assertThat(socket.getInputStream().readNBytes(9)).hasSize(9);
                  socket.getOutputStream().write(ByteBuffer.allocate(5).putInt(1).array());
                } catch (IOException e) {
                  throw new AssertionError(e);
                }
              });

      assertThatIOException()
          .isThrownBy(() -> readResponse("127.0.0.1:" + listener.getLocalPort(), TIMEOUT));
      peer.join();
      assertThat(frames).hasSize(1);
    }
  }

  @Test
  void timesOutOnASilentPeer() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThatIOException()
          .isThrownBy(
              () -> readResponse("127.0.0.1:" + listener.getLocalPort(), Duration.ofMillis(50)))
          .withMessageContaining("timed out");
    }
  }

  @Test
  void stopsWaitingForASilentPeerWhenCancelled() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      cancellation.completeOnTimeout(null, 50, TimeUnit.MILLISECONDS);

      assertThatIOException()
          .isThrownBy(() -> readResponse("127.0.0.1:" + listener.getLocalPort(), TIMEOUT))
          .withMessageContaining("closed");
    }
  }

  @Test
  void endsTheResponseToACallerThatDoesNotRead() throws IOException {
    CompletableFuture<Void> handlerEnd = new CompletableFuture<>();
    String endpoint = TestEndpoints.reserveEndpoint();
    try (SocketBulkStreams streams =
        new SocketBulkStreams(new NodeCredentials(Settings.DEFAULTS), Duration.ofMillis(300))) {
      streams.listen(
          endpoint,
          (request, response) -> {
            try {
              while (true) {
                response.acceptFrame(new byte[1 << 16], 0, 1 << 16);
              }
            } finally {
              handlerEnd.complete(null);
            }
          });

      assertThatIOException()
          .isThrownBy(
              () ->
                  streams.readResponse(
                      endpoint,
                      new byte[0],
                      TIMEOUT,
                      cancellation,
                      (buffer, offset, length) -> assertThat(handlerEnd).succeedsWithin(TIMEOUT)));
    }
  }

  public static String startListener(GrpcTransport transport, BulkStreams.Handler handler)
      throws IOException {
    String endpoint = TestEndpoints.reserveEndpoint();
    transport.getBulkStreams().listen(endpoint, handler);
    return endpoint;
  }

  private void readResponse(String endpoint, Duration timeout) throws IOException {
    transport
        .getBulkStreams()
        .readResponse(
            endpoint,
            new byte[] {7},
            timeout,
            cancellation,
            (buffer, offset, length) ->
                frames.add(Arrays.copyOfRange(buffer, offset, offset + length)));
  }
}
