package io.froe.storage.wal.write;

import java.io.IOException;

/** Reports that a sealer has renamed the log's directory. Pending appends may yet be recovered. */
public final class LogFencedException extends IOException {
  private static final long serialVersionUID = 1;

  LogFencedException(String directory) {
    super("logDirectory=" + directory + " no longer exists: this writer has been fenced");
  }
}
