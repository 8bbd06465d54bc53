package io.froe.coordinator.session;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.CatalogVersion;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.Registration;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.ServerMessage;
import io.froe.protocol.VersionInterval;
import io.froe.protocol.WatermarkAdvanced;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.Environment;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers servers, and receives their heartbeats.
 *
 * <p>Invariants: only a live server has a session, and at most one; each stream has at most one
 * message in the event queue. Confined to the event loop, except for {@link #openStream}.
 */
public final class SessionManager implements CatalogListener {
  private static final Logger logger = LoggerFactory.getLogger(SessionManager.class);

  private final Environment environment;
  private final CatalogLog log;
  private final Catalog catalog;
  private final Map<Long, ServerSession> sessionsByIncarnation = new TreeMap<>();
  private final List<SessionListener> listeners = new ArrayList<>();
  // Summaries of the sessions, so that a reconnection does not visit them all.
  private final Multiset<String> endpoints = HashMultiset.create();
  private int reportedClockCount;

  public SessionManager(Environment environment, CatalogLog log) {
    this.environment = environment;
    this.log = log;
    catalog = log.getCatalog();
  }

  public void addListener(SessionListener listener) {
    listeners.add(listener);
  }

  /**
   * Returns the median of all clocks minus the monotonic time. This coordinator's clock breaks a
   * tie. The cost grows with the number of servers.
   */
  public long computeMedianClockOffset() {
    long ownOffset = environment.getWallMicros() - environment.getMonotonicNanos() / 1000;
    long[] offsets =
        LongStream.concat(
                LongStream.of(ownOffset),
                getSessions().stream()
                    .filter(ServerSession::hasReportedClock)
                    .mapToLong(ServerSession::getClockOffsetMicros))
            .sorted()
            .toArray();
    return Longs.constrainToRange(
        ownOffset, offsets[(offsets.length - 1) / 2], offsets[offsets.length / 2]);
  }

  /** Returns a view of the sessions in incarnation order. */
  public Collection<ServerSession> getSessions() {
    return Collections.unmodifiableCollection(sessionsByIncarnation.values());
  }

  /** Returns a new map with the last heartbeat of each session, by incarnation. */
  public Map<Long, Heartbeat> getHeartbeats() {
    Map<Long, Heartbeat> heartbeats = new TreeMap<>();
    getSessions()
        .forEach(session -> heartbeats.put(session.getIncarnation(), session.getHeartbeat()));
    return heartbeats;
  }

  public @Nullable ServerSession findSession(long incarnation) {
    return sessionsByIncarnation.get(incarnation);
  }

  /** Returns the number of distinct endpoints among the sessions. */
  int getEndpointCount() {
    return endpoints.elementSet().size();
  }

  /** Returns the number of sessions whose last heartbeat has a wall time. */
  int getReportedClockCount() {
    return reportedClockCount;
  }

  /** Accepts a new stream on a network thread. */
  StreamObserver<ServerMessage> openStream(
      ServerCallStreamObserver<CoordinatorMessage> call, Sender sender) {
    Receiver receiver = new Receiver(call, sender);

    call.request(1);
    return receiver;
  }

  @Override
  public void onServerFencing(CatalogServer server) {
    ServerSession session = sessionsByIncarnation.remove(server.getIncarnation());
    if (session != null) {
      uncountSession(session);
      sendFence(session.stream);
    }
  }

  private void uncountSession(ServerSession session) {
    endpoints.remove(session.getServer().getAddress().getEndpoint());
    reportedClockCount -= session.hasReportedClock() ? 1 : 0;
  }

  private void sendFence(SessionStream stream) {
    CoordinatorMessage message =
        CoordinatorMessage.newBuilder().setVersion(catalog.getVersion()).setIsFenced(true).build();
    log.runWhenDurable(
        () -> {
          stream.sendMessage(message);
          stream.closeStream("the incarnation is fenced");
        });
  }

  /** Returns null if the registration is refused. */
  private @Nullable ServerSession registerServer(Registration registration, SessionStream stream) {
    ServerAddress address = registration.getAddress();
    long incarnation = address.getIncarnation();
    VersionInterval supportedVersions =
        ProtocolVersion.resolveInterval(registration.getSupportedVersions());
    Optional<String> mismatch =
        ProtocolVersion.findMismatch(
            "server=" + address.getName(), supportedVersions, catalog.getClusterVersion());
    if (mismatch.isPresent()) {
      logger.warn("Refused a registration: {}", mismatch.get());
      sendFence(stream);
      return null;
    }
    CatalogVersion version = registration.getVersion();
    if (version.getTerm() > catalog.getVersion().getTerm()
        || version.getIndex() > catalog.getIndex()
        || incarnation >= catalog.getNextIncarnation()) {
      environment.reachProbe("coordinator.server-is-ahead");
      stream.closeStream("the server has seen a later catalog than index=" + catalog.getIndex());
      return null;
    }
    boolean isFirst = catalog.getAllocatedIncarnations().contains(incarnation);
    if (isFirst) {
      log.appendRecord(
          CatalogRecord.newBuilder().setServerRegistered(qualifyRepeatedName(address)));
      logger.info("Registered {} at {}", catalog.getServer(incarnation), address.getEndpoint());
    }
    CatalogServer server = catalog.findServer(incarnation);
    if (server == null || !server.isLive()) {
      environment.reachProbe("coordinator.fenced-server-refused");
      sendFence(stream);
      return null;
    }
    ServerSession session =
        new ServerSession(
            server, supportedVersions, stream, version, environment.getMonotonicNanos());
    session.registeredEpochs = new HashSet<>(registration.getEpochsList());
    ServerSession previous = sessionsByIncarnation.put(incarnation, session);
    endpoints.add(server.getAddress().getEndpoint());
    if (previous != null) {
      uncountSession(previous);
      previous.stream.closeStream("a later stream of the server replaced this one");
    }
    listeners.forEach(listener -> listener.onSessionOpened(session, isFirst));
    return session;
  }

  /** Verdicts, evictions and commands identify a server by its name, also across restarts. */
  private ServerAddress qualifyRepeatedName(ServerAddress address) {
    String qualifiedName = address.getName() + "@" + address.getEndpoint();
    for (CatalogServer server : catalog.getServers()) {
      ServerAddress other = server.getAddress();
      if (other.getName().equals(qualifiedName)
          || (other.getName().equals(address.getName())
              && !other.getEndpoint().equals(address.getEndpoint())
              && !server.isDraining()
              && sessionsByIncarnation.containsKey(server.getIncarnation()))) {
        logger.warn(
            "Two servers have had node.name={}; this one is called {}",
            address.getName(),
            qualifiedName);
        return address.toBuilder().setName(qualifiedName).build();
      }
    }
    return address;
  }

  private void receiveHeartbeat(ServerSession session, Heartbeat heartbeat) {
    session.lastMessageNanos = environment.getMonotonicNanos();
    session.clockOffsetMicros = heartbeat.getWallMicros() - session.lastMessageNanos / 1000;
    reportedClockCount -= session.hasReportedClock() ? 1 : 0;
    session.heartbeat = heartbeat.toBuilder().clearRanges().build();
    reportedClockCount += session.hasReportedClock() ? 1 : 0;
    if (heartbeat.getFileWatermark() > session.getServer().getFileWatermark()) {
      log.appendRecord(
          CatalogRecord.newBuilder()
              .setWatermarkAdvanced(
                  WatermarkAdvanced.newBuilder()
                      .setIncarnation(session.getIncarnation())
                      .setFileWatermark(heartbeat.getFileWatermark())));
    }
    listeners.forEach(listener -> listener.onHeartbeat(session, heartbeat));
  }

  /** Passes the events of one stream from network threads to the event loop. */
  private final class Receiver implements StreamObserver<ServerMessage> {
    private final SessionStream stream;
    private final CompletableFuture<Void> openCall = log.getLoop().openCall();
    private @Nullable ServerSession session;

    Receiver(ServerCallStreamObserver<CoordinatorMessage> call, Sender sender) {
      SessionStream newStream = new SessionStream(call, sender, this::onCompleted);
      openCall.whenComplete((unused, failure) -> newStream.closeStream("the session has ended"));
      stream = newStream;
    }

    @Override
    public void onNext(ServerMessage message) {
      log.getLoop().execute(() -> receiveMessage(message));
    }

    @Override
    public void onError(Throwable failure) {
      onCompleted();
    }

    @Override
    public void onCompleted() {
      log.getLoop().execute(this::endSession);
    }

    private void receiveMessage(ServerMessage message) {
      if (openCall.isDone()) {
        return;
      }
      if (session == null && message.hasRegistration()) {
        session = registerServer(message.getRegistration(), stream);
      } else if (session != null && findSession(session.getIncarnation()) == session) {
        receiveHeartbeat(session, message.getHeartbeat());
      }
      if (session != null) {
        stream.requestMessage();
      }
    }

    private void endSession() {
      openCall.complete(null);
      ServerSession lostSession = session;
      if (lostSession != null
          && sessionsByIncarnation.remove(lostSession.getIncarnation(), lostSession)) {
        uncountSession(lostSession);
        listeners.forEach(listener -> listener.onSessionLost(lostSession));
      }
    }
  }
}
