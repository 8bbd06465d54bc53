package io.froe.storage.cell;

import java.io.IOException;

/**
 * Signals that a {@link ReadMode#CACHED_ONLY} read needs I/O or long work. Has no stack trace.
 *
 * <p>The cursor that threw it can only be closed; the caller continues with a new, blocking one.
 */
public final class WouldBlockException extends IOException {
  private static final long serialVersionUID = 1;

  public WouldBlockException() {
    super("the read needs I/O or long work, which readMode=CACHED_ONLY forbids");
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
