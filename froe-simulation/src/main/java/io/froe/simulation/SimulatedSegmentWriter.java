package io.froe.simulation;

import io.froe.runtime.filestore.PipelinedFile;
import io.froe.runtime.filestore.SegmentLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Gives the syncs of a real segment writer the faults and breakpoints of file calls, for all its
 * replicas at once. The first failure is final.
 */
final class SimulatedSegmentWriter implements PipelinedFile {
  private final SimulatedProcess process;
  private final FileCalls calls;
  private final String path;
  private final PipelinedFile segment;
  private final StoredFile content;
  private final Executor executor;
  private int sentLength;
  private long injectedNanos;
  private int dispatchCount;
  private long countedUntilNanos;
  private @Nullable IOException injectedFailure;

  /** Copies all written bytes to {@code content}. */
  SimulatedSegmentWriter(
      SimulatedProcess process,
      FileCalls calls,
      String path,
      PipelinedFile segment,
      StoredFile content) {
    this.process = process;
    this.calls = calls;
    this.path = path;
    this.segment = segment;
    this.content = content;
    executor = process.createExecutor("segment-sync", 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    content.appendBytes(bytes, offset, length);
  }

  @Override
  public void startSync(SyncListener listener) {
    int length = content.writtenLength;
    executor.execute(
        () -> {
          try {
            process.reachProbe("wal.sync");
            sendBytes(FileOperation.SYNC, length);
            segment.startSync(listener);
          } catch (IOException e) {
            listener.handleOutcome(e);
          }
        });
  }

  @Override
  public void sync() throws IOException {
    sendBytes(FileOperation.SYNC, content.writtenLength);
    segment.sync();
  }

  @Override
  public void syncReplicas() throws IOException {
    sendBytes(FileOperation.SYNC, content.writtenLength);
    segment.syncReplicas();
  }

  @Override
  public void publishReplicas() throws IOException {
    segment.publishReplicas();
  }

  @Override
  public void close() throws IOException {
    sendBytes(FileOperation.CLOSE, content.writtenLength);
    segment.close();
  }

  @Override
  public void abort() {
    segment.abort();
  }

  @Override
  public Set<String> getPipelineNodes() {
    return segment.getPipelineNodes();
  }

  @Override
  public boolean hasUnresponsiveNode() {
    return segment.hasUnresponsiveNode();
  }

  @Override
  public boolean isDegraded() {
    return segment.isDegraded();
  }

  @Override
  public boolean hasLaggingReplica(Duration minLag) {
    return segment.hasLaggingReplica(minLag);
  }

  @Override
  public boolean isStalledOnAllReplicas(Duration maxAge) {
    return segment.isStalledOnAllReplicas(maxAge);
  }

  @Override
  public SegmentLayout getLayout() {
    return segment.getLayout();
  }

  /** An injected delay counts for every replica. */
  @Override
  public List<ReplicaSyncs> takeReplicaSyncs() {
    countInjectedTime(0);
    long nanos = injectedNanos;
    injectedNanos = 0;
    return segment.takeReplicaSyncs().stream()
        .map(
            syncs ->
                new ReplicaSyncs(
                    syncs.node(),
                    syncs.syncCount(),
                    syncs.byteCount(),
                    syncs.totalNanos() + nanos,
                    syncs.hasFailed()))
        .toList();
  }

  private void countInjectedTime(int dispatchCountChange) {
    long nowNanos = process.getMonotonicNanos();
    injectedNanos += dispatchCount * (nowNanos - countedUntilNanos);
    countedUntilNanos = nowNanos;
    dispatchCount += dispatchCountChange;
  }

  /** A failure with an effect starts a sync whose outcome the caller never learns. */
  private void sendBytes(FileOperation operation, int length) throws IOException {
    if (injectedFailure != null) {
      throw injectedFailure;
    }
    countInjectedTime(1);
    FileFault fault = calls.awaitDispatch(operation, path);
    countInjectedTime(-1);
    if (fault != FileFault.FAIL_BEFORE) {
      segment.write(Arrays.copyOfRange(content.bytes, sentLength, length), 0, length - sentLength);
      sentLength = length;
    }
    if (fault != null && fault != FileFault.SLOW) {
      injectedFailure =
          new IOException("injected failure: operation=" + operation + ", path=" + path);
      if (fault != FileFault.FAIL_BEFORE) {
        segment.sync();
      }
      throw injectedFailure;
    }
  }
}
