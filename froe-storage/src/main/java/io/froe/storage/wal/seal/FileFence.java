package io.froe.storage.wal.seal;

import static io.froe.storage.wal.seal.LogSealer.addClockMargin;

import io.froe.runtime.Backoff;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaReport;
import io.froe.storage.wal.CorruptLogException;
import io.froe.storage.wal.format.BatchReader;
import io.froe.storage.wal.format.Chunks;
import io.froe.storage.wal.seal.FenceRound.Response;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences one open log file, and reads it from a replica that holds every acknowledged byte.
 *
 * <p>Stock DataNodes cannot fence. Their replicas count once the writer's last directory check has
 * expired. They also refuse to read a replica after a restart, and only then is the lease
 * recovered, which may discard replicas.
 *
 * <p>Not thread-safe; {@link #readFile} blocks.
 */
final class FileFence {
  private static final Logger logger = LoggerFactory.getLogger(FileFence.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);

  private final SealContext context;
  private final Environment environment;
  private final FencedFile file;
  private final long renameNanos;
  private final Consumer<IOException> onDelay;
  private final LeaseRecovery leaseRecovery;
  private CompletableFuture<FenceRound> round;
  private OptionalLong waitStartNanos = OptionalLong.empty();
  private boolean hasStockReplica;
  private boolean awaitsCheckExpiry;

  /**
   * Sends the fence requests.
   *
   * @param renameNanos a time at or after the rename of the log's directory
   * @param onDelay gets the cause each time that no replica can be used yet
   */
  FileFence(SealContext context, FencedFile file, long renameNanos, Consumer<IOException> onDelay) {
    this.context = context;
    this.file = file;
    this.renameNanos = renameNanos;
    this.onDelay = onDelay;
    environment = context.environment();
    leaseRecovery = new LeaseRecovery(context, file.getPath());
    round = startRound();
  }

  boolean isClosed() {
    return leaseRecovery.isClosed();
  }

  /** Returns whether a DataNode's restart or an expired lease could make a replica unusable. */
  boolean hasStockReplica() {
    return hasStockReplica;
  }

  /**
   * Waits, without limit, until a replica is known to be complete, and reads it.
   *
   * @param linkedLength the acknowledged length, if a later file records it
   * @return empty if no sync of the file had returned before the rename, so that it is never used
   */
  <T> Optional<T> readFile(OptionalLong linkedLength, FencedFile.FileRead<T> read)
      throws IOException {
    for (int roundCount = 0; !isClosed(); roundCount++) {
      try {
        FenceRound current = awaitRound();
        if (!current.hasReplicas()) {
          return Optional.empty();
        }
        awaitsCheckExpiry = false;
        Optional<T> result = readCompleteReplica(current, linkedLength, read);
        if (result.isPresent()) {
          return result;
        }
        if (needsLeaseRecovery(current)) {
          leaseRecovery.pollClosed();
        }
        if (!awaitsCheckExpiry) {
          reportDelay("no replica is known to be complete: " + current.describeOutcomes());
        }
      } catch (IOException e) {
        round = startRound();
        throw e;
      }
      restartRound(roundCount);
    }
    return Optional.of(file.readClosedFile(read));
  }

  private CompletableFuture<FenceRound> startRound() {
    return Environment.submitTask(
        context.fenceExecutor(),
        () -> {
          environment.reachProbe("wal.fence-file");
          return new FenceRound(
              environment,
              context.fenceExecutor(),
              context.fileStore().listLogReplicas(file.getPath()));
        });
  }

  private void restartRound(int failureCount) {
    environment.sleep(
        Backoff.computeDelay(environment, MIN_RETRY_DELAY, MAX_RETRY_DELAY, failureCount));
    round = startRound();
  }

  private FenceRound awaitRound() throws FileNotFoundException {
    for (int failureCount = 0; ; failureCount++) {
      try {
        return environment.await(round);
      } catch (FileNotFoundException e) {
        throw e;
      } catch (IOException e) {
        reportDelay("its replicas cannot be listed: " + e);
        restartRound(failureCount);
      }
    }
  }

  /** Returns empty if no replica qualifies, and throws if the read fails on all that do. */
  private <T> Optional<T> readCompleteReplica(
      FenceRound current, OptionalLong linkedLength, FencedFile.FileRead<T> read)
      throws IOException {
    List<Response> failedResponses = new ArrayList<>();
    IOException failure = null;
    boolean areAllCorrupt = true;
    do {
      OptionalLong bound = linkedLength.isPresent() ? linkedLength : findUpperBound(current);
      for (Response response : current.getResponses()) {
        hasStockReplica |= !response.report().isFenced();
        try {
          if (!failedResponses.contains(response) && isComplete(current, response, bound)) {
            return Optional.of(readReplica(response, read));
          }
        } catch (IOException e) {
          environment.reachProbe("wal.seal-next-replica");
          failedResponses.add(response);
          failure = e;
          areAllCorrupt &= e instanceof CorruptLogException;
        }
      }
    } while (current.awaitOutcome());
    if (failure == null) {
      return Optional.empty();
    }
    // A stock replica can fail in the read of its header, before it is known to be complete.
    if (hasStockReplica) {
      throw failure;
    }
    environment.reachProbe("wal.seal-combines-replicas");
    try {
      return Optional.of(
          readCombined(current, failedResponses.get(0).report().readableLength(), read));
    } catch (IOException e) {
      failure.addSuppressed(e);
      areAllCorrupt &= e instanceof CorruptLogException;
    }
    OptionalLong intactLength =
        SealedLength.findIntactLength(
            getReports(current.getResponses()), getReports(failedResponses));
    if (!areAllCorrupt || linkedLength.isPresent() || intactLength.orElse(0) < Chunks.LENGTH) {
      throw failure;
    }
    environment.reachProbe("wal.seal-drops-corrupt-tail");
    logger.warn(
        "Sealing logFile={} at length={}, because its longer replicas are corrupt",
        file.getPath(),
        intactLength.getAsLong());
    return Optional.of(readCombined(current, intactLength.getAsLong(), read));
  }

  private <T> T readCombined(FenceRound current, long length, FencedFile.FileRead<T> read)
      throws IOException {
    try (ReadableFile replicas = new CombinedReplicas(current.getResponses(), length)) {
      return read.readFrom(new BatchReader(replicas, file.getPath(), length));
    }
  }

  private static List<ReplicaReport> getReports(List<Response> responses) {
    return responses.stream().map(Response::report).toList();
  }

  private OptionalLong findUpperBound(FenceRound current) {
    List<ReplicaReport> reports = getReports(current.getResponses());
    OptionalLong bound = SealedLength.findUpperBound(reports, /* hasWaited= */ false);
    OptionalLong boundAfterWait = SealedLength.findUpperBound(reports, /* hasWaited= */ true);
    return !bound.equals(boundAfterWait) && hasWaitedForLastReplica(current)
        ? boundAfterWait
        : bound;
  }

  private boolean isComplete(FenceRound current, Response response, OptionalLong bound)
      throws IOException {
    long length = response.report().readableLength();
    // The header has been synced, so a shorter replica is damaged or unreadable.
    if (length < Chunks.LENGTH) {
      return false;
    }
    if (bound.isPresent() && length >= bound.getAsLong()) {
      return true;
    }
    if (response.report().isFenced()) {
      return false;
    }
    Duration validity = readReplica(response, file::readHeader).directoryCheckValidity();
    if (current.getStartNanos() - renameNanos < addClockMargin(validity).toNanos()) {
      awaitsCheckExpiry = true;
      return false;
    }
    environment.reachProbe("wal.seal-timed-fallback");
    return true;
  }

  private boolean needsLeaseRecovery(FenceRound current) {
    return current.getResponses().stream()
            .map(Response::report)
            .allMatch(report -> !report.isFenced() && report.readableLength() == 0)
        && hasWaitedForLastReplica(current);
  }

  private boolean hasWaitedForLastReplica(FenceRound current) {
    if (current.getResponses().isEmpty()) {
      return false;
    }
    waitStartNanos = OptionalLong.of(waitStartNanos.orElse(context.lastReplicaWait().joinWait()));
    return current.getResponses().size() >= FileStore.REPLICA_COUNT
        || (!current.hasPendingRequests()
            && context.lastReplicaWait().hasExpired(waitStartNanos.getAsLong()));
  }

  private <T> T readReplica(Response response, FencedFile.FileRead<T> read) throws IOException {
    long length = response.report().readableLength();
    try (ReadableFile replica = response.replica().openReplica(length)) {
      return read.readFrom(new BatchReader(replica, file.getPath(), length));
    }
  }

  private void reportDelay(String cause) {
    String message = "Waiting for logFile=" + file.getPath() + ", because " + cause;
    logger.warn(message);
    onDelay.accept(new IOException(message));
  }
}
