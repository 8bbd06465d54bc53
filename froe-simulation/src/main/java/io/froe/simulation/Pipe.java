package io.froe.simulation;

import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One direction of a call: packets in order, and gRPC's flow control for the messages in them. */
final class Pipe {
  /** Smaller than gRPC's window, so that back pressure occurs with the simulation's sizes. */
  private static final int WINDOW_BYTES = 16 << 10;

  private record Packet(long arrivalNanos, Runnable delivery) {}

  private final SimulatedNetwork network;
  private final String sourceHost;
  private final String destinationHost;
  private final Queue<Packet> packets = new ArrayDeque<>();
  private final Queue<byte[]> receivedMessages = new ArrayDeque<>();
  private long extraDelayNanos;
  private long unconsumedBytes;
  private long requestedCount;
  private boolean isDiscarding;
  private @Nullable Runnable endOfStream;
  private @Nullable SimulatedProcess receiver;
  private Consumer<byte[]> messageListener = message -> {};
  private Runnable readyListener = () -> {};

  Pipe(SimulatedNetwork network, String sourceHost, String destinationHost) {
    this.network = network;
    this.sourceHost = sourceHost;
    this.destinationHost = destinationHost;
  }

  static <T> byte[] serializeMessage(MethodDescriptor.Marshaller<T> marshaller, T message) {
    try (InputStream stream = marshaller.stream(message)) {
      return stream instanceof KnownLength
          ? stream.readNBytes(stream.available())
          : stream.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T parseMessage(MethodDescriptor.Marshaller<T> marshaller, byte[] bytes) {
    return marshaller.parse(new MessageStream(bytes));
  }

  void setReceiver(SimulatedProcess process, Consumer<byte[]> listener) {
    receiver = process;
    messageListener = listener;
  }

  /** Sets what runs when the window reopens. It runs in the receiver. */
  void setReadyListener(Runnable listener) {
    readyListener = listener;
  }

  void delayNextPacket(long nanos) {
    extraDelayNanos = nanos;
  }

  boolean isReady() {
    return unconsumedBytes < WINDOW_BYTES;
  }

  /** Runs {@code delivery} on arrival: in the receiver, or outside any process if it has none. */
  void sendPacket(Runnable delivery) {
    sendPacket(0, delivery);
  }

  private void sendPacket(int byteCount, Runnable delivery) {
    long delay = network.drawTransitNanos(sourceHost, destinationHost, byteCount) + extraDelayNanos;
    extraDelayNanos = 0;
    packets.add(new Packet(network.simulation.getNowNanos() + delay, delivery));
    if (packets.size() == 1) {
      scheduleArrival();
    }
  }

  void sendMessage(byte[] message) {
    unconsumedBytes += message.length;
    sendPacket(
        message.length,
        () -> {
          receivedMessages.add(message);
          drainMessages();
        });
  }

  /** Runs {@code delivery} once the receiver has consumed all messages. */
  void sendEndOfStream(Runnable delivery) {
    sendPacket(
        () -> {
          endOfStream = delivery;
          drainMessages();
        });
  }

  void requestMessages(int count) {
    requestedCount += count;
    if (!receivedMessages.isEmpty()) {
      network.simulation.scheduler.scheduleCallback(receiver, 0, this::drainMessages);
    }
  }

  /** Drops all present and later messages. */
  void discardMessages() {
    isDiscarding = true;
  }

  private void drainMessages() {
    while (!isDiscarding && requestedCount > 0 && !receivedMessages.isEmpty()) {
      requestedCount--;
      byte[] message = receivedMessages.remove();
      boolean wasReady = isReady();
      unconsumedBytes -= message.length;
      if (!wasReady && isReady()) {
        readyListener.run();
      }
      messageListener.accept(message);
    }
    Runnable end = endOfStream;
    if (!isDiscarding && end != null && receivedMessages.isEmpty()) {
      endOfStream = null;
      end.run();
    }
  }

  private void scheduleArrival() {
    long delay = packets.element().arrivalNanos - network.simulation.getNowNanos();
    network.simulation.scheduler.scheduleCallback(receiver, delay, this::deliverPacket);
  }

  private void deliverPacket() {
    if (!network.isLinkOpen(sourceHost, destinationHost)) {
      network.addHealListener(this::scheduleArrival);
      return;
    }
    try {
      packets.element().delivery.run();
    } finally {
      packets.remove();
      if (!packets.isEmpty()) {
        scheduleArrival();
      }
    }
  }

  private static final class MessageStream extends ByteArrayInputStream implements KnownLength {
    MessageStream(byte[] bytes) {
      super(bytes);
    }
  }
}
