package io.froe.simulation;

import java.time.Duration;

/** One simulated DataNode. Its replicas are kept by their files. */
public final class StorageNode {
  private static final long MAX_BLOCK_REPORT_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private final SimulatedHdfs hdfs;
  private final String host;
  private final int rackIndex;
  private boolean isRunning = true;
  private boolean isPaused;
  private boolean hasReportedBlocks = true;
  private long failureTimeNanos;
  private long diskDelayNanos;

  StorageNode(SimulatedHdfs hdfs, String host, int rackIndex) {
    this.hdfs = hdfs;
    this.host = host;
    this.rackIndex = rackIndex;
  }

  /** Returns the name that pipelines and replica lists use. */
  public String getHost() {
    return host;
  }

  public int getRackIndex() {
    return rackIndex;
  }

  public boolean isResponsive() {
    return isRunning && !isPaused;
  }

  /** Ends the process: its pipelines break at once, and its disk is intact. */
  public void kill() {
    markFailed("kill");
    isRunning = false;
    isPaused = false;
    hdfs.forEachFile(file -> file.interruptReplica(this));
  }

  /** Kills the node and drops all bytes that it has not fsynced. */
  public void cutPower() {
    kill();
    hdfs.forEachFile(file -> file.dropUnsyncedBytes(this));
  }

  /** Kills the node and empties its disk. */
  public void destroyDisk() {
    kill();
    hdfs.forEachFile(file -> file.replicas.removeIf(replica -> replica.node == this));
    hdfs.scheduleReplication();
  }

  /** Makes the node silent: calls to it wait for their timeouts. */
  public void pause() {
    markFailed("pause");
    isPaused = isRunning;
  }

  /** Starts a killed node, or resumes a paused one. */
  public void restart() {
    hdfs.simulation.writeTrace(() -> "restart " + host);
    isRunning = true;
    isPaused = false;
    scheduleBlockReport();
    hdfs.scheduleReplication();
  }

  /** Adds {@code delay} to each fsync and read. */
  public void setDiskDelay(Duration delay) {
    diskDelayNanos = delay.toNanos();
  }

  @Override
  public String toString() {
    return host;
  }

  boolean isPaused() {
    return isPaused;
  }

  long getDiskDelayNanos() {
    return diskDelayNanos;
  }

  long getFailureAgeNanos() {
    return isResponsive() ? 0 : hdfs.simulation.getNowNanos() - failureTimeNanos;
  }

  /** Returns whether the NameNode knows the replicas of this node. */
  boolean hasReportedBlocks() {
    return hasReportedBlocks;
  }

  void forgetBlockReport() {
    hasReportedBlocks = false;
    scheduleBlockReport();
  }

  private void scheduleBlockReport() {
    if (!hasReportedBlocks) {
      long delayNanos = hdfs.simulation.drawLogUniform(1_000_000, MAX_BLOCK_REPORT_DELAY_NANOS);
      hdfs.simulation.schedule(
          Duration.ofNanos(delayNanos), () -> hasReportedBlocks |= isResponsive());
    }
  }

  private void markFailed(String action) {
    hdfs.simulation.writeTrace(() -> action + " " + host);
    if (isResponsive()) {
      failureTimeNanos = hdfs.simulation.getNowNanos();
    }
  }
}
