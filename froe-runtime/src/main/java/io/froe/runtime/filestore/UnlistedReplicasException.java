package io.froe.runtime.filestore;

import java.io.IOException;

/** A log file has synced bytes, and none of its storage nodes is known. */
public final class UnlistedReplicasException extends IOException {
  private static final long serialVersionUID = 1;

  public UnlistedReplicasException(String path) {
    super("file=" + path + " has synced bytes, but no DataNode has reported a replica");
  }
}
