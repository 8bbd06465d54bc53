package io.froe.hdfs.failover;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.runtime.process.DaemonThreads;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Lets a NameNode find that its host loses full-size packets, although small ones arrive. The
 * witnesses are the JournalNodes: a probe between the two NameNodes could not tell which of the two
 * hosts has the fault, or whether only their link has it. Thread-safe.
 */
final class LargePacketProbe {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int REQUIRED_LOSS_COUNT = 3;
  private static final int UNAVAILABLE = -1;

  /** For each JournalNode, the number of successive lost probes, or {@link #UNAVAILABLE}. */
  private final int[] lossCounts;

  LargePacketProbe(int journalNodeCount) {
    lossCounts = new int[journalNodeCount];
    Arrays.fill(lossCounts, UNAVAILABLE);
  }

  void startProbing(int nodeIndex, JournalNodeClient journalNode) {
    DaemonThreads.startThread(
        "froe-large-packet-probe",
        () -> {
          while (true) {
            boolean isEchoed = journalNode.echoesLargePayload();
            recordSample(nodeIndex, isEchoed, journalNode.isVoting());
            Uninterruptibles.sleepUninterruptibly(INTERVAL);
          }
        });
  }

  /** {@code isVoting} is the result of a call that fits into small packets. */
  synchronized void recordSample(int nodeIndex, boolean isEchoed, boolean isVoting) {
    if (!isVoting) {
      lossCounts[nodeIndex] = UNAVAILABLE;
    } else if (isEchoed) {
      lossCounts[nodeIndex] = 0;
    } else {
      lossCounts[nodeIndex] = Math.min(Math.max(lossCounts[nodeIndex], 0) + 1, REQUIRED_LOSS_COUNT);
    }
  }

  synchronized boolean reachesQuorum() {
    return hasMajority(count -> count == 0);
  }

  /**
   * Returns whether only small packets reach a majority. That excludes {@link #reachesQuorum}, so a
   * lasting fault causes no cycle of failovers.
   */
  synchronized boolean losesLargePackets() {
    return hasMajority(count -> count != UNAVAILABLE)
        && !hasMajority(count -> count != UNAVAILABLE && count < REQUIRED_LOSS_COUNT);
  }

  private boolean hasMajority(IntPredicate condition) {
    return Arrays.stream(lossCounts).filter(condition).count() > lossCounts.length / 2;
  }
}
