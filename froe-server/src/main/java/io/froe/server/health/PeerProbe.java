package io.froe.server.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.froe.protocol.Latency;
import io.froe.protocol.PeerEvidence;
import io.froe.protocol.PeerServiceGrpc;
import io.froe.protocol.PingMessage;
import io.froe.protocol.ServerAddress;
import io.froe.runtime.Environment;
import io.froe.runtime.network.PortState;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Probes one other server: its kernel with connection attempts, and its process with pings. At most
 * one of each is outstanding, besides the attempts that tell lateness from loss. Pings have their
 * own connection, so they never queue behind rows.
 *
 * <p>Thread-safe.
 */
final class PeerProbe {
  static final Duration INTERVAL = Duration.ofMillis(200);

  /** Ends an attempt before the next is due. TCP would repeat a lost one only after 1 s. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofMillis(160);

  /** Ends before TCP's repetition, so an attempt that succeeds has lost no packet. */
  private static final Duration LATE_CONNECT_TIMEOUT = Duration.ofMillis(800);

  /** For this long after a failed attempt, each one has a companion with the longer timeout. */
  private static final long LATENESS_CHECK_NANOS = Duration.ofSeconds(10).toNanos();

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

  private final Environment environment;
  private final Transport transport;
  private final ServerAddress peer;

  private final PeerEvidence.Builder evidence = PeerEvidence.newBuilder();
  private boolean isConnecting;
  private boolean hasConnectFailed;
  // A count, not a time, so that a pause of this process adds nothing.
  private int silentConnectCount;
  private @Nullable Long lastSilenceNanos;
  private boolean isPinging;
  private @Nullable Long unansweredSinceNanos;
  private long countedUntilNanos;

  PeerProbe(Environment environment, Transport transport, ServerAddress peer) {
    this.environment = environment;
    this.transport = transport;
    this.peer = peer;
  }

  void startConnect() {
    long startNanos = environment.getMonotonicNanos();
    boolean checksLateness;
    synchronized (this) {
      if (isConnecting) {
        return;
      }
      isConnecting = true;
      checksLateness =
          lastSilenceNanos != null && startNanos - lastSilenceNanos < LATENESS_CHECK_NANOS;
    }
    CompletableFuture<PortState> attempt = transport.probePort(peer.getEndpoint(), CONNECT_TIMEOUT);
    attempt.thenAccept(state -> finishConnect(state, startNanos));
    if (checksLateness) {
      transport
          .probePort(peer.getEndpoint(), LATE_CONNECT_TIMEOUT)
          .thenApply(
              state ->
                  state == PortState.OPEN
                      && environment.getMonotonicNanos() - startNanos >= CONNECT_TIMEOUT.toNanos())
          .thenAcceptBoth(
              attempt,
              (isLate, state) -> {
                if (isLate && state == PortState.SILENT) {
                  countLateConnect();
                }
              });
    }
  }

  void startPing(PingMessage message) {
    synchronized (this) {
      if (isPinging) {
        return;
      }
      isPinging = true;
      if (unansweredSinceNanos == null) {
        countedUntilNanos = environment.getMonotonicNanos();
        unansweredSinceNanos = countedUntilNanos;
      }
    }
    UnaryCalls.startCall(
            transport.getControlChannel(peer.getEndpoint()),
            PeerServiceGrpc.getPingPeerMethod(),
            message,
            transport.createDeadline(PING_TIMEOUT))
        .whenComplete((response, failure) -> finishPing(failure == null));
  }

  /** Returns whether the last connection attempt succeeded, and all evidence has been taken. */
  synchronized boolean isFinished() {
    return !isConnecting && !hasConnectFailed && evidence.getConnectCount() == 0;
  }

  /** Returns whether the peer has left a probe unanswered for an interval. */
  synchronized boolean isSilent() {
    return silentConnectCount > 0 || measureProcessSilence() >= INTERVAL.toNanos();
  }

  /** Returns the evidence since the last call. */
  synchronized PeerEvidence takeEvidence() {
    countPingTime();
    PeerEvidence result =
        evidence
            .setIncarnation(peer.getIncarnation())
            .setHostSilenceMillis(silentConnectCount * INTERVAL.toMillis())
            .setProcessSilenceMillis(NANOSECONDS.toMillis(measureProcessSilence()))
            .build();
    evidence.clear();
    return result;
  }

  private synchronized void countLateConnect() {
    evidence.setLateConnectCount(evidence.getLateConnectCount() + 1);
  }

  private synchronized void finishConnect(PortState state, long startNanos) {
    long nowNanos = environment.getMonotonicNanos();
    long micros = Math.max(1, NANOSECONDS.toMicros(nowNanos - startNanos));
    if (state == PortState.SILENT) {
      lastSilenceNanos = nowNanos;
    } else if (evidence.getMinConnectMicros() == 0 || micros < evidence.getMinConnectMicros()) {
      evidence.setMinConnectMicros(micros);
    }
    isConnecting = false;
    hasConnectFailed = state != PortState.OPEN;
    silentConnectCount = state == PortState.SILENT ? silentConnectCount + 1 : 0;
    evidence
        .setConnectCount(evidence.getConnectCount() + 1)
        .setFailedConnectCount(evidence.getFailedConnectCount() + (hasConnectFailed ? 1 : 0));
  }

  /** After a failure the wait continues, until a later ping succeeds. */
  private synchronized void finishPing(boolean isAnswered) {
    isPinging = false;
    if (isAnswered) {
      countPingTime();
      unansweredSinceNanos = null;
      Latency.Builder pings = evidence.getPingsBuilder();
      pings.setCompletedCount(pings.getCompletedCount() + 1);
    }
  }

  private void countPingTime() {
    if (unansweredSinceNanos != null) {
      long now = environment.getMonotonicNanos();
      Latency.Builder pings = evidence.getPingsBuilder();
      pings.setTotalMicros(pings.getTotalMicros() + NANOSECONDS.toMicros(now - countedUntilNanos));
      countedUntilNanos = now;
    }
  }

  private long measureProcessSilence() {
    return unansweredSinceNanos == null
        ? 0
        : environment.getMonotonicNanos() - unansweredSinceNanos;
  }
}
