package io.froe.hdfs.journalnode;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.protocol.JournalState;
import io.froe.protocol.WriterBound;
import io.froe.protocol.WriterReport;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a NameNode's {@link WriterNote} to each JournalNode that has not verified its disk. */
public record WriterReporter(
    WriterNote note, int nameNodeIndex, int nameNodeCount, List<JournalNodeClient> journalNodes) {
  private static final Logger logger = LoggerFactory.getLogger(WriterReporter.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  public void startReporting() {
    DaemonThreads.startThread(
        "froe-writer-report",
        () -> {
          boolean isRestored = false;
          while (true) {
            try {
              isRestored = isRestored || restoreAbsentNote();
            } catch (IOException e) {
              logger.debug("Cannot restore the note of the sent edits", e);
            }
            journalNodes.forEach(this::sendReport);
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
          }
        });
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

  private void sendReport(JournalNodeClient node) {
    JournalState status = node.fetchStatus();
    try {
      // In this order, the bound includes all that the node's earlier processes have received.
      Optional<WriterBound> bound = note.findBound();
      if (!status.getIsVoting() && !status.getProcessId().isEmpty() && bound.isPresent()) {
        node.reportWriter(
            WriterReport.newBuilder()
                .setProcessId(status.getProcessId())
                .setNamenodeIndex(nameNodeIndex)
                .setNamenodeCount(nameNodeCount)
                .setBound(bound.get())
                .build());
      }
    } catch (IOException e) {
      logger.debug("Cannot report to journalNode={}", node, e);
    }
  }
}
