package io.froe.log.seal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.froe.log.CorruptLogException;
import io.froe.log.LogFileNames;
import io.froe.log.LogSettings;
import io.froe.log.copy.PrefixCopy;
import io.froe.log.format.Chunks;
import io.froe.log.format.FileLink;
import io.froe.log.format.FilePrefix;
import io.froe.log.seal.FencedFile.Preamble;
import io.froe.protocol.LogExtent;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.RetryPolicy;
import io.froe.runtime.filestore.ListedFile;
import io.froe.runtime.filestore.LogStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to fix the content of a renamed log directory.
 *
 * <p>It walks down from the highest file to the first one with a link, which is the last file that
 * the writer used, and follows the links from there. An open file is read only through its {@link
 * FileFence}, and stays open. Lower files that no link names are never waited for.
 *
 * <p>Confined to the calling task, except for the reads of closed files, which run on the read
 * executor and share only the announced prefixes.
 */
final class SealAttempt {
  private static final Logger logger = LoggerFactory.getLogger(SealAttempt.class);
  private static final RetryPolicy STEP_RETRY_POLICY =
      new RetryPolicy(
          Duration.ofMillis(100),
          Duration.ofMillis(400),
          /* maxAttemptCount= */ 4,
          failure -> !(failure instanceof FileNotFoundException));

  private record LastFile(long number, FileLink link) {}

  private final SealContext context;
  private final Environment environment;
  private final LogStore fileStore;
  private final String directory;
  private final SealListener listener;
  private final long startNanos;

  private final NavigableMap<Long, FencedFile> filesByNumber = new TreeMap<>();
  private final NavigableSet<Long> closedNumbers = new TreeSet<>();
  private final Map<PrefixCopy, CompletableFuture<Preamble>> prefixCopies = new HashMap<>();
  private final Map<Long, FileFence> fencesByFileNumber = new TreeMap<>();
  private final Map<Long, CompletableFuture<Preamble>> closedFiles = new TreeMap<>();
  private final Map<Long, Optional<LogExtent>> prefixExtentsByFileNumber =
      new ConcurrentHashMap<>();

  SealAttempt(SealContext context, String directory, SealListener listener) {
    this.context = context;
    this.directory = directory;
    this.listener = listener;
    environment = context.environment();
    fileStore = context.fileStore();
    startNanos = environment.getMonotonicNanos();
  }

