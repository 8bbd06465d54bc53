package io.froe.runtime.filestore;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A log file that can have several syncs in flight, once its first {@link #sync} has returned. Its
 * {@link #write} never blocks, and keeps the array, which the caller must not change afterwards.
 */
public interface PipelinedFile extends WritableFile {
  /** Receives the outcome of a sync. It must not block. */
  interface SyncListener {
    void handleOutcome(@Nullable IOException failure);

    /**
     * Reports, for a successful sync, that its slowest replica has flushed it or was left behind.
     */
    default void handleLastReplica() {}
  }

  /**
   * Starts a sync of all written bytes, without blocking. Unless this throws, another thread calls
   * {@code listener} once. Success implies that of all earlier syncs.
   */
  void startSync(SyncListener listener) throws IOException;

  /** Returns whether the file has left a replica behind, and so tolerates fewer further losses. */
  boolean isDegraded();
}
