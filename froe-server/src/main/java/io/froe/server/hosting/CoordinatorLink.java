package io.froe.server.hosting;

import io.grpc.Channel;
import org.jspecify.annotations.Nullable;

/** A server's route to the active coordinator. Thread-safe. */
public interface CoordinatorLink {
  /** Returns the channel to the most recently elected coordinator, or null if none is known. */
  @Nullable Channel getChannel();

  /**
   * Calls {@code listener}, which must not block, whenever a coordinator has accepted this server's
   * session: at the start, after a broken stream and after a takeover.
   */
  void addConnectListener(Runnable listener);
}
