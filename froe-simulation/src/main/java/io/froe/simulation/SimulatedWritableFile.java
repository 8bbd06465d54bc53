package io.froe.simulation;

import static io.froe.runtime.filestore.FileStore.REPLICA_COUNT;
import static io.froe.simulation.StoredFile.CHUNK_BYTES;

import com.google.common.collect.ImmutableSet;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * The writer of one simulated file. The first failure is final.
 *
 * <p>Unsynced bytes reach each replica up to an arbitrary checksum chunk, and each replica finishes
 * its fsync at its own time. A sync therefore succeeds after the fence of a replica that had
 * already finished it.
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
  private Set<String> avoidedNodes;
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

  void setAvoidedNodes(Set<String> nodes) {
    avoidedNodes = nodes;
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

  @Override
  public boolean hasUnresponsiveNode() {
    return file.replicas.stream().anyMatch(replica -> replica.node.missesPings());
  }

  private void commitBytes(FileOperation operation) throws IOException {
    checkUsable();
    boolean isSuccessful = false;
    try {
      int length = file.writtenLength;
      boolean isFirstSync = !file.hasBlock && length > 0;
      if (isFirstSync) {
        calls.awaitNameNodeCalls(path, NameNodeCall.ADD_BLOCK);
      }
      Set<Replica> acknowledgers = new HashSet<>();
      while (!calls.call(
          operation,
          path,
          () -> sendPackets(length, acknowledgers),
          () -> persist(operation, length, acknowledgers))) {
        waitForStalledNodes();
      }
      if (operation == FileOperation.CLOSE) {
        calls.awaitNameNodeCalls(path, NameNodeCall.COMPLETE);
      } else if (isFirstSync) {
        calls.awaitNameNodeCalls(path, NameNodeCall.FSYNC);
        if (maxLength != DATA_FILE_LENGTH) {
          calls.awaitNameNodeCalls(path, NameNodeCall.SET_ATTRIBUTE);
        }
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
  private long sendPackets(int length, Set<Replica> acknowledgers) {
    SimulatedProcess process = calls.getProcess();
    long totalPauseNanos = process == null ? 0 : process.getTotalPauseNanos();
    if (!file.hasBlock) {
      allocateBlock();
    } else if (totalPauseNanos - lastTotalPauseNanos > WRITER_PAUSE_LIMIT_NANOS
        && simulation.drawBoolean(0.5)) {
      file.isPipelineBroken = true;
    }
    lastTotalPauseNanos = totalPauseNanos;
    if (file.isPipelineBroken) {
      return 0;
    }
    long maxDelayNanos = 0;
    int limit = length;
    for (Replica replica : file.replicas) {
      if (replica.node.isResponsive() && limit > replica.length) {
        int partialLength = simulation.getRandom().nextInt(replica.length, limit);
        int received =
            simulation.drawBoolean(0.7) ? limit : partialLength / CHUNK_BYTES * CHUNK_BYTES;
        replica.length = Math.max(replica.length, received);
      }
      limit = replica.length;
      long delayNanos =
          replica.node.getDiskDelayNanos() + simulation.getRandom().nextLong(1_000_000);
      if (process != null && replica.length == length) {
        simulation.schedule(
            Duration.ofNanos(delayNanos), () -> syncReplica(replica, length, acknowledgers));
      }
      maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
    }
    return maxDelayNanos;
  }

  private static void syncReplica(Replica replica, int length, Set<Replica> acknowledgers) {
    if (replica.state == Replica.State.WRITING && replica.node.canSync()) {
      replica.syncBytes(length);
      if (!replica.isFenced) {
        acknowledgers.add(replica);
      }
    }
  }

  private void allocateBlock() {
    if (file.writtenLength > 0 && hdfs.canReachNameNode(calls.getProcess())) {
      hdfs.allocatePipeline(file, avoidedNodes);
      file.hasBlock = !file.replicas.isEmpty();
      pipelineNodes =
          file.replicas.stream()
              .map(replica -> replica.node.getHost())
              .collect(ImmutableSet.toImmutableSet());
    }
  }

  /** Returns false if a paused node or a stalled disk has not acknowledged the bytes. */
  private boolean persist(FileOperation operation, int length, Set<Replica> acknowledgers)
      throws IOException {
    SimulatedProcess process = calls.getProcess();
    if (process != null && !process.isAlive() && simulation.drawBoolean(0.5)) {
      throw new IOException("the writer of path=" + path + " crashed before its last packet");
    }
    if (file.isPipelineBroken) {
      throw new IOException("the pipeline of path=" + path + " has failed");
    }
    if (length > 0 && file.replicas.size() < REPLICA_COUNT) {
      simulation.countProbe("hdfs.short-pipeline");
      throw new IOException("path=" + path + " has pipelineLength=" + file.replicas.size());
    }
    file.replicas.stream()
        .takeWhile(replica -> !replica.node.isPaused())
        .forEach(replica -> syncReplica(replica, length, acknowledgers));
    if (!acknowledgers.containsAll(file.replicas)) {
      if (hasStalledNode()) {
        return false;
      }
      file.isPipelineBroken = true;
      throw new IOException("a replica of path=" + path + " is fenced");
    }
    if (operation == FileOperation.CLOSE) {
      file.replicas.forEach(replica -> replica.finalizeAt(length));
    }
    if (file.reportedLength == 0 || operation == FileOperation.CLOSE) {
      reportLength(length);
    }
    file.acknowledgedLength = length;
    if (operation == FileOperation.CLOSE) {
      file.closeAt(length);
    }
    return true;
  }

  private void reportLength(int length) throws IOException {
    if (file.isDeleted || !hdfs.canReachNameNode(calls.getProcess())) {
      throw new IOException("path=" + path + " has lost its lease, or the NameNode is unavailable");
    }
    if (file.hasBlock) {
      file.reportedLength = length;
    }
  }

  private boolean hasStalledNode() {
    return file.replicas.stream()
        .anyMatch(replica -> replica.node.isPaused() || replica.node.isDiskStalled());
  }

  private void waitForStalledNodes() {
    simulation.countProbe("hdfs.sync-stalled");
    for (long waited = 0; waited < PIPELINE_TIMEOUT_NANOS; waited += POLL_NANOS) {
      calls.waitNanos(POLL_NANOS);
      if (!hasStalledNode()) {
        return;
      }
    }
    file.isPipelineBroken = true;
  }
}
