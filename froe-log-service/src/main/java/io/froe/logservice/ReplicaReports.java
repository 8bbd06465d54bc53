package io.froe.logservice;

import io.froe.protocol.ReplicaLengths;
import io.froe.runtime.filestore.ReplicaReport;
import java.util.OptionalLong;

/** Decodes a DataNode's response to a fence or an inspection. */
public final class ReplicaReports {
  private ReplicaReports() {}

  /** Every node of the file is known to have acknowledged {@code minSyncedLength}. */
  public static ReplicaReport decodeLengths(ReplicaLengths lengths, long minSyncedLength) {
    return new ReplicaReport(
        lengths.getReadableLength(),
        decodeSyncedLength(lengths.hasNotedLength(), lengths.getNotedLength(), minSyncedLength),
        decodeSyncedLength(
            lengths.hasRecordedLength(), lengths.getRecordedLength(), minSyncedLength),
        lengths.getIsTrusted());
  }

  private static OptionalLong decodeSyncedLength(boolean isPresent, long length, long minLength) {
    return isPresent ? OptionalLong.of(Math.max(length, minLength)) : OptionalLong.empty();
  }
}
