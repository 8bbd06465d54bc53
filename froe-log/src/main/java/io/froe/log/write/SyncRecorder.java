package io.froe.log.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.froe.protocol.Latency;
import io.froe.protocol.PipelineEvidence;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
  private final Set<ObservedFile> syncingFiles = new LinkedHashSet<>();

  SyncRecorder(Environment environment) {
    this.environment = environment;
  }

  /** Returns a file that forwards to {@code file}, and records its syncs. */
  public WritableFile observeFile(WritableFile file) {
    return new ObservedFile(file);
  }

  public synchronized void recordFailure(Set<String> nodes) {
    addSyncs(nodes, 0, FAILURE_NANOS);
  }

  /** Returns the evidence since the last call, with the time of the outstanding syncs so far. */
  public synchronized List<PipelineEvidence> takeEvidence() {
    syncingFiles.forEach(file -> countTime(file, 0));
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

  private synchronized void startSync(ObservedFile file) {
    file.countedUntilNanos = environment.getMonotonicNanos() + (file.hasSynced ? 0 : SETUP_NANOS);
    syncingFiles.add(file);
  }

  private synchronized void finishSync(ObservedFile file, int completedCount) {
    syncingFiles.remove(file);
    countTime(file, completedCount);
  }

  private void countTime(ObservedFile file, int completedCount) {
    long elapsedNanos = environment.getMonotonicNanos() - file.countedUntilNanos;
    if (elapsedNanos >= 0) {
      file.countedUntilNanos += elapsedNanos;
      addSyncs(file.getPipelineNodes(), completedCount, elapsedNanos);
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

  private final class ObservedFile implements WritableFile {
    private final WritableFile file;
    private long unsyncedBytes;
    private boolean hasSynced;
    private long countedUntilNanos;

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
      startSync(this);
      try {
        file.sync();
      } catch (IOException e) {
        finishSync(this, 0);
        recordFailure(getPipelineNodes());
        throw e;
      }
      finishSync(this, 1 + (int) (unsyncedBytes / BYTES_PER_SYNC));
      unsyncedBytes = 0;
      hasSynced = true;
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
}
