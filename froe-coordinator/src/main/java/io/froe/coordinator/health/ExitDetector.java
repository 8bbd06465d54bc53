package io.froe.coordinator.health;

import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.session.SessionManager;
import io.froe.coordinator.store.EventLoop;
import io.froe.runtime.Backoff;
import io.froe.runtime.Environment;
import io.froe.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Reports the servers that have no stream and whose port refuses connections. Confined to the event
 * loop.
 */
final class ExitDetector {
  private static final Duration PORT_CHECK_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(2);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);

  private final Environment environment;
  private final Transport transport;
  private final EventLoop loop;
  private final SessionManager sessions;
  private final LongConsumer exitListener;
  private final Set<Long> checkedIncarnations = new HashSet<>();

  ExitDetector(
      Environment environment,
      Transport transport,
      EventLoop loop,
      SessionManager sessions,
      LongConsumer exitListener) {
    this.environment = environment;
    this.transport = transport;
    this.loop = loop;
    this.sessions = sessions;
    this.exitListener = exitListener;
  }

  /** Checks the port of {@code server} until it reconnects or is fenced. */
  void startChecks(CatalogServer server) {
    if (checkedIncarnations.add(server.getIncarnation())) {
      checkPort(server, 0);
    }
  }

  /** Repeats, because a dying process may close its streams before its listening socket. */
  private void checkPort(CatalogServer server, int attemptIndex) {
    if (!isDisconnected(server)) {
      checkedIncarnations.remove(server.getIncarnation());
      return;
    }
    transport
        .checkConnectionRefused(server.getAddress().getEndpoint(), PORT_CHECK_TIMEOUT)
        .thenAcceptAsync(
            isRefused -> {
              if (isRefused && isDisconnected(server)) {
                exitListener.accept(server.getIncarnation());
              }
              loop.schedule(
                  Backoff.computeDelay(environment, MIN_RETRY_DELAY, MAX_RETRY_DELAY, attemptIndex),
                  () -> checkPort(server, attemptIndex + 1));
            },
            loop);
  }

  private boolean isDisconnected(CatalogServer server) {
    return server.isLive() && sessions.findSession(server.getIncarnation()) == null;
  }
}
