package io.froe.log.seal;

import io.froe.log.CorruptLogException;
import io.froe.log.format.BatchReader;
import io.froe.log.format.Chunks;
import io.froe.log.seal.FenceRound.Response;
import io.froe.runtime.Backoff;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ReadableFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences one open log file, and reads it from a replica that holds every acknowledged byte.
 *
 * <p>Not thread-safe; {@link #readFile} blocks.
 */
final class FileFence {
  private static final Logger logger = LoggerFactory.getLogger(FileFence.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);

  /** Below the read lease, which runs out meanwhile, and below the time of a copy under load. */
  private static final Duration ALL_RESPONSES_TIMEOUT = Duration.ofMillis(100);

  private final SealContext context;
  private final Environment environment;
  private final FencedFile file;
  private final SealListener listener;
  private CompletableFuture<FenceRound> round;
  private OptionalLong waitStartNanos = OptionalLong.empty();

  /**
   * Sends the fence requests.
   *
   * @param listener gets the cause each time that no replica can be used yet
   */
  FileFence(SealContext context, FencedFile file, SealListener listener) {
    this.context = context;
    this.file = file;
    this.listener = listener;
    environment = context.environment();
    round = startRound(/* isRetry= */ false);
  }

  /** Waits briefly for the responses that {@link #sealTail} needs. */
  void awaitSyncedResponses() throws IOException {
    awaitRound().awaitSyncedResponses(ALL_RESPONSES_TIMEOUT);
  }

  /** Called within {@link #readFile}, with its reader. */
  FencedFile.Tail sealTail(BatchReader reader) throws IOException {
    return new TailSealer(context, file, reader).sealOpenFile(awaitRound());
  }

  /**
   * Returns a time from which the file has acknowledged no sync. Called after {@link #readFile} has
   * returned without a linked length.
   */
  long getFenceNanos() throws IOException {
    return awaitRound().getLastOutcomeNanos();
  }

  /**
   * Waits until a replica is known to be complete, and reads it. Only a cancellation ends the wait.
   *
   * @param linkedLength the acknowledged length, if a later file records it
   * @return empty if no sync of the file had returned before the rename, so that it is never used
   */
  <T> Optional<T> readFile(OptionalLong linkedLength, FencedFile.FileRead<T> read)
      throws IOException {
    for (int roundCount = 0; ; roundCount++) {
      try {
        FenceRound current = awaitRound();
        if (!current.hasReplicas()) {
          return Optional.empty();
        }
        Optional<T> result = readCompleteReplica(current, linkedLength, read);
        if (result.isPresent()) {
          return result;
        }
        reportDelay(describeMissingProof(current), current.getSilentHosts());
      } catch (IOException e) {
        round = startRound(/* isRetry= */ true);
        throw e;
      }
      restartRound(roundCount);
    }
  }

  private CompletableFuture<FenceRound> startRound(boolean isRetry) {
    environment.reachProbe("wal.fence-file");
    Executor executor = context.fenceExecutor();
    return Environment.submitTask(
        executor, () -> new FenceRound(environment, executor, file.listReplicas(isRetry)));
  }

  private void restartRound(int failureCount) {
    environment.sleep(
        Backoff.computeDelay(environment, MIN_RETRY_DELAY, MAX_RETRY_DELAY, failureCount));
    round = startRound(/* isRetry= */ true);
  }

  private FenceRound awaitRound() throws IOException {
    for (int failureCount = 0; ; failureCount++) {
      try {
        return environment.await(round);
      } catch (FileNotFoundException e) {
        throw e;
      } catch (IOException e) {
        reportDelay("its replicas cannot be listed: " + e, Set.of());
        restartRound(failureCount);
      }
    }
  }

  /** Returns empty if no replica is complete, and throws if the read fails on all that are. */
  private <T> Optional<T> readCompleteReplica(
      FenceRound current, OptionalLong linkedLength, FencedFile.FileRead<T> read)
      throws IOException {
    IOException failure = null;
    do {
      try {
        OptionalLong length = findCompleteLength(current, linkedLength);
        if (length.isPresent()) {
          return Optional.of(readReplicas(current.getResponses(), length.getAsLong(), read));
        }
      } catch (CorruptLogException | CombinedReplicas.UnreadableException e) {
        environment.reachProbe("wal.seal-next-replica");
        failure = e;
      }
    } while (current.awaitOutcome() || (failure != null && current.verifyReplicas(file.getPath())));
    if (failure != null) {
      throw failure;
    }
    return Optional.empty();
  }

  /** Returns a length that includes every acknowledged byte, and that some replica has. */
  private OptionalLong findCompleteLength(FenceRound current, OptionalLong linkedLength) {
    OptionalLong bound = linkedLength.isPresent() ? linkedLength : findUpperBound(current);
    // The header has been synced, so a shorter replica is damaged or unreadable.
    long length = Math.max(Chunks.LENGTH, bound.orElse(Long.MAX_VALUE));
    return current.getResponses().stream()
            .anyMatch(response -> response.report().readableLength() >= length)
        ? OptionalLong.of(length)
        : OptionalLong.empty();
  }

  private OptionalLong findUpperBound(FenceRound current) {
    OptionalLong bound = current.findUpperBound(/* hasWaited= */ false);
    OptionalLong boundAfterWait = current.findUpperBound(/* hasWaited= */ true);
    return !bound.equals(boundAfterWait) && hasWaitedForLastReplica(current)
        ? boundAfterWait
        : bound;
  }

  private boolean hasWaitedForLastReplica(FenceRound current) {
    if (current.getResponses().isEmpty()) {
      return false;
    }
    // The first round may be read late, after the wait for a higher file.
    long startNanos = context.lastReplicaWait().joinWait(current.getStartNanos());
    waitStartNanos = OptionalLong.of(waitStartNanos.orElse(startNanos));
    return current.hasAllResponses()
        || (!current.hasPendingRequests()
            && current.getStartNanos() - waitStartNanos.getAsLong()
                >= LastReplicaWait.DURATION_NANOS);
  }

  private <T> T readReplicas(List<Response> responses, long length, FencedFile.FileRead<T> read)
      throws IOException {
    try (ReadableFile replicas = new CombinedReplicas(responses, length)) {
      return read.readFrom(new BatchReader(replicas, file.getPath(), length));
    }
  }

  private String describeMissingProof(FenceRound current) {
    String remedy = "";
    if (!current.getUnreadableNodeNames().isEmpty()) {
      remedy =
          " DataNodes have a failed volume or read errors: "
              + String.join(", ", current.getUnreadableNodeNames())
              + ". Repair their disks and restart them, or stop them before declare-lost.";
    }
    if (!current.getSilentHosts().isEmpty()) {
      remedy +=
          " Start the missing DataNodes. If their disks are gone for good, run `froe admin declare-lost "
              + String.join(" ", current.getSilentHosts())
              + "`.";
    }
    if (!environment.getClusterVersion().isFinalized()) {
      remedy +=
          " For a file of cluster version 5 whose other disks are gone for good, restart the remaining DataNodes once with datanode.trust-unverified-replicas=true, unless one is an old image.";
    }
    return "no replica is known to be complete."
        + remedy
        + " The responses are: "
        + current.describeOutcomes();
  }

  private void reportDelay(String cause, Set<String> awaitedHosts) throws InterruptedIOException {
    if (listener.isCancelled()) {
      throw new InterruptedIOException("the seal of logFile=" + file.getPath() + " is cancelled");
    }
    String message = "Waiting for logFile=" + file.getPath() + ", because " + cause;
    logger.warn(message);
    listener.reportUnreadableFile(new AwaitedHostsException(message, awaitedHosts));
  }
}
