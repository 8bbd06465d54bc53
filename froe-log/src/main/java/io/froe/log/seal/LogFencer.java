package io.froe.log.seal;

import io.froe.log.LogFileNames;
import io.froe.log.copy.PrefixCopy;
import io.froe.log.format.BatchReader;
import io.froe.log.format.Chunks;
import io.froe.log.format.FileHeader;
import io.froe.log.seal.FenceRound.Response;
import io.froe.log.seal.FencedFile.Preamble;
import io.froe.runtime.Environment;
import io.froe.runtime.RetryPolicy;
import io.froe.runtime.filestore.ListedFile;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReadableFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Stops the writer of a renamed log without deciding where the log ends. That takes one replica of
 * every quorum, whatever the state of its disk, and so succeeds where a seal must wait for proof.
 *
 * <p>Thread-safe; blocks.
 */
final class LogFencer {
  private final SealContext context;
  private final Environment environment;
  private final LogStore fileStore;

  LogFencer(SealContext context) {
    this.context = context;
    environment = context.environment();
    fileStore = context.fileStore();
  }

  /** See {@link LogSealer#fenceRenamed}. */
  Duration fenceFiles(String directory, long firstFileNumber) throws IOException {
    NavigableSet<Long> numbers = new TreeSet<>();
    Set<PrefixCopy> copies = new HashSet<>();
    Set<String> closedNames = new HashSet<>();
    for (ListedFile listed : fileStore.listLogFiles(directory)) {
      String name = listed.getEntry().name();
      LogFileNames.parseFileNumber(name).ifPresent(numbers::add);
      PrefixCopy.parsePath(directory + "/" + name).ifPresent(copies::add);
      if (listed.isClosed()) {
        closedNames.add(name);
      }
    }
    FileHeader header = null;
    long lastNumber = numbers.isEmpty() ? firstFileNumber : numbers.last();
    // A file with a link is the last that the writer has used, so no lower one acknowledges.
    for (long number = lastNumber; number >= firstFileNumber; number--) {
      FencedFile file = new FencedFile(environment, fileStore, directory, number);
      if (!numbers.contains(number)) {
        throw new FileNotFoundException("logFile=" + file.getPath() + " is missing");
      }
      if (copies.contains(new PrefixCopy(file.getPath(), 0))) {
        continue;
      }
      Preamble preamble =
          closedNames.contains(file.getPath().substring(directory.length() + 1))
              ? readIfPossible(file::readClosedPreamble)
              : fenceOpenFile(file);
      header = preamble.header() == null ? header : preamble.header();
      if (preamble.link() != null) {
        break;
      }
    }
    if (header == null) {
      throw new IOException("no file of logDirectory=" + directory + " has a readable header");
    }
    return header.readLease();
  }

  /** Returns what the fenced replicas have of the preamble, which may be less than the file has. */
  private Preamble fenceOpenFile(FencedFile file) throws IOException {
    List<LogReplica> replicas = fileStore.listLogReplicas(file.getPath());
    if (replicas.isEmpty()) {
      // No sync had returned before the rename, so the writer never uses the file.
      return Preamble.EMPTY;
    }
    FenceRound round = new FenceRound(environment, context.fenceExecutor(), replicas);
    int fenceCount = Quorum.getQuorumOf(replicas).getFenceCount();
    while (countFencedNodes(round.getResponses()) < fenceCount) {
      if (!round.awaitOutcome()) {
        throw new IOException(
            String.format(
                "logFile=%s needs fenceCount=%d responses: %s",
                file.getPath(), fenceCount, round.describeOutcomes()));
      }
    }
    List<Response> responses = round.getResponses();
    long readableLength =
        responses.stream().mapToLong(each -> each.report().readableLength()).reduce(0, Math::max);
    long length = readableLength < 2 * Chunks.LENGTH ? Chunks.LENGTH : 2 * Chunks.LENGTH;
    return readIfPossible(
        () -> {
          try (ReadableFile replica = new CombinedReplicas(responses, length)) {
            return file.readPreamble(new BatchReader(replica, file.getPath(), length));
          }
        });
  }

  /**
   * Omits possible clones, which have no noted length. A node that has taken a new identity can be
   * listed under both.
   */
  private static long countFencedNodes(List<Response> responses) {
    return responses.stream()
        .filter(
            each -> each.replica().hasWriterAddress() || each.report().notedLength().isPresent())
        .map(each -> each.replica().getNodeName())
        .distinct()
        .count();
  }

  /** Without a preamble, the next lower file is fenced too. */
  private static Preamble readIfPossible(RetryPolicy.Operation<Preamble> read) {
    try {
      return read.runAttempt();
    } catch (IOException e) {
      return Preamble.EMPTY;
    }
  }
}
