package io.froe.coordinator.durability;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.durability.ScanCycle.Deficit;
import io.froe.coordinator.store.CatalogLog;
import io.froe.coordinator.store.MirrorDirectory;
import io.froe.log.copy.PrefixCopier;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReplicaCount;
import io.froe.runtime.filestore.StorePaths;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the lasting deficits of logs whose writer is alive. Each repair is safe at any time.
 *
 * <p>An open file is fenced, so that its writer leaves and copies it. A file that is down to one
 * replica or none is replaced from its writer's memory, by a flush or by a catalog snapshot. A
 * closed segment of any log is replaced by a copy at once, because nothing else restores its
 * replicas.
 *
 * <p>Confined to the event loop.
 */
final class LogRepairer {
  private static final Logger logger = LoggerFactory.getLogger(LogRepairer.class);

  /** A writer notices a failed replica and copies the file by itself well within this time. */
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(20);

  /** A coordinator that is cut off from many DataNodes sees deficits in all logs. */
  private static final int MAX_FLUSHING_SERVER_COUNT = 4;

  private static final int MAX_FENCED_FILE_COUNT = 32;
  private static final int MAX_COPIED_FILE_COUNT = 256;

  private final Environment environment;
  private final FileStore fileStore;
  private final CatalogLog log;
  private final Executor executor;
  private final PrefixCopier copier;
  private final Function<CatalogServer, CompletableFuture<Void>> flusher;
  private final Set<Long> flushingIncarnations = new HashSet<>();
  private final Set<String> fencingPaths = new HashSet<>();
  private final Set<String> copyingPaths = new HashSet<>();

  /** Of the last {@link LogFileScan}. The copier's threads skip a queued file that has left it. */
  private volatile Set<String> deficitPaths = Set.of();

  LogRepairer(
      Environment environment,
      FileStore fileStore,
      CatalogLog log,
      Executor executor,
      Function<CatalogServer, CompletableFuture<Void>> flusher) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.log = log;
    this.executor = executor;
    this.flusher = flusher;
    copier = new PrefixCopier(environment, fileStore);
  }

  /** Repairs the deficits of an {@link EvidenceScan}. */
  void replaceClosedSegments(List<Deficit> deficits) {
    deficits.forEach(deficit -> replaceClosedSegment(deficit.count(), path -> true));
  }

  void repairDeficits(List<Deficit> deficits) {
    deficitPaths =
        deficits.stream().map(deficit -> deficit.count().path()).collect(toImmutableSet());
    deficits.forEach(
        deficit -> replaceClosedSegment(deficit.count(), path -> deficitPaths.contains(path)));
    ListMultimap<String, ReplicaCount> countsByDirectory =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (Deficit deficit : deficits) {

      if (deficit.getAge().compareTo(REPAIR_DELAY) >= 0) {
        countsByDirectory.put(LogFileScan.getParent(deficit.count().path()), deficit.count());
      }
    }
    fenceOpenFiles(countsByDirectory.get(log.getFiles().getLogDirectory()));
    if (countsByDirectory.values().stream()
        .filter(count -> count.path().startsWith(log.getFiles().getDirectory()))
        .anyMatch(LogRepairer::needsReplacement)) {
      environment.reachProbe("durability.snapshot-requested");
      log.requestSnapshot();
    }
    if (countsByDirectory.get(MirrorDirectory.ROOT).stream()
        .anyMatch(LogRepairer::needsReplacement)) {
      log.requestMirrorState();
    }
    for (CatalogServer server : log.getCatalog().getServers()) {
      if (server.isLive()) {
        List<ReplicaCount> counts =
            countsByDirectory.get(StorePaths.getLogDirectory(server.getIncarnation()));
        fenceOpenFiles(counts);
        if (counts.stream().anyMatch(LogRepairer::needsReplacement)) {
          flushServer(server);
        }
      }
    }
  }

  private static boolean needsReplacement(ReplicaCount count) {
    return count.usableCount() <= 1;
  }

  private void replaceClosedSegment(ReplicaCount count, Predicate<String> needsCopy) {
    String path = count.path();
    if (count.isClosed() && copyingPaths.size() < MAX_COPIED_FILE_COUNT && copyingPaths.add(path)) {
      copier
          .replaceSegment(path, () -> needsCopy.test(path))
          .whenCompleteAsync(
              (unused, failure) -> {
                copyingPaths.remove(path);
                if (failure != null) {
                  logger.warn(
                      "Cannot copy logFile={}; the next scan retries: {}",
                      path,
                      failure.toString());
                }
              },
              log.getLoop());
    }
  }

  private void flushServer(CatalogServer server) {
    long incarnation = server.getIncarnation();
    if (flushingIncarnations.size() >= MAX_FLUSHING_SERVER_COUNT
        || !flushingIncarnations.add(incarnation)) {
      return;
    }
    environment.reachProbe("durability.flush-requested");
    logger.warn("Flushing {}, because a file of its log has fewer than two replicas", server);
    flusher
        .apply(server)
        .whenCompleteAsync(
            (unused, failure) -> flushingIncarnations.remove(incarnation), log.getLoop());
  }

  private void fenceOpenFiles(List<ReplicaCount> counts) {
    for (ReplicaCount count : counts) {
      String path = count.path();
      if (!count.isClosed()
          && fencingPaths.size() < MAX_FENCED_FILE_COUNT
          && fencingPaths.add(path)) {
        Environment.submitTask(executor, () -> fenceFile(path))
            .whenCompleteAsync((unused, failure) -> fencingPaths.remove(path), log.getLoop());
      }
    }
  }

  private boolean fenceFile(String path) throws IOException {
    List<LogReplica> replicas = fileStore.listLogReplicas(path);
    int missingCount = Quorum.getQuorumOf(replicas).getFenceCount();
    for (LogReplica replica : replicas) {
      try {
        replica.fenceReplica();
        if (--missingCount == 0) {
          environment.reachProbe("durability.file-fenced");
          logger.warn("Fenced logFile={}, so that its writer copies it to three nodes", path);
          return true;
        }
      } catch (IOException e) {
        logger.debug("Cannot fence logFile={} on node={}", path, replica.getNodeName(), e);
      }
    }
    return false;
  }
}
