package io.froe.rpc.server.http2;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.froe.rpc.server.GrpcTransport;
import io.froe.rpc.server.TestEndpoints;
import io.froe.runtime.Settings;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2CodecUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IdleResetFilterTest {
  @Test
  void answersAPingAfterTheResetOfAStreamThatWasNeverOpened() throws IOException {
    HostAndPort endpoint = HostAndPort.fromString(TestEndpoints.reserveEndpoint());
    try (GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS, 1)) {
      transport.listen(endpoint.toString(), List.of());
      try (Socket socket = new Socket(endpoint.getHost(), endpoint.getPort())) {
        socket.setSoTimeout(30_000);
        DataOutputStream output =
            new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        output.write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
        writeFrame(output, Http2FrameTypes.SETTINGS, 0, 0);
        writeFrame(output, Http2FrameTypes.RST_STREAM, 3, Integer.BYTES);
        writeFrame(output, Http2FrameTypes.PING, 0, Long.BYTES);
        output.flush();

        assertThat(readUntilPingOrGoAway(new DataInputStream(socket.getInputStream())))
            .isEqualTo(Http2FrameTypes.PING);
      }
    }
  }

  private static void writeFrame(DataOutputStream output, byte type, int streamId, int length)
      throws IOException {
    output.writeInt((length << 8) | type);
    output.writeByte(0);
    output.writeInt(streamId);
    output.write(new byte[length]);
  }

  private static byte readUntilPingOrGoAway(DataInputStream input) throws IOException {
    while (true) {
      int lengthAndType = input.readInt();
      byte type = (byte) lengthAndType;
      if (type == Http2FrameTypes.PING || type == Http2FrameTypes.GO_AWAY) {
        return type;
      }
      input.skipNBytes(1L + Integer.BYTES + (lengthAndType >>> 8));
    }
  }
}
