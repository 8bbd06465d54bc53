package io.froe.log.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.froe.protocol.Latency;
import io.froe.protocol.PipelineEvidence;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ForwardingWritableFile;
import io.froe.runtime.filestore.PipelinedFile;
import io.froe.runtime.filestore.PipelinedFile.ReplicaSyncs;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the syncs of files by pipeline, as evidence for the view of health. Each replica of a
 * segment is a pipeline of its own. Thread-safe.
 */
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

  private final Queue<PipelinedFile> segments = new ConcurrentLinkedQueue<>();

  SyncRecorder(Environment environment) {
    this.environment = environment;
  }

  /** Returns a file that forwards to {@code file}, and records its syncs. */
  public WritableFile observeFile(WritableFile file) {
    return observeFile(file, () -> false);
  }

  /** While {@code mayAwaitNameNode} holds, the duration of an HDFS file's sync is no evidence. */
  WritableFile observeFile(WritableFile file, BooleanSupplier mayAwaitNameNode) {
    if (!(file instanceof PipelinedFile segment)) {
      return new ObservedFile(file, mayAwaitNameNode);
    }
    collectSegmentSyncs();
    segments.add(segment);
    return segment;
  }

  public synchronized void recordFailure(Set<String> nodes) {
    addSyncs(nodes, 0, FAILURE_NANOS);
  }

  /** Returns the evidence since the last call, with the time of the outstanding syncs so far. */
  public synchronized List<PipelineEvidence> takeEvidence() {
    collectSegmentSyncs();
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

  /** Also forgets the segments that have ended. */
  private synchronized void collectSegmentSyncs() {
    for (Iterator<PipelinedFile> iterator = segments.iterator(); iterator.hasNext(); ) {
      List<ReplicaSyncs> replicas = iterator.next().takeReplicaSyncs();
      if (replicas.isEmpty()) {
        iterator.remove();
      }
      replicas.forEach(this::addReplicaSyncs);
    }
  }

  private void addReplicaSyncs(ReplicaSyncs syncs) {
    long nanos = syncs.totalNanos() + (syncs.hasFailed() ? FAILURE_NANOS : 0);
    if (nanos > 0) {
      addSyncs(
          Set.of(syncs.node()),
          syncs.syncCount() + (int) (syncs.byteCount() / BYTES_PER_SYNC),
          nanos);
    }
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
      if (!sync.mayAwaitNameNode.getAsBoolean()) {
        addSyncs(sync.file.getPipelineNodes(), completedCount, elapsedNanos);
      }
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
    final BooleanSupplier mayAwaitNameNode;
    long countedUntilNanos;

    ObservedSync(
        WritableFile file, long byteCount, BooleanSupplier mayAwaitNameNode, long startNanos) {
      this.mayAwaitNameNode = mayAwaitNameNode;
      this.file = file;
      this.byteCount = byteCount;
      countedUntilNanos = startNanos;
    }
  }

  private final class ObservedFile extends ForwardingWritableFile {
    private final BooleanSupplier mayAwaitNameNode;
    private long unsyncedBytes;
    private boolean hasSynced;

    ObservedFile(WritableFile file, BooleanSupplier mayAwaitNameNode) {
      super(file);
      this.mayAwaitNameNode = mayAwaitNameNode;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      unsyncedBytes += length;
      super.write(bytes, offset, length);
    }

    @Override
    public void sync() throws IOException {
      ObservedSync sync = observeSync();
      try {
        super.sync();
      } catch (IOException e) {
        finishSync(sync, e);
        throw e;
      }
      finishSync(sync, /* failure= */ null);
    }

    private ObservedSync observeSync() {
      ObservedSync sync =
          new ObservedSync(
              delegate,
              unsyncedBytes,
              mayAwaitNameNode,
              environment.getMonotonicNanos() + (hasSynced ? 0 : SETUP_NANOS));
      addSync(sync);
      unsyncedBytes = 0;
      hasSynced = true;
      return sync;
    }
  }
}
