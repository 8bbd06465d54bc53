package io.froe.simulation;

import static io.froe.runtime.filestore.FileStore.REPLICA_COUNT;
import static io.froe.simulation.StoredFile.CHUNK_BYTES;

import com.google.common.collect.ImmutableSet;
import io.froe.runtime.filestore.WritableFile;
import io.froe.simulation.StoredFile.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The writer of one simulated file. The first failure is final.
 *
 * <p>Unsynced bytes reach each replica up to an arbitrary checksum chunk. A log file fails with its
 * first DataNode; a data file replaces failed DataNodes.
 */
final class SimulatedWritableFile implements WritableFile {
  /** The {@code maxLength} that marks a data file. */
  static final long DATA_FILE_LENGTH = Long.MAX_VALUE;

  private static final long PIPELINE_TIMEOUT_NANOS = Duration.ofSeconds(7).toNanos();
  private static final long POLL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long WRITER_PAUSE_LIMIT_NANOS = Duration.ofSeconds(3).toNanos();

  private final SimulatedHdfs hdfs;
  private final Simulation simulation;
  private final FileCalls calls;
  private final String path;
  private final StoredFile file;
  private final long maxLength;
  private final Set<String> avoidedNodes;
  private Set<String> pipelineNodes = Set.of();
  private long lastTotalPauseNanos;
  private boolean isUnusable;

  SimulatedWritableFile(
      SimulatedHdfs hdfs,
      FileCalls calls,
      String path,
      StoredFile file,
      long maxLength,
      Set<String> avoidedNodes) {
    this.hdfs = hdfs;
    this.simulation = hdfs.simulation;
    this.calls = calls;
    this.path = path;
    this.file = file;
    this.maxLength = maxLength;
    this.avoidedNodes = avoidedNodes;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    SimulatedProcess process = calls.getProcess();
    if (process != null) {
      process.enterBlockingCall();
      if (simulation.drawBoolean(0.05)) {
        calls.waitNanos(simulation.getRandom().nextLong(500_000));
      }
    }
    checkUsable();
    if ((long) file.writtenLength + length > maxLength) {
      isUnusable = true;
      throw new IOException("path=" + path + " would exceed maxLength=" + maxLength);
    }
    file.appendBytes(bytes, offset, length);
  }

  @Override
  public void sync() throws IOException {
    commitBytes(FileOperation.SYNC);
  }

  @Override
  public void close() throws IOException {
    commitBytes(FileOperation.CLOSE);
    isUnusable = true;
  }

  @Override
  public void abort() {
    isUnusable = true;
  }

  @Override
  public Set<String> getPipelineNodes() {
    return pipelineNodes;
  }

  private void commitBytes(FileOperation operation) throws IOException {
    checkUsable();
    boolean isSuccessful = false;
    try {
      int length = file.writtenLength;
      while (!calls.call(operation, path, this::sendPackets, () -> persist(operation, length))) {
        waitForPausedNodes();
      }
      isSuccessful = true;
    } finally {
      isUnusable |= !isSuccessful;
    }
  }

  private void checkUsable() throws IOException {
    if (isUnusable) {
      throw new IOException("the stream of path=" + path + " is closed or has failed");
    }
  }

  /** Delivers a part of the unsynced bytes, and returns the time until the fsyncs end. */
  private long sendPackets() {
    SimulatedProcess process = calls.getProcess();
    long totalPauseNanos = process == null ? 0 : process.getTotalPauseNanos();
    if (!file.hasBlock) {
      allocateBlock();
    } else if (totalPauseNanos - lastTotalPauseNanos > WRITER_PAUSE_LIMIT_NANOS
        && simulation.drawBoolean(0.5)) {
      file.isPipelineBroken = true;
    }
    lastTotalPauseNanos = totalPauseNanos;
    long diskDelayNanos = 0;
    if (!file.isPipelineBroken) {
      file.isSyncInProgress = true;
      int limit = file.writtenLength;
      for (Replica replica : file.replicas) {
        int missingBytes = simulation.getRandom().nextInt(1 + Math.max(0, limit - replica.length));
        int received =
            (simulation.drawBoolean(0.5) ? limit : limit - missingBytes)
                / CHUNK_BYTES
                * CHUNK_BYTES;
        if (replica.node.isResponsive()) {
          replica.length = Math.max(replica.length, received);
        }
        limit = replica.length;
        diskDelayNanos = Math.max(diskDelayNanos, replica.node.getDiskDelayNanos());
      }
    }
    return diskDelayNanos + simulation.getRandom().nextLong(1_500_000);
  }

