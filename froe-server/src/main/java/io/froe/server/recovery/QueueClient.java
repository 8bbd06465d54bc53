package io.froe.server.recovery;

import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.server.hosting.CoordinatorLink;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the split task queue of whichever coordinator is active. Thread-safe. */
final class QueueClient {
  private static final Logger logger = LoggerFactory.getLogger(QueueClient.class);

  private final Environment environment;
  private final Transport transport;
  private final CoordinatorLink link;
  private final Duration callTimeout;
  private final Duration retryDelay;

  QueueClient(
      Environment environment, Settings settings, Transport transport, CoordinatorLink link) {
    this.environment = environment;
    this.transport = transport;
    this.link = link;
    callTimeout =
        settings.get(SplitSettings.POLL_TIMEOUT).plus(settings.get(SplitSettings.FETCH_TIMEOUT));
    retryDelay = settings.get(SplitSettings.RETRY_DELAY);
  }

  <Q, R> CompletableFuture<R> startCall(MethodDescriptor<Q, R> method, Q request) {
    Channel channel = link.getChannel();
    return channel == null
        ? CompletableFuture.failedFuture(new IOException("no coordinator is known"))
        : UnaryCalls.startCall(channel, method, request, transport.createDeadline(callTimeout));
  }

  /** Returns a loop that runs {@code step} repeatedly once it is started. */
  PollLoop createLoop(Supplier<CompletableFuture<?>> step) {
    return new PollLoop(step);
  }

  /** Runs one asynchronous step after another, with a delay after a failed one. */
  final class PollLoop {
    private final Supplier<CompletableFuture<?>> step;
    private long generation;
    private boolean isStopped;

    private PollLoop(Supplier<CompletableFuture<?>> step) {
      this.step = step;
    }

    /** Starts a step now. One that still waits, perhaps for a paused coordinator, is the last. */
    void restartLoop() {
      long newGeneration;
      synchronized (this) {
        newGeneration = ++generation;
      }
      runStep(newGeneration);
    }

    synchronized void stopLoop() {
      isStopped = true;
    }

    private void runStep(long stepGeneration) {
      synchronized (this) {
        if (isStopped || stepGeneration != generation) {
          return;
        }
      }
      step.get()
          .whenComplete(
              (result, failure) -> {
                if (failure == null) {
                  runStep(stepGeneration);
                } else {
                  logger.debug("A call to the split task queue failed", failure);
                  environment.schedule(retryDelay, () -> runStep(stepGeneration));
                }
              });
    }
  }
}
