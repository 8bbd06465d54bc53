package io.froe.runtime.filestore;

import io.froe.runtime.Environment;
import io.froe.runtime.RetryPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/** Deletes files that the catalog does not name, and that no garbage collection visits. */
public final class TemporaryFiles {
  private static final RetryPolicy RETRY_POLICY =
      new RetryPolicy(Duration.ofSeconds(1), Duration.ofSeconds(2), Integer.MAX_VALUE);

  private TemporaryFiles() {}

  /** Blocks until {@code directory} is deleted, however long the file store fails. */
  public static void deleteDirectory(
      Environment environment, FileNamespace fileStore, String directory) {
    try {
      RETRY_POLICY.runOperation(
          environment,
          "delete directory=" + directory,
          () -> {
            fileStore.delete(directory);
            return directory;
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
