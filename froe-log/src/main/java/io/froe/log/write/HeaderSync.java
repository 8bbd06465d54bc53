package io.froe.log.write;

import io.froe.log.format.LogFile;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.PipelinedFile;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One sync of an unused log file, which writes the header if it is missing. It times only the
 * DataNodes: another file would repeat every NameNode call of this one, at the same latency.
 *
 * <p>One task waits for it. Its queries are thread-safe.
 */
final class HeaderSync {
  /** A longer publication may wait for a hung volume, whose node still responds to pings. */
  private static final Duration MAX_NAMENODE_WAIT = Duration.ofSeconds(2);

  private final Environment environment;
  private final LogFile file;
  private final CompletableFuture<@Nullable Void> result;
  private final long startNanos;

  // Guarded by this.
  private @Nullable Long replicasSyncedNanos;
  private boolean isCancelled;

  HeaderSync(
      Environment environment,
      Settings settings,
      Executor executor,
      OverloadDetector overloadDetector,
      LogFile file) {
    this.environment = environment;
    this.file = file;
    startNanos = environment.getMonotonicNanos();
    result =
        Environment.submitTask(
            executor,
            () -> {
              runSync(settings, overloadDetector);
              return null;
            });
  }

  CompletableFuture<?> getResult() {
    return result;
  }

  /** Returns the duration of the DataNodes' part, so far. */
  synchronized Duration getReplicaDuration() {
    return Duration.ofNanos(
        (replicasSyncedNanos == null ? environment.getMonotonicNanos() : replicasSyncedNanos)
            - startNanos);
  }

  /**
   * Returns when the sync has ended, or DataNodes may have delayed it for {@code timeout}. Blocks.
   *
   * @param endsAtUnresponsiveNode whether to return as soon as a replica's node misses a ping
   */
  void awaitEnd(Duration timeout, boolean endsAtUnresponsiveNode) throws IOException {
    long remainingNanos = timeout.toNanos();
    long remainingNameNodeNanos = MAX_NAMENODE_WAIT.toNanos();
    while (!result.isDone() && remainingNanos > 0) {
      long checkNanos = environment.getMonotonicNanos();
      long delayNanos = Math.min(remainingNanos, SyncTimeout.NODE_CHECK_INTERVAL.toNanos());
      environment.await(
          CompletableFuture.anyOf(result, environment.createDelay(Duration.ofNanos(delayNanos))));
      if (OverloadDetector.hasCommonStall(file)) {
        continue;
      }
      if (result.isDone() || (endsAtUnresponsiveNode && file.getOutput().hasUnresponsiveNode())) {
        return;
      }
      long elapsedNanos = environment.getMonotonicNanos() - checkNanos;
      if (isWaitingForNameNode() && remainingNameNodeNanos > 0) {
        remainingNameNodeNanos -= elapsedNanos;
      } else {
        remainingNanos -= elapsedNanos;
      }
    }
  }

  /** Returns whether the sync had not reached the NameNode's part, which it then omits. */
  synchronized boolean tryCancelPublication() {
    isCancelled = replicasSyncedNanos == null;
    return isCancelled;
  }

  /** A segment's publication also writes its marker, which a slow or silent node can delay. */
  boolean isWaitingForNameNode() {
    return hasSyncedReplicas()
        && file.getOutput() instanceof PipelinedFile segment
        && !segment.hasUnresponsiveNode();
  }

  private synchronized boolean hasSyncedReplicas() {
    return replicasSyncedNanos != null;
  }

  private void runSync(Settings settings, OverloadDetector overloadDetector) throws IOException {
    if (file.getWrittenPrefix().length() == 0) {
      file.writeFileHeader(settings);
    }
    long syncStartNanos = environment.getMonotonicNanos();
    file.syncReplicas();
    long nowNanos = environment.getMonotonicNanos();
    overloadDetector.recordSync(file.getNumber(), nowNanos - syncStartNanos, /* byteCount= */ 0);
    synchronized (this) {
      if (isCancelled) {
        return;
      }
      replicasSyncedNanos = nowNanos;
    }
    if (file.getOutput() instanceof PipelinedFile segment) {
      segment.publishReplicas();
    }
  }
}
