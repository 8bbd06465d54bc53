package io.froe.rpc.server.frames;

import static io.froe.transport.frames.AcceptedConnection.MAX_FRAME_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.froe.rpc.server.TestEndpoints;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.runtime.Failures;
import io.froe.runtime.Settings;
import io.froe.transport.frames.AcceptedConnection;
import io.froe.transport.frames.FrameClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

public class FrameSocketsTest {
  /** Sends {@code frames} to a server that returns each, and returns what arrives. */
  public static List<byte[]> echoFrames(
      Settings clientSettings, Settings serverSettings, List<byte[]> frames) throws IOException {
    HostAndPort endpoint = HostAndPort.fromString(TestEndpoints.reserveEndpoint());
    List<byte[]> responses = new ArrayList<>();
    CompletableFuture<List<byte[]>> result = new CompletableFuture<>();
    FrameClient.Listener listener =
        new FrameClient.Listener() {
          @Override
          public void acceptFrame(byte[] frame) {
            responses.add(frame);
            if (responses.size() == frames.size()) {
              result.complete(responses);
            }
          }

          @Override
          public void handleFailure(IOException failure) {
            result.completeExceptionally(failure);
          }
        };
    try (SocketFrameServer server = new SocketFrameServer(new NodeCredentials(serverSettings));
        NettyFrameClient client =
            new NettyFrameClient(new NodeCredentials(clientSettings), "test", 1)) {
      server.listen(
          new InetSocketAddress(endpoint.getHost(), endpoint.getPort()),
          FrameSocketsTest::returnFrames);
      client
          .openConnection(endpoint.toString(), listener)
          .sendFrames(frames.stream().map(ByteBuffer::wrap).toList());
      return Failures.joinFuture(result);
    }
  }

  @Test
  void deliversMoreFramesThanTheSocketsHoldInOrder() throws IOException {
    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      frames.add(new byte[MAX_FRAME_LENGTH >> random.nextInt(19)]);
      random.nextBytes(frames.get(index));
    }

    assertThat(
            Arrays.deepEquals(
                echoFrames(Settings.DEFAULTS, Settings.DEFAULTS, frames).toArray(),
                frames.toArray()))
        .isTrue();
  }

  @Test
  void closesTheConnectionOfAnOversizedFrame() {
    assertThatIOException()
        .isThrownBy(
            () ->
                echoFrames(
                    Settings.DEFAULTS, Settings.DEFAULTS, List.of(new byte[MAX_FRAME_LENGTH + 1])));
  }

  private static void returnFrames(AcceptedConnection connection) throws IOException {
    while (true) {
      byte[] frame = ByteString.copyFrom(connection.receiveFrame()).toByteArray();
      connection.sendFrame(frame, frame.length);
    }
  }
}
