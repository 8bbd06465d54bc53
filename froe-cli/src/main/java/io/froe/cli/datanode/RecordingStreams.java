package io.froe.cli.datanode;

import java.io.IOException;
import org.apache.hadoop.hdfs.server.datanode.LocalReplica;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.ReplicaOutputStreams;

/** The streams of a replica that is being written, which store its length at each sync. */
final class RecordingStreams extends ReplicaOutputStreams {
  private final LocalReplica replica;
  private final String blockPoolId;
  private final SyncedLengths syncedLengths;
  private boolean isDirectorySynced;

  RecordingStreams(
      ReplicaOutputStreams streams,
      LocalReplica replica,
      String blockPoolId,
      SyncedLengths syncedLengths) {
    super(
        streams.getDataOut(),
        streams.getChecksumOut(),
        streams.getChecksum(),
        replica.getVolume(),
        replica.getFileIoProvider());
    this.replica = replica;
    this.blockPoolId = blockPoolId;
    this.syncedLengths = syncedLengths;
  }

  /** HDFS calls this after it has synced the checksums, and acknowledges the packet afterwards. */
  @Override
  public void syncDataOut() throws IOException {
    super.syncDataOut();
    // HDFS syncs the directory only for a LocalReplica, and it is given a proxy instead.
    if (!isDirectorySynced) {
      replica.fsyncDirectory();
      isDirectorySynced = true;
    }
    syncedLengths.storeLength(blockPoolId, replica.getBlockId(), replica.getBlockDataLength());
  }
}
