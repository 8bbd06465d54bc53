package io.froe.server.hosting;

import io.froe.client.routing.RoutingTable;
import io.froe.protocol.CatalogVersion;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.Registration;
import io.froe.protocol.ServerMessage;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.Environment;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a server's stream to the active coordinator, and reconnects it.
 *
 * <p>Delivers only messages whose version is at least that of every earlier message (I6). Confined
 * to the hosting event thread, except for the {@link CoordinatorLink} methods.
 */
public final class CoordinatorSession implements CoordinatorLink {
  private static final Logger logger = LoggerFactory.getLogger(CoordinatorSession.class);

  /** Of the messages that wait for the event thread. */
  private static final long MAX_READ_AHEAD_BYTES = 256 << 10;

  private static final int MESSAGE_OVERHEAD_BYTES = 8 << 10;

  private final Environment environment;
  private final Executor eventThread;
  private final CoordinatorLocator locator;
  private final List<Runnable> connectListeners = new CopyOnWriteArrayList<>();
  private CatalogVersion version = CatalogVersion.getDefaultInstance();
  private Registration registration = Registration.getDefaultInstance();
  private Supplier<List<Long>> epochs = List::of;
  private Supplier<Heartbeat> firstHeartbeat = Heartbeat::getDefaultInstance;
  private @Nullable Stream stream;

  public CoordinatorSession(Environment environment, CoordinatorLocator locator) {
    this.environment = environment;
    this.locator = locator;
    eventThread = environment.createExecutor("hosting", 1);
  }

  Executor getEventThread() {
    return eventThread;
  }

  /** Connects, and passes each current message to {@code receiver} on the event thread. */
  void start(
      Registration registration,
      Supplier<List<Long>> epochs,
      Supplier<Heartbeat> firstHeartbeat,
      Consumer<CoordinatorMessage> receiver) {
    this.epochs = epochs;
    this.firstHeartbeat = firstHeartbeat;
    this.registration = registration;
    Runnable reconnect = () -> eventThread.execute(() -> connect(receiver));
    locator.addChangeListener(reconnect);
    locator.addActivationListener(() -> connectIfDisconnected(receiver));
    reconnect.run();
  }

  @Override
  public @Nullable Channel getChannel() {
    return locator.getChannel();
  }

  @Override
  public void addConnectListener(Runnable listener) {
    connectListeners.add(listener);
  }

  /** Returns whether a heartbeat would be sent now, without being queued behind earlier ones. */
  boolean isReady() {
    return stream != null && stream.call.isReady();
  }

  /** Returns whether the coordinator has answered the registration, which may await its mirror. */
  boolean isAccepted() {
    return stream != null && stream.isAccepted;
  }

  /** Returns the catalog index of the last delivered message, of any stream. */
  long getReceivedIndex() {
    return version.getIndex();
  }

  void sendHeartbeat(Heartbeat heartbeat) {
    if (stream != null) {
      stream.call.sendMessage(ServerMessage.newBuilder().setHeartbeat(heartbeat).build());
    }
  }

  private void connectIfDisconnected(Consumer<CoordinatorMessage> receiver) {
    eventThread.execute(
        () -> {
          if (stream == null) {
            connect(receiver);
          }
        });
  }

  private void connect(Consumer<CoordinatorMessage> receiver) {
    if (stream != null) {
      stream.call.cancel("the server reconnects", null);
      stream = null;
    }
    Channel channel = locator.getChannel();
    if (channel == null) {
      return;
    }
    ClientCall<ServerMessage, CoordinatorMessage> call =
        channel.newCall(CoordinatorServiceGrpc.getOpenSessionMethod(), CallOptions.DEFAULT);
    stream = new Stream(call, receiver);
    call.start(stream, new Metadata());
    call.request(1);
    call.sendMessage(
        ServerMessage.newBuilder()
            .setRegistration(
                registration.toBuilder()
                    .setVersion(version)
                    .addAllEpochs(
                        environment.getClusterVersion().isFinalized() ? epochs.get() : List.of())
                    .setSupportedVersions(ProtocolVersion.SUPPORTED))
            .build());
    if (version.getTerm() > 0) {
      // A new coordinator needs the standbys before it can answer, which may await its mirror.
      sendHeartbeat(firstHeartbeat.get());
    }
  }

  private final class Stream extends ClientCall.Listener<CoordinatorMessage> {
    private final ClientCall<ServerMessage, CoordinatorMessage> call;
    private final Consumer<CoordinatorMessage> receiver;
    private final AtomicLong queuedBytes = new AtomicLong();
    private boolean isAccepted;

    Stream(
        ClientCall<ServerMessage, CoordinatorMessage> call, Consumer<CoordinatorMessage> receiver) {
      this.call = call;
      this.receiver = receiver;
    }

    @Override
    public void onMessage(CoordinatorMessage message) {
      // Without read-ahead, each message of a burst would wait for two switches of threads.
      int byteCount = message.getSerializedSize() + MESSAGE_OVERHEAD_BYTES;
      boolean readsAhead = queuedBytes.addAndGet(byteCount) <= MAX_READ_AHEAD_BYTES;
      runIfCurrent(
          () -> {
            queuedBytes.addAndGet(-byteCount);
            receiveMessage(message);
            if (!readsAhead && stream == this) {
              call.request(1);
            }
          });
      if (readsAhead) {
        call.request(1);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      runIfCurrent(
          () -> {
            if (isAccepted) {
              logger.warn("Lost the stream to the coordinator: {}", status.getCode());
            }
            scheduleReconnect();
          });
    }

    private void receiveMessage(CoordinatorMessage message) {
      if (message.getIsFenced()) {
        environment.halt(
            "the coordinator fenced incarnation=" + registration.getAddress().getIncarnation(),
            null);
        return;
      }
      if (RoutingTable.VERSION_ORDER.compare(message.getVersion(), version) < 0) {
        // Later deltas of this stream would build on the ignored message.
        environment.reachProbe("hosting.older-message-ignored");
        scheduleReconnect();
        return;
      }
      version = message.getVersion();
      environment.getClusterVersion().acceptNumber(message.getClusterVersion());
      receiver.accept(message);
      if (!isAccepted) {
        isAccepted = true;
        logger.info("Connected to the coordinator of term={}", version.getTerm());
        connectListeners.forEach(Runnable::run);
      }
    }

    private void scheduleReconnect() {
      call.cancel("the server reconnects", null);
      stream = null;
      environment.schedule(locator.createRetryDelay(), () -> connectIfDisconnected(receiver));
    }

    private void runIfCurrent(Runnable action) {
      eventThread.execute(
          () -> {
            if (stream == this) {
              action.run();
            }
          });
    }
  }
}
