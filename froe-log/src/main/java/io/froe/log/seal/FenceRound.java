package io.froe.log.seal;

import io.froe.log.CorruptLogException;
import io.froe.log.format.BatchReader;
import io.froe.log.format.Chunks;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaLostException;
import io.froe.runtime.filestore.ReplicaReport;
import io.froe.runtime.filestore.ReplicaUnreadableException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One concurrent fence request to each replica of a file. Not thread-safe. */
final class FenceRound {
  private static final Logger logger = LoggerFactory.getLogger(FenceRound.class);

  record Response(LogReplica replica, ReplicaReport report) {
    /** Returns whether the node has fsynced, and still holds, {@code length} bytes. */
    boolean hasSynced(long length) {
      return Math.min(report.notedLength().orElse(0), report.readableLength()) >= length;
    }
  }

  private record Request(
      LogReplica replica,
      CompletableFuture<ReplicaReport> report,
      CompletableFuture<Long> endNanos) {}

  private final Environment environment;
  private final long startNanos;
  private final Quorum quorum;
  private final List<Request> pendingRequests = new ArrayList<>();
  private final List<Response> responses = new ArrayList<>();
  private final List<String> outcomes = new ArrayList<>();
  private final Map<Response, Long> corruptOffsets = new LinkedHashMap<>();
  private final Set<String> lostNodeNames = new HashSet<>();
  private final Set<String> silentHosts = new TreeSet<>();
  private final Set<String> unreadableNodeNames = new TreeSet<>();
  private boolean isVerified;
  private long lastOutcomeNanos;

