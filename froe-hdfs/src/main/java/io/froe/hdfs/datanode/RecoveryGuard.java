package io.froe.hdfs.datanode;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.froe.runtime.filestore.FileStore;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import org.apache.hadoop.hdfs.ExtendedBlockId;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.datanode.BlockMetadataHeader;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.hdfs.server.protocol.BlockRecoveryCommand.RecoveringBlock;
import org.apache.hadoop.util.DataChecksum;

/**
 * Keeps a short or corrupt replica from displacing a better one in lease recovery.
 *
 * <p>HDFS cuts a block to its shortest participant, and invalidates the replicas that stay out.
 * Here a replica fails its part of the recovery if a peer has a better one, or if a silent peer may
 * have. HDFS then proceeds without it, or, with no participant left, changes nothing. Every replica
 * is a prefix of what the writer sent, so the longest one is always a valid choice.
 *
 * <p>HDFS reports the visible length of a restarted replica as -1. This class reports {@code -1 -
 * validLength} for such a replica and for a corrupt one, which clients read as "not readable", and
 * peers decode. Thread-safe.
 */
final class RecoveryGuard {
  static final long NO_REPLICA = -1;

  private static final int PEER_COUNT = FileStore.REPLICA_COUNT - 1;

  /** Longer waits for a peer cost more than the verification of a replica. */
  private static final int HEALTHY_PEER_TIMEOUT_MILLIS = 100;

  /** Two unverified replicas wait this long for the third, from the first attempt. */
  private static final Duration SILENT_PEER_GRACE = Duration.ofSeconds(6);

  private static final int MAX_CACHED_BLOCK_COUNT = 10_000;
  private static final int READ_BUFFER_LENGTH = 64 << 10;

