package io.froe.testing.controlplane;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.froe.client.routing.RoutingTable;
import io.froe.protocol.CatalogVersion;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.Registration;
import io.froe.protocol.RoutingUpdate;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.ServerMessage;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.Environment;
import io.froe.server.hosting.CoordinatorLocator;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The stream of a {@link StubServer}, which counts what it receives. It fails the process on a
 * message with an older version, which no coordinator may send after a registration.
 */
final class StubSession {
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);

  final RoutingTable routing = new RoutingTable();
  final AtomicLong messageCount = new AtomicLong();
  final AtomicLong byteCount = new AtomicLong();
  volatile boolean isFenced;
  volatile CatalogVersion version = CatalogVersion.getDefaultInstance();
  int routingSnapshotCount;
  // While set, the server holds its stream and its lock, and sends nothing.
  boolean isMuted;
  Set<Long> epochs = Set.of();

  private final Environment environment;
  private final Executor eventThread;
  private final CoordinatorLocator locator;
  private final ServerAddress address;
  private final boolean parsesRoutes;
  private final Consumer<CoordinatorMessage> receiver;
  private ClientCall<ServerMessage, CoordinatorMessage> call;
  private boolean isAccepted;

  StubSession(
      Environment environment,
      Executor eventThread,
      CoordinatorLocator locator,
      ServerAddress address,
      boolean parsesRoutes,
      Consumer<CoordinatorMessage> receiver) {
    this.environment = environment;
    this.eventThread = eventThread;
    this.locator = locator;
    this.address = address;
    this.parsesRoutes = parsesRoutes;
    this.receiver = receiver;
  }

  void sendHeartbeat(Heartbeat.Builder heartbeat) {
    if (call != null && isAccepted && !isMuted) {
      heartbeat
          .setAppliedIndex(version.getIndex())
          .setReceivedIndex(version.getIndex())
          .setMonotonicNanos(environment.getMonotonicNanos())
          .setWallMicros(environment.getWallMicros());
      call.sendMessage(ServerMessage.newBuilder().setHeartbeat(heartbeat).build());
    }
  }

  void connect() {
    if (call != null) {
      call.cancel("the stub reconnects", null);
    }
    call = null;
    isAccepted = false;
    Channel channel = locator.getChannel();
    if (isFenced || channel == null) {
      return;
    }
    MethodDescriptor<ServerMessage, CoordinatorMessage> method =
        CoordinatorServiceGrpc.getOpenSessionMethod();
    call =
        channel.newCall(
            method.toBuilder().setResponseMarshaller(new CountingMarshaller()).build(),
            CallOptions.DEFAULT);
    call.start(new Listener(call), new Metadata());
    call.request(1);
    call.sendMessage(
        ServerMessage.newBuilder()
            .setRegistration(
                Registration.newBuilder()
                    .setAddress(address)
                    .setVersion(version)
                    .addAllEpochs(epochs)
                    .setSupportedVersions(ProtocolVersion.SUPPORTED))
            .build());
  }

  private void receiveMessage(CoordinatorMessage message) {
    if (message.getIsFenced()) {
      isFenced = true;
      return;
    }
    checkState(
        RoutingTable.VERSION_ORDER.compare(message.getVersion(), version) >= 0,
        "version=%s is older than %s",
        message.getVersion(),
        version);
    version = message.getVersion();
    isAccepted = true;
    RoutingUpdate update = message.getRouting();
    if (parsesRoutes && message.hasRouting()) {
      routingSnapshotCount += update.getIsSnapshot() ? 1 : 0;
      routing.apply(update);
    }

    receiver.accept(message);
    call.request(1);
  }

  private final class Listener extends ClientCall.Listener<CoordinatorMessage> {
    private final Object ownCall;

    Listener(Object ownCall) {
      this.ownCall = ownCall;
    }

    @Override
    public void onMessage(CoordinatorMessage message) {
      eventThread.execute(() -> runIfCurrent(() -> receiveMessage(message)));
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      environment.schedule(
          RECONNECT_DELAY,
          () -> eventThread.execute(() -> runIfCurrent(StubSession.this::connect)));
    }

    private void runIfCurrent(Runnable action) {
      if (call == ownCall) {
        action.run();
      }
    }
  }

  /** Can skip the routing field, whose parsing in every stub would dominate a large test. */
  private final class CountingMarshaller
      implements MethodDescriptor.Marshaller<CoordinatorMessage> {
    @Override
    public InputStream stream(CoordinatorMessage message) {
      return message.toByteString().newInput();
    }

    @Override
    public CoordinatorMessage parse(InputStream stream) {
      try {
        CodedInputStream input = CodedInputStream.newInstance(stream);
        UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
          if (parsesRoutes
              || WireFormat.getTagFieldNumber(tag) != CoordinatorMessage.ROUTING_FIELD_NUMBER) {
            fields.mergeFieldFrom(tag, input);
          } else {
            input.skipField(tag);
          }
        }
        messageCount.incrementAndGet();
        byteCount.addAndGet(input.getTotalBytesRead());
        return CoordinatorMessage.parseFrom(fields.build().toByteString());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
