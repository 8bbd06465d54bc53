package io.froe.log.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.froe.log.LogFileNames;
import io.froe.log.LogOutputs;
import io.froe.log.LogSettings;
import io.froe.log.copy.PrefixCopier;
import io.froe.log.copy.PrefixCopy;
import io.froe.log.format.BatchHeader;
import io.froe.log.format.Chunks;
import io.froe.log.format.LogFile;
import io.froe.runtime.Backoff;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.PipelinedFile;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.SegmentLayout;
import io.froe.runtime.filestore.StorePaths;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.Collections;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates a log's files, and closes or copies those that the writer has left.
 *
 * <p>Invariants: file numbers have no gaps, because a number is left behind only once its file is
 * known to exist; a returned file had a synced header before any rename of the directory, so a
 * sealer finds its replicas. Thread-safe, but one creation runs at a time.
 */
final class LogFileSupplier {
  private static final Logger logger = LoggerFactory.getLogger(LogFileSupplier.class);

  /** Bounds the threads that are blocked in syncs of abandoned files. */
  private static final int MAX_ABANDONED_SYNC_COUNT = 8;

  static final int MAX_FAILED_PIPELINE_COUNT = 12;

  /** The NameNode calls within the first sync of an HDFS file, which cannot be timed apart. */
  private static final int HDFS_HEADER_CALL_COUNT = 3;

  /** The descriptor, the marker's block, its close, and a retry of the close. */
  private static final int PUBLICATION_CALL_COUNT = 4;

  /** A longer call has waited for an outage, and says nothing about the next. */
  private static final Duration MAX_NAMENODE_LATENCY = Duration.ofSeconds(2);

