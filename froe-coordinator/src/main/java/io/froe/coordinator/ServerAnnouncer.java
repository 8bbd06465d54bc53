package io.froe.coordinator;

import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.CoordinatorAnnouncement;
import io.froe.protocol.PeerServiceGrpc;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Names this coordinator to the servers, whose lock service may have failed with its predecessor.
 * The calls start on {@code executor}.
 */
record ServerAnnouncer(Executor executor, String ownEndpoint) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** These outlast the default timeout after which a server without heartbeats is fenced. */
  private static final int MAX_ATTEMPT_COUNT = 20;

  /** The term of a standby, to which a server only connects. */
  private static final long STANDBY_TERM = 0;

  /** Thread-safe. */
  void announceStandby(Transport transport, List<String> serverEndpoints) {
    startCalls(transport, serverEndpoints, STANDBY_TERM, endpoint -> {});
  }

  /** Repeats each failed call while its server is live and the term lasts. Needs the event loop. */
  void announceTerm(Transport transport, CatalogLog log) {
    startAttempt(transport, log, log.getCatalog().listLiveEndpoints(), 1);
  }

  private void startAttempt(
      Transport transport, CatalogLog log, List<String> serverEndpoints, int attemptNumber) {
    startCalls(
        transport,
        serverEndpoints,
        log.getCatalog().getVersion().getTerm(),
        endpoint ->
            log.getLoop()
                .schedule(
                    RETRY_DELAY,
                    () -> {
                      if (attemptNumber < MAX_ATTEMPT_COUNT
                          && log.getCatalog().listLiveEndpoints().contains(endpoint)) {
                        // A coordinator that has missed its fence must attract no server.
                        log.appendBarrier();
                        log.runWhenDurable(
                            () ->
                                startAttempt(transport, log, List.of(endpoint), attemptNumber + 1));
                      }
                    }));
  }

  private void startCalls(
      Transport transport,
      List<String> serverEndpoints,
      long term,
      Consumer<String> failureListener) {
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
                            transport.createDeadline(TIMEOUT))
                        .whenComplete(
                            (response, failure) -> {
                              if (failure != null) {
                                failureListener.accept(endpoint);
                              }
                            })));
  }
}
