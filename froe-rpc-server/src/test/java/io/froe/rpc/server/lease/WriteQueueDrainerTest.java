package io.froe.rpc.server.lease;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.RangeRequest;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.Settings;
import io.froe.transport.CallerLease;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2CodecUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Flags;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class WriteQueueDrainerTest {
  private static final int TIMEOUT_MILLIS = 30_000;

  private record FrameHeader(byte type, int streamId) {}

  @Test
  void sendsTheResetOfACancelledCallBeforeThePingAcknowledgement() throws IOException {
    try (GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS, 1)) {
      assertResetPrecedesAcknowledgement(transport::getChannel);
    }
  }

  /** Google's Java clients use such a channel. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/google-java-cancel-follows-ping.md",
      withExceptions = AssertionError.class)
  void sendsTheResetFirstOnAChannelWithoutADrainer() throws IOException {
    List<ManagedChannel> channels = new ArrayList<>();
    try {
      assertResetPrecedesAcknowledgement(
          endpoint -> {
            channels.add(
                NettyChannelBuilder.forTarget(endpoint)
                    .usePlaintext()
                    .directExecutor()
                    .disableRetry()
                    .proxyDetector(target -> null)
                    .build());
            return channels.get(0);
          });
    } finally {
      channels.forEach(ManagedChannel::shutdownNow);
    }
  }

  /** The headers and the ping arrive together, so the connection's thread runs no task between. */
  private static void assertResetPrecedesAcknowledgement(Function<String, Channel> channelFactory)
      throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      listener.setSoTimeout(TIMEOUT_MILLIS);
      startCallThatCancelsOnHeaders(
          channelFactory
              .apply("127.0.0.1:" + listener.getLocalPort())
              .newCall(DirectServiceGrpc.getReadPageMethod(), CallOptions.DEFAULT));
      try (Socket socket = listener.accept()) {
        socket.setSoTimeout(TIMEOUT_MILLIS);
        DataInputStream input = new DataInputStream(socket.getInputStream());
        DataOutputStream output =
            new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        input.skipNBytes(Http2CodecUtil.connectionPrefaceBuf().readableBytes());
        writeFrame(output, Http2FrameTypes.SETTINGS, 0, 0, new byte[0]);
        output.flush();
        int streamId = readUntilType(input, Http2FrameTypes.DATA).streamId();

        writeFrame(
            output, Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, encodeHeaders());
        byte[] payload = ByteBuffer.allocate(Long.BYTES).putLong(CallerLease.PING_PAYLOAD).array();
        writeFrame(output, Http2FrameTypes.PING, 0, 0, payload);
        output.flush();

        assertThat(readUntilType(input, Http2FrameTypes.RST_STREAM, Http2FrameTypes.PING))
            .isEqualTo(new FrameHeader(Http2FrameTypes.RST_STREAM, streamId));
        assertThat(readUntilType(input, Http2FrameTypes.PING).streamId()).isZero();
      }
    }
  }

  private static <R> void startCallThatCancelsOnHeaders(ClientCall<RangeRequest, R> call) {
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onHeaders(Metadata headers) {
            call.cancel("the response headers have arrived", null);
          }
        },
        new Metadata());
    call.sendMessage(RangeRequest.getDefaultInstance());
    call.halfClose();
  }

  /** Returns the HPACK encoding of {@code :status: 200} and gRPC's {@code content-type}. */
  private static byte[] encodeHeaders() {
    byte[] contentType = "application/grpc".getBytes(US_ASCII);
    return ByteBuffer.allocate(3 + contentType.length)
        .put(new byte[] {(byte) 0x88, 0x5f, (byte) contentType.length})
        .put(contentType)
        .array();
  }

  private static void writeFrame(
      DataOutputStream output, byte type, int flags, int streamId, byte[] payload)
      throws IOException {
    output.writeInt((payload.length << 8) | type);
    output.writeByte(flags);
    output.writeInt(streamId);
    output.write(payload);
  }

  private static FrameHeader readUntilType(DataInputStream input, byte... types)
      throws IOException {
    while (true) {
      int lengthAndType = input.readInt();
      input.skipNBytes(1);
      FrameHeader header = new FrameHeader((byte) lengthAndType, input.readInt());
      input.skipNBytes(lengthAndType >>> 8);
      if (Bytes.contains(types, header.type())) {
        return header;
      }
    }
  }
}
