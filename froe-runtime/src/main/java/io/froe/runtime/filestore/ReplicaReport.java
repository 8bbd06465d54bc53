package io.froe.runtime.filestore;

import java.util.OptionalLong;

/**
 * A storage node's response to {@link LogReplica#fenceReplica}.
 *
 * @param readableLength the bytes that the replica holds, whether or not they are corrupt.
 * @param notedLength an upper bound of the length that this node has acknowledged, which no old
 *     disk image can lower. Empty after a reboot of its machine, unless its pipeline had ended
 *     before.
 * @param recordedLength the length of the node's last sync according to its disk, if there is no
 *     noted length. It reveals a truncated replica, but is rolled back together with the disk.
 * @param isTrusted the operator accepts this replica, which has no noted length, if no other
 *     responds
 */
public record ReplicaReport(
    long readableLength, OptionalLong notedLength, OptionalLong recordedLength, boolean isTrusted) {
  public ReplicaReport(long readableLength, OptionalLong notedLength) {
    this(readableLength, notedLength, OptionalLong.empty(), /* isTrusted= */ false);
  }

  /** Returns the length of the node's last sync, or 0 if it does not know it. */
  public long getSyncedLength() {
    return notedLength.orElse(recordedLength.orElse(0));
  }

  public boolean isTruncated() {
    return readableLength < getSyncedLength();
  }
}
