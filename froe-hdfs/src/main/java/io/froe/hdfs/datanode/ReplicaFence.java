package io.froe.hdfs.datanode;

import io.froe.hdfs.datanode.LengthRecordFile.LengthRecord;
import io.froe.protocol.ReplicaLengths;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.ExtendedBlockId;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.ReplicaState;
import org.apache.hadoop.hdfs.server.datanode.Replica;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInPipeline;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInfo;
import org.apache.hadoop.hdfs.server.datanode.ReplicaNotFoundException;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the replicas of one DataNode and reports their lengths. It changes no stored byte, and
 * never waits for a replica's writer.
 *
 * <p>A fence need not survive the process: a restart breaks the pipeline, and {@link
 * GuardedDataset} resumes none. Thread-safe.
 */
final class ReplicaFence {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaFence.class);

  private final FsDatasetSpi<?> dataset;
  private final SyncedLengths syncedLengths;
  private final OpenReplicaScanner scanner = new OpenReplicaScanner();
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

  /**
   * Like {@link #inspectReplica}, but verifies a part of the replica, and throws if it is corrupt.
   */
  ReplicaLengths verifyReplica(ExtendedBlock block) throws IOException {
    ReplicaLengths lengths = inspectReplica(block);
    long syncedLength = Math.max(lengths.getNotedLength(), lengths.getRecordedLength());
    scanner.verifyNextPart(findReplica(block), Math.min(syncedLength, lengths.getReadableLength()));
    return lengths;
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
    if (notedLength.isPresent()) {
      return lengths.setNotedLength(notedLength.getAsLong()).build();
    }
    new LengthRecordFile(replica, ExtendedBlockId.fromExtendedBlock(block))
        .findRecord()
        .ifPresent(
            record -> {
              if (record.isFinal()) {
                lengths.setNotedLength(record.length());
              } else {
                lengths.setRecordedLength(record.length());
              }
            });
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

  /** Replaces the noted length of a replica that has just been finalized by a final record. */
  void recordFinalLength(ExtendedBlock block) throws IOException {
    ExtendedBlockId blockId = ExtendedBlockId.fromExtendedBlock(block);
    // A replica without a gate is a copy of a closed file, whose length the NameNode knows.
    if (gates.containsKey(blockId)) {
      ReplicaInfo replica = findReplica(block);
      new LengthRecordFile(replica, blockId)
          .storeRecord(new LengthRecord(replica.getNumBytes(), /* isFinal= */ true));
    }
    forgetNotedLength(blockId);
  }

  /**
   * Fences an open replica whose pipeline has ended, and stores its noted length as a final record.
   * A disk image with that record is from after the last acknowledgment.
   */
  void recordPipelineEnd(ExtendedBlock block) {
    ExtendedBlockId blockId = ExtendedBlockId.fromExtendedBlock(block);
    SyncGate gate = gates.get(blockId);
    if (gate == null) {
      return;
    }
    gate.rejectSyncs();
    OptionalLong notedLength = gate.findNotedLength();
    try {
      if (notedLength.isPresent()) {
        new LengthRecordFile(findReplica(block), blockId)
            .overwriteRecord(new LengthRecord(notedLength.getAsLong(), /* isFinal= */ true));
      }
    } catch (IOException e) {
      logger.warn("Cannot record the final length of block={}: {}", blockId, e.toString());
    }
  }

  /** Discards the state of a replica that is about to be deleted. */
  @SuppressWarnings("deprecation") // No other method returns a replica in any state.
  void forgetReplica(ExtendedBlockId blockId) throws IOException {
    forgetNotedLength(blockId);
    Replica replica = dataset.getReplica(blockId.getBlockPoolId(), blockId.getBlockId());
    try {
      if (replica != null) {
        new LengthRecordFile(replica, blockId).deleteRecord();
      }
    } catch (IOException e) {
      // One failed disk must not keep the replicas on the others from being deleted.
      logger.warn("Cannot delete the recorded length of block={}", blockId, e);
    }
  }

  private void forgetNotedLength(ExtendedBlockId blockId) throws IOException {
    SyncGate gate = gates.get(blockId);
    if (gate != null) {
      gate.rejectSyncs();
      gates.remove(blockId);
    }
    syncedLengths.deleteLength(blockId);
  }

  @SuppressWarnings("deprecation") // No other method returns a replica in any state.
  ReplicaInfo findReplica(ExtendedBlock block) throws ReplicaNotFoundException {
    if (dataset.getReplica(block.getBlockPoolId(), block.getBlockId())
            instanceof ReplicaInfo replica
        && replica.getState() != ReplicaState.TEMPORARY
        && replica.getGenerationStamp() >= block.getGenerationStamp()) {
      return replica;
    }
    throw new ReplicaNotFoundException(block);
  }
}