  private void allocateBlock() {
    if (file.writtenLength > 0
        && hdfs.canReachNameNode(calls.getProcess())
        && !file.isLeaseRevoked) {
      hdfs.placeReplicas(file, avoidedNodes, true);
      file.hasBlock = !file.replicas.isEmpty();
      file.hasShortPipeline = file.hasBlock && file.replicas.size() < REPLICA_COUNT;
      pipelineNodes =
          file.replicas.stream()
              .map(replica -> replica.node.getHost())
              .collect(ImmutableSet.toImmutableSet());
    }
  }

  /** Returns false if a paused node has not answered. */
  private boolean persist(FileOperation operation, int length) throws IOException {
    file.isSyncInProgress = false;
    boolean isFirstSync = file.reportedLength == 0;
    boolean needsLease = isFirstSync || operation == FileOperation.CLOSE;
    if (needsLease
        && (file.isLeaseRevoked || file.isDeleted || !hdfs.canReachNameNode(calls.getProcess()))) {
      throw new IOException("path=" + path + " has lost its lease, or the NameNode is unavailable");
    }
    SimulatedProcess process = calls.getProcess();
    if (process != null && !process.isAlive() && simulation.drawBoolean(0.5)) {
      throw new IOException("the writer of path=" + path + " crashed before its last packet");
    }
    if (file.isPipelineBroken) {
      repairPipeline();
    }
    if (file.replicas.stream().anyMatch(replica -> replica.node.isPaused())) {
      return false;
    }
    for (Replica replica : file.replicas) {
      replica.length = length;
      replica.syncedLength = length;
      if (!replica.isFenced) {
        replica.notedLength = OptionalLong.of(length);
      }
    }
    if (file.replicas.stream().anyMatch(replica -> replica.isFenced)) {
      file.isPipelineBroken = true;
      throw new IOException("a replica of path=" + path + " is fenced");
    }
    if (length > 0 && file.replicas.size() < REPLICA_COUNT) {
      simulation.countProbe("hdfs.short-pipeline");
      throw new IOException("path=" + path + " has pipelineLength=" + file.replicas.size());
    }
    if (isFirstSync && file.hasBlock) {
      file.reportedLength = length;
    }
    if (operation == FileOperation.CLOSE) {
      file.closeAt(length);
    }
    return true;
  }

  private void repairPipeline() throws IOException {
    boolean canRepair =
        maxLength == DATA_FILE_LENGTH
            && !file.isLeaseRevoked
            && hdfs.canReachNameNode(calls.getProcess());
    if (!canRepair || file.getResponsiveReplicas().isEmpty()) {
      throw new IOException("the pipeline of path=" + path + " has failed");
    }
    file.replicas.removeIf(replica -> !replica.node.isResponsive());
    hdfs.placeReplicas(file, avoidedNodes, false);
    file.isPipelineBroken = false;
  }

  private void waitForPausedNodes() {
    simulation.countProbe("hdfs.sync-stalled");
    for (long waited = 0; waited < PIPELINE_TIMEOUT_NANOS; waited += POLL_NANOS) {
      calls.waitNanos(POLL_NANOS);
      if (file.replicas.stream().noneMatch(replica -> replica.node.isPaused())) {
        return;
      }
    }
    file.isPipelineBroken = true;
  }
}
