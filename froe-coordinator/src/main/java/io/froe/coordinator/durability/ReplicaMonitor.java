package io.froe.coordinator.durability;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;
import static io.froe.coordinator.catalog.RequestErrors.createError;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.MoreExecutors;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.TableDecisions;
import io.froe.coordinator.durability.ScanCycle.Deficit;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.DurabilityReport;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeSelection;
import io.froe.protocol.ReplicaDeficit;
import io.froe.protocol.VerificationReport;
import io.froe.protocol.VerificationRequest;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.runtime.filestore.FileStore;
import io.grpc.Status;
import java.io.IOException;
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
 * Confined to the event loop, except for {@link #checkReplicas} and {@link #verifyReplicas}.
 */
public final class ReplicaMonitor {
  /** One for each cycle, one for repairs, and one for {@link VerificationAges}. */
  public static final int THREAD_COUNT = 5;

  /** One for a {@link VerificationPage}, and its workers. */
  public static final int VERIFICATION_THREAD_COUNT = 1 + VerificationPage.THREAD_COUNT;

  private static final long MIN_VERIFICATION_RATE = 1 << 20;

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

  /** Only repairs segments. Nothing needs its files, so no report has them. */
  private final ScanCycle evidenceCycle;

  private final FileStore fileStore;
  private final VerificationAges verificationAges;
  private final Executor verificationExecutor;

  /** Concurrent pages could occupy all threads while they wait for their workers. */
  private final Executor pageExecutor;

  /** {@code flusher} flushes all ranges of a server. */
  public ReplicaMonitor(
      Environment environment,
      FileStore fileStore,
      CatalogLog log,
      Executor executor,
      Executor verificationExecutor,
      Function<CatalogServer, CompletableFuture<Void>> flusher) {
    this.environment = environment;
    this.log = log;
    this.fileStore = fileStore;
    this.verificationExecutor = verificationExecutor;
    pageExecutor = MoreExecutors.newSequentialExecutor(verificationExecutor);
    verificationAges = new VerificationAges(fileStore, log.getLoop(), executor);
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
    evidenceCycle =
        new ScanCycle(
            environment,
            fileStore,
            log,
            executor,
            EvidenceScan::new,
            repairer::replaceClosedSegments);
  }

  public void startScans() {
    logCycle.scheduleScan(FIRST_SCAN_DELAY);
    dataCycle.scheduleScan(FIRST_SCAN_DELAY);
    evidenceCycle.scheduleScan(FIRST_SCAN_DELAY);
    verificationAges.startPolls();
  }

  /** Returns whether {@link #getSummary} covers all files, which it does not early in a term. */
  public boolean hasScannedAllFiles() {
    return logCycle.hasScanned() && dataCycle.hasScanned();
  }

  /** Returns the totals of the latest scans, without the list of files. */
  public DurabilityReport getSummary() {
    long nowNanos = environment.getMonotonicNanos();
    DurabilityReport.Builder report = DurabilityReport.newBuilder();
    verificationAges.addAges(report);
    return report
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
                CompletableFuture.allOf(
                        logCycle.requestScan(),
                        dataCycle.requestScan(),
                        verificationAges.pollAges())
                    .thenRun(() -> call.complete(createReport()))
                    .exceptionally(
                        failure -> {
                          call.completeExceptionally(createStoreError(failure));
                          return null;
                        }));
    return call;
  }

  /** Thread-safe. */
  public CompletableFuture<VerificationReport> verifyReplicas(VerificationRequest request) {
    CompletableFuture<VerificationReport> call = log.getLoop().openCall();
    CompletableFuture.completedFuture(request)
        .thenComposeAsync(this::startPage, log.getLoop())
        .thenApply(call::complete)
        .exceptionally(failure -> call.completeExceptionally(Failures.unwrapFailure(failure)));
    return call;
  }

  private CompletableFuture<VerificationReport> startPage(VerificationRequest request) {

    checkRequest(
        request.getBytesPerSecond() >= MIN_VERIFICATION_RATE,
        Status.INVALID_ARGUMENT,
        "the rate is bytesPerSecond=%s, expected at least 1MB",
        request.getBytesPerSecond());
    boolean hasTable = !request.getTable().isEmpty();
    List<RangeDescriptor> ranges =
        hasTable
            ? List.copyOf(
                TableDecisions.selectRanges(
                    log.getCatalog(),
                    RangeSelection.newBuilder().setTable(request.getTable()).build()))
            : log.getCatalog().createSnapshot().listAllRanges();
    List<String> directories = hasTable ? List.of() : LogFileScan.listDirectories(log.getFiles());
    VerificationPage page = new VerificationPage(environment, fileStore, request);
    return Environment.submitTask(
        pageExecutor,
        () -> {
          try {
            return page.verifyFiles(ranges, directories, verificationExecutor);
          } catch (IOException e) {
            throw createStoreError(e);
          }
        });
  }

  private static RuntimeException createStoreError(Throwable failure) {
    return createError(
        Status.FAILED_PRECONDITION,
        "cannot read the file store: %s",
        Failures.unwrapFailure(failure));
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
