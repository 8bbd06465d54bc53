package io.froe.runtime.filestore;

import java.util.OptionalLong;

/**
 * A storage node's response to {@link LogReplica#fenceReplica}.
 *
 * @param isFenced false for a stock DataNode, which responds but goes on acknowledging syncs
 * @param readableLength the bytes that the replica holds, up to the first checksum mismatch that
 *     the node has found. It is 0 for a replica that a stock DataNode has loaded after a restart.
 * @param notedLength an upper bound of the length that this node has acknowledged, kept apart from
 *     its disk. Empty after a reboot of its machine, and on a stock DataNode.
 */
public record ReplicaReport(boolean isFenced, long readableLength, OptionalLong notedLength) {}
