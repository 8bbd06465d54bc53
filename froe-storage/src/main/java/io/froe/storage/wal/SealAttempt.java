package io.froe.storage.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.froe.protocol.LogExtent;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to fix the content of a renamed log directory.
 *
 * <p>It walks down from the highest file to the first one with a link, which is the last file that
 * the writer used, and follows the links from there. A file is read only once it is fenced: closed,
 * or still open after the writer's last directory check has expired. Files that no link names are
 * never waited for.
 *
 * <p>Confined to the calling task, except for the reads of closed files, which run on {@code
 * executor} and share only the announced prefixes.
 */
final class SealAttempt {
  private static final Logger logger = LoggerFactory.getLogger(SealAttempt.class);
  private static final int MAX_STEP_ATTEMPT_COUNT = 4;
  private static final Duration STEP_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_COPY_WAIT = Duration.ofSeconds(10);
  private static final Duration REPLICA_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration FALLBACK_RETRY_DELAY = Duration.ofSeconds(1);

  /** Allows for monotonic clocks whose rates differ by up to a tenth. */
  private static final int CLOCK_MARGIN_DIVISOR = 10;

  private interface Step<T> {
    T runStep() throws IOException;
  }

  private record LastFile(long number, FileLink link) {}

  private final Environment environment;
  private final FileStore fileStore;
  private final Settings settings;
  private final Executor executor;
  private final Executor copyExecutor;
  private final Semaphore copyPermits;
  private final String directory;
  private final SealListener listener;
  private final long startNanos;

  private final NavigableMap<Long, LeaseRecovery> recoveriesByFileNumber = new TreeMap<>();
  private final NavigableMap<Long, CompletableFuture<FencedFile.Preamble>> closedFiles =
      new TreeMap<>();
  private final Map<Long, Optional<LogExtent>> prefixExtentsByFileNumber =
      new ConcurrentHashMap<>();
  private final Deque<LogExtent> extents = new ArrayDeque<>();
  private Duration fallbackDelay;
  private boolean hasCopyPermit;

  /** The least time between the rename and the start of this attempt. */
  private Duration renameAge = Duration.ZERO;

