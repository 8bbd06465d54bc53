package io.froe.log.seal;

import io.froe.log.format.BatchReader;
import io.froe.log.seal.FenceRound.Response;
import io.froe.log.seal.FencedFile.Tail;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Makes sure that the end of a log's last file is on three disks: any three nodes that have synced
 * it return it intact, or it is copied. A copy takes seven successive NameNode calls, so a proof
 * that arrives meanwhile replaces it, and no record names that copy.
 *
 * <p>Used for one call, which blocks.
 */
final class TailSealer {
  private static final Duration READ_TIMEOUT = Duration.ofMillis(300);

  private final SealContext context;
  private final Environment environment;
  private final FencedFile file;
  private final BatchReader reader;
  private final AtomicInteger intactCount = new AtomicInteger();

  /** Completes with empty once too few replicas remain. */
  private final CompletableFuture<Optional<Tail>> keptTail = new CompletableFuture<>();

  /** {@code reader} has the sealed length. */
  TailSealer(SealContext context, FencedFile file, BatchReader reader) {
    this.context = context;
    this.file = file;
    this.reader = reader;
    environment = context.environment();
  }

  /** A quorum has synced all of a closed segment. Lease recovery syncs nothing of an HDFS file. */
  Tail sealClosedFile() throws IOException {
    return environment.await(
        Environment.submitTask(
            context.copyExecutor(),
            () -> file.isListedSegment() ? file.keepTail(reader) : file.copyTail(reader)));
  }

  Tail sealOpenFile(FenceRound round) throws IOException {
    startVerification(round);
    boolean isSynced =
        round.listSyncedResponses(reader.getLength()).size() >= FileStore.REPLICA_COUNT;
    if (isSynced) {
      environment.await(CompletableFuture.anyOf(keptTail, environment.createDelay(READ_TIMEOUT)));
    }
    CompletableFuture<Tail> result = new CompletableFuture<>();
    keptTail.thenAccept(tail -> tail.ifPresent(result::complete));
    if (!result.isDone()) {
      CompletableFuture<Tail> copy =
          Environment.submitTask(
              context.copyExecutor(),
              () -> result.isDone() ? environment.await(result) : file.copyTail(reader));
      copy.whenComplete(
          (tail, failure) -> {
            if (failure == null) {
              result.complete(tail);
            } else {
              keptTail.thenAccept(
                  kept ->
                      kept.ifPresentOrElse(
                          result::complete, () -> result.completeExceptionally(failure)));
            }
          });
    }
    return environment.await(result);
  }

  private void startVerification(FenceRound round) {
    long length = reader.getLength();
    List<CompletableFuture<Response>> responses = new ArrayList<>(round.listPendingResponses());
    round.listSyncedResponses(length).stream()
        .map(CompletableFuture::completedFuture)
        .forEach(responses::add);
    if (responses.size() < FileStore.REPLICA_COUNT) {
      keptTail.complete(Optional.empty());
      return;
    }
    AtomicInteger remainingCount = new AtomicInteger(responses.size());
    for (CompletableFuture<Response> response : responses) {
      response
          .thenCompose(
              each ->
                  Environment.submitTask(
                      context.verificationExecutor(), () -> verifyReplica(each, length)))
          .whenComplete(
              (isIntact, failure) -> {
                if ((failure != null || !isIntact)
                    && remainingCount.decrementAndGet() < FileStore.REPLICA_COUNT) {
                  keptTail.complete(Optional.empty());
                }
              });
    }
  }

  private boolean verifyReplica(Response response, long length) throws IOException {
    if (keptTail.isDone() || !response.hasSynced(length)) {
      return false;
    }
    try (ReadableFile replica = new CombinedReplicas(List.of(response), length)) {
      Tail tail = file.keepTail(new BatchReader(replica, file.getPath(), length));
      if (intactCount.incrementAndGet() == FileStore.REPLICA_COUNT) {
        keptTail.complete(Optional.of(tail));
      }
      return true;
    }
  }
}
