package io.froe.runtime.filestore;

import java.io.IOException;

/** A storage node of a log file responds, and no longer has its replica. */
public final class ReplicaLostException extends IOException {
  private static final long serialVersionUID = 1;

  public ReplicaLostException(String nodeName) {
    super("node=" + nodeName + " has lost its replica");
  }
}
