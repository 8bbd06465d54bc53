package io.froe.hdfs.datanode;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.ExtendedBlockId;
import org.apache.hadoop.hdfs.server.datanode.LocalReplica;
import org.apache.hadoop.hdfs.server.datanode.Replica;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInPipeline;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.ReplicaOutputStreams;
import org.apache.hadoop.util.DataChecksum;

/** Adapts unfinished replicas for HDFS's block receiver and block sender. Thread-safe. */
final class ReplicaProxies {
  final class ReceivingReplica {
    private final ReplicaInPipeline replica;
    private final LengthRecordFile recordFile;
    private final SyncGate gate;

    private ReceivingReplica(
        ReplicaInPipeline replica, LengthRecordFile recordFile, SyncGate gate) {
      this.replica = replica;
      this.recordFile = recordFile;
      this.gate = gate;
    }

    public ReplicaOutputStreams createStreams(boolean isCreate, DataChecksum checksum)
        throws IOException {
      return new RecordingStreams(
          replica.createStreams(isCreate, checksum),
          (LocalReplica) replica,
          recordFile,
          gate,
          delayMonitor);
    }

    /** HDFS calls this when the pipeline fails, and then syncs a possibly incomplete packet. */
    public void releaseAllBytesReserved() {
      gate.rejectSyncs();
      replica.releaseAllBytesReserved();
    }
  }

  final class RunningReplica {
    private final ExtendedBlockId blockId;
    private final ReplicaInPipeline replica;

    private RunningReplica(ExtendedBlockId blockId, ReplicaInPipeline replica) {
      this.blockId = blockId;
      this.replica = replica;
    }

    /** A read past the end then fails at once, and the client tries the next replica. */
    public void waitForMinLength(long minLength, long timeout, TimeUnit unit) throws IOException {
      fence.awaitCommittedBytes(blockId, replica);
    }
  }

  static final class RestartedReplica {
    private final Replica replica;

    private RestartedReplica(Replica replica) {
      this.replica = replica;
    }

    /** HDFS returns -1, which makes the replica unreadable until a lease recovery. */
    public long getVisibleLength() {
      return replica.getBytesOnDisk();
    }
  }

  private final MethodOverrides<ReplicaInPipeline, ReceivingReplica> receivingOverrides =
      new MethodOverrides<>(ReplicaInPipeline.class, ReceivingReplica.class);
  private final MethodOverrides<ReplicaInPipeline, RunningReplica> runningOverrides =
      new MethodOverrides<>(ReplicaInPipeline.class, RunningReplica.class);
  private final MethodOverrides<Replica, RestartedReplica> restartedOverrides =
      new MethodOverrides<>(Replica.class, RestartedReplica.class);
  private final ReplicaFence fence;
  private final SyncDelayMonitor delayMonitor;

  ReplicaProxies(ReplicaFence fence, SyncDelayMonitor delayMonitor) {
    this.fence = fence;
    this.delayMonitor = delayMonitor;
  }

  ReplicaInPipeline adaptForReceiver(ExtendedBlockId blockId, ReplicaInPipeline replica) {
    return receivingOverrides.createProxy(
        replica,
        new ReceivingReplica(
            replica, new LengthRecordFile(replica, blockId), fence.getGate(blockId)));
  }

  Replica adaptForSender(ExtendedBlockId blockId, Replica replica) {
    return switch (replica.getState()) {
      case RBW -> {
        ReplicaInPipeline running = (ReplicaInPipeline) replica;
        yield runningOverrides.createProxy(running, new RunningReplica(blockId, running));
      }
      case RWR -> restartedOverrides.createProxy(replica, new RestartedReplica(replica));
      default -> replica;
    };
  }
}
