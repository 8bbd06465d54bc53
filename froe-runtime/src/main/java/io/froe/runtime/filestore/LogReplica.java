package io.froe.runtime.filestore;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.runtime.Environment;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One storage node's replica of a log file. Thread-safe. */
public interface LogReplica {
  /** Returns the name of the storage node, as in {@link WritableFile#getPipelineNodes}. */
  default String getNodeName() {
    return getIdentity().name();
  }

  /** Returns the disks to which the replica was written. */
  NodeIdentity getIdentity();

  /**
   * Returns whether requests are known to go to the address that the writer has used. A node at
   * another one may be a clone, whose source still acknowledges syncs.
   */
  default boolean hasWriterAddress() {
    return false;
  }

  /** Returns the quorum of the file, which is the same for all its replicas. */
  default Quorum getQuorum() {
    return Quorum.THREE_OF_THREE;
  }

  /**
   * Asks the node to acknowledge no further sync of the file. Changes no stored byte, and can be
   * repeated. Blocks for at most the store's timeout for one node.
   *
   * @throws ReplicaLostException if the node responds that it has no replica, or does not respond
   *     and has been declared lost
   * @throws ReplicaUnreadableException if the node of a segment responds with a disk fault
   * @throws IOException if the node does not respond
   */
  @CanIgnoreReturnValue
  ReplicaReport fenceReplica() throws IOException;

  /** Starts {@link #fenceReplica}, on {@code executor} unless it needs no thread. */
  default CompletableFuture<ReplicaReport> startFence(Executor executor) {
    return Environment.submitTask(executor, this::fenceReplica);
  }

  /**
   * Opens the first {@code length} bytes of this replica alone. Reads skip the store's checksums,
   * so that the caller can tell corruption from a failed read.
   */
  ReadableFile openReplica(long length) throws IOException;
}