  SealedLog sealFiles(long firstFileNumber) throws IOException {
    listFiles(firstFileNumber);
    NavigableSet<Long> numbers = filesByNumber.navigableKeySet();
    for (long number : Sets.difference(numbers.descendingSet(), closedNumbers)) {
      if (!hasPrefixCopy(number, 0)) {
        fencesByFileNumber.put(number, new FileFence(context, getFile(number), listener));
      }
    }
    for (long number : closedNumbers.descendingSet()) {
      closedFiles.put(
          number, Environment.submitTask(context.readExecutor(), () -> readClosedFile(number)));
    }
    Duration listedTime = getElapsedTime();
    Duration fencedTime;
    SealedLog.Builder log = SealedLog.newBuilder();
    try {
      Optional<LastFile> lastFile = awaitFence(numbers, startNanos + listedTime.toNanos());
      fencedTime = getElapsedTime();
      if (lastFile.isPresent()) {
        log.addAllExtents(findLinkedExtents(lastFile.get().link(), firstFileNumber));
        log.addAllExtents(sealLastFile(lastFile.get().number()));
      }
    } finally {
      for (CompletableFuture<Preamble> closedFile : closedFiles.values()) {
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
    return log.build();
  }

  /** Finds the writer's files, and starts to read the links of their prefix copies. */
  private void listFiles(long firstFileNumber) throws IOException {
    for (ListedFile listed : retryStep(() -> fileStore.listLogFiles(directory))) {
      String name = listed.getEntry().name();
      String path = directory + "/" + name;
      Optional<PrefixCopy> copy = PrefixCopy.parsePath(path);
      String sourceName = copy.isPresent() ? name.substring(0, name.lastIndexOf('.')) : name;
      long number = LogFileNames.parseFileNumber(sourceName).orElse(0);
      if (number < firstFileNumber) {
        continue;
      }
      FencedFile file = new FencedFile(environment, fileStore, number, path, listed);
      if (copy.isPresent()) {
        prefixCopies.put(copy.get(), startPreambleRead(copy.get(), file));
      } else {
        filesByNumber.put(number, file);
        if (listed.isClosed()) {
          closedNumbers.add(number);
        }
      }
    }
    boolean mayBeEmpty = firstFileNumber == LogFileNames.FIRST_FILE_NUMBER;
    long expectedCount = Math.max(filesByNumber.size(), mayBeEmpty ? 0 : 1);
    for (long number = firstFileNumber; number < firstFileNumber + expectedCount; number++) {
      if (!filesByNumber.containsKey(number)) {
        throw new CorruptLogException(
            "logFile="
                + LogFileNames.getPath(directory, number)
                + " is missing, so the log cannot be sealed");
      }
    }
    environment.reachProbe("wal.seal-listed");
  }

  private CompletableFuture<Preamble> startPreambleRead(PrefixCopy copy, FencedFile file) {
    return copy.length() == 0
        ? CompletableFuture.completedFuture(Preamble.EMPTY)
        : Environment.submitTask(context.readExecutor(), () -> retryStep(file::readClosedPreamble));
  }

  /** Announces the predecessor's extent, so that its split can start before the seal ends. */
  private Preamble readClosedFile(long number) throws IOException {
    Preamble preamble = retryStep(getFile(number)::readClosedPreamble);
    FileLink link = preamble.link();
    if (link != null && closedNumbers.contains(link.fileNumber())) {
      announcePrefix(link.fileNumber(), link.acknowledged());
    }
    return preamble;
  }

  /** Returns the last file that the writer used, once it and all higher files are fenced. */
  private Optional<LastFile> awaitFence(NavigableSet<Long> numbers, long listedNanos)
      throws IOException {
    long fenceNanos = listedNanos;
    Duration extraLease = Duration.ZERO;
    Optional<LastFile> lastFile = Optional.empty();
    for (long number : numbers.descendingSet()) {
      Preamble preamble =
          hasPrefixCopy(number, 0) ? Preamble.EMPTY : awaitPreamble(number, OptionalLong.empty());
      FileFence fence = fencesByFileNumber.get(number);
      if (fence != null) {
        fenceNanos += Math.max(0, fence.getFenceNanos() - fenceNanos);
      }
      if (preamble.header() != null) {
        extraLease =
            preamble.header().readLease().minus(context.settings().get(LogSettings.READ_LEASE));
      }
      if (preamble.link() != null) {
        lastFile = Optional.of(new LastFile(number, preamble.link()));
        break;
      }
    }
    if (extraLease.compareTo(Duration.ZERO) > 0) {
      Duration delay = LogSealer.addClockMargin(extraLease);
      environment.sleep(delay);
      fenceNanos += delay.toNanos();
    }
    listener.markFenced(fenceNanos);
    return lastFile;
  }

  private Preamble awaitPreamble(long number, OptionalLong linkedLength) throws IOException {
    CompletableFuture<Preamble> closedFile = closedFiles.get(number);
    if (closedFile != null) {
      return environment.await(closedFile);
    }
    FencedFile file = getFile(number);
    if (linkedLength.isPresent() && hasPrefixCopy(number, linkedLength.getAsLong())) {
      environment.reachProbe("wal.seal-reads-prefix-copy");
      PrefixCopy copy = new PrefixCopy(file.getPath(), linkedLength.getAsLong());
      return environment.await(requireNonNull(prefixCopies.get(copy)));
    }
    return readFile(number, linkedLength, file::readPreamble).orElse(Preamble.EMPTY);
  }

  /** Replaces the bytes that may not be on three disks by a copy. */
  private List<LogExtent> sealLastFile(long number) throws IOException {
    FencedFile file = getFile(number);
    FileFence fence = fencesByFileNumber.get(number);
    if (fence != null) {
      fence.awaitSyncedResponses();
    }
    FencedFile.Tail tail =
        readFile(
                number,
                OptionalLong.empty(),
                reader ->
                    fence == null
                        ? new TailSealer(context, file, reader).sealClosedFile()
                        : fence.sealTail(reader))
            .orElseThrow(
                () ->
                    new CorruptLogException(
                        file.getPath(), 0, "its synced header has disappeared"));
    Optional<LogExtent> prefix = announcePrefix(number, tail.kept());
    tail.copy().ifPresent(listener::acceptExtent);
    return Stream.concat(prefix.stream(), tail.copy().stream()).toList();
  }

  private Deque<LogExtent> findLinkedExtents(FileLink lastLink, long firstFileNumber)
      throws IOException {
    Deque<LogExtent> extents = new ArrayDeque<>();
    FileLink link = lastLink;
    while (link.fileNumber() >= firstFileNumber) {
      long number = link.fileNumber();
      FilePrefix prefix = link.acknowledged();
      link = awaitPreamble(number, OptionalLong.of(prefix.length())).link();
      if (link == null) {
        throw new CorruptLogException(
            getFile(number).getPath(),
            Chunks.LENGTH,
            "it ends before acknowledgedLength=" + prefix.length());
      }
      announcePrefix(number, prefix).ifPresent(extents::addFirst);
    }
    return extents;
  }

  /** Returns empty for an open file that acknowledged nothing. */
  private <T> Optional<T> readFile(
      long number, OptionalLong linkedLength, FencedFile.FileRead<T> read) throws IOException {
    if (closedFiles.containsKey(number)) {
      return Optional.of(retryStep(() -> getFile(number).readClosedFile(read)));
    }
    FileFence fence = fencesByFileNumber.get(number);
    return fence == null ? Optional.empty() : retryStep(() -> fence.readFile(linkedLength, read));
  }

  /** Several links may name one file, always with the same prefix. It is announced once. */
  private Optional<LogExtent> announcePrefix(long number, FilePrefix prefix) throws IOException {
    if (!prefixExtentsByFileNumber.containsKey(number)) {
      Optional<LogExtent> extent = retryStep(() -> createExtent(number, prefix));
      if (prefixExtentsByFileNumber.putIfAbsent(number, extent) == null) {
        extent.ifPresent(listener::acceptExtent);
      }
    }
    return requireNonNull(prefixExtentsByFileNumber.get(number));
  }

  /** The extent of an open file names its prefix copy. */
  private Optional<LogExtent> createExtent(long number, FilePrefix prefix) throws IOException {
    FencedFile file = getFile(number);
    FileFence fence = fencesByFileNumber.get(number);
    if (fence == null || prefix.recordBytes() == 0) {
      return file.createExtent(prefix);
    }
    PrefixCopy copy = new PrefixCopy(file.getPath(), prefix.length());
    return file.createExtent(prefix)
        .map(extent -> extent.toBuilder().setPath(copy.getPath()).build());
  }

  private boolean hasPrefixCopy(long number, long length) {
    return prefixCopies.containsKey(new PrefixCopy(getFile(number).getPath(), length));
  }

  /** Retries a few times, because a new attempt would repeat every earlier step. */
  private <T> T retryStep(RetryPolicy.Operation<T> step) throws IOException {
    return STEP_RETRY_POLICY.runOperation(environment, "seal logDirectory=" + directory, step);
  }

  private Duration getElapsedTime() {
    return Duration.ofNanos(environment.getMonotonicNanos() - startNanos);
  }

  private FencedFile getFile(long number) {
    return requireNonNull(filesByNumber.get(number));
  }
}
