package io.froe.runtime.filestore;

/**
 * The replicas of one file.
 *
 * @param usableCount the replicas of its least replicated block whose nodes respond and are not
 *     being retired. For an open file, a node must also confirm that it has all that it
 *     acknowledged.
 */
public record ReplicaCount(String path, boolean isClosed, int usableCount) {
  public boolean isSufficient() {
    return usableCount >= FileStore.REPLICA_COUNT;
  }
}