  FenceRound(Environment environment, Executor executor, List<LogReplica> replicas) {
    this.environment = environment;
    startNanos = environment.getMonotonicNanos();
    quorum = Quorum.getQuorumOf(replicas);
    lastOutcomeNanos = startNanos;
    for (LogReplica replica : replicas) {
      CompletableFuture<ReplicaReport> report = replica.startFence(executor);
      pendingRequests.add(
          new Request(
              replica,
              report,
              report.handle((unused, failure) -> environment.getMonotonicNanos())));
    }
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Returns a time by which all collected outcomes had arrived. */
  long getLastOutcomeNanos() {
    return lastOutcomeNanos;
  }

  boolean hasReplicas() {
    return !pendingRequests.isEmpty() || !outcomes.isEmpty();
  }

  boolean hasPendingRequests() {
    return !pendingRequests.isEmpty();
  }

  /** Returns the responses that {@link #awaitOutcome} has collected. */
  List<Response> getResponses() {
    return List.copyOf(responses);
  }

  OptionalLong findUpperBound(boolean hasWaited) {
    List<Long> validLengths = new ArrayList<>(corruptOffsets.values());
    // A node that has taken a new identity can be listed under both.
    responses.forEach(response -> lostNodeNames.remove(response.replica().getNodeName()));
    validLengths.addAll(Collections.nCopies(lostNodeNames.size(), 0L));
    return SealedLength.findUpperBound(quorum, getReports(), validLengths, hasWaited);
  }

  boolean hasAllResponses() {
    return responses.size() >= quorum.replicaCount();
  }

  /** Returns the responses of the nodes that have fsynced, and still hold, {@code length} bytes. */
  List<Response> listSyncedResponses(long length) {
    return responses.stream()
        .filter(response -> !corruptOffsets.containsKey(response))
        .filter(response -> response.hasSynced(length))
        .toList();
  }

  /** Returns the responses that have not been collected. */
  List<CompletableFuture<Response>> listPendingResponses() {
    return pendingRequests.stream()
        .map(request -> request.report.thenApply(report -> new Response(request.replica, report)))
        .toList();
  }

  /** Blocks until another request has ended. Returns false if none was pending. */
  boolean awaitOutcome() throws IOException {
    if (pendingRequests.isEmpty()) {
      return false;
    }
    collectOutcomesAfter(CompletableFuture.anyOf(getPendingReports()));
    return true;
  }

  /**
   * Blocks until three nodes have synced all that the file can have acknowledged, until all
   * requests have ended, or until {@code timeout} after they were sent.
   */
  void awaitSyncedResponses(Duration timeout) throws IOException {
    long remainingNanos = startNanos + timeout.toNanos() - environment.getMonotonicNanos();
    CompletableFuture<?> deadline =
        environment.createDelay(Duration.ofNanos(Math.max(0, remainingNanos)));
    collectOutcomesAfter(CompletableFuture.completedFuture(true));
    while (hasPendingRequests() && !deadline.isDone() && !isSyncedOnThreeNodes()) {
      collectOutcomesAfter(
          CompletableFuture.anyOf(deadline, CompletableFuture.anyOf(getPendingReports())));
    }
  }

  /**
   * Reads the replicas whole, if their lengths decide the bound. It notes where each is corrupt,
   * and treats an unreadable one as if it had not responded.
   *
   * @return whether it has read them, which it does once
   */
  boolean verifyReplicas(String path) {
    if (isVerified || getReports().stream().noneMatch(report -> report.notedLength().isEmpty())) {
      return false;
    }
    isVerified = true;
    environment.reachProbe("wal.seal-verifies-replicas");
    for (Response response : getResponses()) {
      long length = response.report().readableLength();
      AtomicLong validLength = new AtomicLong();
      try (ReadableFile replica = new CombinedReplicas(List.of(response), length)) {
        new BatchReader(replica, path, length)
            .readChunks((bytes, offset, position) -> validLength.addAndGet(Chunks.LENGTH));
      } catch (CorruptLogException e) {
        logger.warn("On node={}, {}", response.replica().getNodeName(), e.getMessage());
        corruptOffsets.put(response, validLength.get());
      } catch (IOException e) {
        responses.remove(response);
      }
    }
    return true;
  }

  /** Returns the hosts whose requests have ended without a report and without a loss. */
  Set<String> getSilentHosts() {
    return silentHosts;
  }

  Set<String> getUnreadableNodeNames() {
    return unreadableNodeNames;
  }

  String describeOutcomes() {
    return String.join("; ", outcomes);
  }

  private boolean isSyncedOnThreeNodes() {
    OptionalLong bound = findUpperBound(/* hasWaited= */ false);
    return bound.isPresent()
        && listSyncedResponses(bound.getAsLong()).size() >= FileStore.REPLICA_COUNT;
  }

  private List<ReplicaReport> getReports() {
    return responses.stream()
        .filter(response -> !corruptOffsets.containsKey(response))
        .map(Response::report)
        .toList();
  }

  private CompletableFuture<?>[] getPendingReports() {
    return pendingRequests.stream().map(Request::report).toArray(CompletableFuture<?>[]::new);
  }

  private void collectOutcomesAfter(CompletableFuture<?> event) throws IOException {
    environment.await(event.handle((result, failure) -> true));
    for (Request request : List.copyOf(pendingRequests)) {
      if (request.report.isDone()) {
        pendingRequests.remove(request);
        collectOutcome(request);
      }
    }
  }

  private void collectOutcome(Request request) {
    String node = request.replica.getNodeName();
    long endNanos = request.endNanos.getNow(environment.getMonotonicNanos());
    lastOutcomeNanos += Math.max(0, endNanos - lastOutcomeNanos);
    try {
      ReplicaReport report = environment.await(request.report);
      responses.add(new Response(request.replica, report));
      outcomes.add("node=" + node + " responded with " + report);
    } catch (ReplicaLostException e) {
      lostNodeNames.add(node);
      outcomes.add(e.getMessage());
    } catch (ReplicaUnreadableException e) {
      // Not a response: only this replica may have the bytes that contradict an old image.
      silentHosts.add(request.replica.getIdentity().host());
      unreadableNodeNames.add(node);
      outcomes.add(e.getMessage());
    } catch (IOException e) {
      silentHosts.add(request.replica.getIdentity().host());
      outcomes.add("node=" + node + " failed with " + e);
    }
  }
}
