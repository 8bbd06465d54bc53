package io.froe.hdfs.journalnode;

import io.froe.protocol.JournalSegment;
import io.froe.protocol.JournalState;
import io.froe.protocol.WriterBound;
import java.util.Comparator;

/** Compares copies of the NameNodes' edit log. */
final class JournalStates {
  /** The order in which a new active NameNode ranks the copies. It continues from the greatest. */
  static final Comparator<JournalState> RECOVERY_ORDER =
      Comparator.comparing(
          JournalStates::getLastSegment,
          Comparator.comparingLong(JournalSegment::getFirstTransactionId)
              .thenComparing(JournalSegment::getIsFinalized)
              .thenComparingLong(JournalSegment::getEpoch)
              .thenComparingLong(JournalSegment::getLastTransactionId));

  private JournalStates() {}

  /** Returns the default instance if there is no segment. */
  static JournalSegment getLastSegment(JournalState state) {
    int count = state.getSegmentsCount();
    return count == 0 ? JournalSegment.getDefaultInstance() : state.getSegments(count - 1);
  }

  /** Returns whether nothing within {@code bound} ranks above {@code state}. */
  static boolean coversBound(JournalState state, WriterBound bound) {
    return bound.getIsRecovering()
        ? getLastSegment(state).getEpoch() > bound.getEpoch()
        : coversSegment(state, bound.getLastSegment());
  }

  static boolean coversSegment(JournalState state, JournalSegment segment) {
    return !isAhead(JournalState.newBuilder().addSegments(segment).build(), state);
  }

  /** An empty ID is unknown, and may be that of any cluster. */
  static boolean isOtherCluster(String clusterId, String otherId) {
    return !clusterId.isEmpty() && !otherId.isEmpty() && !clusterId.equals(otherId);
  }

  static boolean isAhead(JournalState state, JournalState other) {
    return RECOVERY_ORDER.compare(state, other) > 0;
  }
}