  SealAttempt(
      Environment environment,
      FileStore fileStore,
      Settings settings,
      Executor executor,
      Executor copyExecutor,
      Semaphore copyPermits,
      String directory,
      SealListener listener) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.settings = settings;
    this.executor = executor;
    this.copyExecutor = copyExecutor;
    this.copyPermits = copyPermits;
    this.directory = directory;
    this.listener = listener;
    startNanos = environment.getMonotonicNanos();
    fallbackDelay = addClockMargin(settings.get(LogSettings.DIRECTORY_CHECK_VALIDITY));
  }

  SealedLog sealFiles(long firstFileNumber, WriterState writerState, Duration timeSinceRename)
      throws IOException {
    renameAge = timeSinceRename;
    NavigableSet<Long> numbers = listFileNumbers(firstFileNumber);
    NavigableSet<Long> closedNumbers = findClosedFiles(numbers, writerState);
    for (long number : closedNumbers) {
      closedFiles.put(
          number, Environment.submitTask(executor, () -> readClosedFile(number, closedNumbers)));
    }
    Duration listedTime = getElapsedTime();
    Duration fencedTime;
    try {
      if (writerState == WriterState.POSSIBLY_ALIVE && !recoveriesByFileNumber.isEmpty()) {
        Duration noticeTime = addClockMargin(settings.get(LogSettings.DIRECTORY_CHECK_INTERVAL));
        environment.sleep(Comparators.max(noticeTime.minus(listedTime), Duration.ZERO));
      }
      Optional<LastFile> lastFile = awaitFence(numbers);
      fencedTime = getElapsedTime();
      listener.markFenced();
      if (lastFile.isPresent()) {
        addLastFile(lastFile.get().number());
        addLinkedFiles(lastFile.get().link(), firstFileNumber);
      }
    } finally {
      if (hasCopyPermit) {
        copyPermits.release();
      }
      for (CompletableFuture<FencedFile.Preamble> closedFile : closedFiles.values()) {
        environment.await(closedFile.handle((unused, failure) -> true));
      }
    }
    environment.reachProbe("wal.seal-finished");
    logger.info(
        "Sealed logDirectory={} with fileCount={}: listed after {} ms, fenced {} ms, finished {} ms",
        directory,
        numbers.size(),
        listedTime.toMillis(),
        fencedTime.toMillis(),
        getElapsedTime().toMillis());
    return SealedLog.newBuilder().addAllExtents(extents).build();
  }

  private NavigableSet<Long> listFileNumbers(long firstFileNumber) throws IOException {
    NavigableSet<Long> numbers = new TreeSet<>();
    for (FileEntry entry : retryStep(() -> fileStore.listDirectory(directory))) {
      LogFileNames.parseFileNumber(entry.name()).ifPresent(numbers::add);
    }
    numbers.headSet(firstFileNumber).clear();
    boolean mayBeEmpty = firstFileNumber == LogFileNames.FIRST_FILE_NUMBER;
    long expectedCount = Math.max(numbers.size(), mayBeEmpty ? 0 : 1);
    for (long number = firstFileNumber; number < firstFileNumber + expectedCount; number++) {
      if (!numbers.contains(number)) {
        throw new CorruptLogException(
            "logFile=" + getFile(number).getPath() + " is missing, so the log cannot be sealed");
      }
    }
    environment.reachProbe("wal.seal-listed");
    return numbers;
  }

  /** Registers a lease recovery for each open file, and returns the numbers of the others. */
  private NavigableSet<Long> findClosedFiles(NavigableSet<Long> numbers, WriterState writerState)
      throws IOException {
    NavigableSet<Long> closedNumbers = new TreeSet<>();
    for (String name : retryStep(() -> fileStore.listClosedFiles(directory))) {
      LogFileNames.parseFileNumber(name).ifPresent(closedNumbers::add);
    }
    closedNumbers.retainAll(numbers);
    for (long number : Sets.difference(numbers.descendingSet(), closedNumbers)) {
      String path = getFile(number).getPath();
      LeaseRecovery recovery = new LeaseRecovery(environment, fileStore, settings, path);
      recoveriesByFileNumber.put(number, recovery);
      if (writerState == WriterState.EXITED) {
        recovery.pollClosed();
      }
    }
    return closedNumbers;
  }

  /** Announces the predecessor's extent, so that its split can start during lease recovery. */
  private FencedFile.Preamble readClosedFile(long number, NavigableSet<Long> closedNumbers)
      throws IOException {
    FencedFile.Preamble preamble =
        retryStep(() -> getFile(number).readPreamble(/* isClosed= */ true));
    FileLink link = preamble.link();
    if (link != null && closedNumbers.contains(link.fileNumber())) {
      announcePrefix(link.fileNumber(), link.acknowledged());
    }
    return preamble;
  }

  /** Returns the last file that the writer used, once it and all higher files are fenced. */
  private Optional<LastFile> awaitFence(NavigableSet<Long> numbers) throws IOException {
    Duration extraLease = Duration.ZERO;
    Optional<LastFile> lastFile = Optional.empty();
    for (long number : numbers.descendingSet()) {
      FencedFile.Preamble preamble = awaitPreamble(number);
      if (preamble.header() != null) {
        extraLease = preamble.header().readLease().minus(settings.get(LogSettings.READ_LEASE));
      }
      if (preamble.link() != null) {
        lastFile = Optional.of(new LastFile(number, preamble.link()));
        break;
      }
    }
    if (extraLease.compareTo(Duration.ZERO) > 0) {
      environment.sleep(addClockMargin(extraLease));
    }
    return lastFile;
  }

  /** Waits until the file is fenced, then reads its first batches. */
  private FencedFile.Preamble awaitPreamble(long number) throws IOException {
    CompletableFuture<FencedFile.Preamble> closedFile = closedFiles.get(number);
    return closedFile == null ? awaitOpenFile(number) : environment.await(closedFile);
  }

  private FencedFile.Preamble awaitOpenFile(long number) throws IOException {
    Duration nextFallback = FALLBACK_RETRY_DELAY;
    while (true) {
      for (LeaseRecovery recovery : recoveriesByFileNumber.headMap(number, true).values()) {
        recovery.pollClosed();
      }
      if (isClosed(number)) {
        return retryStep(() -> getFile(number).readPreamble(/* isClosed= */ true));
      }
      Duration elapsed = getElapsedTime();
      if (elapsed.compareTo(Comparators.max(fallbackDelay.minus(renameAge), nextFallback)) >= 0) {
        FencedFile.Preamble preamble = tryReadOpenFile(number, elapsed.plus(renameAge));
        if (preamble != null) {
          return preamble;
        }
        nextFallback = elapsed.plus(FALLBACK_RETRY_DELAY);
      }
      environment.sleep(LeaseRecovery.getPollInterval(elapsed));
    }
  }

  /** Returns null if the file is unreadable, or if its writer may still acknowledge a sync. */
  private FencedFile.@Nullable Preamble tryReadOpenFile(long number, Duration elapsed)
      throws IOException {
    FencedFile file = getFile(number);
    try {
      FencedFile.Preamble preamble = file.readPreamble(/* isClosed= */ false);
      if (preamble.header() != null) {
        Duration writerDelay = addClockMargin(preamble.header().directoryCheckValidity());
        fallbackDelay = Comparators.max(fallbackDelay, writerDelay);
      }
      if (elapsed.compareTo(fallbackDelay) < 0) {
        return null;
      }
      environment.reachProbe("wal.seal-timed-fallback");
      logger.warn("Sealing logFile={}, still open after {}, by a copy", file.getPath(), elapsed);
      return preamble;
    } catch (FileNotFoundException | CorruptLogException e) {
      throw e;
    } catch (IOException e) {
      logger.warn("logFile={} is neither closed nor readable: {}", file.getPath(), e.toString());
      listener.reportUnreadableFile(e);
      return null;
    }
  }

  /** Replaces the bytes that may not be on three disks by a copy. */
  private void addLastFile(long number) throws IOException {
    FencedFile file = getFile(number);
    boolean isCopiedWhole = needsWholeCopy(number);
    FencedFile.Tail tail = runCopy(() -> file.copyTail(isCopiedWhole));
    announcePrefix(number, tail.kept()).ifPresent(extents::addLast);
    tail.copy().ifPresent(listener::acceptExtent);
    tail.copy().ifPresent(extents::addLast);
  }

  private void addLinkedFiles(FileLink lastLink, long firstFileNumber) throws IOException {
    FileLink link = lastLink;
    while (link.fileNumber() >= firstFileNumber) {
      long number = link.fileNumber();
      FencedFile file = getFile(number);
      FilePrefix prefix = link.acknowledged();
      link = awaitPreamble(number).link();
      if (link == null) {
        throw new CorruptLogException(
            file.getPath(), Chunks.LENGTH, "it ends before acknowledgedLength=" + prefix.length());
      }
      if (!closedFiles.containsKey(number) && needsWholeCopy(number)) {
        Optional<LogExtent> copy = runCopy(() -> file.copyPrefix(prefix.length()));
        copy.ifPresent(listener::acceptExtent);
        copy.ifPresent(extents::addFirst);
      } else {
        announcePrefix(number, prefix).ifPresent(extents::addFirst);
      }
    }
  }

  /**
   * HDFS restores the replicas of no open file, and those of a closed one only after a delay. Every
   * copy passes through this process, though, so when many logs need one, as in a cold start, most
   * wait for HDFS, which copies between DataNodes.
   */
  private boolean needsWholeCopy(long number) throws IOException {
    if (!isClosed(number)) {
      return true;
    }
    long deadlineNanos = environment.getMonotonicNanos() + MAX_COPY_WAIT.toNanos();
    while (retryStep(getFile(number)::isUnderReplicated)) {
      hasCopyPermit = hasCopyPermit || copyPermits.tryAcquire();
      if (hasCopyPermit || environment.getMonotonicNanos() - deadlineNanos >= 0) {
        environment.reachProbe("wal.seal-restore-replicas");
        return true;
      }
      environment.reachProbe("wal.seal-awaits-replicas");
      environment.sleep(REPLICA_POLL_INTERVAL);
    }
    return false;
  }

  private boolean isClosed(long number) {
    LeaseRecovery recovery = recoveriesByFileNumber.get(number);
    return recovery == null || recovery.isClosed();
  }

  /** Several links may name one file, always with the same prefix. It is announced once. */
  private Optional<LogExtent> announcePrefix(long number, FilePrefix prefix) throws IOException {
    if (!prefixExtentsByFileNumber.containsKey(number)) {
      Optional<LogExtent> extent = retryStep(() -> getFile(number).createExtent(prefix));
      if (prefixExtentsByFileNumber.putIfAbsent(number, extent) == null) {
        extent.ifPresent(listener::acceptExtent);
      }
    }
    return requireNonNull(prefixExtentsByFileNumber.get(number));
  }

  /** The executor bounds the memory of all seals' copies. */
  private <T> T runCopy(Step<T> copy) throws IOException {
    return retryStep(() -> environment.await(Environment.submitTask(copyExecutor, copy::runStep)));
  }

  /** Retries a few times, because a new attempt would start its wait for the fallback again. */
  private <T> T retryStep(Step<T> step) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return step.runStep();
      } catch (FileNotFoundException e) {
        throw e;
      } catch (IOException e) {
        if (attemptCount == MAX_STEP_ATTEMPT_COUNT) {
          throw e;
        }
        logger.warn("Retrying a step of sealing logDirectory={}: {}", directory, e.toString());
        environment.sleep(STEP_RETRY_DELAY.multipliedBy(attemptCount));
      }
    }
  }

  private Duration getElapsedTime() {
    return Duration.ofNanos(environment.getMonotonicNanos() - startNanos);
  }

  private FencedFile getFile(long number) {
    return new FencedFile(environment, fileStore, directory, number);
  }

  private static Duration addClockMargin(Duration duration) {
    return duration.plus(duration.dividedBy(CLOCK_MARGIN_DIVISOR));
  }
}
