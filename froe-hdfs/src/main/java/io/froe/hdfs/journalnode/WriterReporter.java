package io.froe.hdfs.journalnode;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.protocol.CommitReport;
import io.froe.protocol.JournalSegment;
import io.froe.protocol.JournalState;
import io.froe.protocol.WriterBound;
import io.froe.protocol.WriterReport;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a NameNode's {@link WriterNote} and {@link CommitRecord} to each JournalNode that has not
 * verified its disk. It also adds the other NameNode's commits to the record.
 */
public record WriterReporter(
    WriterNote note,
    CommitBarrier barrier,
    LongSupplier checkpointIdReader,
    int nameNodeIndex,
    int nameNodeCount,
    List<JournalNodeClient> journalNodes) {
  private static final Logger logger = LoggerFactory.getLogger(WriterReporter.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(100);
  private static final double WARNINGS_PER_SECOND = 0.1;

  /** Returns once a majority of the JournalNodes votes, and one of them covers the record. */
  public void awaitCompleteJournal() {
    RateLimiter warnings = RateLimiter.create(WARNINGS_PER_SECOND);
    // JournalNodes that start at the same time need no warning.
    warnings.acquire();
    for (Optional<String> problem = findJournalProblem();
        problem.isPresent();
        problem = findJournalProblem()) {
      if (warnings.tryAcquire()) {
        logger.warn("This NameNode does not start yet, because {}", problem.get());
      }
      Uninterruptibles.sleepUninterruptibly(START_POLL_INTERVAL);
    }
  }

  private Optional<String> findJournalProblem() {
    JournalSegment lastCommit = barrier.getRecord().getLastCommit();
    int votingCount = 0;
    long lastId = 0;
    boolean isCovered = false;
    for (JournalNodeClient node : journalNodes) {
      JournalState status = node.fetchStatus();
      if (status.getIsVoting()) {
        votingCount++;
        lastId = Math.max(lastId, JournalStates.getLastSegment(status).getLastTransactionId());
        // An earlier release states no segment. The recovery of the journal repeats this check.
        isCovered |=
            status.getSegmentsCount() == 0 || JournalStates.coversSegment(status, lastCommit);
      }
      if (isCovered && 2 * votingCount > journalNodes.size()) {
        return Optional.empty();
      }
    }
    return Optional.of(
        2 * votingCount > journalNodes.size()
            ? barrier.getRecord().describeLoss(lastId)
            : "only votingCount=%d of journalNodes=%s vote; their logs give the reason"
                .formatted(votingCount, journalNodes));
  }

  /** Each JournalNode has its own thread, so that a silent one delays no record and no report. */
  public void startReporting() {
    DaemonThreads.startThread("froe-writer-note", this::awaitRestoredNote);
    List<JournalState> statuses =
        new CopyOnWriteArrayList<>(
            Collections.nCopies(journalNodes.size(), JournalState.getDefaultInstance()));
    for (int index = 0; index < journalNodes.size(); index++) {
      int nodeIndex = index;
      DaemonThreads.startThread(
          "froe-writer-report",
          () -> {
            while (true) {
              statuses.set(nodeIndex, sendReport(journalNodes.get(nodeIndex)));
              barrier.getRecord().addMajorityCommit(List.copyOf(statuses));
              barrier.requestStore();
              Uninterruptibles.sleepUninterruptibly(INTERVAL);
            }
          });
    }
  }

  private void awaitRestoredNote() {
    while (true) {
      try {
        if (restoreAbsentNote()) {
          return;
        }
      } catch (IOException e) {
        logger.debug("Cannot restore the note of the sent edits", e);
      }
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
    }
  }

  /** Returns false if the note is absent and no majority votes. */
  private boolean restoreAbsentNote() throws IOException {
    if (note.findBound().isPresent()) {
      return true;
    }
    List<JournalState> states = new ArrayList<>();
    for (JournalNodeClient node : journalNodes) {
      if (node.isVoting()) {
        states.add(node.readState());
      }
    }
    states.removeIf(state -> !state.getIsVoting());
    if (2 * states.size() <= journalNodes.size()) {
      return false;
    }
    note.restoreBound(states);
    return true;
  }

  /** Returns the status of {@code node}. */
  private JournalState sendReport(JournalNodeClient node) {
    JournalState status = node.fetchStatus();
    try {
      // In this order, the bound includes all that the node's earlier processes have received.
      Optional<WriterBound> bound = note.findBound();
      if (status.getIsVoting() || status.getProcessId().isEmpty()) {
        return status;
      }
      if (bound.isPresent()) {
        node.reportWriter(
            WriterReport.newBuilder()
                .setProcessId(status.getProcessId())
                .setNamenodeIndex(nameNodeIndex)
                .setNamenodeCount(nameNodeCount)
                .setBound(bound.get())
                .build());
      }
      node.reportCommit(
          CommitReport.newBuilder()
              .setProcessId(status.getProcessId())
              .setNamenodeIndex(nameNodeIndex)
              .setNamenodeCount(nameNodeCount)
              .setLastCommit(barrier.getRecord().getLastCommit())
              .setClusterId(barrier.getRecord().getClusterId())
              .setCheckpointTransactionId(checkpointIdReader.getAsLong())
              .build());
    } catch (IOException e) {
      logger.debug("Cannot report to journalNode={}", node, e);
    }
    return status;
  }
}
