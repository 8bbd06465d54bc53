package io.froe.coordinator.store;

import java.io.IOException;

/** A standby has applied what it could read, but cannot read the end of the catalog's log. */
public final class IncompleteFollowException extends IOException {
  private static final long serialVersionUID = 1L;

  private final long index;

  IncompleteFollowException(long index, IOException cause) {
    super("the log after index=" + index + " is unreadable: " + cause.getMessage(), cause);
    this.index = index;
  }

  /** Returns the index that the standby's catalog has reached. */
  public long getIndex() {
    return index;
  }
}
