package io.froe.coordinator.health;

import io.froe.protocol.NodeHealth;
import io.froe.protocol.NodeHealth.Cause;
import org.jspecify.annotations.Nullable;

/** The recent rounds and evictions of one node, across its restarts. */
final class NodeHistory {
  static final int WINDOW_ROUND_COUNT = 8;
  static final int SUSPECT_ROUND_COUNT = 3;

  /** A pause of 1.5 s touches three rounds. A server needs one more unless they are consecutive. */
  private static final int EVICTION_ROUND_COUNT = 5;

  private static final int MIN_PROBATION_ROUND_COUNT = 10;
  private static final int MAX_EVICTION_COUNT = 7;

  /** This many rounds in service cancel one eviction. */
  private static final int DECAY_ROUND_COUNT = 600;

  /** An evicted node of which there is no evidence for this long has been removed. */
  private static final int EXPIRY_ROUND_COUNT = 3600;

  /** Failures of the process that follow each other within this many rounds form a series. */
  private static final int FAILURE_MEMORY_ROUND_COUNT = 20;

  private final NodeId node;
  private Finding finding = Finding.NONE;
  // Bit 0 is the latest round.
  private int badRoundBits;
  private int lossyRoundBits;
  private boolean isEvicted;
  private boolean hasOwnEviction;
  private int evictionCount;
  private int passedRoundCount;
  // Since the last evidence while evicted; otherwise since the readmission or the last decay.
  private int elapsedRoundCount;
  private int failureCount;
  private int roundsSinceFailure;

  NodeHistory(NodeId node) {
    this.node = node;
  }

  /**
   * Continues the verdict of an earlier term, unless this term has evicted the node or has restored
   * a later verdict. Servers that missed responses report older ones. Returns whether it did.
   */
  boolean tryRestoreVerdict(NodeHealth verdict) {
    boolean wasEvicted = verdict.getState() == NodeHealth.State.EVICTED;
    boolean isLater =
        verdict.getEvictionCount() > evictionCount
            || (verdict.getEvictionCount() == evictionCount && isEvicted && !wasEvicted);
    if (hasOwnEviction || !isLater) {
      return false;
    }
    isEvicted = wasEvicted;
    evictionCount = verdict.getEvictionCount();
    finding = new Finding(verdict.getCause(), "an earlier coordinator evicted it");
    return true;
  }

  Finding getFinding() {
    return finding;
  }

  boolean isEvicted() {
    return isEvicted;
  }

  int getBadRoundCount() {
    return Integer.bitCount(badRoundBits);
  }

  boolean isPersistentlyBad() {
    boolean isContinuous = Integer.numberOfTrailingZeros(~badRoundBits) >= EVICTION_ROUND_COUNT;
    return isContinuous || getBadRoundCount() >= EVICTION_ROUND_COUNT + (node.isServer() ? 1 : 0);
  }

  boolean isExpired() {
    return isEvicted
        ? elapsedRoundCount >= EXPIRY_ROUND_COUNT
        : badRoundBits == 0 && evictionCount == 0 && failureCount == 0;
  }

  /**
   * Adds a round, which is bad with {@code roundFinding}, and else passed if {@code isMeasured}.
   */
  void addRound(@Nullable Finding roundFinding, boolean isMeasured) {
    badRoundBits = shiftWindow(badRoundBits, roundFinding != null);
    lossyRoundBits =
        shiftWindow(
            lossyRoundBits, roundFinding != null && roundFinding.cause() == Cause.PACKET_LOSS);
    if (roundFinding != null) {
      finding = isExplainedByPacketLoss(roundFinding) ? finding : roundFinding;
      // Healthy nodes have single bad rounds too.
      passedRoundCount = getBadRoundCount() > 1 ? 0 : passedRoundCount;
    } else if (isMeasured && isEvicted) {
      passedRoundCount++;
    }
    elapsedRoundCount = isEvicted && isMeasured ? 0 : elapsedRoundCount + 1;
    if (!isEvicted && elapsedRoundCount >= DECAY_ROUND_COUNT) {
      elapsedRoundCount = 0;
      evictionCount = Math.max(0, evictionCount - 1);
    }
    failureCount = ++roundsSinceFailure > FAILURE_MEMORY_ROUND_COUNT ? 0 : failureCount;
  }

  /** Counts an exit or a hang of the process, and returns the length of the series. */
  int addProcessFailure() {
    roundsSinceFailure = 0;
    return ++failureCount;
  }

  /** Starts the probation, or restarts it if the node is evicted already. */
  void evictNode(Finding cause) {
    evictionCount = isEvicted ? evictionCount : Math.min(evictionCount + 1, MAX_EVICTION_COUNT);
    isEvicted = true;
    hasOwnEviction = true;
    finding = cause;
    passedRoundCount = 0;
    elapsedRoundCount = 0;
  }

  /** Discards the rounds of an incarnation that has ended. */
  void clearRounds() {
    lossyRoundBits = 0;
    badRoundBits = 0;
  }

  /** Ends an eviction whose probation is over, and returns whether it did. */
  boolean tryReadmit() {
    if (!isEvicted || getRemainingProbationRounds() > 0) {
      return false;
    }
    isEvicted = false;
    return true;
  }

  /** Like {@link #tryReadmit}, but with the probation of a first eviction. */
  boolean tryReadmitEarly() {
    if (!isEvicted || passedRoundCount < MIN_PROBATION_ROUND_COUNT) {
      return false;
    }
    isEvicted = false;
    return true;
  }

  NodeHealth createStatus() {
    NodeHealth.Builder status =
        NodeHealth.newBuilder()
            .setRole(node.role())
            .setName(node.name())
            .setEvictionCount(evictionCount);
    if (isEvicted) {
      status
          .setState(NodeHealth.State.EVICTED)
          .setProbationSeconds(
              (int)
                  HealthView.ROUND_DURATION
                      .multipliedBy(getRemainingProbationRounds())
                      .toSeconds());
    } else if (getBadRoundCount() >= SUSPECT_ROUND_COUNT) {
      status.setState(NodeHealth.State.SUSPECT);
    } else {
      return status.build();
    }
    return status.setCause(finding.cause()).setEvidence(finding.evidence()).build();
  }

  private int getRemainingProbationRounds() {
    return (MIN_PROBATION_ROUND_COUNT << (evictionCount - 1)) - passedRoundCount;
  }

  /** In some rounds, a lossy link fails no connection and only delays responses. */
  private boolean isExplainedByPacketLoss(Finding roundFinding) {
    return roundFinding.cause() == Cause.SLOW_RESPONSES
        && finding.cause() == Cause.PACKET_LOSS
        && 2 * Integer.bitCount(lossyRoundBits) > getBadRoundCount();
  }

  private static int shiftWindow(int roundBits, boolean isLatestSet) {
    return ((roundBits << 1) | (isLatestSet ? 1 : 0)) % (1 << WINDOW_ROUND_COUNT);
  }
}
