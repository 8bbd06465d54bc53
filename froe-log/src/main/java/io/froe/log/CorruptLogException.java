package io.froe.log;

import java.io.IOException;

/** Reports log content that is missing or invalid on every replica that could be read. */
public final class CorruptLogException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptLogException(String message) {
    super(message);
  }

  public CorruptLogException(String path, long offset, String problem) {
    this("logFile=" + path + " is corrupt at offset=" + offset + ": " + problem);
  }
}
