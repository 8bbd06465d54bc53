package io.froe.storage.wal.seal;

import io.froe.runtime.Environment;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.ReplicaReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One concurrent fence request to each replica of a file. Not thread-safe. */
final class FenceRound {
  record Response(LogReplica replica, ReplicaReport report) {}

  private record Request(LogReplica replica, CompletableFuture<ReplicaReport> report) {}

  private final Environment environment;
  private final long startNanos;
  private final List<Request> pendingRequests = new ArrayList<>();
  private final List<Response> responses = new ArrayList<>();
  private final List<String> outcomes = new ArrayList<>();

  FenceRound(Environment environment, Executor executor, List<LogReplica> replicas) {
    this.environment = environment;
    startNanos = environment.getMonotonicNanos();
    for (LogReplica replica : replicas) {
      pendingRequests.add(
          new Request(replica, Environment.submitTask(executor, replica::fenceReplica)));
    }
  }

  long getStartNanos() {
    return startNanos;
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

  /** Blocks until another request has ended. Returns false if none was pending. */
  boolean awaitOutcome() throws IOException {
    if (pendingRequests.isEmpty()) {
      return false;
    }
    environment.await(
        CompletableFuture.anyOf(
                pendingRequests.stream().map(Request::report).toArray(CompletableFuture<?>[]::new))
            .handle((report, failure) -> true));
    for (Request request : List.copyOf(pendingRequests)) {
      if (request.report.isDone()) {
        pendingRequests.remove(request);
        collectOutcome(request);
      }
    }
    return true;
  }

  String describeOutcomes() {
    return String.join("; ", outcomes);
  }

  private void collectOutcome(Request request) {
    String node = request.replica.getNodeName();
    try {
      ReplicaReport report = environment.await(request.report);
      responses.add(new Response(request.replica, report));
      outcomes.add("node=" + node + " responded with " + report);
    } catch (IOException e) {
      outcomes.add("node=" + node + " failed with " + e);
    }
  }
}
