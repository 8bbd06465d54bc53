package io.froe.coordinator.durability;

import static io.froe.coordinator.catalog.RequestErrors.createError;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Comparators;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.durability.ScanCycle.Deficit;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.DurabilityReport;
import io.froe.protocol.ReplicaDeficit;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.runtime.filestore.FileStore;
import io.grpc.Status;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Keeps counting the replicas of all files that the catalog needs. Logs and catalog files are few,
 * so they have their own cycle, which stays short however many SSTables there are.
 *
 * <p>It waits for no catalog record, because none becomes durable with fewer than three DataNodes.
 * Confined to the event loop, except for {@link #checkReplicas}.
 */
public final class ReplicaMonitor {
  /** One for each cycle, and one for repairs. */
  public static final int THREAD_COUNT = 3;

  /** Leaves the NameNode to the recoveries that follow a takeover. */
  private static final Duration FIRST_SCAN_DELAY = Duration.ofSeconds(15);

  private static final int MAX_LISTED_DEFICIT_COUNT = 1000;
  private static final Comparator<Deficit> WORST_FIRST =
      Comparator.<Deficit>comparingInt(deficit -> deficit.count().usableCount())
          .thenComparing(deficit -> deficit.count().path());

  private final Environment environment;
  private final CatalogLog log;
  private final ScanCycle logCycle;
  private final ScanCycle dataCycle;

  /** {@code flusher} flushes all ranges of a server. */
  public ReplicaMonitor(
      Environment environment,
      FileStore fileStore,
      CatalogLog log,
      Executor executor,
      Function<CatalogServer, CompletableFuture<Void>> flusher) {
    this.environment = environment;
    this.log = log;
    LogRepairer repairer = new LogRepairer(environment, fileStore, log, executor, flusher);
    logCycle =
        new ScanCycle(
            environment,
            fileStore,
            log,
            executor,
            () -> new LogFileScan(log.getFiles()),
            repairer::repairDeficits);
    dataCycle =
        new ScanCycle(
            environment,
            fileStore,
            log,
            executor,
            () -> new DataFileScan(log.getCatalog().createSnapshot().listAllRanges()),
            deficits -> {});
  }

  public void startScans() {
    logCycle.scheduleScan(FIRST_SCAN_DELAY);
    dataCycle.scheduleScan(FIRST_SCAN_DELAY);
  }

  /** Returns the totals of the latest scans, without the list of files. */
  public DurabilityReport getSummary() {
    long nowNanos = environment.getMonotonicNanos();
    return DurabilityReport.newBuilder()
        .setDeficitCount(logCycle.getDeficits().size() + dataCycle.getDeficits().size())
        .setMinReplicaCount(Math.min(logCycle.getMinReplicaCount(), dataCycle.getMinReplicaCount()))
        .setMaxDeficitAgeSeconds(
            Math.max(logCycle.getMaxAgeSeconds(), dataCycle.getMaxAgeSeconds()))
        .setScanAgeSeconds(
            NANOSECONDS.toSeconds(
                Math.max(
                    nowNanos - logCycle.getLastSuccessNanos(),
                    nowNanos - dataCycle.getLastSuccessNanos())))
        .build();
  }

  /** Returns the result of scans that start after this call. Thread-safe. */
  public CompletableFuture<DurabilityReport> checkReplicas() {
    CompletableFuture<DurabilityReport> call = log.getLoop().openCall();
    log.getLoop()
        .execute(
            () ->
                CompletableFuture.allOf(logCycle.requestScan(), dataCycle.requestScan())
                    .thenRun(() -> call.complete(createReport()))
                    .exceptionally(
                        failure -> {
                          call.completeExceptionally(
                              createError(
                                  Status.FAILED_PRECONDITION,
                                  "cannot read the file store: %s",
                                  Failures.unwrapFailure(failure)));
                          return null;
                        }));
    return call;
  }

  private DurabilityReport createReport() {
    List<Deficit> worstDeficits =
        streamDeficits().collect(Comparators.least(MAX_LISTED_DEFICIT_COUNT, WORST_FIRST));
    DurabilityReport.Builder report = getSummary().toBuilder();
    for (Deficit deficit : worstDeficits) {
      report.addDeficits(
          ReplicaDeficit.newBuilder()
              .setPath(deficit.count().path())
              .setIsOpen(!deficit.count().isClosed())
              .setReplicaCount(deficit.count().usableCount())
              .setAgeSeconds(deficit.getAge().toSeconds()));
    }
    return report.build();
  }

  private Stream<Deficit> streamDeficits() {
    return Stream.concat(logCycle.getDeficits().stream(), dataCycle.getDeficits().stream());
  }
}
