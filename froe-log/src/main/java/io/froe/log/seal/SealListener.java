package io.froe.log.seal;

import io.froe.protocol.LogExtent;
import java.io.IOException;

/** Receives the progress of one sealing attempt, before that returns. Methods must not block. */
@FunctionalInterface
public interface SealListener {
  /** Receives each extent of the result once, from any thread and in any order. */
  void acceptExtent(LogExtent extent);

  /**
   * Reports that the writer acknowledges no later sync, so that its read lease ends within {@link
   * LogSettings#READ_LEASE} from {@code fenceNanos}, a past time of the monotonic clock. Called
   * once by an attempt that succeeds.
   */
  default void markFenced(long fenceNanos) {}

  /** Reports that the log's directory is renamed, so that the writer's next check of it fails. */
  default void markRenamed() {}

  /** Reports, repeatedly, why the attempt waits for the replicas of a file. */
  default void reportUnreadableFile(IOException failure) {}

  /** Returns whether an attempt that waits for replicas should fail, and so release its thread. */
  default boolean isCancelled() {
    return false;
  }
}
