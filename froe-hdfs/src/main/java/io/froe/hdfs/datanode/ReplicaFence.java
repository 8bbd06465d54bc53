package io.froe.hdfs.datanode;

import io.froe.protocol.ReplicaLengths;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.ExtendedBlockId;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.ReplicaState;
import org.apache.hadoop.hdfs.server.datanode.BlockMetadataHeader;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInPipeline;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInfo;
import org.apache.hadoop.hdfs.server.datanode.ReplicaNotFoundException;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;

/**
 * Fences the replicas of one DataNode and reports their lengths. It changes no stored byte, and
 * never waits for a replica's writer.
 *
 * <p>A fence need not survive the process: a restart breaks the pipeline, and {@link
 * GuardedDataset} resumes none. Thread-safe.
 */
final class ReplicaFence {
  private static final int CHUNK_LENGTH = 512;
  private static final int CHECKSUM_LENGTH = 4;

  private final FsDatasetSpi<?> dataset;
  private final SyncedLengths syncedLengths;
  private final boolean trustsUnverifiedReplicas;
  private final Map<ExtendedBlockId, SyncGate> gates = new ConcurrentHashMap<>();

  ReplicaFence(
      FsDatasetSpi<?> dataset, SyncedLengths syncedLengths, boolean trustsUnverifiedReplicas) {
    this.dataset = dataset;
    this.syncedLengths = syncedLengths;
    this.trustsUnverifiedReplicas = trustsUnverifiedReplicas;
  }

  /** Returns the gate of a replica that is being written. */
  SyncGate getGate(ExtendedBlockId blockId) {
    return gates.computeIfAbsent(blockId, unused -> new SyncGate(blockId, syncedLengths));
  }

  ReplicaLengths fenceReplica(ExtendedBlock block) throws IOException {
    if (findReplica(block).getState() == ReplicaState.RBW) {
      getGate(ExtendedBlockId.fromExtendedBlock(block)).rejectSyncs();
    }
    ReplicaLengths.Builder lengths = inspectReplica(block).toBuilder();
    return lengths.setIsTrusted(trustsUnverifiedReplicas && !lengths.hasNotedLength()).build();
  }

  ReplicaLengths inspectReplica(ExtendedBlock block) throws IOException {
    OptionalLong notedLength = findNotedLength(ExtendedBlockId.fromExtendedBlock(block));
    ReplicaInfo replica = findReplica(block);
    if (replica instanceof ReplicaInPipeline pipelineReplica) {
      awaitCommittedBytes(ExtendedBlockId.fromExtendedBlock(block), pipelineReplica);
    }
    ReplicaLengths.Builder lengths =
        ReplicaLengths.newBuilder()
            .setReadableLength(Math.min(replica.getBytesOnDisk(), replica.getBlockDataLength()));
    if (replica.getState() == ReplicaState.FINALIZED) {
      lengths.setNotedLength(computeFinalizedLength(replica));
    } else {
      notedLength.ifPresent(lengths::setNotedLength);
    }
    return lengths.build();
  }

  /** HDFS counts the bytes of a sync just after its commit, with no disk access in between. */
  void awaitCommittedBytes(ExtendedBlockId blockId, ReplicaInPipeline replica) throws IOException {
    SyncGate gate = gates.get(blockId);
    if (gate != null) {
      replica.waitForMinLength(gate.findNotedLength().orElse(0), 1, TimeUnit.SECONDS);
    }
  }

  private OptionalLong findNotedLength(ExtendedBlockId blockId) throws IOException {
    SyncGate gate = gates.get(blockId);
    return gate != null && gate.findNotedLength().isPresent()
        ? gate.findNotedLength()
        : syncedLengths.findLength(blockId);
  }

  /** Discards the state of a replica that has been finalized or deleted. */
  void forgetReplica(ExtendedBlockId blockId) throws IOException {
    SyncGate gate = gates.get(blockId);
    if (gate != null) {
      gate.rejectSyncs();
      gates.remove(blockId);
    }
    syncedLengths.deleteLength(blockId);
  }

  @SuppressWarnings("deprecation") // No other method returns a replica in any state.
  private ReplicaInfo findReplica(ExtendedBlock block) throws ReplicaNotFoundException {
    if (dataset.getReplica(block.getBlockPoolId(), block.getBlockId())
            instanceof ReplicaInfo replica
        && replica.getState() != ReplicaState.TEMPORARY
        && replica.getGenerationStamp() >= block.getGenerationStamp()) {
      return replica;
    }
    throw new ReplicaNotFoundException(block);
  }

  /** A restart takes the length from the block file, so only the checksums reveal a truncation. */
  private static long computeFinalizedLength(ReplicaInfo replica) {
    long chunkCount =
        (replica.getMetadataLength() - BlockMetadataHeader.getHeaderSize()) / CHECKSUM_LENGTH;
    boolean isTruncated = replica.getNumBytes() <= (chunkCount - 1) * CHUNK_LENGTH;
    return isTruncated ? chunkCount * CHUNK_LENGTH : replica.getNumBytes();
  }
}
