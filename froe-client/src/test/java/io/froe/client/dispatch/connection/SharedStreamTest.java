package io.froe.client.dispatch.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.NumberedPage;
import io.froe.protocol.NumberedRead;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import org.junit.jupiter.api.Test;

final class SharedStreamTest {
  private final EchoChannel channel = new EchoChannel();
  private final SharedStream<NumberedRead, NumberedPage> stream =
      new SharedStream<>(
          () -> channel,
          DirectServiceGrpc.getReadPagesMethod(),
          NumberedPage::getNumber,
          SharedStream.MAX_UNANSWERED_READS);

  /** For gRPC no requested count is unlimited, so a demand that only falls stalls the stream. */
  @Test
  void requestsAsManyMessagesAsItReceives() {
    exchangeMessages(1);
    long initialDemand = channel.demand;

    exchangeMessages(1 << 16);

    assertThat(channel.demand).isEqualTo(initialDemand);
  }

  private void exchangeMessages(int messageCount) {
    for (int index = 0; index < messageCount; index++) {
      assertThat(stream.trySend(number -> NumberedRead.newBuilder().setNumber(number).build()))
          .isCompleted();
      assertThat(channel.demand).isGreaterThanOrEqualTo(SharedStream.MAX_UNANSWERED_WRITES);
    }
  }

  /** Answers each read at once, and counts the messages that are requested and not delivered. */
  private static final class EchoChannel extends Channel {
    long demand;

    @Override
    public String authority() {
      return "echo";
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
      return new ClientCall<>() {
        private Listener<R> listener;

        @Override
        public void start(Listener<R> responseListener, Metadata headers) {
          listener = responseListener;
        }

        @Override
        public void request(int messageCount) {
          demand += messageCount;
        }

        @Override
        public void sendMessage(Q message) {
          demand--;
          listener.onMessage(method.parseResponse(method.streamRequest(message)));
        }

        @Override
        public void cancel(String message, Throwable cause) {}

        @Override
        public void halfClose() {}
      };
    }
  }
}
