package io.froe.log.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.froe.protocol.Latency;
import io.froe.protocol.PipelineEvidence;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.PipelinedFile;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Measures the syncs of files by pipeline, as evidence for the view of health. Thread-safe. */
public final class SyncRecorder {
  /**
   * A sync counts as one more for each such part, so that large and small ones compare. A smaller
   * part would hide a slow pipeline, because its syncs grow with their duration.
   */
  private static final int BYTES_PER_SYNC = 1 << 20;

  /** A failure counts as a sync of this duration, however soon it is reported. */
  private static final long FAILURE_NANOS = MILLISECONDS.toNanos(1000);

  /** A file's first sync also calls the NameNode and connects, for which it gets this long. */
  private static final long SETUP_NANOS = MILLISECONDS.toNanos(500);

  /** Bounds the memory while no caller takes the evidence. */
  private static final int MAX_PIPELINE_COUNT = 64;

  private final Environment environment;
  private final Map<Set<String>, Latency.Builder> syncsByPipeline = new LinkedHashMap<>();
  private final Set<ObservedSync> outstandingSyncs = new LinkedHashSet<>();

  SyncRecorder(Environment environment) {
    this.environment = environment;
  }

  /** Returns a file that forwards to {@code file}, and records its syncs. */
  public WritableFile observeFile(WritableFile file) {
    return file instanceof PipelinedFile pipelinedFile
        ? new ObservedPipelinedFile(pipelinedFile)
        : new ObservedFile(file);
  }

  public synchronized void recordFailure(Set<String> nodes) {
    addSyncs(nodes, 0, FAILURE_NANOS);
  }

  /** Returns the evidence since the last call, with the time of the outstanding syncs so far. */
  public synchronized List<PipelineEvidence> takeEvidence() {
    outstandingSyncs.forEach(sync -> countTime(sync, 0));
    List<PipelineEvidence> evidence =
        syncsByPipeline.entrySet().stream()
            .map(
                entry ->
                    PipelineEvidence.newBuilder()
                        .addAllDataNodes(entry.getKey())
                        .setSyncs(entry.getValue())
                        .build())
            .toList();
    syncsByPipeline.clear();
    return evidence;
  }

  private synchronized void addSync(ObservedSync sync) {
    outstandingSyncs.add(sync);
  }

  private synchronized void finishSync(ObservedSync sync, @Nullable IOException failure) {
    outstandingSyncs.remove(sync);
    countTime(sync, failure == null ? 1 + (int) (sync.byteCount / BYTES_PER_SYNC) : 0);
    if (failure != null) {
      recordFailure(sync.file.getPipelineNodes());
    }
  }

  private void countTime(ObservedSync sync, int completedCount) {
    long elapsedNanos = environment.getMonotonicNanos() - sync.countedUntilNanos;
    if (elapsedNanos >= 0) {
      sync.countedUntilNanos += elapsedNanos;
      addSyncs(sync.file.getPipelineNodes(), completedCount, elapsedNanos);
    }
  }

  private void addSyncs(Set<String> nodes, int completedCount, long nanos) {
    if (!nodes.isEmpty()
        && (syncsByPipeline.size() < MAX_PIPELINE_COUNT || syncsByPipeline.containsKey(nodes))) {
      Latency.Builder syncs =
          syncsByPipeline.computeIfAbsent(nodes, unused -> Latency.newBuilder());
      syncs
          .setCompletedCount(syncs.getCompletedCount() + completedCount)
          .setTotalMicros(syncs.getTotalMicros() + NANOSECONDS.toMicros(nanos));
    }
  }

  private static final class ObservedSync {
    final WritableFile file;
    final long byteCount;
    long countedUntilNanos;

    ObservedSync(WritableFile file, long byteCount, long startNanos) {
      this.file = file;
      this.byteCount = byteCount;
      countedUntilNanos = startNanos;
    }
  }

  private class ObservedFile implements WritableFile {
    private final WritableFile file;
    private long unsyncedBytes;
    private boolean hasSynced;

    ObservedFile(WritableFile file) {
      this.file = file;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      unsyncedBytes += length;
      file.write(bytes, offset, length);
    }

    @Override
    public void sync() throws IOException {
      ObservedSync sync = observeSync();
      try {
        file.sync();
      } catch (IOException e) {
        finishSync(sync, e);
        throw e;
      }
      finishSync(sync, /* failure= */ null);
    }

    ObservedSync observeSync() {
      ObservedSync sync =
          new ObservedSync(
              file, unsyncedBytes, environment.getMonotonicNanos() + (hasSynced ? 0 : SETUP_NANOS));
      addSync(sync);
      unsyncedBytes = 0;
      hasSynced = true;
      return sync;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    @Override
    public void abort() {
      file.abort();
    }

    @Override
    public Set<String> getPipelineNodes() {
      return file.getPipelineNodes();
    }

    @Override
    public boolean hasUnresponsiveNode() {
      return file.hasUnresponsiveNode();
    }
  }

  private final class ObservedPipelinedFile extends ObservedFile implements PipelinedFile {
    private final PipelinedFile pipelinedFile;

    ObservedPipelinedFile(PipelinedFile file) {
      super(file);
      pipelinedFile = file;
    }

    @Override
    public void startSync(SyncListener listener) throws IOException {
      ObservedSync sync = observeSync();
      try {
        // The quorum hides a slow node from the writer, and must not hide it from the view of
        // health.
        pipelinedFile.startSync(
            new SyncListener() {
              @Override
              public void handleOutcome(@Nullable IOException failure) {
                if (failure != null) {
                  finishSync(sync, failure);
                }
                listener.handleOutcome(failure);
              }

              @Override
              public void handleLastReplica() {
                finishSync(sync, /* failure= */ null);
                listener.handleLastReplica();
              }
            });
      } catch (IOException e) {
        finishSync(sync, e);
        throw e;
      }
    }

    @Override
    public boolean isDegraded() {
      return pipelinedFile.isDegraded();
    }
  }
}
