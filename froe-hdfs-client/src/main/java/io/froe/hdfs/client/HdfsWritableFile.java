package io.froe.hdfs.client;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An HDFS stream whose syncs prove three replicas. {@link NameNodeProxyProvider} admits no shorter
 * pipeline. HDFS returns normally from some syncs on a closed stream, so that is checked after
 * each.
 *
 * <p>One task uses it at a time; {@link #getPipelineNodes} is thread-safe.
 */
final class HdfsWritableFile implements WritableFile {
  private static final Logger logger = LoggerFactory.getLogger(HdfsWritableFile.class);

  private final DFSClient client;
  private final String path;
  private final DFSOutputStream stream;
  private final long blockSize;
  private final long maxLength;
  private final Executor backgroundExecutor;
  private final StockDaemonDetector stockDaemonDetector;

  private long length;
  private long syncedLength;
  private @Nullable IOException failure;
  private volatile DatanodeInfo[] pipeline;
  private volatile PipelineWatch watch;

  HdfsWritableFile(
      DFSClient client,
      String path,
      DFSOutputStream stream,
      List<DatanodeInfo> chosenNodes,
      long blockSize,
      long maxLength,
      DataNodeProber prober,
      StockDaemonDetector stockDaemonDetector,
      Executor backgroundExecutor) {
    this.client = client;
    this.path = path;
    this.stream = stream;
    pipeline = chosenNodes.toArray(DatanodeInfo[]::new);
    this.blockSize = blockSize;
    this.maxLength = maxLength;

    this.stockDaemonDetector = stockDaemonDetector;
    this.backgroundExecutor = backgroundExecutor;
    watch = new PipelineWatch(prober, chosenNodes);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) throws IOException {
    checkUsable();
    try {
      if (count > maxLength - length) {
        throw new IOException("file=" + path + " would exceed maxLength=" + maxLength);
      }
      stream.write(bytes, offset, count);
      checkPipeline(/* isRequired= */ false);
      length += count;
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  @Override
  public void sync() throws IOException {
    checkUsable();
    try {
      syncReplicas();
      if (isFirstLogSync()) {
        LogPipelines.storePipeline(client, getInodePath(), getLastPipeline());
      }
      syncedLength = length;
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try {
      checkUsable();
      boolean isDurable =
          FinalWrite.runWrite(
              () -> {
                // Only the sealer of an open file needs the length and the pipeline of a sync.
                if (syncedLength < length) {
                  syncReplicas();
                }
                stream.close();
              });
      if (!isDurable) {
        confirmClosed();
      }
    } catch (IOException e) {
      abort();
      throw e;
    }
  }

  @Override
  public void abort() {
    failure = new IOException("file=" + path + " was aborted");
    backgroundExecutor.execute(
        () -> {
          try {
            stream.close();
          } catch (IOException e) {
            logger.debug("Released the failed stream of file={}", path, e);
          }
        });
  }

  @Override
  public Set<String> getPipelineNodes() {
    return Arrays.stream(pipeline).map(DatanodeInfo::getXferAddr).collect(toImmutableSet());
  }

  @Override
  public boolean hasUnresponsiveNode() {
    return !watch.findUnresponsiveNodes(getLastPipeline()).isEmpty();
  }

  boolean hasBecomeDegraded(DatanodeInfo node) {
    return watch.hasBecomeDegraded(node);
  }

  /** Returns the last pipeline that was seen; before the first, the chosen nodes. Thread-safe. */
  List<DatanodeInfo> getLastPipeline() {
    return List.of(pipeline);
  }

  /** Precedes the first write. */
  void replaceChosenNodes(List<DatanodeInfo> nodes, PipelineWatch nodesWatch) {
    PipelineOverrides.addOverride(client.getClientName(), getFileId(), nodes);
    watch = nodesWatch;
    pipeline = nodes.toArray(DatanodeInfo[]::new);
  }

  long getFileId() {
    return stream.getFileId();
  }

  private void syncReplicas() throws IOException {
    stream.hsync();
    // A block that has just been filled is synced by its end, and has no pipeline any more.
    checkPipeline(/* isRequired= */ length % blockSize != 0);
    if (isFirstLogSync()) {
      stockDaemonDetector.checkPipeline(getLastPipeline());
    }
  }

  private boolean isFirstLogSync() {
    return maxLength < blockSize && syncedLength == 0 && length > 0;
  }

  /**
   * The NameNode answers a retried close before it has synced the edit. After a failover the file
   * could be open again, and HDFS would never restore its replicas. The first call here returns
   * after all earlier edits are synced.
   */
  private void confirmClosed() throws IOException {
    String inodePath = getInodePath();
    client.setTimes(inodePath, System.currentTimeMillis(), /* atime= */ -1);
    if (!client.isFileClosed(inodePath)) {
      throw new IOException("the close of file=" + path + " was lost in a NameNode failure");
    }
  }

  /** Returns a name of the file that survives a rename of its directory. */
  private String getInodePath() {
    return "/.reserved/.inodes/" + getFileId();
  }

  private void checkUsable() throws IOException {
    if (failure != null) {
      throw new IOException("file=" + path + " has failed: " + failure.getMessage(), failure);
    }
  }

  private void checkPipeline(boolean isRequired) throws IOException {
    DatanodeInfo[] nodes = stream.getPipeline();
    if (nodes != null) {
      pipeline = nodes;
    } else if (isRequired) {
      throw new IOException("file=" + path + " has no pipeline, so its data is not durable");
    }
  }
}
