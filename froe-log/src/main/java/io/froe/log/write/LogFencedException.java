package io.froe.log.write;

import java.io.IOException;

/**
 * Reports that a sealer has renamed the log's directory, or that the namespace was restored.
 * Pending appends may yet be recovered.
 */
public final class LogFencedException extends IOException {
  private static final long serialVersionUID = 1;

  LogFencedException(String directory, String reason) {
    super("logDirectory=" + directory + " " + reason + ": this writer has been fenced");
  }
}
