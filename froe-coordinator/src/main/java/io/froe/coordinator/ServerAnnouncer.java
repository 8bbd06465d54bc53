package io.froe.coordinator;

import io.froe.protocol.CoordinatorAnnouncement;
import io.froe.protocol.PeerServiceGrpc;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Names this coordinator to the servers. One attempt suffices, because the lock service names the
 * active one too. Thread-safe; the calls start on {@code executor}.
 */
record ServerAnnouncer(Executor executor, String ownEndpoint) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** The term of a standby, to which a server only connects. */
  static final long STANDBY_TERM = 0;

  void announceTerm(Transport transport, List<String> serverEndpoints, long term) {
    CoordinatorAnnouncement announcement =
        CoordinatorAnnouncement.newBuilder().setEndpoint(ownEndpoint).setTerm(term).build();
    executor.execute(
        () ->
            serverEndpoints.forEach(
                endpoint ->
                    UnaryCalls.startCall(
                        transport.getChannel(endpoint),
                        PeerServiceGrpc.getAnnounceCoordinatorMethod(),
                        announcement,
                        transport.createDeadline(TIMEOUT))));
  }
}
