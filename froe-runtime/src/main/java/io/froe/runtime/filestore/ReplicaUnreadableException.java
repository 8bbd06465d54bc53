package io.froe.runtime.filestore;

import java.io.IOException;

/**
 * A storage node responds that a disk fault keeps it from its replica of a log file. The replica
 * acknowledges nothing, and a repair may bring it back, so a seal waits as for an absent node.
 */
public final class ReplicaUnreadableException extends IOException {
  private static final long serialVersionUID = 1;

  public ReplicaUnreadableException(String message) {
    super(message);
  }
}