  private static final int CLOSE_THREAD_COUNT = 4;
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(10);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);

  private final Environment environment;
  private final LogStore fileStore;
  private final Settings settings;
  private final String directory;

  private final SyncRecorder syncRecorder;
  private final OverloadDetector overloadDetector;
  private final long maxFileLength;
  private final Quorum quorum;
  private final HeaderSyncTimeout headerSyncTimeout;
  private final Executor syncExecutor;
  private final Executor closeExecutor;
  private final PrefixCopier prefixCopier;
  private final AtomicInteger abandonedSyncCount = new AtomicInteger();

  private long nextFileNumber = LogFileNames.FIRST_FILE_NUMBER;
  private volatile boolean isStopped;

  /** The nodes that the last segment has lost during its creation. */
  private Set<String> leftOutNodes = Set.of();

  LogFileSupplier(
      Environment environment, LogStore fileStore, Settings settings, String directory) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.settings = settings;
    this.directory = directory;
    syncRecorder = new SyncRecorder(environment);
    overloadDetector = new OverloadDetector(settings.get(LogSettings.SLOW_SYNC_TIMEOUT));
    maxFileLength = computeMaxFileLength(settings);
    quorum = LogOutputs.getQuorum(settings);
    headerSyncTimeout = new HeaderSyncTimeout(settings.get(LogSettings.SLOW_SYNC_TIMEOUT));
    syncExecutor = environment.createExecutor("log-header", MAX_ABANDONED_SYNC_COUNT + 1);
    closeExecutor = environment.createExecutor("log-close", CLOSE_THREAD_COUNT);
    prefixCopier = new PrefixCopier(environment, fileStore);
  }

  /** A file below the size limit has room for a link and for the longest batch. */
  static long computeMaxFileLength(Settings settings) {
    return Chunks.roundUpToChunk(settings.get(LogSettings.FILE_SIZE))
        + 3 * Chunks.LENGTH
        + Chunks.getStoredLength(BatchHeader.MAX_UNCOMPRESSED_LENGTH);
  }

  /** Returns whether {@code file} has lost a replica, or is not of the kind that a new one is. */
  boolean isInferior(LogFile file) {
    return file.getOutput() instanceof PipelinedFile segment
        ? segment.isDegraded()
        : LogOutputs.usesSegments(environment, settings);
  }

  /** Returns whether {@code file} is a segment without the configured quorum or a spare replica. */
  boolean lacksNodes(LogFile file) {
    return file.isPipelined()
        && file.getOutput().getPipelineNodes().size()
            < Math.min(quorum.acknowledgmentCount() + 1, quorum.replicaCount());
  }

  /** Returns whether {@code file} tolerates fewer losses than {@code other}. */
  boolean isInferior(LogFile file, LogFile other) {
    return !isInferior(other)
        && (isInferior(file) || getLayout(other).isBetterThan(getLayout(file)));
  }

  /** Returns whether {@code file} has all its replicas, and would sync without any one rack. */
  static boolean toleratesRackLoss(LogFile file) {
    return file.getOutput() instanceof PipelinedFile segment
        && !segment.isDegraded()
        && segment.getLayout().toleratesAnyRackLoss();
  }

  /** Returns whether the loss of one rack would break both files, or leave one replica. */
  static boolean sharesRackFailure(LogFile current, LogFile standby) {
    return standby.isPipelined()
        && !getLayout(standby).combineWith(getLayout(current)).toleratesAnyRackLoss();
  }

  /** Returns whether a new standby file would tolerate more than {@code standby}. Blocks. */
  boolean hasBetterLayout(LogFile current, LogFile standby) {
    try {
      SegmentLayout layout =
          fileStore.planSegment(maxFileLength, quorum, current.getOutput().getPipelineNodes());
      return layout
          .combineWith(getLayout(current))
          .isBetterThan(getLayout(standby).combineWith(getLayout(current)));
    } catch (IOException e) {
      logger.debug("Cannot plan a successor of logFile={}", standby.getPath(), e);
      return false;
    }
  }

  private static SegmentLayout getLayout(LogFile file) {
    return file.getOutput() instanceof PipelinedFile segment
        ? segment.getLayout()
        : SegmentLayout.UNKNOWN;
  }

  SyncRecorder getSyncRecorder() {
    return syncRecorder;
  }

  OverloadDetector getOverloadDetector() {
    return overloadDetector;
  }

  long getMaxFileLength() {
    return maxFileLength;
  }

  boolean canAbandonSync() {
    return abandonedSyncCount.get() < MAX_ABANDONED_SYNC_COUNT;
  }

  void stopRetries() {
    isStopped = true;
  }

  /**
   * Creates the next file, retrying through any outage. Blocks.
   *
   * @throws FileNotFoundException if the directory is gone, or after {@link #stopRetries}
   */
  LogFile createFile(Set<String> avoidedNodes) throws FileNotFoundException {
    Queue<Set<String>> failedPipelines = EvictingQueue.create(MAX_FAILED_PIPELINE_COUNT);
    // Avoiding the current file's nodes instead could select the same faulty node each time.
    if (!leftOutNodes.isEmpty()) {
      avoidedNodes = leftOutNodes;
    }
    for (int failureCount = 0; !isStopped; failureCount++) {
      String path = LogFileNames.getPath(directory, nextFileNumber);
      // Each abandoned file stays until the log is trimmed, so further attempts need a trial first.
      if (failedPipelines.size() == MAX_FAILED_PIPELINE_COUNT
          && !TrialLogFile.tryWriteFile(
              environment,
              fileStore,
              settings,
              StorePaths.isCatalogLog(path),
              avoidedNodes,
              failedPipelines::add)) {
        avoidedNodes = findSuspects(failedPipelines);
        sleepBeforeRetry(failureCount);
        continue;
      }
      try {
        environment.reachProbe("wal.create-file");
        AtomicBoolean isInitializing = new AtomicBoolean(true);
        LogFile file =
            new LogFile(
                path,
                nextFileNumber,
                syncRecorder.observeFile(
                    LogOutputs.createOutput(
                        environment, fileStore, settings, path, maxFileLength, avoidedNodes),
                    isInitializing::get));
        nextFileNumber++;
        Set<String> chosenNodes = file.getOutput().getPipelineNodes();
        boolean isUsable = initializeFile(file);
        isInitializing.set(false);
        if (isUsable) {
          leftOutNodes =
              file.isPipelined()
                  ? Sets.difference(chosenNodes, file.getOutput().getPipelineNodes())
                  : Set.of();
          confirmDirectory(file);
          return file;
        }
        failedPipelines.add(file.getOutput().getPipelineNodes());
        avoidedNodes = findSuspects(failedPipelines);
        headerSyncTimeout.recordAbandonedFile();
      } catch (FileNotFoundException e) {
        throw e;
      } catch (FileAlreadyExistsException e) {
        environment.reachProbe("wal.skip-file-of-unknown-create");
        confirmAbandonedFile(path);
        nextFileNumber++;
      } catch (IOException e) {
        logger.warn("Cannot create logFile={}; retrying: {}", path, e.toString());
      }
      sleepBeforeRetry(failureCount);
    }
    throw new FileNotFoundException("the writer of logDirectory=" + directory + " has stopped");
  }

  /**
   * A NameNode answers a repeated creation from its memory, and a failover can then lose the file.
   * An empty one replaces it, because a sealer treats a gap in the numbers as lost data.
   */
  private void confirmAbandonedFile(String path) throws FileNotFoundException {
    for (int failureCount = 0; !isStopped; failureCount++) {
      try {
        if (fileStore.confirmDurable(path)) {
          return;
        }
        environment.reachProbe("wal.replace-lost-file");
        fileStore.createLogFile(path, maxFileLength, Set.of()).close();
      } catch (FileNotFoundException e) {
        throw e;
      } catch (IOException e) {
        logger.warn("Cannot confirm logFile={}; retrying: {}", path, e.toString());
        sleepBeforeRetry(failureCount);
      }
    }
  }

  /** A file that was created before a rename can get its replicas after the sealer has looked. */
  private void confirmDirectory(LogFile file) throws FileNotFoundException {
    for (int failureCount = 0; !isStopped; failureCount++) {
      try {
        if (fileStore.confirmExists(directory)) {
          return;
        }
        break;
      } catch (IOException e) {
        logger.warn("Cannot confirm logDirectory={}; retrying: {}", directory, e.toString());
        sleepBeforeRetry(failureCount);
      }
    }
    retireFile(file, /* isIntact= */ true);
    throw new FileNotFoundException(
        "the writer of logDirectory=" + directory + " is fenced or closed");
  }

  private void sleepBeforeRetry(int failureCount) {
    environment.sleep(
        Backoff.computeDelay(environment, MIN_RETRY_DELAY, MAX_RETRY_DELAY, failureCount));
  }

  /** Returns whether an unused file still syncs on three replicas, or else retires it. Blocks. */
  boolean checkFile(LogFile file) {
    HeaderSync sync = startHeaderSync(file);
    try {
      if (awaitHeaderSync(sync)) {
        return true;
      }
      logOverdueFile(file);
    } catch (IOException e) {
      logger.warn("Abandoning logFile={}: {}", file.getPath(), e.toString());
    }
    environment.reachProbe("wal.abandon-unused-file");
    retireFileAfterSync(file, sync.getResult());
    return false;
  }

  /** Closes {@code file}, on which nothing is outstanding, in the background. */
  void retireFile(LogFile file, boolean isIntact) {
    retireFile(file, CompletableFuture.completedFuture(isIntact));
  }

  /** HDFS restores the replicas of closed files only, so a file that does not close is copied. */
  private void retireFile(LogFile file, CompletableFuture<Boolean> isIntact) {
    CompletableFuture<Boolean> isClosed =
        isIntact.thenApplyAsync(intact -> closeFile(file, intact), closeExecutor);
    prefixCopier.scheduleCopy(
        new PrefixCopy(file.getPath(), file.getAcknowledgedLength()),
        () -> isStopped || isClosed.getNow(false));
  }

  /** Closes {@code file} in the background, once its outstanding {@code sync} has ended. */
  void retireFileAfterSync(LogFile file, CompletableFuture<?> sync) {
    retireFile(file, countAbandonedSync(sync));
  }

  /** Completes with whether {@code sync} has succeeded. */
  private CompletableFuture<Boolean> countAbandonedSync(CompletableFuture<?> sync) {
    abandonedSyncCount.incrementAndGet();
    return sync.handle(
        (unused, failure) -> {
          abandonedSyncCount.decrementAndGet();
          return failure == null;
        });
  }

  /**
   * Returns whether a new file is usable. Otherwise it is retired, and its number is known to
   * exist.
   */
  private boolean initializeFile(LogFile file) throws FileNotFoundException {
    HeaderSync sync = startHeaderSync(file);
    boolean isConfirmed = false;
    try {
      if (awaitHeaderSync(sync)) {
        return true;
      }
      // The next file must wait for this call anyway, and a late header is ready sooner than it.
      long startNanos = environment.getMonotonicNanos();
      isConfirmed = tryConfirmFile(file.getPath());
      if (isConfirmed && awaitLateHeaderSync(file, sync, startNanos)) {
        environment.reachProbe("wal.use-late-file");
        return true;
      }
      logOverdueFile(file);
    } catch (IOException e) {
      logger.warn("Abandoning logFile={}: {}", file.getPath(), e.toString());
    }
    environment.reachProbe("wal.abandon-unused-file");
    if (file.isPipelined() && sync.tryCancelPublication()) {
      // Nothing names its replicas, so it needs neither a close nor a copy.
      countAbandonedSync(sync.getResult()).thenRunAsync(file.getOutput()::abort, closeExecutor);
    } else {
      retireFileAfterSync(file, sync.getResult());
    }
    if (!isConfirmed) {
      confirmAbandonedFile(file.getPath());
    }
    return false;
  }

  private boolean tryConfirmFile(String path) {
    try {
      return fileStore.confirmDurable(path);
    } catch (IOException e) {
      logger.warn("Cannot confirm logFile={}; retrying: {}", path, e.toString());
      return false;
    }
  }

  private HeaderSync startHeaderSync(LogFile file) {
    return new HeaderSync(environment, settings, syncExecutor, overloadDetector, file);
  }

  /** Returns false if {@code sync} is overdue. */
  private boolean awaitHeaderSync(HeaderSync sync) throws IOException {
    Duration timeout =
        Comparators.max(headerSyncTimeout.getTimeout(), overloadDetector.getMinTimeout());
    // With a doubled timeout, the unresponsive nodes may be the only ones.
    sync.awaitEnd(
        timeout, /* endsAtUnresponsiveNode= */ timeout.equals(headerSyncTimeout.getBaseTimeout()));
    if (!sync.getResult().isDone() && canAbandonSync()) {
      return false;
    }
    environment.await(sync.getResult());
    headerSyncTimeout.recordSuccess(sync.getReplicaDuration());
    return true;
  }

  /** {@code callStartNanos} is the start of a NameNode call that has just returned. */
  private boolean awaitLateHeaderSync(LogFile file, HeaderSync sync, long callStartNanos)
      throws IOException {
    Duration callDuration = Duration.ofNanos(environment.getMonotonicNanos() - callStartNanos);
    if (!file.isPipelined()) {
      sync.awaitEnd(
          Comparators.min(callDuration, MAX_NAMENODE_LATENCY).multipliedBy(HDFS_HEADER_CALL_COUNT),
          /* endsAtUnresponsiveNode= */ true);
    } else if (sync.isWaitingForNameNode()) {
      sync.awaitEnd(
          headerSyncTimeout
              .getBaseTimeout()
              .plus(callDuration.multipliedBy(PUBLICATION_CALL_COUNT)),
          /* endsAtUnresponsiveNode= */ false);
    }
    if (!sync.getResult().isDone()) {
      return false;
    }
    environment.await(sync.getResult());
    return true;
  }

  private static void logOverdueFile(LogFile file) {
    logger.warn(
        "Abandoning logFile={}: its header sync on nodes={} is overdue",
        file.getPath(),
        file.getOutput().getPipelineNodes());
  }

  /**
   * Returns the fewest nodes whose faults explain all failures, or else the last pipeline. If only
   * that were avoided, the rack preference could select its faulty node in every attempt.
   */
  static Set<String> findSuspects(Queue<Set<String>> failedPipelines) {
    Set<String> nodes = ImmutableSet.copyOf(Iterables.concat(failedPipelines));
    int maxCount =
        failedPipelines.size() == 1 ? 0 : Math.min(nodes.size(), FileStore.REPLICA_COUNT - 1);
    for (int count = 1; count <= maxCount; count++) {
      for (Set<String> suspects : Sets.combinations(nodes, count)) {
        if (failedPipelines.stream()
            .noneMatch(pipeline -> Collections.disjoint(pipeline, suspects))) {
          return suspects;
        }
      }
    }
    return requireNonNull(Iterables.getLast(failedPipelines));
  }

  private static boolean closeFile(LogFile file, boolean isIntact) {
    if (isIntact) {
      try {
        file.getOutput().close();
        return true;
      } catch (IOException e) {
        logger.warn("Cannot close logFile={}: {}", file.getPath(), e.toString());
      }
    }
    file.getOutput().abort();
    return false;
  }
}
