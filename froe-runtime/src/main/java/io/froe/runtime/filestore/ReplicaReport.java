package io.froe.runtime.filestore;

import java.util.OptionalLong;

/**
 * A storage node's response to {@link LogReplica#fenceReplica}.
 *
 * @param isFenced false for a stock DataNode, which responds but goes on acknowledging syncs
 * @param readableLength the bytes that the replica holds, whether or not they are corrupt. It is 0
 *     for a replica that a stock DataNode has loaded after a restart.
 * @param notedLength an upper bound of the length that this node has acknowledged, kept apart from
 *     its disk. Empty after a reboot of its machine, and on a stock DataNode.
 * @param isTrusted the operator accepts this replica, which has no noted length, if no other
 *     responds
 */
public record ReplicaReport(
    boolean isFenced, long readableLength, OptionalLong notedLength, boolean isTrusted) {
  public ReplicaReport(boolean isFenced, long readableLength, OptionalLong notedLength) {
    this(isFenced, readableLength, notedLength, /* isTrusted= */ false);
  }
}
