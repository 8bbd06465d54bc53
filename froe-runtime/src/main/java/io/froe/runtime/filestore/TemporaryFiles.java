package io.froe.runtime.filestore;

import io.froe.runtime.Environment;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes files that the catalog does not name, and that no garbage collection visits. */
public final class TemporaryFiles {
  private static final Logger logger = LoggerFactory.getLogger(TemporaryFiles.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private TemporaryFiles() {}

  /** Blocks until {@code directory} is deleted, however long the file store fails. */
  public static void deleteDirectory(
      Environment environment, FileStore fileStore, String directory) {
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      try {
        fileStore.delete(directory);
        return;
      } catch (IOException e) {
        if (isFirstAttempt) {
          logger.info("Cannot delete directory={}; retrying: {}", directory, e.toString());
        }
        environment.sleep(RETRY_DELAY);
      }
    }
  }
}
