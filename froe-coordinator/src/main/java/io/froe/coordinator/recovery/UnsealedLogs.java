package io.froe.coordinator.recovery;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;
import static io.froe.coordinator.catalog.RequestErrors.createError;

import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.store.EventLoop;
import io.froe.log.LogSettings;
import io.froe.log.WriterTimeLimit;
import io.froe.log.seal.LogSealer;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.StorePaths;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the time from which a server answers nothing although its log's seal has not ended: its
 * read lease has passed after a fence on the DataNodes, or its {@link WriterTimeLimit} after the
 * rename of its log. Its ranges may get new owners only once it also admits no write. Confined to
 * the event loop.
 */
final class UnsealedLogs {
  private static final Logger logger = LoggerFactory.getLogger(UnsealedLogs.class);

  /** A seal that has its proof usually ends within this time, and then needs no second fence. */
  private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** {@code endNanos} is the time at which {@code end} completes. */
  private record FenceDelay(CompletableFuture<Void> end, long endNanos) {}

  private final Environment environment;
  private final EventLoop loop;
  private final LogSealer sealer;

  private final Consumer<CatalogServer> onFenced;
  private final Consumer<CatalogServer> onDelayEnd;
  private final Map<Long, FenceDelay> delaysByIncarnation = new HashMap<>();

  /** The consumers get only servers that are not dead, and {@code onFenced} only once finalized. */
  UnsealedLogs(
      Environment environment,
      EventLoop loop,
      LogSealer sealer,
      Consumer<CatalogServer> onFenced,
      Consumer<CatalogServer> onDelayEnd) {
    this.environment = environment;
    this.loop = loop;
    this.sealer = sealer;

    this.onFenced = onFenced;
    this.onDelayEnd = onDelayEnd;
  }

  /** Starts to watch a server whose log has been renamed. A repeat has no effect. */
  void watchServer(CatalogServer server) {
    if (server.isDead() || delaysByIncarnation.containsKey(server.getIncarnation())) {
      return;
    }
    Duration delay = LogSealer.addClockMargin(server.getWriterLimit());
    CompletableFuture<Void> end = environment.createDelay(delay);
    delaysByIncarnation.put(
        server.getIncarnation(),
        new FenceDelay(end, environment.getMonotonicNanos() + delay.toNanos()));
    end.thenRunAsync(() -> reportUnlessDead(server, onDelayEnd), loop);
    loop.schedule(SEAL_TIMEOUT, () -> fenceLog(server));
  }

  void removeServer(CatalogServer server) {
    delaysByIncarnation.remove(server.getIncarnation());
  }

  /** See {@link RecoveryManager#awaitFence}. */
  CompletableFuture<Void> awaitFence(CatalogServer server) {
    if (server.isDead()) {
      return CompletableFuture.completedFuture(null);
    }
    FenceDelay delay = delaysByIncarnation.get(server.getIncarnation());
    if (delay == null) {
      throw createError(Status.FAILED_PRECONDITION, "the log of %s is not renamed yet", server);
    }
    Duration remainingTime = Duration.ofNanos(delay.endNanos - environment.getMonotonicNanos());
    checkRequest(
        remainingTime.compareTo(LogSealer.addClockMargin(WriterTimeLimit.INITIAL)) <= 0,
        Status.FAILED_PRECONDITION,
        "too few DataNodes can fence the log of %s, which may acknowledge writes until its %s ends; repeat the command in %s s",
        server,
        LogSettings.DIRECTORY_CHECK_VALIDITY.key(),
        remainingTime.toSeconds());
    return delay.end;
  }

  private void fenceLog(CatalogServer server) {
    if (server.isDead()) {
      return;
    }
    if (!environment.getClusterVersion().isFinalized()) {
      loop.schedule(RETRY_DELAY, () -> fenceLog(server));
      return;
    }
    sealer
        .fenceRenamed(
            StorePaths.getSealedLogDirectory(server.getIncarnation()),
            server.getFirstLogFileNumber())
        .whenCompleteAsync(
            (readLease, failure) -> {
              if (failure == null) {
                awaitWriterExpiry(server, readLease);
              } else {
                logger.debug("Cannot fence the log of {}: {}", server, failure.toString());
                loop.schedule(RETRY_DELAY, () -> fenceLog(server));
              }
            },
            loop);
  }

  /** An accepted loss fixes the log's end before the death, so it awaits only {@code readLease}. */
  private void awaitWriterExpiry(CatalogServer server, Duration readLease) {
    delaysByIncarnation.replace(
        server.getIncarnation(),
        new FenceDelay(
            environment.createDelay(LogSealer.addClockMargin(readLease)),
            environment.getMonotonicNanos()));
    loop.schedule(
        LogSealer.addClockMargin(readLease.plus(WriterTimeLimit.ADMISSION_PERIOD)),
        () -> reportUnlessDead(server, onFenced));
  }

  private static void reportUnlessDead(CatalogServer server, Consumer<CatalogServer> receiver) {
    if (!server.isDead()) {
      receiver.accept(server);
    }
  }
}
