package io.froe.logservice.replica;

import io.froe.runtime.filestore.ReplicaUnreadableException;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;

/** What the log service needs from its DataNode. Thread-safe. */
public interface ServiceHost {
  /** Returns the identity of this node's disks, which a detected rollback changes. */
  String getNodeId();

  List<SegmentDisk> listDisks() throws IOException;

  /**
   * Throws if a replica of {@code nodeId} that this node does not have may still exist.
   *
   * @throws ReplicaUnreadableException if it can only be on a failed volume of this node
   */
  void checkLossProven(String nodeId) throws IOException;

  /** Cluster version 5 has no declarations of lost nodes. Delete in the next release. */
  default boolean trustsUnverifiedReplicas() {
    return false;
  }

  /** Returns true only if the marker's deletion is durable in this node's cluster. Blocks. */
  boolean isMarkerDeleted(long markerId) throws IOException;

  /**
   * Notes {@code length} off the disks, until the next reboot, or else removes the earlier note.
   * Throws only if it can do neither.
   */
  void storeNotedLength(long segmentId, long length) throws IOException;

  /** Follows the last {@link #storeNotedLength} of a replica, on the same thread. */
  default void closeNotedLength(long segmentId) throws IOException {}

  OptionalLong findNotedLength(long segmentId) throws IOException;

  void deleteNotedLength(long segmentId) throws IOException;
}