  private final FsDatasetSpi<?> dataset;
  private final SyncedLengths syncedLengths;
  private final ReplicaPeers peers;
  private final boolean trustsUnverifiedReplicas;
  private final Cache<String, Stopwatch> recoveryTimesByBlock =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_BLOCK_COUNT).build();

  /** Holds the restarted and the corrupt replicas. */
  private final Cache<String, Long> validLengthsByBlock =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_BLOCK_COUNT).build();

  RecoveryGuard(
      FsDatasetSpi<?> dataset,
      SyncedLengths syncedLengths,
      ReplicaPeers peers,
      boolean trustsUnverifiedReplicas) {
    this.dataset = dataset;
    this.syncedLengths = syncedLengths;
    this.peers = peers;
    this.trustsUnverifiedReplicas = trustsUnverifiedReplicas;
  }

  /** Returns the visible length, or the encoded valid length of a restarted or corrupt replica. */
  long getReportedLength(ExtendedBlock block) throws IOException {
    long visibleLength = dataset.getReplicaVisibleLength(block);
    if (visibleLength >= 0 && validLengthsByBlock.getIfPresent(block.toString()) == null) {
      return visibleLength;
    }
    try {
      return -1 - validLengthsByBlock.get(block.toString(), () -> computeValidLength(block));
    } catch (ExecutionException e) {
      throw new IOException("cannot verify the replica of block=" + block, e.getCause());
    }
  }

  /** Throws if this node's replica must stay out of the recovery of {@code recovery}'s block. */
  void checkParticipation(RecoveringBlock recovery) throws IOException {
    ExtendedBlock block = recovery.getBlock();
    // The NameNode learns a length from the first sync. Until then nothing is acknowledged.
    if (block.getNumBytes() == 0 || recovery.isStriped()) {
      return;
    }
    long visibleLength = getReportedLength(block);
    if (visibleLength >= 0
        && (arePeersRunning(recovery) || verifyRunningReplica(block, visibleLength))) {
      return;
    }
    long ownReport = getReportedLength(block);
    if (ownReport == NO_REPLICA) {
      throw createRefusal(block, "it has no valid byte");
    }
    List<Long> peerReports = peers.collectReports(recovery, ReplicaPeers.PEER_TIMEOUT_MILLIS);
    long validLength = -1 - ownReport;
    if (peerReports.stream().anyMatch(report -> report >= 0 || report < ownReport)) {
      throw createRefusal(
          block, "it has validLength=" + validLength + ", and a peer has a better replica");
    }
    if (peerReports.size() < PEER_COUNT && !trustsUnverifiedReplicas) {
      checkComplete(block, validLength, peerReports);
    }
  }

  /**
   * Discards what is known of a replica that has been finalized. A recovery may have cut its
   * unacknowledged tail, and the next attempt must not take that for damage.
   */
  void forgetReplica(ExtendedBlock block) {
    validLengthsByBlock.invalidate(block.toString());
  }

  /** Then all three replicas take part, and a corrupt one displaces no other. */
  private boolean arePeersRunning(RecoveringBlock recovery) {
    return peers.collectReports(recovery, HEALTHY_PEER_TIMEOUT_MILLIS).stream()
            .filter(report -> report >= 0)
            .count()
        >= PEER_COUNT;
  }

  /** Returns whether all synced bytes are valid. If not, the replica is reported as corrupt. */
  private boolean verifyRunningReplica(ExtendedBlock block, long visibleLength) throws IOException {
    long expectedLength = findSyncedLength(block).orElse(visibleLength);
    long validLength = computeValidLength(block);
    if (validLength < expectedLength) {
      validLengthsByBlock.put(block.toString(), validLength);
    }
    return validLength >= expectedLength;
  }

  /** Throws if a silent peer may hold synced bytes that this replica lacks. */
  private void checkComplete(ExtendedBlock block, long validLength, List<Long> peerReports)
      throws IOException {
    OptionalLong syncedLength = findSyncedLength(block);
    if (syncedLength.isPresent()) {
      if (validLength < syncedLength.getAsLong()) {
        throw createRefusal(
            block,
            "it has validLength=" + validLength + " of syncedLength=" + syncedLength.getAsLong());
      }
      return;
    }
    if (peerReports.stream().allMatch(report -> report == NO_REPLICA)) {
      throw createRefusal(block, "its machine has rebooted, and no second replica confirms it");
    }
    Stopwatch recoveryTime =
        recoveryTimesByBlock
            .asMap()
            .computeIfAbsent(block.toString(), unused -> Stopwatch.createStarted());
    if (recoveryTime.elapsed().compareTo(SILENT_PEER_GRACE) < 0) {
      throw createRefusal(block, "a silent peer may hold a longer replica");
    }
  }

  private OptionalLong findSyncedLength(ExtendedBlock block) throws IOException {
    return syncedLengths.findLength(ExtendedBlockId.fromExtendedBlock(block));
  }

  /** Stops at the first checksum mismatch, so that a corrupt replica displaces no intact one. */
  private long computeValidLength(ExtendedBlock requestedBlock) throws IOException {
    // A recovery that was superseded before its commit has raised the replica's generation stamp.
    Block replica =
        dataset.getStoredBlock(requestedBlock.getBlockPoolId(), requestedBlock.getBlockId());
    ExtendedBlock block =
        replica == null
            ? requestedBlock
            : new ExtendedBlock(requestedBlock.getBlockPoolId(), replica);
    try (InputStream data =
            new BufferedInputStream(dataset.getBlockInputStream(block, 0), READ_BUFFER_LENGTH);
        DataInputStream metadata =
            new DataInputStream(new BufferedInputStream(dataset.getMetaDataInputStream(block)))) {
      DataChecksum checksum = BlockMetadataHeader.readHeader(metadata).getChecksum();
      byte[] chunk = new byte[checksum.getBytesPerChecksum()];
      byte[] expected = new byte[checksum.getChecksumSize()];
      long validLength = 0;
      while (true) {
        int length = data.readNBytes(chunk, 0, chunk.length);
        checksum.reset();
        checksum.update(chunk, 0, length);
        if (length == 0
            || metadata.readNBytes(expected, 0, expected.length) < expected.length
            || !checksum.compare(expected, 0)) {
          return validLength;
        }
        validLength += length;
      }
    }
  }

  private static IOException createRefusal(ExtendedBlock block, String reason) {
    return new IOException("this replica of block=" + block + " stays out of recovery: " + reason);
  }
}
