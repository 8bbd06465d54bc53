package io.froe.storage.logsplit;

import java.io.IOException;

/** The output of a split task fits neither in memory nor on the scratch disk. */
public final class ScratchWriteException extends IOException {
  private static final long serialVersionUID = 1;

  ScratchWriteException(IOException cause) {
    super("cannot write a scratch file: " + cause.getMessage(), cause);
  }
}
