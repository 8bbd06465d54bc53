package io.froe.daemon;

import io.froe.coordinator.store.LocalMirror;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a coordinator's {@link LocalMirror} current, on its own thread. Nothing waits for it. */
final class LocalMirrorUpdater {
  private static final Logger logger = LoggerFactory.getLogger(LocalMirrorUpdater.class);
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  private final Environment environment;
  private final FileStore fileStore;
  private final LocalMirror mirror;
  private final Executor executor;
  private volatile long lastSuccessNanos;

  LocalMirrorUpdater(Environment environment, Settings settings, FileStore fileStore) {
    this.environment = environment;
    this.fileStore = fileStore;
    mirror = new LocalMirror(Path.of(settings.get(RuntimeSettings.NODE_DIRECTORY), "mirror"));
    executor = environment.createExecutor("local-mirror", 1);
    lastSuccessNanos = environment.getMonotonicNanos();
  }

  void startUpdates() {
    Gauge.builder(
            "froe.coordinator.catalog.copy.age.seconds",
            () -> (environment.getMonotonicNanos() - lastSuccessNanos) / 1e9)
        .register(environment.getMeterRegistry());
    executor.execute(this::updateMirror);
  }

  private void updateMirror() {
    Duration delay = UPDATE_INTERVAL;
    try {
      mirror.updateFrom(fileStore);
      lastSuccessNanos = environment.getMonotonicNanos();
    } catch (IOException | UncheckedIOException e) {
      logger.warn("Cannot update the local copy of the catalog: {}", e.toString());
      delay = RETRY_DELAY;
    }
    environment.schedule(delay, () -> executor.execute(this::updateMirror));
  }
}
