package io.froe.runtime.filestore;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log file that can have several syncs in flight, once its first {@link #sync} has returned. Its
 * {@link #write} never blocks, and keeps the array, which the caller must not change afterwards.
 */
public interface PipelinedFile extends WritableFile {
  /** Receives the outcome of a sync. It must not block. */
  interface SyncListener {
    void handleOutcome(@Nullable IOException failure);
  }

  /**
   * Starts a sync of all written bytes, without blocking. Unless this throws, another thread calls
   * {@code listener} once. Success implies that of all earlier syncs.
   */
  void startSync(SyncListener listener) throws IOException;

  /** Does the part of {@link #sync} that needs no NameNode. Blocks. */
  void syncReplicas() throws IOException;

  /**
   * Does the rest of the first {@link #sync}, after {@link #syncReplicas}: it names the replicas to
   * the NameNode, through which a sealer finds them. Later calls do nothing. Blocks.
   */
  void publishReplicas() throws IOException;

  /** Returns whether the file has left a replica behind, and so tolerates fewer further losses. */
  boolean isDegraded();

  /** Returns whether a replica lacks a sync that succeeded at least {@code minLag} ago. */
  boolean hasLaggingReplica(Duration minLag);

  /**
   * Returns whether a sync that no replica has flushed is the oldest, and younger than the limit.
   */
  boolean isStalledOnAllReplicas(Duration maxAge);

  /** Returns the layout of the replicas that its first sync has left it. */
  SegmentLayout getLayout();

  /**
   * The syncs that one node has finished, and the time for which all its syncs were outstanding.
   */
  record ReplicaSyncs(
      String node, int syncCount, long byteCount, long totalNanos, boolean hasFailed) {}

  /**
   * Returns the work of each replica since the last call. It is empty only after the file's end.
   */
  List<ReplicaSyncs> takeReplicaSyncs();
}
