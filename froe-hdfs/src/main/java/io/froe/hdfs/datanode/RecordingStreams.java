package io.froe.hdfs.datanode;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.froe.hdfs.datanode.LengthRecordFile.LengthRecord;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.hadoop.hdfs.server.datanode.LocalReplica;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.ReplicaOutputStreams;

/** The streams of a replica that is being written, whose syncs must pass its {@link SyncGate}. */
final class RecordingStreams extends ReplicaOutputStreams {
  /** Has at most one thread for each open replica, which HDFS limits. */
  private static final Executor SYNC_EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("froe-fsync-%d").build());

  /** The sync of more bytes is slow on a healthy disk too. */
  private static final int MAX_MEASURED_SYNC_BYTES = 1 << 20;

  private final LocalReplica replica;
  private final LengthRecordFile recordFile;
  private final SyncGate gate;
  private final SyncDelayMonitor delayMonitor;
  private long writtenLength;
  private long syncedLength;
  private boolean isDirectorySynced;
  private boolean isDataSynced;

  RecordingStreams(
      ReplicaOutputStreams streams,
      LocalReplica replica,
      LengthRecordFile recordFile,
      SyncGate gate,
      SyncDelayMonitor delayMonitor) {
    super(
        streams.getDataOut(),
        streams.getChecksumOut(),
        streams.getChecksum(),
        replica.getVolume(),
        replica.getFileIoProvider());
    this.replica = replica;
    this.recordFile = recordFile;
    this.gate = gate;
    this.delayMonitor = delayMonitor;
  }

  @Override
  public void writeDataToDisk(byte[] bytes, int offset, int length) throws IOException {
    isDataSynced = false;
    try {
      super.writeDataToDisk(bytes, offset, length);
    } catch (IOException e) {
      delayMonitor.recordFailure();
      throw e;
    }
    writtenLength += length;
  }

  /** Syncs the block file meanwhile, which HDFS would do next. Both are durable on return. */
  @Override
  public void syncChecksumOut() throws IOException {
    CompletableFuture<Boolean> dataSync =
        Environment.submitTask(
            SYNC_EXECUTOR,
            () -> {
              if (writtenLength - syncedLength <= MAX_MEASURED_SYNC_BYTES) {
                delayMonitor.measureSync(super::syncDataOut);
              } else {
                super.syncDataOut();
              }
              return true;
            });
    try {
      super.syncChecksumOut();
    } finally {
      isDataSynced = Failures.joinFuture(dataSync);
    }
  }

  /** HDFS calls this after it has synced the checksums, and acknowledges the packet afterwards. */
  @Override
  public void syncDataOut() throws IOException {
    if (!isDataSynced) {
      super.syncDataOut();
    }
    isDataSynced = false;
    // HDFS syncs the directory only for a LocalReplica, and it is given a proxy instead.
    if (!isDirectorySynced) {
      replica.fsyncDirectory();
      isDirectorySynced = true;
    }
    if (writtenLength > syncedLength) {
      LengthRecord record = new LengthRecord(writtenLength, /* isFinal= */ false);
      delayMonitor.measureSync(() -> recordFile.storeRecord(record));
    }
    syncedLength = writtenLength;
    gate.commitSync(syncedLength);
  }
}
