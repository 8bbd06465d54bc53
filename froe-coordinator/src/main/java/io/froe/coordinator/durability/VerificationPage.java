package io.froe.coordinator.durability;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;

import com.google.common.base.Ascii;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.VerificationReport;
import io.froe.protocol.VerificationRequest;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReplicaVerification;
import io.grpc.Status;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code admin check --verify}. It verifies files in path order for a limited time. The
 * caller keeps the last path, so another coordinator can continue, and no work outlasts the
 * command.
 */
final class VerificationPage {
  static final int THREAD_COUNT = 16;
  private static final Duration PAGE_DURATION = Duration.ofSeconds(20);
  private static final int MAX_PROBLEM_COUNT = 1000;

  private final Environment environment;
  private final FileStore fileStore;
  private final VerificationRequest request;
  private final PriorityQueue<String> paths = new PriorityQueue<>();
  private final VerificationReport.Builder report = VerificationReport.newBuilder();

  VerificationPage(Environment environment, FileStore fileStore, VerificationRequest request) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.request = request;
  }

  /**
   * Verifies the SSTables of {@code ranges}, and the closed files under {@code directories}.
   * Blocks.
   */
  VerificationReport verifyFiles(
      List<RangeDescriptor> ranges, List<String> directories, Executor workers) throws IOException {
    Predicate<String> nodeFilter = createNodeFilter();
    listPaths(ranges, directories).stream()
        .filter(path -> path.compareTo(request.getPageToken()) > 0)
        .forEach(paths::add);
    long deadlineNanos = environment.getMonotonicNanos() + PAGE_DURATION.toNanos();
    CompletableFuture<?>[] tasks = new CompletableFuture<?>[Math.min(THREAD_COUNT, paths.size())];
    Arrays.setAll(
        tasks,
        index ->
            Environment.submitTask(
                workers,
                () -> {
                  for (String path = takePath(deadlineNanos);
                      path != null;
                      path = takePath(deadlineNanos)) {
                    verifyFile(path, nodeFilter);
                  }
                  return true;
                }));
    environment.await(CompletableFuture.allOf(tasks));
    return report.setRemainingFileCount(paths.size()).build();
  }

  private Predicate<String> createNodeFilter() throws IOException {
    String host = request.getHost();
    if (host.isEmpty()) {
      return node -> true;
    }
    Set<String> nodes = new HashSet<>();
    fileStore
        .listStorageNodes()
        .forEach(
            (node, hostName) -> {
              if (Ascii.equalsIgnoreCase(hostName, host)
                  || node.equals(host)
                  || node.startsWith(host + ":")) {
                nodes.add(node);
              }
            });
    checkRequest(!nodes.isEmpty(), Status.NOT_FOUND, "no live DataNode has host=%s", host);
    return nodes::contains;
  }

  private Set<String> listPaths(List<RangeDescriptor> ranges, List<String> directories)
      throws IOException {
    Set<String> result = new HashSet<>(DataFileScan.indexFiles(ranges).keySet());
    for (String directory : directories) {
      fileStore.countReplicas(
          directory,
          count -> {
            if (count.isClosed()) {
              result.add(count.path());
            }
          });
    }
    return result;
  }

  private synchronized @Nullable String takePath(long deadlineNanos) {
    boolean isFull =
        environment.getMonotonicNanos() - deadlineNanos >= 0
            || report.getProblemsCount() >= MAX_PROBLEM_COUNT;
    if (paths.isEmpty() || (isFull && !report.getNextPageToken().isEmpty())) {
      return null;
    }
    return report.setNextPageToken(paths.remove()).getNextPageToken();
  }

  private void verifyFile(String path, Predicate<String> nodeFilter) throws IOException {
    try {
      fileStore
          .verifyReplicas(path, nodeFilter, request.getBytesPerSecond())
          .forEach(result -> addResult(path, result));
    } catch (FileNotFoundException e) {
      // If the file is still needed, the count of replicas reports it.
    }
  }

  private synchronized void addResult(String path, ReplicaVerification result) {
    result
        .problem()
        .ifPresentOrElse(
            problem ->
                report.addProblems(
                    "the replica of file=%s on node=%s %s".formatted(path, result.node(), problem)),
            () -> report.setIntactReplicaCount(report.getIntactReplicaCount() + 1));
  }
}
