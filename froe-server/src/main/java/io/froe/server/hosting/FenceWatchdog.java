package io.froe.server.hosting;

import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import java.io.IOException;
import java.time.Duration;

/**
 * Halts a fenced server whose other threads are stuck. The coordinator's message and the log's own
 * check are faster, but need the network threads, the timer, the event thread or the log's lock.
 */
public final class FenceWatchdog {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private FenceWatchdog() {}

  /** Starts a thread that polls the log directory of {@code incarnation}, which must exist. */
  public static void startChecks(Environment environment, FileStore fileStore, long incarnation) {
    String directory = StorePaths.getLogDirectory(incarnation);
    environment
        .createExecutor("fence-watchdog", 1)
        .execute(
            () -> {
              do {
                environment.sleep(CHECK_INTERVAL);
                environment.reachProbe("hosting.fence-check");
              } while (mayExist(fileStore, directory));
              environment.halt(
                  "the server is fenced: logDirectory=" + directory + " is gone", null);
            });
  }

  private static boolean mayExist(FileStore fileStore, String directory) {
    try {
      return fileStore.exists(directory);
    } catch (IOException e) {
      return true;
    }
  }
}
