package io.froe.storage.sstable;

import java.io.IOException;

/** Signals that a block exceeds the memory of its reader. Has no stack trace. */
final class OversizedBlockException extends IOException {
  private static final long serialVersionUID = 1;

  OversizedBlockException(int maxContentLength) {
    super("the block exceeds maxContentLength=" + maxContentLength);
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
