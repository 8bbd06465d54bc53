package io.froe.runtime.filestore;

import java.util.Optional;

/**
 * The result of reading one node's replica of one block.
 *
 * @param problem a predicate such as "is corrupt", or empty if the replica is intact
 */
public record ReplicaVerification(String node, Optional<String> problem) {
  public static ReplicaVerification createResult(String node, boolean isIntact) {
    return new ReplicaVerification(node, isIntact ? Optional.empty() : Optional.of("is corrupt"));
  }
}
