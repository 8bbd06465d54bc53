package io.froe.storage.row;

import java.io.IOException;

/** Ends the work of a request that was cancelled or has passed its deadline. */
public final class ReadAbandonedException extends IOException {
  private static final long serialVersionUID = 1;

  ReadAbandonedException(long stepCount) {
    super("the request was cancelled or passed its deadline after stepCount=" + stepCount);
  }
}
